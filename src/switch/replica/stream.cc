#include "switch/replica/stream.h"

#include "switch/conntrack/upgrade_window.h"

namespace epochwall::replica {
namespace {

// The fifth attempt is made after 240 ms. Counting attempts, not time, keeps a paused switch from blaming its holders.
constexpr int kSilentAttemptCount = 5;
// After these, about 2.3 s, attempts become rarer, and the stream no longer holds back the partition's log.
constexpr int kFrequentAttemptCount = 25;
constexpr Duration kRareAttemptInterval = 500ms;
constexpr Duration kMaxRoundTripEstimate = 10s;
// Of the time that a queue adds to a timeout, so that a slow holder that dies is silent within 3 s.
constexpr Duration kMaxQueueTimeout = 400ms;
// Each stream repeats its requests to a silent holder at least this often.
constexpr Duration kMaxOmissionTime = 2s;
// Limits the attempts at a silent holder to 10,000 a second.
constexpr Duration kSilentAttemptInterval = 100us;
// A holder that has answered no stream for this long is silent for all of them. It is less than five attempts take.
constexpr Duration kLinkSilenceTime = 200ms;
// Replacing a holder that has this many streams, or is busy with others, adds to the load that has made it slow. So it
// must be silent for this long.
constexpr size_t kBusyLinkStreamCount = 1024;
constexpr Duration kBusyLinkSilenceTime = 1500ms;
// With this many rounds outstanding, one is not repeated while the holder still answers earlier ones.
constexpr size_t kMinQueuedRoundCount = 16;
// A link counts as late for this long after its last late push, so that the pushes between random losses do not end
// that.
constexpr Duration kMinLateDuration = 5s;
// For the first part of that, it may count as congested too.
constexpr Duration kCongestionDuration = 2s;
// About four rounds.
constexpr uint64_t kMaxBacklogChangeCount = 4096;
// A round of this size needs no room in the window.
constexpr size_t kSmallRoundMessageCount = 2;
constexpr size_t kSmallRoundRecordCount = 46;
constexpr size_t kPrefetchDistance = 12;
constexpr size_t kMaxLookupsPerRound = 512;
constexpr size_t kMaxScannedPagesPerMessage = 16;

Duration GetRetryTimeout(int attempt_count) {
  if (attempt_count <= 3) return 10ms * (1 << attempt_count);
  return attempt_count <= kFrequentAttemptCount ? Duration(100ms) : kRareAttemptInterval;
}

// Holders ignore the open of a bound port's refill until its host has announced its listing, which a congested host
// does late.
Duration GetRefillOpenTimeout(int attempt_count) {
  return 125ms * (1 << std::min(attempt_count - kSilentAttemptCount, 5));
}

// The next multiple of `interval`, so that all streams act together. Switches that share a clock differ in phase.
Instant AlignDeadline(const Context& context, Duration interval) {
  const Duration phase(ToNumber(context.host) * policy::kFibonacciMultiplier >> 30);
  return context.now + interval - (context.now.time_since_epoch() + phase) % interval;
}

}  // namespace

Stream::Stream(Context& context, StreamWindow& window, Partition& partition, const LookupQueue& lookups, Epoch binding,
               policy::Listing listing, bool needs_read)
    : listing(listing),
      context_(context),
      window_(window),
      link_(window.GetOrAddLink(listing.host)),
      partition_(partition),
      lookups_(lookups),
      binding_(binding),
      needs_read_(needs_read),
      deadline_(context.now),
      read_cursor_(needs_read ? 0 : Table::kScanEnd),
      validity_(listing.deferred_by == 0 ? Validity::kValid : Validity::kVoid) {
  ++link_.stream_count;
}

Stream::~Stream() {
  EndRound();
  StopWaiting();
  SetLinkState(/*is_active=*/false, /*is_silent=*/false);
  if (--link_.stream_count == 0) window_.links.erase(listing.host);
}

bool Stream::IsSilent() const { return AwaitsSilentLink() || (!waiter_ && attempt_count_ >= kSilentAttemptCount); }

bool Stream::HasExhaustedAttempts() const {
  const bool is_link_busy = link_.stream_count * context_.table.shard_count() >= kBusyLinkStreamCount ||
                            (!link_.waiters.empty() && !link_.silence_start);
  if (is_link_busy && GetSilence() < kBusyLinkSilenceTime) return false;
  return (IsSilent() && recent_attempt_count_ >= kSilentAttemptCount) ||
         (AwaitsSilentLink() && link_.owed_attempt_count == 0);
}

Duration Stream::GetSilence() const {
  if (AwaitsSilentLink()) return context_.now - *link_.silence_start;
  return IsSilent() ? context_.now - first_attempt_time_ : Duration::zero();
}

bool Stream::IsLagging() const { return partition_.header->version - sent_version_ > kMaxBacklogChangeCount; }

bool Stream::IsCongested() const {
  return link_.late_until > context_.now + kMinLateDuration - kCongestionDuration &&
         (link_.congestion.HasFrequentLoss() || link_.congestion.HasLongQueue());
}

void Stream::RequestFlush(Instant due_time) {
  flush_version_ = partition_.header->version;
  if (flush_version_ > GetSentVersion()) flush_due_time_ = std::min(flush_due_time_, due_time);
}

std::optional<Epoch> Stream::FindWitnessedSince() const {
  if (!needs_read_ || !IsRead() || validity_ != Validity::kValid || holder_start_epoch_ == 0) return std::nullopt;
  return GetWitnessedSince(listing, holder_start_epoch_);
}

void Stream::SetValidity(Validity validity) {
  if (std::exchange(validity_, validity) == Validity::kValid || validity != Validity::kValid || !needs_read_) return;
  Close();
  deadline_ = context_.now;
  read_cursor_ = 0;
  answered_lookup_end_ = 0;
  has_read_complete_replica_ = false;
}

void Stream::RestartAttempts() {
  recent_attempt_count_ = 0;
  link_.owed_attempt_count = kSilentAttemptCount;
  deadline_ = context_.now;
}

bool Stream::Run(bool may_scan, Duration probe_interval) {
  StopWaiting();
  const bool has_room = Advance(may_scan, probe_interval);
  // Ports that the holder never answers must not keep the window from the others.
  const bool is_sending = round_ != Round::kNone && !waiter_;
  SetLinkState(is_sending && attempt_count_ <= kFrequentAttemptCount, is_sending && IsSilent());
  return has_room;
}

bool Stream::NeedsRoom() const {
  // An open is small, and a holder ignores it until it has the listing.
  if (round_ != Round::kPush) return round_ == Round::kRead && !partition_.IsTable();
  const bool is_only_filling = is_round_scanning_ && acknowledged_version_ == partition_.header->version &&
                               std::max(awaited_until, expedited_until) <= context_.now && !AwaitsRequestedAnswer();
  return is_only_filling || link_.congestion.HasHeavyLoss();
}

bool Stream::TryAdmit(bool needs_room) {
  const bool has_room = !needs_room || link_.congestion.HasRoom(context_.now);
  if (!partition_.IsTable() || (counts_as_active_ && has_room && !IsSilent())) return has_room;
  const bool has_lookups = !partition_.header->is_restored && lookups_.GetEnd() > 0;
  const HolderLink::Waiter waiter{needs_room, !has_lookups && std::max(awaited_until, expedited_until) <= context_.now,
                                  wait_start_.value_or(context_.now), partition_.header->port};
  if (has_room && (counts_as_active_ || link_.active_count < window_.max_active_count) &&
      (link_.waiters.empty() || waiter < *link_.waiters.begin())) {
    return true;
  }
  link_.waiters.insert(waiter_.emplace(waiter));
  ++window_.waiter_count;
  wait_start_ = waiter.since;
  return false;
}

void Stream::EndAttempt() { link_.congestion.RemoveInFlight(std::exchange(in_flight_size_, 0)); }

void Stream::RecordOutcome(bool has_timed_out) {
  if (std::exchange(awaits_outcome_, false)) link_.congestion.RecordAttempt(has_timed_out);
}

bool Stream::RecordLateness() {
  if (round_due_time_ > context_.now - kMaxTimelyDelay) return false;
  if (!link_.late_until) link_.late_since = context_.now;
  // A round that is unanswered so far, or has been silent, may be due to an outage, whose end leaves the link as it
  // was.
  const Instant end_time = context_.now + (is_round_answered_ && attempt_count_ == 0 ? kMinLateDuration : Duration());
  link_.late_until = std::max(link_.late_until.value_or(end_time), end_time);
  return true;
}

void Stream::StopWaiting() {
  if (!waiter_) return;
  link_.waiters.erase(*std::exchange(waiter_, std::nullopt));
  --window_.waiter_count;
}

void Stream::SetLinkState(bool is_active, bool is_silent) {
  link_.active_count += size_t{is_active} - size_t{std::exchange(counts_as_active_, is_active)};
  link_.silent_count += size_t{is_silent} - size_t{std::exchange(counts_as_silent_, is_silent)};
}

Duration Stream::GetTimeout() const {
  if (round_ == Round::kOpen && refills_bound_port && IsSilent()) return GetRefillOpenTimeout(attempt_count_);
  // The opens of many ports fill datagrams, which no window limits.
  const bool is_one_of_many_opens = round_ == Round::kOpen && link_.silence_start &&
                                    recent_attempt_count_ > kSilentAttemptCount &&
                                    link_.silent_count >= kMinQueuedRoundCount;
  // A repetition within a round trip helps only against losses, and lengthens a queue.
  const Duration round_trip = link_.congestion.GetMedianRoundTrip();
  const Duration answer_delay = link_.congestion.HasLongQueue() ? round_trip * 3 / 2
                                : recent_attempt_count_ == 1    ? round_trip
                                                                : Duration();
  const Duration timeout = (is_one_of_many_opens ? kRareAttemptInterval : GetRetryTimeout(recent_attempt_count_)) +
                           std::min(answer_delay, kMaxQueueTimeout);
  return IsSilent()
             ? std::max<Duration>(timeout, kSilentAttemptInterval * link_.silent_count * context_.table.shard_count())
             : timeout;
}

bool Stream::PostponeRetry() {
  if (link_.active_count < kMinQueuedRoundCount || link_.answered_request_time > last_request_time_ || IsSilent())
    return false;
  deadline_ = link_.answer_time + GetTimeout();
  return context_.now < deadline_;
}

bool Stream::IsTimeoutCongestion() const {
  // In a queue, a first attempt is probably just late, unless a later one has been answered.
  return !link_.congestion.HasQueueingDelay() || attempt_count_ > 1 || link_.answered_request_time > last_request_time_;
}

bool Stream::AwaitBatch() {
  const Duration interval = link_.congestion.GetBatchInterval();
  if (interval == Duration::zero() || !partition_.header->is_restored) return false;
  // On a slow link every new connection waits, so expediting them would end the batching.
  if (std::max(awaited_until, expedited_until) > context_.now && !link_.congestion.IsSlow()) return false;
  const Instant interval_end = AlignDeadline(context_, interval);
  if (link_.congestion.TryJoinBatch(context_.now, interval_end)) return false;
  deadline_ = interval_end;
  return true;
}

bool Stream::MayOmitRequests() const {
  if (link_.answered_request_time > last_request_time_) return false;
  const Duration age = context_.now - last_request_time_;
  if (link_.congestion.HasLongQueue() && age < link_.congestion.GetMedianRoundTrip() * 3 / 2) return true;
  // One datagram finds out whether a silent holder has returned.
  return link_.silence_start && link_.echo_request_time == context_.now &&
         link_.repeated_size >= packet::kMaxMessageBodySize / 2 && age < kMaxOmissionTime &&
         partition_.header->is_restored && !NeedsRoom();
}

bool Stream::RepeatRound() {
  if (round_ == Round::kPush) RecordLateness();
  if (MayOmitRequests()) {
    if (!AwaitBatch()) BeginAttempt();
    return true;
  }
  RecordOutcome(/*has_timed_out=*/true);
  if (in_flight_size_ > 0) {
    if (IsTimeoutCongestion()) link_.congestion.Reduce(context_.now, last_request_time_);
    EndAttempt();
    // A port that the holder never answers takes turns with the others.
    if (IsSilent()) wait_start_ = context_.now;
  }
  if (!NeedsRoom() && AwaitBatch()) return true;
  if (!NeedsRoom() || TryAdmit(/*needs_room=*/true)) {
    SendRequests();
    return true;
  }
  ReleaseWindow();
  if (AwaitsSilentLink() && IsLagging()) Close();  // As in Advance.
  return partition_.IsTable();
}

bool Stream::Advance(bool may_scan, Duration probe_interval) {
  if (round_ != Round::kNone) {
    if (context_.now < deadline_ || PostponeRetry()) return true;
    // An absent holder's answer stays current only if each open has a new nonce.
    const bool is_answered_absence = round_ == Round::kOpen && is_round_answered_;
    if (!is_answered_absence &&
        (attempt_count_ < kFrequentAttemptCount || GetSentVersion() >= partition_.header->version)) {
      return RepeatRound();
    }
    // The log must not grow while a holder is silent. After the next open, the scan sends what it missed.
    Close();
  }
  if (token_ == 0) {
    if (TryAdmit(/*needs_room=*/false)) StartOpen();
    return true;
  }
  if (AwaitsRequestedAnswer() && IsRead() && !partition_.header->is_restored) {
    if (TryAdmit(/*needs_room=*/false)) StartProbe();
    return true;
  }
  needs_probe_ |= deadline_ <= context_.now || AwaitsRequestedAnswer();
  // Aligned, so that the probes of all ports share datagrams.
  deadline_ = AlignDeadline(context_, probe_interval);

  const uint64_t change_count = partition_.header->version - sent_version_;
  const bool has_changes = flush_version_ > sent_version_ || change_count >= kFullRoundChangeCount;
  // A small replica arrives in one round too, and then needs no lookup.
  const bool skips_lookups = !link_.waiters.empty() && replica_entry_count_ <= kSmallRoundRecordCount;
  const bool has_lookups = !IsRead() && can_look_up_ && !skips_lookups && answered_lookup_end_ < lookups_.GetEnd();
  const bool can_read = !IsRead() && (window_.HasRoomForLargeRound() || replica_entry_count_ <= kSmallRoundRecordCount);
  const bool needs_scan = may_scan && IsRead() && validity_ != Validity::kUnknown && scan_cursor_ != Table::kScanEnd;
  bool can_scan = needs_scan && (window_.HasRoomForLargeRound() || partition_.pages.size() <= 1);
  const bool is_exempt = partition_.IsTable() && (has_lookups || can_read ||
                                                  ((has_changes || needs_probe_) && !link_.congestion.HasHeavyLoss()));
  if (is_exempt && AwaitBatch()) return true;
  if ((has_lookups || has_changes || can_scan || can_read || needs_probe_) && !TryAdmit(!is_exempt)) {
    if (AwaitsSilentLink() && IsLagging()) Close();  // As above.
    return partition_.IsTable();
  }
  can_scan &= link_.congestion.HasRoom(context_.now);
  // The three kinds take turns, so that no traffic keeps a restore from ending.
  for (int count = 0; count < 3 && round_ == Round::kNone; ++count) {
    const int turn = std::exchange(next_turn_, (next_turn_ + 1) % 3);
    if (turn == 0 && has_lookups) StartLookup();
    if (turn == 1 && partition_.IsTable() && (has_changes || can_scan || needs_probe_)) StartPush(can_scan);
    if (turn == 2 && can_read) StartRead();
  }
  return round_ != Round::kNone || (IsRead() && !needs_scan);
}

void Stream::StartOpen() {
  nonce_ = context_.GenerateNonzero();
  const Epoch reader_listing = partition_.IsTable() ? 0 : partition_.header->listing;
  AddRequest(MessageWriter(MessageType::kOpen,
                           {GetPortNumber(), nonce_, binding_, listing.since, partition_.header->writer, reader_listing,
                            conntrack::GetUpgradeWindowSeconds(context_.pages.progress())}));
  BeginRound(Round::kOpen, false);
}

void Stream::StartLookup() {
  answered_lookup_end_ = std::max(answered_lookup_end_, lookups_.begin());
  const size_t count = std::min(lookups_.GetEnd() - answered_lookup_end_, kMaxLookupsPerRound);
  ++round_number_;
  for (size_t index = 0; index < count; ++index) {
    MessageWriter request(MessageType::kLookup, {GetPortNumber(), token_, round_number_, index});
    WriteKey(request, lookups_.GetKey(answered_lookup_end_ + index));
    AddRequest(request);
  }
  BeginRound(Round::kLookup, false);
}

void Stream::StartProbe() {
  MessageWriter request(MessageType::kLookup, {GetPortNumber(), token_, ++round_number_, 0});
  WriteKey(request, conntrack::Key());
  AddRequest(request);
  BeginRound(Round::kProbe, false);
}

void Stream::StartRead() {
  ++round_number_;
  round_end_cursor_ = 0;
  BeginRound(Round::kRead, replica_entry_count_ > kSmallRoundRecordCount);
}

size_t Stream::SetReadRequest() {
  const size_t max_message_count =
      std::min(NeedsRoom() ? link_.congestion.CountAllowedDatagrams() : SIZE_MAX, kMaxMessagesPerRound);
  requests_.clear();
  AddRequest(
      MessageWriter(MessageType::kRead, {GetPortNumber(), token_, round_number_, read_cursor_, max_message_count}));
  return std::min<uint64_t>(max_message_count * packet::kMaxMessageBodySize,
                            (std::min<uint64_t>(replica_entry_count_, UINT32_MAX) + 1) * Record::kMaxSize);
}

void Stream::StartPush(bool scans) {
  const size_t allowed_count = link_.congestion.CountAllowedDatagrams();
  const size_t max_message_count =
      std::min(window_.HasRoomForLargeRound() ? kMaxMessagesPerRound : kSmallRoundMessageCount,
               link_.congestion.HasHeavyLoss() ? allowed_count : SIZE_MAX);
  is_round_scanning_ = scans;
  needs_probe_ = false;
  for (bool is_last = false; !is_last;) {
    MessageWriter request(MessageType::kPush, {GetPortNumber(), token_, next_sequence_++, 0, 0});
    WriteChanges(request, scans);
    const bool is_scanned = scan_cursor_ == Table::kScanEnd;
    const bool has_more =
        sent_version_ < partition_.header->version || (scans && !is_scanned && requests_.size() + 1 < allowed_count);
    is_last = !has_more || requests_.size() + 1 == max_message_count;
    request.SetField(3, is_last ? known_listing : 0);
    request.SetField(4, is_scanned && partition_.header->is_restored ? sent_version_ : 0);
    AddRequest(request);
  }
  BeginRound(Round::kPush, requests_.size() > kSmallRoundMessageCount);
  round_due_time_ = std::min(round_due_time_, flush_due_time_);
  if (sent_version_ >= flush_version_) flush_due_time_ = Instant::max();
}

void Stream::WriteChanges(MessageWriter& message, bool scans) {
  const Table& table = context_.table;
  while (sent_version_ < partition_.header->version && message.HasRoom(conntrack::kMaxEntryRecordsSize)) {
    if (const size_t index = sent_version_ - partition_.GetLogStart() + kPrefetchDistance;
        index < partition_.log.size())
      table.PrefetchRow(partition_.log[index]);
    const Slot slot = partition_.log[sent_version_++ - partition_.GetLogStart()];
    // An entry that has changed again is sent under its later version.
    if (table.HasEntry(partition_, slot) && table.GetEntry(slot).version == sent_version_ &&
        table.GetEntry(slot).GetType() <= EntryType::kTombstone) {
      WriteEntryRecords(table, partition_, slot, context_.GetRecordFormat(), message);
    }
  }
  if (!scans || scan_cursor_ == Table::kScanEnd) return;
  scan_cursor_ = table.Scan(partition_, scan_cursor_, kMaxScannedPagesPerMessage, [&](Slot slot) {
    const Entry& entry = table.GetEntry(slot);
    if (entry.GetType() > EntryType::kTombstone || !IsLeftToScan(entry.version)) return true;
    if (!message.HasRoom(conntrack::kMaxEntryRecordsSize)) return false;
    WriteEntryRecords(table, partition_, slot, context_.GetRecordFormat(), message);
    return true;
  });
}

void Stream::AddRequest(const MessageWriter& message) {
  requests_.emplace_back(message.GetWritten().begin(), message.GetWritten().end());
}

void Stream::BeginRound(Round round, bool uses_window) {
  round_ = round;
  round_time_ = round_due_time_ = context_.now;
  is_round_answered_ = false;
  uses_window_ = uses_window;
  if (uses_window) ++window_.large_round_count;
  SendRequests();
}

void Stream::BeginAttempt() {
  if (attempt_count_++ == 0) {
    first_attempt_time_ = context_.now;
  } else {
    SendEchoRequest();
  }
  recent_attempt_count_ = std::min(recent_attempt_count_ + 1, attempt_count_);
  // Unaligned, the retries of each port would take a datagram and a plan of their own, and feed the overload that may
  // have caused them.
  if (const Duration interval = link_.congestion.GetBatchInterval(); interval > Duration::zero()) {
    deadline_ = AlignDeadline(context_, interval) + (GetTimeout() - 1ns) / interval * interval;
  } else {
    deadline_ = recent_attempt_count_ >= kSilentAttemptCount ? AlignDeadline(context_, GetTimeout())
                                                             : context_.now + GetTimeout();
  }
  if (IsSilent() && link_.answer_time <= context_.now - kLinkSilenceTime && !link_.silence_start)
    link_.silence_start = std::max(first_attempt_time_, link_.answer_time);
  if (link_.owed_attempt_count > 0 && context_.now >= link_.next_owed_attempt) {
    --link_.owed_attempt_count;
    link_.next_owed_attempt = context_.now + kLinkSilenceTime / (kSilentAttemptCount - 1);
  }
  // A silent holder must not delay other streams. The first request advances the round, and the last is answered.
  if (IsSilent()) ReleaseWindow();
}

void Stream::SendEchoRequest() {
  if (std::exchange(link_.echo_request_time, context_.now) == context_.now) return;
  link_.repeated_size = 0;
  const uint64_t token = static_cast<uint64_t>(context_.now.time_since_epoch().count()) & ~uint64_t{1};
  context_.outbox.Add(context_.FindTunnel(listing.host),
                      MessageWriter(MessageType::kRead, {GetPortNumber(), token, 0, Table::kScanEnd}));
}

void Stream::HandleEcho(uint64_t token) {
  const Instant send_time{Duration(token)};
  if (send_time > context_.now || send_time < context_.now - kMaxRoundTripEstimate) return;
  link_.congestion.AddRoundTrip(send_time, context_.now);
  link_.answered_request_time = std::max(link_.answered_request_time, send_time);
}

void Stream::SendRequests() {
  BeginAttempt();
  last_request_time_ = context_.now;
  EndAttempt();
  const size_t allowed_size =
      NeedsRoom() ? link_.congestion.CountAllowedDatagrams() * packet::kMaxMessageBodySize : SIZE_MAX;
  const size_t max_size = IsSilent() ? 1 : allowed_size;
  const size_t answer_size = round_ == Round::kRead ? SetReadRequest() : 0;
  const Endpoint peer = context_.FindTunnel(listing.host);
  size_t sent_size = 0;
  for (const packet::Bytes& request : requests_) {
    if (request.empty() || (sent_size >= max_size && &request != &requests_.back())) continue;
    context_.outbox.Add(peer, request);
    sent_size += request.size();
  }
  if (attempt_count_ > 1) link_.repeated_size += sent_size;
  awaits_outcome_ = round_ != Round::kOpen && std::exchange(link_.attempt_time, context_.now) != context_.now;
  if (NeedsRoom() || (round_ == Round::kPush && is_round_scanning_))
    in_flight_size_ = link_.congestion.AddInFlight(context_.now, sent_size + answer_size);
}

void Stream::RecordAnswer() {
  // Time beyond `deadline()` was a pause of this switch.
  if (!std::exchange(is_round_answered_, true) && first_attempt_time_ == last_request_time_)
    link_.congestion.AddRoundTrip(last_request_time_, std::min(context_.now, deadline()));
  RecordOutcome(/*has_timed_out=*/false);
  StopWaiting();
  link_.answer_time = context_.now;
  link_.answered_request_time = std::max(link_.answered_request_time, first_attempt_time_);
  link_.silence_start.reset();
  link_.owed_attempt_count = 0;
  wait_start_.reset();
  attempt_count_ = 0;
}

// The holder has answered, but a part of the round is lost or overtaken.
void Stream::RepeatRest() {
  if (in_flight_size_ > 0 && link_.congestion.HasQueueingDelay())
    link_.congestion.Reduce(context_.now, last_request_time_);
  EndAttempt();
  if (!NeedsRoom() || link_.congestion.HasRoom(context_.now)) return SendRequests();
  deadline_ = context_.now;
}

void Stream::ReleaseWindow() {
  if (std::exchange(uses_window_, false)) --window_.large_round_count;
}

void Stream::EndRound() {
  round_ = Round::kNone;
  round_due_time_ = Instant::max();
  requests_.clear();
  EndAttempt();
  ReleaseWindow();
  deadline_ = Instant::max();
}

// Not for an open: `context_.now` may precede a pause, during which the holder lost a replica that another had copied.
void Stream::EndAnsweredRound() {
  answered_round_time_ = round_time_;
  link_.congestion.RecordDelivery(in_flight_size_);
  EndRound();
}

void Stream::Close() {
  EndRound();
  token_ = 0;
  is_filled_ = false;
}

bool Stream::HandleMessage(MessageType type, packet::Reader body) {
  const auto token = body.Read<uint64_t>();
  if (!body.is_valid()) return false;
  if (type == MessageType::kFillRequest) {
    // The request may be an old duplicate, so a push finds out whether the holder has really lost its replica.
    needs_probe_ = true;
    // The holder may have been unable to answer the outstanding round. In a queue, that is probably still on its way.
    if (waiter_ || link_.congestion.HasQueueingDelay()) return true;
    const auto request = std::ranges::find_if_not(requests_, &packet::Bytes::empty);
    if (request != requests_.end()) context_.outbox.Add(context_.FindTunnel(listing.host), *request);
    return true;
  }
  if (type == MessageType::kReject && token % 2 == 0) HandleEcho(token);
  if (type == MessageType::kOpened) return round_ != Round::kOpen || token != nonce_ || HandleOpened(body);
  if (type == MessageType::kReject && round_ == Round::kOpen && token == nonce_) HandleAbsence(body);
  if (token_ == 0 || token != token_) return true;
  if (type == MessageType::kPushAck) return round_ != Round::kPush || HandlePushAck(body);
  if (type == MessageType::kReadAnswer) return round_ != Round::kRead || HandleReadAnswer(body);
  if (type == MessageType::kLookupAnswer && round_ == Round::kProbe) return HandleProbeAnswer(body);
  if (type == MessageType::kLookupAnswer) return round_ != Round::kLookup || HandleLookupAnswer(body);
  attempt_count_ = 0;
  StopWaiting();
  Close();
  return true;
}

bool Stream::HandleOpened(packet::Reader body) {
  const auto [token, version, is_complete, entry_count] = ReadFields<4>(body);
  if (!body.is_valid() || token == 0 || version > partition_.header->version) return false;
  RecordAnswer();
  EndRound();
  ++progress_count_;
  token_ = token;
  is_absent_ = false;
  source_known_listing_ = body.rest().empty() ? 0 : body.Read<uint64_t>();
  if (!body.rest().empty()) conntrack::MergeUpgradeWindow(context_.pages.progress(), body.Read<uint64_t>());
  holder_start_epoch_ = body.rest().empty() ? 0 : body.Read<uint64_t>();
  next_sequence_ = 0;
  needs_probe_ = false;
  flush_due_time_ = Instant::max();
  filled_version_ = version;
  open_version_ = acknowledged_version_ = sent_version_ = partition_.header->version;
  is_filled_ = version == open_version_;
  scan_cursor_ = is_filled_ ? Table::kScanEnd : 0;
  if (partition_.IsTable() ? partition_.header->is_restored != 0 : IsRead()) return true;
  // Since an earlier token the holder may have moved its entries, or copied those of a holder that is unread.
  read_cursor_ = entry_count == 0 ? Table::kScanEnd : 0;
  answered_lookup_end_ = 0;
  merged_ranges_.clear();
  replica_entry_count_ = entry_count;
  was_complete_ = is_complete != 0;
  has_read_complete_replica_ |= was_complete_ && IsRead();
  return true;
}

// The holder still counts as silent, since it stores nothing.
void Stream::HandleAbsence(packet::Reader body) {
  // Another host may have taken over the tunnel address.
  if (HostNumber{body.Read<uint64_t>()} != listing.host || !is_departing || std::exchange(is_round_answered_, true))
    return;
  // As in EndAnsweredRound, the first answer does not count.
  if (std::exchange(is_absent_, true)) {
    answered_round_time_ = round_time_;
    ++progress_count_;
  } else {
    deadline_ = context_.now;
  }
}

bool Stream::HandlePushAck(packet::Reader body) {
  const uint64_t missing_count = next_sequence_ - body.Read<uint64_t>();
  if (!body.is_valid() || missing_count >= requests_.size()) return body.is_valid();
  const bool was_silent = IsSilent();
  RecordAnswer();
  const bool is_late = was_silent || RecordLateness();
  if (missing_count > 0) {
    requests_.erase(requests_.begin(), requests_.end() - static_cast<ptrdiff_t>(missing_count));
    RepeatRest();
    return true;
  }
  if (!is_late && link_.late_until <= round_time_) link_.late_until.reset();
  EndAnsweredRound();
  ++progress_count_;
  acknowledged_version_ = sent_version_;
  is_filled_ = scan_cursor_ == Table::kScanEnd && partition_.header->is_restored;
  if (is_filled_) filled_version_ = sent_version_;
  return true;
}

bool Stream::MergeRecords(packet::Reader& body) {
  const uint32_t clock = context_.pages.progress().clock;
  if (listing.deferred_by == 0) return conntrack::MergeRecords(context_.table, partition_, body, clock);
  const conntrack::RecordList records = ReadRecords(context_.table, partition_, body);
  return body.is_valid() && std::ranges::all_of(records, [&](const Record& record) {
           return (record.key.IsTcp() && validity_ != Validity::kValid) ||
                  MergeDeferredRecord(context_.table, partition_, listing, record, clock);
         });
}

bool Stream::HandleReadAnswer(packet::Reader body) {
  const auto [round, cursor, next_cursor, is_last] = ReadFields<4>(body);
  if (!body.is_valid() || round != round_number_) return body.is_valid();
  RecordAnswer();
  if (next_cursor > read_cursor_) {
    if (!MergeRecords(body)) return body.is_valid();
    merged_ranges_[cursor] = std::min<uint64_t>(next_cursor, Table::kScanEnd);
  }
  for (auto range = merged_ranges_.begin(); range != merged_ranges_.end() && range->first <= read_cursor_;
       range = merged_ranges_.erase(range)) {
    read_cursor_ = std::max<uint64_t>(read_cursor_, range->second);
  }
  if (is_last != 0 && round_end_cursor_ == 0) round_end_cursor_ = next_cursor;
  if (!IsRead() && (round_end_cursor_ == 0 || read_cursor_ < round_end_cursor_)) {
    if (is_last == 0) return true;
    RepeatRest();  // The round keeps its number, so that a late answer still counts.
    return true;
  }
  EndAnsweredRound();
  has_read_complete_replica_ |= was_complete_ && IsRead();
  // Otherwise lookups bring the entries for which packets wait.
  if (IsRead() || !can_look_up_) ++progress_count_;
  return true;
}

bool Stream::HandleLookupAnswer(packet::Reader body) {
  const auto [round, index, is_whole] = ReadFields<3>(body);
  if (!body.is_valid() || round != round_number_ || index >= requests_.size()) return body.is_valid();
  if (IsSilent()) deadline_ = context_.now;  // The holder was sent only a part of the round.
  RecordAnswer();
  if (!MergeRecords(body)) return body.is_valid();
  requests_[index].clear();
  can_look_up_ = is_whole != 0;
  // From the end, because answers arrive in order.
  if (can_look_up_ && !std::all_of(requests_.rbegin(), requests_.rend(), std::mem_fn(&packet::Bytes::empty)))
    return true;
  if (can_look_up_) answered_lookup_end_ += requests_.size();
  ++progress_count_;
  EndAnsweredRound();
  return true;
}

bool Stream::HandleProbeAnswer(packet::Reader body) {
  const auto round = body.Read<uint64_t>();
  if (!body.is_valid() || round != round_number_) return body.is_valid();
  RecordAnswer();
  ++progress_count_;
  EndAnsweredRound();
  return true;
}

}  // namespace epochwall::replica

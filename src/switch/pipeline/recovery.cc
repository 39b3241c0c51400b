#include "switch/pipeline/recovery.h"

#include <algorithm>

#include "protocol/lease/timings.h"

namespace epochwall::datapath {
namespace {

using conntrack::CopyDate;

constexpr Duration kRoundInterval = 60s;
constexpr Duration kSuspectRoundDelay = 2s;
constexpr size_t kMaxSuspectHolders = 8;
// A mirror that turns up later than this would mostly bring back connections that have ended.
constexpr Duration kLateFetchPeriod = 180s;
// How long a copy that may be stale waits for news of a later one: two attempts.
constexpr Duration kDatingTime = 50ms;
// Every restart waits for that, so it gets one attempt.
constexpr Duration kFileDatingTime = 25ms;
// While packets wait, a longer gap between checks is a pause, in which no answer could be taken.
constexpr Duration kMaxCheckInterval = 100ms;
constexpr int kMaxInquiryAttempts = 75;
// A previous host can open connections until it applies the migration or loses its lease.
constexpr Duration kSecondMigrationFetchDelay = lease::kEnforcementDeadline + 200ms;

constexpr Duration kMigrationRefetchDelay = 250ms;

// A switch that probably has nothing must not, by being down, delay packets for the whole of kMaxWait.
int GetAwaitedAttempts(bool is_likely_source) { return is_likely_source ? kMaxInquiryAttempts : 3; }

conntrack::WritePosition GetWritePosition(const TransferSource& mirror) {
  return {BackupSender::GetIncarnation(mirror.stream), mirror.date.push_clock};
}

// Two history clocks further apart than this belong to unrelated histories, which come this close by chance once in
// 7,000 and once in a million times. An error about a mirror can discard the only copy, so its bound is the tighter.
constexpr uint32_t kMaxFileAgeSeconds = 7 * 24 * 3600;
constexpr uint32_t kMaxMirrorAgeSeconds = 3600;

// How long entries have aged between two copies. A process that starts from an old file sets the history clock back,
// so the real time since the earlier copy limits the result. That time is negative after a reboot.
uint32_t GetAgeSeconds(const CopyDate& earlier, const CopyDate& later, Instant now, uint32_t max_seconds) {
  const uint32_t seconds = later.history_clock - earlier.history_clock;
  if (seconds > max_seconds) return 0;
  if (earlier.push_time <= Instant{} || earlier.push_time > now) return seconds;
  return std::min<int64_t>(seconds, (now - earlier.push_time) / 1s);
}

// Within one epoch, the counts of two processes may have started from different files.
bool IsLater(conntrack::WritePosition position, conntrack::WritePosition other) {
  const int ignored_bits = position.incarnation == other.incarnation ? 0 : kPushCounterBits;
  return position.push_clock >> ignored_bits > other.push_clock >> ignored_bits;
}

}  // namespace

Recovery::Recovery(Core& core, BackupSender& sender)
    : core_(core),
      sender_(sender),
      has_mirrors_(!core.file.ListAttachedSegments(conntrack::SegmentLabel::Kind::kBackups).empty()),
      latest_date_(core.file.GetDate()),
      latest_position_(sender.previous_position()),
      has_old_entries_(core.tracker.table().size() > 0) {}

bool Recovery::MayLackMirrors() const {
  constexpr Duration kNoticeTime = BackupStream::kHeartbeatInterval + 4 * BackupStream::kMinRetransmitTimeout;
  return !has_mirrors_ && !sources_.empty() && core_.context.time.now - started_at_ < kNoticeTime;
}

void Recovery::SetPlacement(const BackupPlacement& placement) {
  sources_ = placement.sources;
  if (started_at_ != Instant::max()) return;
  started_at_ = core_.context.time.now;
  StartRound();
  for (Inquiry& inquiry : inquiries_) {
    if (inquiry.port != PortId{}) continue;
    const size_t rank = std::ranges::find(sources_, inquiry.peer) - sources_.begin();
    inquiry.awaited_attempts = GetAwaitedAttempts(rank < placement.backup_count && !sender_.HasIntactFile());
    inquiry.is_pending = true;
  }
  waits_.push_back({PortId{}, started_at_ + kMaxWait, started_at_});
  FinishWaits();
}

void Recovery::StartRound() {
  const Instant now = core_.context.time.now;
  next_round_ = now + kRoundInterval;
  std::set<Endpoint> peers(sources_.begin(), sources_.end());
  peers.insert(suspect_holders_.begin(), suspect_holders_.end());
  for (const Inquiry& inquiry : inquiries_) {
    if (inquiry.port == PortId{}) peers.erase(inquiry.peer);
  }
  for (const Endpoint peer : peers) inquiries_.push_back({core_.context.random(), peer, PortId{}, now});
}

void Recovery::StartMigration(LocalPort& port) {
  const Instant now = core_.context.time.now;
  if (core_.context.is_restoring && now - kFileDatingTime < started_at_ && port.entry_count > 0)
    port.may_have_stale_entries = true;
  for (const HostNumber number : port.policy->previous_hosts) {
    const policy::Host* host = core_.context.store.FindHost(number);
    if (host == nullptr || number == core_.context.host || host->tunnel == Endpoint{}) continue;
    inquiries_.push_back(
        {core_.context.random(), host->tunnel, port.id, now,
         GetAwaitedAttempts(!port.is_migrating && !(core_.context.is_restoring && sender_.HasIntactFile())), true});
    inquiries_.push_back({core_.context.random(), host->tunnel, port.id, now + kSecondMigrationFetchDelay});
    if (!port.is_migrating) waits_.push_back({port.id, now + kMaxWait, now});
    port.may_have_stale_entries |= !core_.context.is_restoring && (port.is_migrating || port.entry_count > 0);
    port.is_migrating = port.has_unfetched_entries = true;
    pending_ports_.insert(port.id);
  }
}

void Recovery::SendInquiries() {
  Context& context = core_.context;
  std::erase_if(inquiries_, [&](const Inquiry& inquiry) {
    const bool has_port_left = inquiry.port != PortId{} && core_.ports.FindBound(inquiry.port) == nullptr;
    return has_port_left || inquiry.attempt_count >= kMaxInquiryAttempts;
  });
  for (Inquiry& inquiry : inquiries_) {
    if (inquiry.retry_time > context.time.now) continue;
    inquiry.retry_time = context.time.now + GetRetryDelay(++inquiry.attempt_count);
    MessageWriter body;
    for (const uint64_t field : {inquiry.id, ToNumber(context.host), ToNumber(inquiry.port)})
      body.Write<uint64_t>(field);
    body.Write<uint8_t>(kInventoryVersion);
    context.SendMessage(inquiry.peer, MessageType::kInventoryRequest, body);
  }
}

bool Recovery::HandleInventory(MessageType type, packet::Reader body) {
  const auto found = std::ranges::find(inquiries_, body.Read<uint64_t>(), &Inquiry::id);
  if (found == inquiries_.end()) return body.is_valid();
  const Inquiry inquiry = *found;
  inquiries_.erase(found);
  const bool is_valid = inquiry.port == PortId{}
                            ? HandleMirrorInventory(inquiry.peer, type == MessageType::kMirrorInventory, body)
                            : HandlePortInventory(inquiry, body);
  FinishTransfers();
  return is_valid;
}

bool Recovery::HandleMirrorInventory(Endpoint holder, bool has_push_times, packet::Reader body) {
  while (!body.rest().empty()) {
    TransferSource mirror{.peer = holder,
                          .stream = body.Read<uint64_t>(),
                          .slot_limit = body.Read<uint32_t>(),
                          .date = {body.Read<uint32_t>(), body.Read<uint64_t>()}};
    if (has_push_times) mirror.date.push_time = Instant(Duration(body.Read<uint64_t>()));
    if (!body.is_valid()) return false;
    HandleMirror(mirror);
  }
  return true;
}

bool Recovery::HandlePortInventory(const Inquiry& inquiry, packet::Reader body) {
  if (body.rest().empty()) return true;
  const TransferSource source{inquiry.peer, body.Read<uint64_t>(), inquiry.port, body.Read<uint32_t>()};
  const bool may_have_more_entries = body.Read<uint32_t>() == kMoreEntriesMayFollow;
  const auto version = body.Read<uint64_t>();
  if (!body.is_valid()) return false;
  // A transfer that began earlier may have passed the new entries.
  const bool is_fetching = IsInProgress(source);
  if (version == 0 || version != inquiry.fetched_version) StartTransfer(source);
  if (may_have_more_entries) {
    inquiries_.push_back({.id = core_.context.random(),
                          .peer = source.peer,
                          .port = source.port,
                          .retry_time = core_.context.time.now + kMigrationRefetchDelay,
                          .is_pending = true,
                          .fetched_version = is_fetching ? inquiry.fetched_version : version});
  }
  return true;
}

bool Recovery::IsWorthFetching(const TransferSource& mirror) const {
  return !sender_.IsOwnStream(mirror.stream) && !sender_.IsCoveredByFile(mirror.stream, mirror.date.push_clock) &&
         !fetched_streams_.contains(mirror.stream) &&
         (!has_old_entries_ || core_.context.time.now < started_at_ + kLateFetchPeriod);
}

void Recovery::HandleMirror(const TransferSource& source) {
  if (IsWorthFetching(source)) {
    found_mirrors_.push_back(source);
    // After a wipe with no mirror in reach the history clock starts again, so it cannot say which copy is the later.
    if (!IsLater(GetWritePosition(source), latest_position_)) return;
    latest_position_ = GetWritePosition(source);
    uint64_t& push_clock = core_.file.write_position().push_clock;
    push_clock = std::max(push_clock, source.date.push_clock);
    const CopyDate previous = std::exchange(latest_date_, source.date);
    if (source.date.history_clock == previous.history_clock) return;
    const uint32_t max_seconds = HasStartedFetching() ? kMaxMirrorAgeSeconds : kMaxFileAgeSeconds;
    core_.tracker.AgeStaleCopies(core_.ports, GetAgeSeconds(previous, source.date, core_.context.time.now, max_seconds),
                                 HasStartedFetching());
    core_.file.SetHistoryClock(core_.file.GetHistoryClock() + (source.date.history_clock - previous.history_clock));
  } else if (!sender_.IsCurrentStream(source.stream)) {
    obsolete_mirrors_.insert({source.peer, source.stream});
  }
}

// A mirror may lag its owner's clock by a heartbeat.
uint32_t Recovery::GetAge(const TransferSource& source) const {
  if (source.port != PortId{} || !IsLater(latest_position_, GetWritePosition(source))) return 0;
  const uint32_t seconds = GetAgeSeconds(source.date, latest_date_, core_.context.time.now, kMaxMirrorAgeSeconds);
  return seconds > 1 ? seconds : 0;
}

void Recovery::StartMirrorTransfers() {
  const bool is_first_alone = found_mirrors_.size() < kMinBackupCount && !HasStartedFetching();
  if (is_first_alone && core_.context.time.now < started_at_ + kDatingTime && IsAwaitingInventory(PortId{})) return;
  for (const TransferSource& source : std::exchange(found_mirrors_, {})) StartTransfer(source);
}

bool Recovery::IsInProgress(const TransferSource& source) const {
  return std::ranges::any_of(transfers_, [&](const Transfer& transfer) {
    const TransferSource& other = transfer.source();
    return other.peer == source.peer && other.stream == source.stream && other.port == source.port;
  });
}

void Recovery::StartTransfer(const TransferSource& source) {
  if (!IsInProgress(source)) transfers_.emplace_back(core_.context, source, transfers_.size() % 2 == 1);
}

bool Recovery::HandleFetchAnswer(packet::Reader body) {
  const auto transfer = std::ranges::find(transfers_, body.Read<uint64_t>(), &Transfer::id);
  const auto begin = body.Read<uint32_t>();
  const auto next = body.Read<uint32_t>();
  if (!body.is_valid() || transfer == transfers_.end()) return body.is_valid();
  while (!body.rest().empty()) {
    const conntrack::Record record = conntrack::Record::Read(body);
    if (!body.is_valid()) return false;
    core_.restorer.Restore(record, GetAge(transfer->source()));
    has_old_entries_ |= transfer->source().port == PortId{};
  }
  if (LocalPort* port = core_.ports.Find(transfer->source().port)) port->has_migrated_entries = true;
  core_.held.RequestReplay();
  transfer->Advance(begin, next);
  if (transfer->IsComplete()) FinishTransfers();
  return true;
}

void Recovery::FinishTransfers() {
  if (!found_mirrors_.empty()) StartMirrorTransfers();
  std::erase_if(transfers_, [&](const Transfer& transfer) {
    const TransferSource& source = transfer.source();
    if (transfer.IsComplete() && source.port == PortId{}) {
      fetched_streams_.insert(source.stream);
      obsolete_mirrors_.insert({source.peer, source.stream});
      last_restore_time_ = core_.context.time.now;
      if (GetAge(source) == 0) core_.tracker.ForgetStaleCopies();
    }
    if (!transfer.HasFailed()) return transfer.IsComplete();
    inquiries_.push_back({core_.context.random(), source.peer, source.port, core_.context.time.now, 0, true});
    return true;
  });
  FinishWaits();
  FinishPendingFetches();
}

bool Recovery::IsPending(PortId port) const {
  return HasTransfer(port) || std::ranges::any_of(inquiries_, [&](const Inquiry& inquiry) {
           return inquiry.port == port && inquiry.is_pending;
         });
}

void Recovery::FinishPendingFetches() {
  Context& context = core_.context;
  if (context.has_unfetched_backups && !context.is_restoring) context.has_unfetched_backups = IsPending(PortId{});
  std::erase_if(pending_ports_, [&](PortId id) {
    if (IsPending(id)) return false;
    if (LocalPort* port = core_.ports.Find(id)) port->has_unfetched_entries = false;
    return true;
  });
}

bool Recovery::IsAwaitingInventory(PortId port) const {
  const auto is_awaited = [&](const Inquiry& inquiry) {
    return inquiry.port == port && std::max(inquiry.attempt_count, 1) <= inquiry.awaited_attempts;
  };
  return std::ranges::any_of(inquiries_, is_awaited);
}

bool Recovery::HasTransfer(PortId port) const {
  return std::ranges::any_of(transfers_, [&](const Transfer& transfer) { return transfer.source().port == port; });
}

void Recovery::TrustEntries(PortId id) {
  const auto trust_entries = [&](LocalPort& port) {
    if (std::exchange(port.may_have_stale_entries, false)) core_.held.RequestReplay();
  };
  if (id == PortId{}) {
    is_state_file_trusted_ = true;
    for (auto& [each_id, port] : core_.ports.ports()) trust_entries(port);
  } else if (LocalPort* port = core_.ports.Find(id); port != nullptr && is_state_file_trusted_) {
    trust_entries(*port);
  }
}

void Recovery::FinishWaits() {
  const Instant now = core_.context.time.now;
  std::erase_if(waits_, [&](Wait& wait) {
    if (const Duration gap = now - std::exchange(wait.checked_at, now); gap > kMaxCheckInterval) wait.deadline += gap;
    LocalPort* port = core_.ports.Find(wait.port);
    const bool is_over = now >= wait.deadline || !(IsAwaitingInventory(wait.port) || HasTransfer(wait.port));
    // Established connections do not wait long for a previous host that is silent.
    const Duration dating_time = wait.port == PortId{} ? kFileDatingTime : kDatingTime;
    const bool is_dated = now >= wait.deadline - kMaxWait + dating_time || !IsAwaitingInventory(wait.port);
    const bool has_later_mirror = wait.port == PortId{} && IsLater(latest_position_, sender_.previous_position());
    const bool awaits_copy = HasTransfer(wait.port) || (has_later_mirror && !found_mirrors_.empty());
    if (is_over || (is_dated && !awaits_copy)) TrustEntries(wait.port);
    if (wait.port == PortId{}) {
      const bool is_file_latest = !is_over && is_dated && !has_later_mirror;
      if (std::exchange(core_.context.is_restoring_older_copies, is_file_latest) != is_file_latest)
        core_.held.RequestReplay();
    }
    if (!is_over) return false;
    if (wait.port == PortId{}) core_.context.is_restoring = false;
    if (port != nullptr) port->is_migrating = false;
    core_.held.RequestReplay();
    return true;
  });
}

// Checked at each tick, which the streams' heartbeats make frequent enough.
void Recovery::ReleaseObsoleteMirrors() {
  std::erase_if(obsolete_mirrors_, [&](const ObsoleteMirror& mirror) {
    if (sender_.GetAcknowledgedTime(mirror.holder) <= last_restore_time_) return false;
    MessageWriter body;
    body.Write<uint64_t>(ToNumber(core_.context.host));
    body.Write<uint64_t>(mirror.stream);
    core_.context.SendMessage(mirror.holder, MessageType::kBackupRelease, body);
    return true;
  });
}

void Recovery::Tick() {
  const Instant now = core_.context.time.now;
  for (const Endpoint target : sender_.TakeSuspectHolders()) {
    if (suspect_holders_.size() == kMaxSuspectHolders) suspect_holders_.pop_front();
    suspect_holders_.push_back(target);
    next_round_ = std::min(next_round_, now + kSuspectRoundDelay);
  }
  if (now >= next_round_) StartRound();
  for (Transfer& transfer : transfers_) transfer.Tick();
  SendInquiries();
  FinishTransfers();
  ReleaseObsoleteMirrors();
}

Instant Recovery::GetNextDeadline() const {
  Instant deadline = next_round_;
  for (const Inquiry& inquiry : inquiries_) deadline = std::min(deadline, inquiry.retry_time);
  for (const Transfer& transfer : transfers_) deadline = std::min(deadline, transfer.GetNextDeadline());
  for (const Wait& wait : waits_)
    deadline = std::min({deadline, wait.deadline, wait.checked_at + kMaxCheckInterval / 2});
  return deadline;
}

}  // namespace epochwall::datapath

#include "switch/replica/replicated_port.h"

#include "switch/replica/holder_ranking.h"

namespace epochwall::replica {
namespace {

// A holder that has been silent for this long is not merely slow.
constexpr Duration kStallTimeout = 1500ms;
// Longer than a stream's attempts take, so that repeated contact cannot keep dead holders listed.
constexpr Duration kMinAttemptRestartInterval = 500ms;
// Longer than a silent stream's retry interval, at which the restore renews it.
constexpr Duration kRestoreAwaitDuration = 1s;
// A silent holder that can be replaced is delisted well within this time.
constexpr Duration kMinBlockingWait = 1s;
// Longer than the interval of a health check.
constexpr Duration kBlockingReportTime = 1min;
// When an outage of this host's link ends, every working holder answers within this time of the first.
constexpr Duration kMinContactDuration = 200ms;
constexpr Duration kOwnLinkPingInterval = 250ms;
// If the holders were late before they fell silent, the cause is probably congestion, to which pings add.
constexpr Duration kLateLinkPingInterval = 2s;

bool IsLossy(const Stream& stream) { return stream.IsCongested() && !stream.IsUnresponsive(); }

bool HasStalled(const Stream& stream) { return stream.GetLinkSilence() >= kStallTimeout; }

}  // namespace

ReplicatedPort::ReplicatedPort(Context& context, Scheduler& scheduler, Partition& partition)
    : context_(context), scheduler_(scheduler), partition_(partition), id_(partition.header->port) {}

ReplicatedPort::~ReplicatedPort() {
  scheduler_.due_ports.erase({due_time_, id_});
  scheduler_.blocked_ports.erase(id_);
  partition_.log.clear();
}

bool ReplicatedPort::PollRestore(const conntrack::Key& key) { return IsRestored() || PollLookup(key, Holders::kAll); }

bool ReplicatedPort::PollRestoreForHandshake(const conntrack::Key& key) {
  if (IsRestored()) return true;
  if (PollLookup(key, Holders::kUndeferred)) return true;
  handshake_awaited_until_ = context_.now + 4 * kPollInterval;
  scheduler_.needs_plan |= CountStreams(Holders::kUndeferred, &Stream::IsSilent) > 0;
  return false;
}

bool ReplicatedPort::PollEarlierTables(const conntrack::Key& key) {
  const auto may_have_table = [&](const Stream& stream) { return stream.listing.since < partition_.header->binding; };
  return IsRestored() || (has_placement_ && CountStreams(Holders::kUndeferred, may_have_table) == 0) ||
         PollRestoreForHandshake(key);
}

bool ReplicatedPort::PollLookup(const conntrack::Key& key, Holders holders) {
  if (lookups_.Add(key)) ScheduleRun(context_.now);
  const uint64_t number = *lookups_.FindNumber(key);
  const auto has_unknown_validity = [](const Stream& stream) { return stream.validity() == Validity::kUnknown; };
  if (holders == Holders::kAll && key.IsTcp() &&
      (!own_deferred_records_.empty() || CountStreams(has_unknown_validity) > 0))
    return false;
  return has_placement_ && imported_records_.empty() &&
         CountStreams(holders, [&](const Stream& stream) { return !stream.HasAnsweredLookup(number); }) == 0 &&
         PollCurrentAnswers(holders);
}

// A later table skips a deferred holder's copy of an overriding entry, so that holder does not count.
// Its other entries stay valid, which matters if it is the only one: it cannot be listed anew then.
bool ReplicatedPort::PollReplication(Slot slot) {
  Entry& entry = context_.table.GetEntry(slot);
  const bool counts_deferred = override_epoch_ != 0 && !entry.IsTcp() &&
                               CountStreams([](const Stream& stream) { return !stream.is_suspended; }) == 1;
  const size_t ack_count = CountStreams(counts_deferred ? Holders::kAll : Holders::kUndeferred,
                                        [&](const Stream& stream) { return stream.HasVersion(entry.version); });
  if (entry.version <= partition_.header->replicated_version ||
      (ack_count >= (has_placement_ ? GetRequiredAckCount() : 2) && PollLateHolders(slot))) {
    entry.flags |= Entry::kReplicated;
  }
  if (entry.HasAny(Entry::kReplicated)) return true;
  ExpediteEntry(slot);
  if (CountAnsweringHolders() >= GetRequiredAckCount()) return false;
  for (auto& [host, stream] : streams_) {
    if (!stream.HasVersion(entry.version) && !stream.is_suspended) MarkAwaited(stream);
  }
  return false;
}

bool ReplicatedPort::PollLateHolders(Slot slot, Endpoint peer) {
  const Entry& entry = context_.table.GetEntry(slot);
  if (CountLateHolders(entry.version, peer).count == 0 || entry.HasAny(Entry::kReplicated)) return true;
  ProbeOwnLink(peer);
  const Shortfall shortfall = CountLateHolders(entry.version, peer);
  if (shortfall.count == 0) return true;
  ProbeOtherZones(entry.version, peer);
  // Unbatched pushes would keep this host's link congested.
  CountStreams(IsLossy) > 0 ? LogEntryAgain(slot) : ExpediteEntry(slot);
  if (shortfall.answering_count >= shortfall.count) return false;
  if (peer != Endpoint{} && CountStreams(&Stream::IsUnresponsive) == streams_.size()) HandleContact();
  // If no holder is timely, the cause may be this host's own link, and the fills of other holders would add to it.
  const bool is_any_timely = CountStreams(&Stream::IsLate) < streams_.size();
  for (auto& [host, stream] : streams_) {
    if (!stream.HasVersion(entry.version) && !stream.is_suspended && (is_any_timely || HasStalled(stream)))
      MarkAwaited(stream);
  }
  return false;
}

// One failed holder is not awaited, so that no single failure stops new connections. Nor are more, beside two that
// work or while this host's link does, unless the cause may be a partition. A lossy link of this host makes each holder
// silent now and then, which is no failure.
ReplicatedPort::Shortfall ReplicatedPort::CountLateHolders(uint64_t version, Endpoint peer) const {
  // The port's own run may be overdue too.
  const bool is_flush_late = flush_time_ <= context_.now - Stream::kMaxTimelyDelay;
  const size_t late_count = is_flush_late ? streams_.size() : CountStreams(&Stream::IsLate);
  // A switch that has pushed nothing since a partition began knows of it only from its lease.
  const bool needs_acks = is_flush_late || !context_.CanAdmit(context_.now + lease::kFreshGrantRemaining);
  if (late_count == 0 && !needs_acks) return {};
  size_t holder_count = 0;
  size_t timely_count = 0;
  size_t answering_count = 0;
  size_t failed_count = 0;
  for (const auto& [host, stream] : streams_) {
    if (!CountsForOpen(stream, peer)) continue;
    ++holder_count;
    if (stream.HasVersion(version) || (!needs_acks && !stream.IsLate())) {
      ++timely_count;
      continue;
    }
    answering_count += stream.IsUnreachable() ? 0 : 1;
    const bool is_other_link_lossy = CountStreams(IsLossy) > (IsLossy(stream) ? 1U : 0U);
    failed_count += stream.IsUnreachable() ? stream.IsUnresponsive() || !is_other_link_lossy || HasStalled(stream)
                                           : stream.IsUnresponsive() && late_count == 1;
  }
  const size_t min_count =
      IsOwnLinkWorking() ? 0 : std::min(kHolderCount - 1, holder_count - std::min<size_t>(failed_count, 1));
  size_t required_count =
      std::min(peer == Endpoint{} ? kHolderCount : kHolderCount - 1, std::max(holder_count - failed_count, min_count));
  if (MayBePartitioned(version, peer)) required_count = std::max(required_count, holder_count - 1);
  return {required_count - std::min(timely_count, required_count), answering_count};
}

bool ReplicatedPort::CountsForOpen(const Stream& stream, Endpoint peer) const {
  return IsAmong(Holders::kUndeferred, stream) && !stream.is_suspended &&
         context_.FindTunnel(stream.listing.host) != peer;
}

ReplicatedPort::LateHolders ReplicatedPort::ListLateHolders(uint64_t version, Endpoint peer) const {
  LateHolders late;
  Duration min_silence = Duration::max();
  for (const auto& [host, stream] : streams_) {
    if (!CountsForOpen(stream, peer) || stream.HasVersion(version) || !stream.IsLate()) continue;
    late.hosts.push_back(host);
    min_silence = std::min(min_silence, std::max(stream.GetSilence(), stream.GetLinkSilence()));
  }
  // The first unanswered request may have left just before the failure.
  if (!late.hosts.empty()) late.failure_time = context_.now - min_silence + Stream::kMaxTimelyDelay;
  return late;
}

// A restore abandons the other hosts once it has read two complete replicas, so it would lose an entry that two running
// holders lack. A lease from after their failure shows that this host is on the side that can commit a migration.
bool ReplicatedPort::MayBePartitioned(uint64_t version, Endpoint peer) const {
  const LateHolders late = ListLateHolders(version, peer);
  return late.hosts.size() > 1 &&
         (!context_.CanAdmit(late.failure_time + lease::kLeaseDuration) || MayBeZoneIsolated(late));
}

// A zone may reach the relays, but no other switch. The failure of one other zone must stop no open.
bool ReplicatedPort::MayBeZoneIsolated(const LateHolders& late) const {
  const std::string_view own_zone = context_.FindZone(context_.host);
  absl::flat_hash_set<std::string_view> late_zones;
  for (const HostNumber host : late.hosts) late_zones.insert(context_.FindZone(host));
  late_zones.erase(own_zone);
  const auto answers_from_other_zone = [&](const Stream& stream) {
    return !stream.is_suspended && !stream.IsUnreachable() && !stream.IsUnresponsive() &&
           context_.FindZone(stream.listing.host) != own_zone;
  };
  return late_zones.size() > 1 && scheduler_.other_zone_ping_time < late.failure_time &&
         CountStreams(answers_from_other_zone) == 0;
}

void ReplicatedPort::ProbeOtherZones(uint64_t version, Endpoint peer) {
  const LateHolders late = ListLateHolders(version, peer);
  if (late.hosts.size() <= 1 || late.failure_time > context_.now || !MayBeZoneIsolated(late)) return;
  other_zone_awaited_until_ = context_.now + 4 * kPollInterval;
  scheduler_.needs_plan = true;
}

bool ReplicatedPort::HasAnsweringHolder() const {
  return CountStreams([&](const Stream& stream) {
           return !stream.IsUnreachable() &&
                  (!stream.IsUnresponsive() || stream.HasVersion(partition_.header->version));
         }) > 0;
}

bool ReplicatedPort::IsOwnLinkWorking() const {
  if (contact_since_ > context_.now - kMinContactDuration) return false;
  if (!unanswered_since_) return HasAnsweringHolder();
  // A saturated link may carry pings but lose pushes, which are larger.
  const auto has_answered_ping = [&](const Stream& stream) {
    const auto found = scheduler_.holder_pong_times.find(stream.listing.host);
    return found != scheduler_.holder_pong_times.end() && found->second >= *unanswered_since_;
  };
  return CountStreams(has_answered_ping) == 0 || *unanswered_since_ <= context_.now - kStallTimeout;
}

void ReplicatedPort::UpdateContactTime() {
  if (HasAnsweringHolder()) {
    if (std::exchange(unanswered_since_, std::nullopt)) contact_since_ = context_.now;
    contact_since_ = std::min(contact_since_, context_.now);
    return;
  }
  if (!unanswered_since_) {
    unanswered_since_ = context_.now;
    contact_since_ = Instant::max();
  }
  if (scheduler_.timely_pong_time >= *unanswered_since_)
    contact_since_ = std::min(contact_since_, scheduler_.timely_pong_time);
}

void ReplicatedPort::ProbeOwnLink(Endpoint peer) {
  UpdateContactTime();
  if (contact_since_ != Instant::max() || peer == Endpoint{} || CountStreams(&Stream::IsCongested) > 0) return;
  const bool is_silence_sudden = CountStreams(&Stream::IsUnresponsive) == streams_.size();
  const bool is_due =
      scheduler_.ping_time <= context_.now - (is_silence_sudden ? kOwnLinkPingInterval : kLateLinkPingInterval);
  if (is_due) {
    scheduler_.ping_time = context_.now;
    scheduler_.pinged_peers.clear();
  }
  // Another open's peer may have failed with the holders. Those that are only late suggest congestion instead.
  const bool have_holders_failed = is_silence_sudden && CountStreams(&Stream::IsUnreachable) == streams_.size();
  if ((!is_due && !have_holders_failed) || !scheduler_.pinged_peers.insert(peer).second) return;
  const MessageWriter ping(MessageType::kPing, {static_cast<uint64_t>(context_.now.time_since_epoch().count())});
  if (peer != context_.FindTunnel(context_.host)) context_.outbox.Add(peer, ping);
  if (!is_due) return;
  for (const auto& [host, stream] : streams_) {
    if (context_.FindTunnel(host) != peer) context_.outbox.Add(context_.FindTunnel(host), ping);
  }
}

size_t ReplicatedPort::CountAnsweringHolders() const {
  return CountStreams(Holders::kUndeferred,
                      [](const Stream& stream) { return !stream.IsSilent() && !stream.is_suspended; });
}

size_t ReplicatedPort::GetRequiredAckCount() const {
  const size_t count = CountStreams(Holders::kUndeferred, [](const Stream& stream) { return !stream.is_suspended; });
  return std::min(streams_.size(), std::clamp<size_t>(count, 1, 2));
}

bool ReplicatedPort::PollRestoreQuorum(Slot slot) { return PollQuorum(slot, /*awaits_failed_holders=*/true); }

bool ReplicatedPort::PollWorkingQuorum(Slot slot) {
  const Entry& entry = context_.table.GetEntry(slot);
  ProbeOwnLink(entry.GetPeer());
  ProbeOtherZones(entry.version, {});
  return PollQuorum(slot, /*awaits_failed_holders=*/!IsOwnLinkWorking() || MayBePartitioned(entry.version, {}));
}

bool ReplicatedPort::PollQuorum(Slot slot, bool awaits_failed_holders) {
  const Entry& entry = context_.table.GetEntry(slot);
  const size_t holder_count =
      CountStreams(Holders::kUndeferred, [](const Stream& stream) { return !stream.is_suspended; });
  const auto has_entry = [&](const Stream& stream) { return stream.HasVersion(entry.version); };
  const auto is_awaited = [&](const Stream& stream) {
    return has_entry(stream) || (!stream.is_suspended && !stream.IsUnreachable());
  };
  const size_t required_count =
      std::min(std::max(GetRequiredAckCount() + 1, holder_count) - 1,
               awaits_failed_holders ? SIZE_MAX : CountStreams(Holders::kUndeferred, is_awaited));
  if (has_placement_ && CountStreams(Holders::kUndeferred, has_entry) >= required_count) return true;
  ExpediteEntry(slot);
  if (CountAnsweringHolders() >= required_count) return false;
  for (auto& [host, stream] : streams_) {
    if (!has_entry(stream) && !stream.is_suspended) MarkAwaited(stream);
  }
  return false;
}

bool ReplicatedPort::PollDeletion(Slot slot) {
  const Holders holders = context_.table.GetEntry(slot).IsTcp() ? Holders::kUndeferred : Holders::kAll;
  if (IsDeletedAt(holders, context_.table.GetEntry(slot))) return true;
  ExpediteEntry(slot);
  const uint64_t version = context_.table.GetEntry(slot).version;
  for (auto& [host, stream] : streams_) {
    if (IsAmong(holders, stream) && !stream.HasVersion(version)) MarkNeeded(stream);
  }
  if (CountStreams(holders, [&](const Stream& stream) { return !stream.HasDeletion(version); }) == 0)
    PollCurrentAnswers(holders);
  return false;
}

bool ReplicatedPort::PollOverride(Slot slot) {
  if (PollDeletion(slot)) return true;
  handshake_awaited_until_ = context_.now + 4 * kPollInterval;
  return false;
}

bool ReplicatedPort::PollDeletions(uint64_t version) {
  if (partition_.usage.tombstone_count == 0) return true;
  bool is_acknowledged = has_placement_;
  for (auto& [host, stream] : streams_) {
    if (stream.GetDeletedVersion() >= version) continue;
    is_acknowledged = false;
    MarkNeeded(stream);
  }
  if (!is_acknowledged) Flush();
  return is_acknowledged && (version <= deleted_version_ || PollCurrentAnswers(Holders::kAll));
}

bool ReplicatedPort::IsDeletedEverywhere(const Entry& tombstone) const { return IsDeletedAt(Holders::kAll, tombstone); }

bool ReplicatedPort::IsDeletedAt(Holders holders, const Entry& tombstone) const {
  return has_placement_ &&
         CountStreams(holders, [&](const Stream& stream) { return !stream.HasDeletion(tombstone.version); }) == 0 &&
         (tombstone.version <= deleted_version_ || AreAnswersCurrent(holders));
}

bool ReplicatedPort::IsAnswerCurrent(const Stream& stream) const {
  return !MayCopy(stream) || stream.answered_round_time() >= std::max(delisting_time_, context_.now - kAnswerLifetime);
}

bool ReplicatedPort::AreAnswersCurrent(Holders holders) const {
  return CountStreams(holders, [&](const Stream& stream) { return !IsAnswerCurrent(stream); }) == 0;
}

// All holders are asked together, so that no answer expires while a later one is awaited.
bool ReplicatedPort::PollCurrentAnswers(Holders holders, Duration duration) {
  if (AreAnswersCurrent(holders)) return true;
  const bool is_requested = CountStreams(holders, &Stream::AwaitsRequestedAnswer) > 0;
  for (auto& [host, stream] : streams_) {
    if (!IsAmong(holders, stream)) continue;
    if (!is_requested && MayCopy(stream)) stream.RequestAnswer();
    if (!IsAnswerCurrent(stream)) MarkNeeded(stream, duration);
  }
  if (!is_requested) ScheduleRun(context_.now);
  return false;
}

void ReplicatedPort::MarkAllHoldersAwaited(Duration duration) {
  for (auto& [host, stream] : streams_) MarkNeeded(stream, duration);
}

void ReplicatedPort::MarkAwaited(Stream& stream, Duration duration) {
  if (stream.awaited_until < context_.now || !stream.IsSilent()) stream.awaited_since = context_.now;
  if (context_.now - stream.awaited_since >= kMinBlockingWait) {
    stream.blocking_until = context_.now + kBlockingReportTime;
    scheduler_.blocked_ports.insert(id_);
  }
  stream.awaited_until = std::max(stream.awaited_until, context_.now + duration);
  scheduler_.needs_plan |= stream.IsSilent();
  if (stream.AwaitsBackgroundAdmission()) ScheduleRun(context_.now);
}

void ReplicatedPort::MarkNeeded(Stream& stream, Duration duration) {
  MarkAwaited(stream, duration);
  stream.needed_until = std::max(stream.needed_until, context_.now + duration);
}

void ReplicatedPort::LogEntryAgain(Slot slot) {
  const uint64_t version = context_.table.GetEntry(slot).version;
  if (CountStreams([&](const Stream& stream) { return stream.IsLeftToScan(version); }) > 0)
    context_.table.MarkChanged(partition_, slot);
}

void ReplicatedPort::ExpediteEntry(Slot slot) {
  LogEntryAgain(slot);
  const Entry& entry = context_.table.GetEntry(slot);
  for (auto& [host, stream] : streams_) stream.expedited_until = context_.now + 4 * kPollInterval;
  // Each poll of a held packet gets here, and running the port every time would take the CPU that its answers need.
  const auto is_delayed = [&](const Stream& stream) {
    return !stream.IsFlushRequested(entry.version) || stream.AwaitsBackgroundAdmission();
  };
  if (CountStreams(is_delayed) > 0) Flush();
}

void ReplicatedPort::Flush() {
  flush_time_ = std::min(flush_time_, context_.now);
  ScheduleRun(context_.now);
}

bool ReplicatedPort::HasBlockingHolder() const {
  return CountStreams([&](const Stream& stream) { return context_.now < stream.blocking_until; }) > 0;
}

bool ReplicatedPort::IsProgressing() const {
  return has_placement_ &&
         (context_.now < delisting_request_time_ + kStallTimeout ||
          CountStreams([](const Stream& stream) { return stream.GetSilence() >= kStallTimeout; }) == 0);
}

bool ReplicatedPort::IsScanning() const { return CountStreams(&Stream::IsScanning) > 0; }

uint64_t ReplicatedPort::GetProgressCount() const {
  uint64_t count = 0;
  for (const auto& [host, stream] : streams_) count += stream.progress_count();
  return count;
}

void ReplicatedPort::SetPlacement(const policy::Placement& placement) {
  // Until the whole is committed, its older listings can be used, but prove nothing about the others.
  const bool is_committed = context_.IsCommitted(placement.epoch);
  for (auto& [host, stream] : streams_) {
    stream.is_departing = std::ranges::none_of(placement.holders, [&, &old = stream.listing](const auto& listing) {
      return listing.host == old.host && listing.since == old.since;
    });
  }
  // Under a prepared binding they suffice: a restore under the previous binding would have to read this switch.
  const bool is_usable = is_committed || (placement.epoch == placement.binding && placement.prepared_epoch != 0 &&
                                          context_.IsCommitted(placement.prepared_epoch));
  if (!is_usable && (has_placement_ || !context_.IsCommitted(placement.binding))) return;
  const size_t delisted_count = std::erase_if(streams_, [&](const auto& item) {
    const auto listing = std::ranges::find(placement.holders, item.first, &policy::Listing::host);
    return listing == placement.holders.end() || listing->since != item.second.listing.since;
  });
  if (delisted_count > 0) delisting_time_ = context_.now;
  const auto own_listing = std::ranges::find(placement.holders, context_.host, &policy::Listing::host);
  own_listing_ = own_listing != placement.holders.end() ? std::optional(*own_listing) : std::nullopt;
  override_epoch_ = 0;
  for (const policy::Listing& listing : placement.holders) {
    override_epoch_ = std::max(override_epoch_, listing.deferred_since);
    if (listing.host == context_.host || !context_.IsCommitted(listing.since)) continue;
    // Otherwise only this table can have written to the replica. A new generation may have discarded a later binding.
    const bool had_other_writer = listing.kept_since != 0 || listing.since < placement.binding ||
                                  listing.since <= context_.pages.progress().start_epoch ||
                                  GetGeneration(listing.since) != GetGeneration(context_.GetAppliedEpoch());
    const auto [position, is_new] =
        streams_.try_emplace(listing.host, context_, scheduler_.window, partition_, lookups_, placement.binding,
                             listing, had_other_writer && !IsRestored());
    if (position->second.listing.deferred_by != listing.deferred_by) delisting_time_ = context_.now;
    position->second.listing = listing;
    // An earlier process may have filled a replica whose listing this one finds at its start.
    if (is_new) position->second.is_suspended = listing.kept_since != 0 && has_placement_ && IsRestored();
  }
  has_placement_ = is_usable;
  if (is_usable) AnnounceListings();
  scheduler_.needs_plan = true;
  HandleReadProgress();
  ScheduleRun(context_.now);
}

// A holder may copy only if this host awaits it. Otherwise it would miss deletions.
void ReplicatedPort::AnnounceListings() {
  Epoch newest_listing = policy::kInitialBinding;
  for (const auto& [host, stream] : streams_) {
    if (!stream.is_suspended || stream.IsOpen()) newest_listing = std::max(newest_listing, stream.listing.since);
  }
  for (auto& [host, stream] : streams_) {
    stream.is_suspended &= stream.listing.since > newest_listing;
    if (newest_listing <= stream.known_listing) continue;
    stream.known_listing = newest_listing;
    if (IsRestored()) stream.RequestAnswer();  // The end of a restore pushes anyway.
  }
}

void ReplicatedPort::HandleChange() {
  if (scheduler_.next_flush <= context_.now) scheduler_.next_flush = context_.now + Stream::kFlushDelay;
  flush_time_ = std::min(flush_time_, scheduler_.next_flush);
  ScheduleRun(partition_.log.size() >= Stream::kFullRoundChangeCount ? context_.now : flush_time_);
}

bool ReplicatedPort::HandleMessage(Endpoint peer, MessageType type, packet::Reader body) {
  for (auto& [host, stream] : streams_) {
    if (context_.FindTunnel(host) != peer) continue;
    const auto get_state = [&stream = stream] {
      return std::tuple(stream.IsRead(), stream.IsFilled(), stream.IsSilent());
    };
    const auto old_state = get_state();
    const bool was_restored = IsRestored();
    if (type == MessageType::kOpened) HandleContact();
    if (!stream.HandleMessage(type, body)) return false;
    if (stream.AwaitsAdmission()) continue;
    if (stream.is_suspended && stream.IsOpen()) AnnounceListings();
    scheduler_.needs_plan |= get_state() != old_state;
    stream.IsRead() != std::get<0>(old_state) ? HandleReadProgress() : FinishRestoreIfRead();
    // An unfilled holder revokes the token after kRefillDelay, and the backlog of due ports may be longer than that.
    const bool is_urgent =
        (type != MessageType::kFillRequest && !std::get<1>(old_state)) || IsRestored() != was_restored;
    ScheduleRun(is_urgent ? Instant() : context_.now);
  }
  return true;
}

void ReplicatedPort::HandleContact() {
  if (context_.now < earliest_attempt_restart_ || CountStreams(&Stream::IsSilent) < streams_.size()) return;
  earliest_attempt_restart_ = context_.now + kMinAttemptRestartInterval;
  for (auto& [host, stream] : streams_) stream.RestartAttempts();
  ScheduleRun(context_.now);
}

void ReplicatedPort::SetProbeInterval(Duration interval) {
  if (std::exchange(probe_interval_, interval) != interval) ScheduleRun(context_.now);
}

bool ReplicatedPort::IsReading() const {
  return CountStreams([](const Stream& stream) { return !stream.IsRead() && !stream.IsSilent(); }) > 0;
}

size_t ReplicatedPort::CountCompleteReplicas() const {
  // Before the restore ends, the flag describes the replica from which this table was made.
  return CountStreams(&Stream::HasReadCompleteReplica) + (partition_.header->is_complete ? 1 : 0);
}

size_t ReplicatedPort::GetRequiredCompleteCount() const {
  const size_t holder_count = CountStreams(&Stream::needs_read) + (own_listing_ ? 1 : 0);
  return holder_count > 2 ? 2 : 1;
}

bool ReplicatedPort::CanAbandonHolder() const {
  return has_placement_ && CountCompleteReplicas() >= GetRequiredCompleteCount();
}

bool ReplicatedPort::CanAbandonReadHolder(const Stream& stream) const {
  if (IsRestored() || !has_placement_ || !stream.IsSilent() || IsAnswerCurrent(stream)) return false;
  const size_t silent_count =
      CountStreams([](const Stream& other) { return other.IsSilent() && other.HasReadCompleteReplica(); });
  return CountCompleteReplicas() - silent_count >= GetRequiredCompleteCount();
}

Validity ReplicatedPort::GetValidity(const policy::Listing& listing) const {
  if (listing.deferred_by == 0 || listing.deferred_by == partition_.header->writer ||
      witnessed_since_ <= listing.deferred_since)
    return Validity::kValid;
  const auto is_pending_witness = [&](const Stream& other) {
    return MayBeWitness(other.listing, listing) &&
           (!other.IsRead() || GetValidity(other.listing) == Validity::kUnknown);
  };
  return CountStreams(is_pending_witness) > 0 ? Validity::kUnknown : Validity::kVoid;
}

void ReplicatedPort::UpdateValidities() {
  const conntrack::PageStore::Progress& progress = context_.pages.progress();
  if (own_listing_ && own_listing_->deferred_by == 0)
    witnessed_since_ = std::min(witnessed_since_, GetWitnessedSince(*own_listing_, progress.start_epoch));
  for (const auto& [host, stream] : streams_)
    witnessed_since_ = std::min(witnessed_since_, stream.FindWitnessedSince().value_or(witnessed_since_));
  // Valid ones first, because they become unread.
  for (auto& [host, stream] : streams_) {
    if (GetValidity(stream.listing) == Validity::kValid) stream.SetValidity(Validity::kValid);
  }
  for (auto& [host, stream] : streams_) stream.SetValidity(GetValidity(stream.listing));
  if (own_deferred_records_.empty() || !has_placement_) return;
  const Validity validity = own_listing_ ? GetValidity(*own_listing_) : Validity::kVoid;
  if (validity == Validity::kUnknown) return;
  for (const Record& record : std::exchange(own_deferred_records_, {})) {
    if (validity == Validity::kValid && own_listing_->deferred_by != 0)
      MergeDeferredRecord(context_.table, partition_, *own_listing_, record, progress.clock);
  }
}

void ReplicatedPort::HandleReadProgress() {
  if (IsRestored()) return;
  UpdateValidities();
  for (auto& [host, stream] : streams_) stream.RestartScan();
  FinishRestoreIfRead();
}

void ReplicatedPort::FinishRestoreIfRead() {
  if (IsRestored() || !has_placement_ || CountStreams(&Stream::IsRead) < streams_.size()) return;
  if (!PollCurrentAnswers(Holders::kAll, kRestoreAwaitDuration)) return;
  for (auto& [host, stream] : streams_) stream.RestartScan();
  scheduler_.needs_plan = true;
  if (CountCompleteReplicas() == 0) {
    for (const Record& record : imported_records_) {
      MergeRecord(context_.table, partition_, record, context_.pages.progress().clock);
    }
  }
  imported_records_ = std::vector<Record>();
  lookups_ = {};
  conntrack::OrderStores();
  partition_.header->is_complete = true;
  conntrack::OrderStores();
  partition_.header->is_restored = true;
}

void ReplicatedPort::Run() {
  scheduler_.due_ports.erase({std::exchange(due_time_, Instant::max()), id_});
  if (!IsRestored() && CountStreams(&Stream::IsSilent) > 0 && !AreAnswersCurrent()) FinishRestoreIfRead();
  const Instant flush_time = flush_time_;
  const bool flushes = flush_time <= context_.now;
  if (flushes) flush_time_ = Instant::max();
  conntrack::PartitionHeader& header = *partition_.header;
  Instant deadline = flush_time_;
  uint64_t sent_version = header.version;
  uint64_t deleted_version = header.version;
  absl::InlinedVector<uint64_t, 8> filled_versions{header.version};
  // A restore may wait long for a silent holder. What it has read meanwhile must not depend on this switch alone.
  const bool may_scan = !IsReading();
  for (auto& [host, stream] : streams_) {
    if (flushes) stream.RequestFlush(flush_time);
    if (!stream.Run(may_scan, probe_interval_) && !std::exchange(awaits_window_, true))
      scheduler_.window_waiters.push_back(id_);
    scheduler_.needs_plan |= stream.IsSilent();
    deadline = std::min(deadline, stream.deadline());
    sent_version = std::min(sent_version, stream.GetSentVersion());
    deleted_version = std::min(deleted_version, stream.GetDeletedVersion());
    if (!stream.IsSilent()) stream.blocking_until = Instant::min();
    filled_versions.push_back(IsAmong(Holders::kUndeferred, stream) ? stream.filled_version() : 0);
  }
  partition_.log.erase(partition_.log.begin(),
                       partition_.log.end() - static_cast<ptrdiff_t>(header.version - sent_version));
  UpdateContactTime();
  std::ranges::sort(filled_versions, std::greater<>());
  if (has_placement_ && CountLateHolders(filled_versions[GetRequiredAckCount()], {}).count == 0)
    header.replicated_version = std::max(header.replicated_version, filled_versions[GetRequiredAckCount()]);
  if (has_placement_ && AreAnswersCurrent()) deleted_version_ = std::max(deleted_version_, deleted_version);
  ScheduleRun(deadline);
}

void ReplicatedPort::RunAfterWindowWait() {
  awaits_window_ = false;
  Run();
}

void ReplicatedPort::ScheduleRun(Instant time) {
  if (time >= due_time_) return;
  scheduler_.due_ports.erase({std::exchange(due_time_, time), id_});
  scheduler_.due_ports.emplace(time, id_);
}

}  // namespace epochwall::replica

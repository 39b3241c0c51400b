#include "copy_tracker.h"

namespace epochwall::simulator {
namespace {

// Two round trips and a few retransmissions.
constexpr Duration kFetchTime = 200ms;

}  // namespace

CopyTracker::CopyTracker(Fleet& fleet, const Editor& editor, Record& record)
    : fleet_(fleet),
      world_(fleet.network.world()),
      editor_(editor),
      record_(record),
      backups_(fleet, std::bind_front(&CopyTracker::HandleRelease, this)) {}

void CopyTracker::MarkLost(size_t flow_index, const char* reason) {
  Flow& flow = record_.flows[flow_index];
  if (flow.lost_at != RealTime::max()) return;
  world_.Trace("flow {} leaves the promises: {}", flow_index, reason);
  flow.lost_at = world_.now();
}

void CopyTracker::ReadNewRecords() {
  for (size_t index = copies_.size(); index < record_.flows.size(); ++index) {
    copies_.emplace_back();
    if (has_old_files_) HandleOldFile(index);
  }
  for (; received_count_ < record_.received.size(); ++received_count_)
    HandleDelivery(record_.received[received_count_]);
}

// A switch that delivers a packet has its entry. So has the sender of a flow's first packet.
void CopyTracker::HandleDelivery(const ReceivedPacket& received) {
  const SentPacket& sent = record_.sent[received.packet];
  const Flow& flow = record_.flows[sent.flow];
  const size_t receiver = 1 - sent.sender;
  Copies& copies = copies_[sent.flow];
  if (received.time == flow.reached_at[kResponder]) {
    copies[kInitiator] = {sent.hosts[kInitiator], true, sent.time};
    copies[kResponder] = {received.host, true, received.time};
    if (loss_times_[sent.hosts[kInitiator]] >= sent.time) copies[kInitiator].has_entry = false;
  }
  EndCopies& end = copies[receiver];
  if (received.host != GetPlacement(flow.vms[receiver]).host || (end.host == received.host && end.has_entry)) return;
  if (end.host != received.host) end = {received.host};
  end.SetHasEntry(true, received.time);
}

// An old file, also a backup holder's or a previous host's, can bring back an expired UDP entry. Nothing tells that
// entry's replies from the first packets of a new flow on its tuple.
void CopyTracker::HandleOldFile(size_t flow_index) {
  const Flow& flow = record_.flows[flow_index];
  if (flow.predecessor && flow.protocol == Protocol::kUdp && !flow.IsEstablished()) {
    MarkLost(flow_index, "an old file holds its tuple");
  }
}

// An owner may give up a backup only in exchange for others.
void CopyTracker::HandleRelease(size_t owner, size_t holder) {
  const SwitchSet replacements = backups_.GetLatestHolders(owner);
  for (Copies& copies : copies_) {
    for (EndCopies& end : copies) {
      if (end.host != owner || !end.backups[holder]) continue;
      if (end.has_entry) {
        end.backups.reset(holder) |= replacements;
      } else {
        end.released_backups.set(holder);
      }
    }
  }
}

void CopyTracker::HandleLoss(const SwitchNode& node, bool is_old_file) {
  ReadNewRecords();
  backups_.Update();
  loss_times_[node.index()] = world_.now();
  has_old_files_ |= is_old_file;
  for (size_t index = 0; index < copies_.size(); ++index) {
    for (EndCopies& end : copies_[index]) {
      end.backups.reset(node.index());
      if (end.host == node.index()) end.SetHasEntry(false, world_.now());
    }
    if (is_old_file) HandleOldFile(index);
    UpdateFlow(index);
  }
}

void CopyTracker::Update() {
  ReadNewRecords();
  backups_.Update();
  for (size_t index = 0; index < copies_.size(); ++index) UpdateFlow(index);
}

void CopyTracker::UpdateFlow(size_t flow_index) {
  Flow& flow = record_.flows[flow_index];
  if (flow.reached_at[kResponder] == RealTime::max() || flow.lost_at != RealTime::max()) return;
  Copies& copies = copies_[flow_index];
  const auto update_end = [&](size_t end) {
    return UpdateEnd(copies[end], GetPlacement(flow.vms[end])) && CanFollowSubmittedMove(copies[end], flow.vms[end]);
  };
  const bool has_initiator_copy = update_end(kInitiator);
  const bool has_responder_copy = update_end(kResponder);
  if (has_initiator_copy || has_responder_copy) return;
  if (std::ranges::none_of(copies, [](const EndCopies& end) { return end.has_entry || end.backups.any(); })) {
    return MarkLost(flow_index, "every copy is gone");
  }
  if (flow.protocol == Protocol::kUdp) return MarkLost(flow_index, "every copy is out of reach");
  flow.stall_times.push_back(world_.now());
}

bool CopyTracker::UpdateEnd(EndCopies& copies, const Placement& placement) {
  const RealTime now = world_.now();
  if (!copies.has_entry) {
    bool can_restore = false;
    for (size_t holder = 0; holder < kSwitchCount; ++holder) {
      can_restore |= copies.backups[holder] && CanFetch(copies.host, holder, copies.changed_at);
    }
    if (!can_restore || !HasHadTimeToFetch(copies.host, copies.changed_at)) {
      return can_restore && copies.host == placement.host;
    }
    copies.SetHasEntry(true, now);
  }
  if (copies.changed_at <= now - BackupMonitor::kBackupTime) copies.backups |= backups_.GetCurrentHolders(copies.host);
  if (copies.host == placement.host) return true;
  // The new host may have asked in vain while the previous one was restoring.
  const bool is_late = copies.changed_at > std::max(placement.acknowledged_at, now - kRecoveryTime);
  if (is_late || !CanFetch(placement.host, copies.host, placement.acknowledged_at)) return false;
  if (fleet_.switches[placement.host].GetAppliedEpoch() < placement.epoch) copies.waited_until = now;
  if (HasHadTimeToFetch(placement.host, std::max(placement.acknowledged_at, copies.waited_until)))
    copies = {placement.host, true, now};
  return true;
}

// A host may act on a migration long before it is acknowledged.
bool CopyTracker::CanFollowSubmittedMove(const EndCopies& copies, const VmId& vm) const {
  const size_t host = editor_.history().tenants[vm.tenant].GetLatest().slots[vm.slot].host;
  return host == GetPlacement(vm).host || CanFetch(host, copies.host, world_.now() - kFetchTime);
}

// A host that has asked in vain repeats its request within kRecoveryTime.
bool CopyTracker::CanFetch(size_t host, size_t source, RealTime needed_since) const {
  const Interval interval{std::max(needed_since, world_.now() - kRecoveryTime), world_.now()};
  const SwitchNode& node = fleet_.switches[source];
  return !fleet_.HasOutage(interval, node) && !fleet_.HasOutage(interval, node, &fleet_.switches[host]);
}

bool CopyTracker::HasHadTimeToFetch(size_t host, RealTime needed_since) const {
  const Interval interval{world_.now() - kFetchTime, world_.now()};
  return needed_since <= interval.start && !fleet_.HasOutage(interval, fleet_.switches[host]);
}

}  // namespace epochwall::simulator

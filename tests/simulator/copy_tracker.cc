#include "copy_tracker.h"

namespace epochwall::simulator {
namespace {

// Two round trips and a few retransmissions.
constexpr Duration kFetchTime = 200ms;
constexpr Duration kUdpTimeout = 180s;
// A port's entries are fetched from this many of its earlier hosts.
constexpr size_t kPreviousHostCount = 3;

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
    HandleOldFile(index);
  }
  for (; received_count_ < record_.received.size(); ++received_count_)
    HandleDelivery(record_.received[received_count_]);
}

// A switch that delivers a packet has its entry. So has the sender of a flow's first packet.
void CopyTracker::HandleDelivery(const ReceivedPacket& received) {
  const SentPacket& sent = record_.sent[received.packet];
  const Flow& flow = record_.flows[sent.flow];
  if (flow.MayFollowOldCopy(received.time)) return;
  const size_t receiver = 1 - sent.sender;
  Copies& copies = copies_[sent.flow];
  if (received.time == flow.reached_at[kResponder]) {
    // The sender's switch may have held the packet before it opened the flow.
    const RealTime opened_at = std::max(sent.time, received.time - Network::kMaxDelay);
    copies[kInitiator] = {sent.hosts[kInitiator], loss_times_[sent.hosts[kInitiator]] < sent.time, opened_at};
    copies[kResponder] = {received.host, true, received.time};
  }
  // A late duplicate shows an old position.
  const RealTime date = std::min(received.time, sent.time + Network::kMaxDelay);
  EndCopies& source = copies[sent.sender];
  if (source.has_entry && source.host == sent.hosts[sent.sender] && source.changed_at <= sent.time) {
    source.entry_date = std::max(source.entry_date, date);
  }
  if (received.host != GetPlacement(flow.vms[receiver]).host) return;
  EndCopies& target = copies[receiver];
  if (target.host != received.host) target = {received.host};
  // An entry that such a packet rebuilds does not know that data has moved.
  const RealTime rebuilt_date = date < received.time ? RealTime{} : date;
  target.entry_date = target.has_entry ? std::max(target.entry_date, date) : rebuilt_date;
  if (!target.has_entry) target.SetHasEntry(true, received.time);
}

// An old file, also a backup holder's or a previous host's, can bring back an expired UDP entry. Nothing tells that
// entry's replies from the first packets of a new flow on its tuple, or the entry from the one that a guess has lost.
void CopyTracker::HandleOldFile(size_t flow_index) {
  const Flow& flow = record_.flows[flow_index];
  if (!flow.predecessor || flow.protocol != Protocol::kUdp) return;
  if (oldest_file_time_ > record_.flows[*flow.predecessor].ended_at + kUdpTimeout) return;
  const Placement& initiator = GetPlacement(flow.vms[kInitiator]);
  const Interval guess_period{flow.started_at - kUdpTimeout, flow.reached_at[kResponder]};
  const bool may_be_guessed =
      initiator.acknowledged_at > guess_period.start || fleet_.HasOutage(guess_period, fleet_.switches[initiator.host]);
  if (!flow.IsEstablished() || may_be_guessed) MarkLost(flow_index, "an old file holds its tuple");
}

// An owner may give up a backup only in exchange for a newer one at the same holder, or at its current holders.
void CopyTracker::HandleRelease(size_t owner, size_t holder) {
  SwitchSet replacements = backups_.GetLatestHolders(owner);
  if (replacements[holder]) replacements = SwitchSet().set(holder);
  for (Copies& copies : copies_) {
    for (EndCopies& end : copies) {
      if (end.host != owner || !end.backups[holder]) continue;
      if (end.has_entry) {
        end.backups.reset(holder) |= replacements;
        for (size_t other = 0; other < kSwitchCount; ++other) {
          if (replacements[other])
            end.backup_dates[other] = std::max(end.backup_dates[other], end.backup_dates[holder]);
        }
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
  if (is_old_file) oldest_file_time_ = std::min(oldest_file_time_, node.old_files_time());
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
    DropUnusableCopies(copies[end], flow, end);
    return UpdateEnd(copies[end], GetPlacement(flow.vms[end])) && CanFollowSubmittedMove(copies[end], flow.vms[end]);
  };
  const bool has_initiator_copy = update_end(kInitiator);
  const bool has_responder_copy = update_end(kResponder);
  if (!has_responder_copy && MayLoseByWallClock(flow)) return MarkLost(flow_index, "a clock may date its reply first");
  if (has_initiator_copy || has_responder_copy) return;
  if (std::ranges::none_of(copies, [](const EndCopies& end) { return end.has_entry || end.backups.any(); })) {
    return MarkLost(flow_index, "every copy is gone");
  }
  if (flow.protocol == Protocol::kUdp) return MarkLost(flow_index, "every copy is out of reach");
  flow.stall_times.push_back(world_.now());
}

// Until a reply has arrived, the opener's entry may be an unconfirmed guess. If the responder's host guesses too, and
// no epoch lies between the two, only wall clocks order them.
bool CopyTracker::MayLoseByWallClock(const Flow& flow) const {
  const SwitchNode& node = fleet_.switches[GetPlacement(flow.vms[kResponder]).host];
  return flow.protocol == Protocol::kUdp && !flow.IsEstablished() && node.ReadWallClock() <= flow.opening_wall_time &&
         node.GetAppliedEpoch() <= flow.opening_epoch;
}

void CopyTracker::DropUnusableCopies(EndCopies& copies, const Flow& flow, size_t end) const {
  const Placement& placement = GetPlacement(flow.vms[end]);
  const std::vector<size_t>& hosts = placement.previous_hosts;
  if (copies.host != placement.host &&
      std::cmp_greater_equal(std::ranges::find(hosts, copies.host) - hosts.begin(), kPreviousHostCount)) {
    copies = {copies.host};
  }
  // An entry that has seen every segment of its VM is no copy.
  const bool is_copy = copies.host != placement.host ||
                       std::max(copies.changed_at, placement.acknowledged_at) > copies.entry_date ||
                       fleet_.HasOutage({copies.entry_date, world_.now()}, fleet_.switches[copies.host]);
  if (copies.has_entry && is_copy && !flow.progress.IsCopyUsable(copies.entry_date, end))
    copies.SetHasEntry(false, world_.now());
  for (size_t holder = 0; holder < kSwitchCount; ++holder) {
    if (!flow.progress.IsCopyUsable(copies.backup_dates[holder], end)) copies.backups.reset(holder);
  }
}

bool CopyTracker::UpdateEnd(EndCopies& copies, const Placement& placement) {
  const RealTime now = world_.now();
  if (!copies.has_entry) {
    bool can_restore = false;
    for (size_t holder = 0; holder < kSwitchCount; ++holder) {
      if (!copies.backups[holder] || !CanFetch(copies.host, holder, copies.changed_at)) continue;
      copies.entry_date = std::max(can_restore ? copies.entry_date : RealTime{}, copies.backup_dates[holder]);
      can_restore = true;
    }
    if (!can_restore || !HasHadTimeToFetch(copies.host, copies.changed_at)) {
      return can_restore && copies.host == placement.host;
    }
    copies.SetHasEntry(true, now);
  }
  const RealTime backup_date = now - BackupMonitor::kBackupTime;
  const SwitchSet holders = copies.changed_at <= backup_date ? backups_.GetCurrentHolders(copies.host) : SwitchSet();
  copies.backups |= holders;
  for (size_t holder = 0; holder < kSwitchCount; ++holder) {
    if (holders[holder]) copies.backup_dates[holder] = std::min(backup_date, copies.entry_date);
  }
  if (copies.host == placement.host) return true;
  // The new host may have asked in vain while the previous one was restoring.
  const bool is_late = copies.changed_at > std::max(placement.acknowledged_at, now - kRecoveryTime);
  if (is_late || !CanFetch(placement.host, copies.host, placement.acknowledged_at)) return false;
  if (fleet_.switches[placement.host].GetAppliedEpoch() < placement.epoch) copies.waited_until = now;
  if (HasHadTimeToFetch(placement.host, std::max(placement.acknowledged_at, copies.waited_until)))
    copies = {.host = placement.host, .has_entry = true, .changed_at = now, .entry_date = copies.entry_date};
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

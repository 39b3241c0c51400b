#include "copy_tracker.h"

namespace epochwall::simulator {
namespace {

// The promised 100 ms, and time for retransmissions, since this network loses datagrams.
constexpr Duration kBackupTime = 300ms;

}  // namespace

CopyTracker::CopyTracker(Fleet& fleet, const Editor& editor, Record& record)
    : fleet_(fleet), world_(fleet.network.world()), editor_(editor), record_(record) {}

void CopyTracker::MarkLost(size_t flow_index, const char* reason) {
  Flow& flow = record_.flows[flow_index];
  if (flow.lost_at != RealTime::max()) return;
  world_.Trace("flow {} leaves the promises: {}", flow_index, reason);
  flow.lost_at = world_.now();
}

void CopyTracker::AddNewFlows() {
  for (size_t index = copies_.size(); index < record_.flows.size(); ++index) {
    const Flow& flow = record_.flows[index];
    const Copies& copies = copies_.emplace_back(Copies{.hosts = {GetHost(flow.vms[0]), GetHost(flow.vms[1])}});
    // An old file brings back an expired UDP entry, and nothing tells its replies from a new flow's first packets.
    if (flow.predecessor && flow.protocol == Protocol::kUdp &&
        (hosts_with_old_files_.contains(copies.hosts[0]) || hosts_with_old_files_.contains(copies.hosts[1]))) {
      MarkLost(index, "an old file holds its tuple");
    }
  }
}

void CopyTracker::HandleLoss(const SwitchNode& node, bool is_old_file) {
  AddNewFlows();
  ++loss_count_;
  if (is_old_file) hosts_with_old_files_.insert(node.index());
  for (size_t index = 0; index < copies_.size(); ++index) {
    Copies& copies = copies_[index];
    const Flow& flow = record_.flows[index];
    for (const size_t end : {kInitiator, kResponder}) {
      if (copies.hosts[end] != node.index() && GetHost(flow.vms[end]) != node.index()) continue;
      copies.is_end_lost[end] = true;
      if (is_old_file && flow.predecessor && flow.protocol == Protocol::kUdp && !flow.IsEstablished()) {
        MarkLost(index, "an old file holds its tuple");
      }
    }
    if (copies.is_end_lost[0] && copies.is_end_lost[1] && flow.reached_at[kResponder] > backed_up_until_) {
      MarkLost(index, "both ends lost it before it was backed up");
    }
  }
}

void CopyTracker::Update() {
  AddNewFlows();
  const RealTime now = world_.now();
  const bool is_whole = !fleet_.HasSwitchOutage({now - kRecoveryTime, now});
  if (is_whole) loss_count_ = 0;
  if (loss_count_ == 0 && !fleet_.HasSwitchOutage({now - kBackupTime, now})) backed_up_until_ = now - kBackupTime;
  for (size_t index = 0; index < copies_.size(); ++index) {
    Copies& copies = copies_[index];
    const Flow& flow = record_.flows[index];
    for (const size_t end : {kInitiator, kResponder}) {
      // A VM that moves while a switch is down may leave its entries behind.
      if (copies.hosts[end] != GetHost(flow.vms[end]) && !is_whole) copies.is_end_lost[end] = true;
      if (is_whole) copies.is_end_lost[end] = false;
      if (is_whole) copies.hosts[end] = GetHost(flow.vms[end]);
    }
    if (copies.is_end_lost[0] && copies.is_end_lost[1] &&
        fleet_.HasSwitchOutage({now - 100ms, now}, {GetHost(flow.vms[0]), GetHost(flow.vms[1])})) {
      MarkLost(index, "both ends lost it and a third switch is unreachable");
    }
  }
}

}  // namespace epochwall::simulator

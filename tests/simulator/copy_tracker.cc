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
    copies_.push_back({.hosts = {GetHost(flow.vms[0]), GetHost(flow.vms[1])}});
    if (has_old_files_) HandleOldFile(index);
  }
}

// An old file, also a backup holder's or a previous host's, can bring back an expired UDP entry. Nothing tells that
// entry's replies from the first packets of a new flow on its tuple.
void CopyTracker::HandleOldFile(size_t flow_index) {
  const Flow& flow = record_.flows[flow_index];
  if (flow.predecessor && flow.protocol == Protocol::kUdp && !flow.IsEstablished()) {
    MarkLost(flow_index, "an old file holds its tuple");
  }
}

void CopyTracker::HandleLoss(const SwitchNode& node, bool is_old_file) {
  AddNewFlows();
  ++loss_count_;
  has_old_files_ |= is_old_file;
  for (size_t index = 0; index < copies_.size(); ++index) {
    Copies& copies = copies_[index];
    const Flow& flow = record_.flows[index];
    for (const size_t end : {kInitiator, kResponder}) {
      copies.is_end_lost[end] |= copies.hosts[end] == node.index() || GetHost(flow.vms[end]) == node.index();
    }
    if (is_old_file) HandleOldFile(index);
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

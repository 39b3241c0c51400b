#include "bench/runner/expectations.h"

#include <set>

namespace epochwall::bench {
namespace {

using workload::MakeWindow;

constexpr uint32_t kMinSurvivableZoneCount = 3;

// Whether a host that was cut off during `window` may have missed one of the edits.
bool IsEditedDuring(const proto::BundleExpectation& expectation, const proto::TimeWindow& window) {
  return std::ranges::any_of(expectation.transitions(), [&](const proto::BundleExpectation::Transition& transition) {
    return workload::OverlapsWindow(window, transition.submit_us(),
                                    transition.ack_us() + workload::kEnforcementDeadline);
  });
}

}  // namespace

ExpectationBuilder::ExpectationBuilder(const RunRecord& record) : record_(record), windows_(record.hosts.size()) {
  AddSwitchWindows();
  AddRootlessWindows();
  for (const HostRecord& host : record.hosts) {
    if (!host.receipts) continue;
    for (const proto::StreamReceipt& receipt : host.receipts->streams())
      receipts_by_stream_[receipt.stream()] = &receipt;
  }
}

ExpectationBuilder::FaultWindow ExpectationBuilder::MakeExcusedWindow(uint32_t fault_index) const {
  const Fault& fault = record_.faults[fault_index];
  const RunTime early_slack = fault.is_injected_here ? 0 : fault.slack;
  FaultWindow excuse;
  excuse.set_fault(fault_index);
  *excuse.mutable_window() =
      MakeWindow(fault.begin - early_slack - workload::kInFlightTime,
                 fault.end + fault.slack + workload::ConvertSeconds(record_.scenario.workload->recovery_limit_s()));
  return excuse;
}

void ExpectationBuilder::AddSwitchWindows() {
  absl::flat_hash_map<std::string, HostWindows*> windows_by_switch;
  for (uint32_t host = 0; host < windows_.size(); ++host) windows_by_switch[GetSwitchName(host)] = &windows_[host];
  for (uint32_t index = 0; index < record_.faults.size(); ++index) {
    const Fault& fault = record_.faults[index];
    if (!fault.ExcusesLoss()) continue;
    std::map<std::string, size_t> target_counts;
    for (const cluster::Node* node : fault.nodes) ++target_counts[node->role()];
    const bool includes_lease_source = target_counts[kRelayRole] > 0 && IsLeaseSource(target_counts);
    for (const cluster::Node* node : fault.nodes) {
      const auto entry = windows_by_switch.find(node->name());
      if (entry == windows_by_switch.end()) continue;
      HostWindows& windows = *entry->second;
      (fault.spec->type() == proto::WorkloadFault::CUT_OFF ? windows.cut_off : windows.down)
          .push_back(MakeExcusedWindow(index));
      if (!fault.IsPartition() || includes_lease_source) continue;
      windows.refused.push_back(MakeWindow(fault.begin + fault.slack + workload::kEnforcementDeadline,
                                           fault.end - (fault.is_injected_here ? 0 : fault.slack)));
    }
  }
}

// A root lease needs a majority of the relays, or one relay, a controller and a majority of etcd.
bool ExpectationBuilder::IsLeaseSource(std::map<std::string, size_t> node_counts) const {
  const auto has_majority = [&](const char* role) { return 2 * node_counts[role] > record_.node_counts.at(role); };
  return has_majority(kRelayRole) ||
         (node_counts[kRelayRole] > 0 && node_counts[kControllerRole] > 0 && has_majority(kEtcdRole));
}

bool ExpectationBuilder::CanGetRootLease(RunTime time) const {
  std::set<const cluster::Node*> down_nodes;
  for (const Fault& fault : record_.faults) {
    if (!fault.ExcusesLoss() || time < fault.begin || time > fault.end) continue;
    std::ranges::copy_if(fault.nodes, std::inserter(down_nodes, down_nodes.end()),
                         [](const cluster::Node* node) { return cluster::IsControlPlaneNode(*node); });
  }
  if (down_nodes.empty()) return true;
  std::map<std::string, size_t> up_counts = record_.node_counts;
  for (const cluster::Node* node : down_nodes) --up_counts[node->role()];
  return IsLeaseSource(std::move(up_counts));
}

// A window opens with a fault that leaves no root, and closes with the first fault whose end restores one.
void ExpectationBuilder::AddRootlessWindows() {
  const std::vector<Fault>& faults = record_.faults;
  for (uint32_t first = 0; first < faults.size(); ++first) {
    if (CanGetRootLease(faults[first].begin)) continue;
    std::optional<uint32_t> last;
    for (uint32_t index = 0; index < faults.size(); ++index) {
      const RunTime end = faults[index].end;
      if (end >= faults[first].begin && (!last || end < faults[*last].end) && CanGetRootLease(end + 1)) last = index;
    }
    FaultWindow& excuse = rootless_windows_.emplace_back(MakeExcusedWindow(*last));
    excuse.mutable_window()->set_begin_us(MakeExcusedWindow(first).window().begin_us());
  }
}

proto::HostExpectations ExpectationBuilder::Build(uint32_t host, const std::vector<uint32_t>& bundles) const {
  proto::HostExpectations expectations;
  for (const uint32_t index : bundles) {
    proto::BundleExpectation& expectation = *expectations.add_bundles();
    expectation.set_bundle(index);
    expectation.set_initially_allowed(record_.timelines[index].is_initially_allowed);
    for (const uint32_t edit : record_.timelines[index].edits) {
      proto::BundleExpectation::Transition& transition = *expectation.add_transitions();
      transition.set_edit(edit);
      transition.set_submit_us(record_.outcomes[edit].send_time);
      transition.set_ack_us(record_.outcomes[edit].response_time);
    }
    AddFaultWindows(index, expectation);
    AddReceipts(host, index, expectation);
  }
  return expectations;
}

void ExpectationBuilder::AddFaultWindows(uint32_t bundle_index, proto::BundleExpectation& expectation) const {
  const workload::Bundle& bundle = record_.scenario.bundles[bundle_index];
  const HostWindows& client = windows_[record_.scenario.vms[bundle.client_vm].host];
  const HostWindows& server = windows_[record_.scenario.vms[bundle.server_vm].host];
  const auto excuse = [&](const std::vector<FaultWindow>& windows) {
    expectation.mutable_excused()->Add(windows.begin(), windows.end());
  };
  const bool opens_connections = bundle.pattern.kind() != proto::TrafficPattern::LONG_LIVED;
  excuse(rootless_windows_);
  for (const HostWindows* end : {&client, &server}) {
    excuse(end->down);
    for (const FaultWindow& cut : end->cut_off) {
      if (opens_connections || IsEditedDuring(expectation, cut.window())) *expectation.add_excused() = cut;
    }
  }
  // Without zones, every replica of an evacuated VM's entries may be on the hosts that have failed.
  if (bundle.pattern.has_continued_bundle() && record_.scenario.workload->zone_count() < kMinSurvivableZoneCount) {
    for (const uint32_t index : {bundle.client_vm, bundle.server_vm}) {
      const workload::Vm& vm = record_.scenario.vms[index];
      if (vm.evacuation != nullptr) excuse(windows_[record_.scenario.vms[vm.previous_vm].host].down);
    }
  }
  if (opens_connections) AddRefusals(bundle, expectation);
  for (const FaultWindow& first : client.cut_off) {
    for (const FaultWindow& second : server.cut_off) {
      FaultWindow& both = *expectation.add_excused();
      both.set_fault(std::max(first.fault(), second.fault()));
      *both.mutable_window() = MakeWindow(std::max(first.window().begin_us(), second.window().begin_us()),
                                          std::min(first.window().end_us(), second.window().end_us()));
    }
  }
}

void ExpectationBuilder::AddRefusals(const workload::Bundle& bundle, proto::BundleExpectation& expectation) const {
  const std::array hosts = {record_.scenario.vms[bundle.client_vm].host, record_.scenario.vms[bundle.server_vm].host};
  for (const bool is_server : {false, true}) {
    for (const proto::TimeWindow& window : windows_[hosts[is_server]].refused) {
      const auto overlaps = [&](const FaultWindow& down) {
        return workload::OverlapsWindow(down.window(), window.begin_us(), window.end_us());
      };
      proto::BundleExpectation::Refusal& refusal = *expectation.add_refusals();
      *refusal.mutable_window() = window;
      refusal.set_is_server(is_server);
      refusal.set_may_wait_elsewhere(
          record_.hosts[hosts[0]].machine != record_.hosts[hosts[1]].machine ||
          (hosts[0] != hosts[1] && std::ranges::any_of(windows_[hosts[!is_server]].down, overlaps)));
    }
  }
}

void ExpectationBuilder::AddReceipts(uint32_t host, uint32_t bundle_index,
                                     proto::BundleExpectation& expectation) const {
  const workload::Bundle& bundle = record_.scenario.bundles[bundle_index];
  const workload::Vm& client = record_.scenario.vms[bundle.client_vm];
  const workload::Vm& server = record_.scenario.vms[bundle.server_vm];
  // A hostile tenant may exhaust its own quota of connections.
  if (record_.scenario.tenants[client.tenant].IsHostile() &&
      bundle.pattern.kind() != proto::TrafficPattern::LONG_LIVED) {
    return;
  }
  const HostRecord& receiver = record_.hosts[record_.GetPath(host, bundle_index).second];
  if (!receiver.receipts) return;
  expectation.set_is_receiver_overflowed(receiver.receipts->socket_drop_count() > 0);
  for (const bool is_from_server : {false, true}) {
    if ((is_from_server ? server : client).host != host) continue;
    const uint32_t stream = workload::GetStreamId(bundle_index, is_from_server);
    proto::StreamReceipt& receipt = *expectation.add_receipts();
    if (const auto entry = receipts_by_stream_.find(stream); entry != receipts_by_stream_.end())
      receipt = *entry->second;
    receipt.set_stream(stream);
    if (const auto entry = record_.underlay_losses.find(stream); entry != record_.underlay_losses.end())
      receipt.mutable_underlay_loss_bounds()->Assign(entry->second.begin(), entry->second.end());
    if (const auto entry = record_.late_arrivals.find(stream); entry != record_.late_arrivals.end())
      receipt.mutable_late_arrival_us_by_sequence()->insert(entry->second.begin(), entry->second.end());
  }
}

}  // namespace epochwall::bench

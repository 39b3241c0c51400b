#include "bench/runner/host_plans.h"

#include <fmt/format.h>

#include <stdexcept>

#include "bench/workload/spec.h"

namespace epochwall::bench {
namespace {

using workload::ConvertSeconds;
using workload::kSecond;

constexpr RunTime kMinPassDuration = kSecond / 4;
constexpr RunTime kDrainTime = kSecond;

}  // namespace

HostPlanner::HostPlanner(const workload::Scenario& scenario)
    : scenario_(scenario),
      bundles_by_host_(scenario.workload->host_count()),
      vms_by_host_(bundles_by_host_.size()),
      migrating_vms_by_host_and_stream_(bundles_by_host_.size()) {
  for (uint32_t index = 0; index < scenario.bundles.size(); ++index) {
    const workload::Bundle& bundle = scenario.bundles[index];
    const uint32_t client_host = scenario.vms[bundle.client_vm].host;
    const uint32_t server_host = scenario.vms[bundle.server_vm].host;
    bundles_by_host_[client_host].push_back(index);
    if (server_host != client_host) bundles_by_host_[server_host].push_back(index);
    connection_count_ += bundle.CountInitialConnections();
    if (bundle.pattern.has_continued_bundle()) AddMigratingStreams(index);
  }
  for (uint32_t vm = 0; vm < scenario.vms.size(); ++vm) {
    if (scenario.vms[vm].exists_initially) vms_by_host_[scenario.vms[vm].host].push_back(vm);
  }

  const proto::Workload& workload = *scenario.workload;
  setup_duration_ = std::max(kMinPassDuration, ConvertSeconds(static_cast<double>(connection_count_) /
                                                              workload.setup_connections_per_second()));
  RunTime sweep_begin = ConvertSeconds(workload.duration_s()) + workload::kProbeDuration;
  for (const auto& fault : workload::ListOccurrences(workload.faults())) {
    const RunTime margin =
        ConvertSeconds(workload.recovery_limit_s() + workload::GetSlackSeconds(workload, *fault.entry));
    sweep_begin = std::max(sweep_begin, fault.end + margin);
  }
  // A sweep has two packets for each connection, and the set-up has four.
  final_sweep_ = workload::MakeWindow(sweep_begin, sweep_begin + setup_duration_ / 2);
  end_time_ = final_sweep_.end_us() + kDrainTime;
  if (end_time_ > workload::kMaxRunTime) {
    throw std::invalid_argument(fmt::format("with its final check the run lasts {} s; the limit is {} s",
                                            end_time_ / kSecond, workload::kMaxRunTime / kSecond));
  }
}

void HostPlanner::AddMigratingStreams(uint32_t bundle_index) {
  const workload::Bundle& bundle = scenario_.bundles[bundle_index];
  const bool is_client_migrating = scenario_.vms[bundle.client_vm].previous_vm != workload::kNoIndex;
  const workload::Vm& vm = scenario_.vms[is_client_migrating ? bundle.client_vm : bundle.server_vm];
  for (const auto& [host, index] : {std::pair(vm.host, bundle.pattern.continued_bundle()),
                                    std::pair(scenario_.vms[vm.previous_vm].host, bundle_index)}) {
    migrating_vms_by_host_and_stream_[host][workload::GetStreamId(index, is_client_migrating)] = vm.previous_vm;
  }
}

uint64_t HostPlanner::CountConnections(uint32_t host) const {
  uint64_t count = 0;
  for (const uint32_t index : bundles_by_host_[host]) count += scenario_.bundles[index].CountInitialConnections();
  return count;
}

proto::HostPlan HostPlanner::MakePlan(uint32_t host, uint32_t run_id, std::span<const uint64_t> port_numbers) const {
  const proto::Workload& workload = *scenario_.workload;
  proto::HostPlan plan;
  plan.set_run_id(run_id);
  plan.set_duration_us(ConvertSeconds(workload.duration_s()));
  plan.set_end_us(end_time_);
  plan.set_tick_us(ConvertSeconds(workload.host_tick_ms() / 1000));
  plan.set_series_interval_us(ConvertSeconds(workload.series_interval_ms() / 1000));
  plan.set_probe_interval_us(ConvertSeconds(workload.edits().probe_interval_ms() / 1000));
  plan.set_probe_interval_growth(workload.edits().probe_interval_growth());
  plan.set_setup_duration_us(setup_duration_);
  for (const auto& [event, begin, end] : workload::ListOccurrences(workload.events())) {
    if (event->type() == proto::WorkloadEvent::WAKE_IDLE) *plan.add_sweeps() = workload::MakeWindow(begin, end);
  }
  *plan.add_sweeps() = final_sweep_;

  for (const uint32_t vm : vms_by_host_[host]) {
    (*plan.mutable_tenant_by_port_number())[port_numbers[vm]] = scenario_.vms[vm].tenant;
  }
  for (const auto& [stream, vm] : migrating_vms_by_host_and_stream_[host]) {
    (*plan.mutable_migrating_port_number_by_stream())[stream] = port_numbers[vm];
    (*plan.mutable_tenant_by_port_number())[port_numbers[vm]] = scenario_.vms[vm].tenant;
  }
  const auto fill_vm = [&](uint32_t vm, proto::HostPlan::Vm& entry) {
    entry.set_address(scenario_.vms[vm].address.Encode());
    const uint32_t previous_vm = scenario_.vms[vm].previous_vm;
    entry.set_port_number(port_numbers[previous_vm == workload::kNoIndex ? vm : previous_vm]);
    entry.set_is_local(scenario_.vms[vm].host == host);
  };
  for (const uint32_t index : bundles_by_host_[host]) {
    const workload::Bundle& bundle = scenario_.bundles[index];
    proto::HostPlan::Bundle& entry = *plan.add_bundles();
    entry.set_id(index);
    entry.set_tenant(scenario_.vms[bundle.client_vm].tenant);
    fill_vm(bundle.client_vm, *entry.mutable_client());
    fill_vm(bundle.server_vm, *entry.mutable_server());
    *entry.mutable_pattern() = bundle.pattern;
    if (!bundle.pattern.has_probe_set()) continue;
    const std::vector<RunTime>& times = scenario_.probe_sets[bundle.pattern.probe_set()].edit_times;
    (*plan.mutable_edits_by_probe_set())[bundle.pattern.probe_set()].mutable_times_us()->Assign(times.begin(),
                                                                                                times.end());
  }
  return plan;
}

}  // namespace epochwall::bench

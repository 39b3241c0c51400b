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

uint64_t CountLongLived(const workload::Bundle& bundle) {
  return bundle.pattern.kind() == proto::TrafficPattern::LONG_LIVED ? bundle.pattern.connection_count() : 0;
}

}  // namespace

HostPlanner::HostPlanner(const workload::Scenario& scenario)
    : scenario_(scenario), bundles_by_host_(scenario.workload->host_count()), vms_by_host_(bundles_by_host_.size()) {
  for (uint32_t index = 0; index < scenario.bundles.size(); ++index) {
    const workload::Bundle& bundle = scenario.bundles[index];
    const uint32_t client_host = scenario.vms[bundle.client_vm].host;
    const uint32_t server_host = scenario.vms[bundle.server_vm].host;
    bundles_by_host_[client_host].push_back(index);
    if (server_host != client_host) bundles_by_host_[server_host].push_back(index);
    connection_count_ += CountLongLived(bundle);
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

uint64_t HostPlanner::CountConnections(uint32_t host) const {
  uint64_t count = 0;
  for (const uint32_t index : bundles_by_host_[host]) count += CountLongLived(scenario_.bundles[index]);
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
  const auto fill_vm = [&](uint32_t vm, proto::HostPlan::Vm& entry) {
    entry.set_address(scenario_.vms[vm].address.Encode());
    entry.set_port_number(port_numbers[vm]);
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

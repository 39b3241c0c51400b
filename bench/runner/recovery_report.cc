// The report's sections "evacuations", "redundancy" and "lease_lapses", and each fault's "edit_gap_ms".
#include <fmt/format.h>

#include <set>

#include "bench/runner/report.h"
#include "bench/workload/spec.h"

namespace epochwall::bench {
namespace {

namespace json = boost::json;

// Longer than any failover, so that the gap is not one before the failover has begun.
constexpr RunTime kFailoverWindow = workload::kSecond;
// An idle switch probes its holders every 2 s.
constexpr RunTime kDetectionTime = 3 * workload::kSecond;

// The longest time without an acknowledgement that overlaps the beginning of `fault`.
RunTime FindEditGap(const Fault& fault, const std::vector<RunTime>& ack_times) {
  RunTime gap = 0;
  RunTime previous_time = fault.begin;
  for (auto time = std::ranges::upper_bound(ack_times, fault.begin);
       time != ack_times.end() && previous_time < fault.begin + fault.slack + kFailoverWindow; ++time) {
    gap = std::max(gap, *time - std::exchange(previous_time, *time));
  }
  return gap;
}

void AddEditGaps(const RunRecord& record, json::array& entries, std::vector<std::string>& failures) {
  std::vector<RunTime> ack_times;
  for (const EditOutcome& outcome : record.outcomes) {
    if (outcome.state == EditOutcome::State::kAcknowledged) ack_times.push_back(outcome.response_time);
  }
  std::ranges::sort(ack_times);
  for (size_t index = 0; index < record.faults.size(); ++index) {
    const Fault& fault = record.faults[index];
    const double gap_ms = ConvertToMilliseconds(FindEditGap(fault, ack_times));
    entries[index].as_object()["edit_gap_ms"] = gap_ms;
    if (gap_ms <= fault.spec->max_edit_gap_ms()) continue;
    failures.push_back(fmt::format("the fault at {:.1f} s stopped edits for {:.0f} ms; its max_edit_gap_ms is {}",
                                   ConvertToSeconds(fault.begin), gap_ms, fault.spec->max_edit_gap_ms()));
  }
}

void AddEvacuations(const RunRecord& record, json::object& report, std::vector<std::string>& failures) {
  std::vector<RunTime> delays;
  size_t count = 0;
  size_t late_count = 0;
  for (uint32_t index = 0; index < record.scenario.bundles.size(); ++index) {
    const workload::Bundle& bundle = record.scenario.bundles[index];
    if (!bundle.pattern.is_after_evacuation()) continue;
    ++count;
    const workload::Vm& vm = record.scenario.vms[bundle.client_vm];
    const auto& open_times = record.hosts[vm.host].findings.first_open_us_by_bundle();
    const auto found = open_times.find(index);
    if (found != open_times.end()) delays.push_back(found->second - bundle.pattern.active_window().begin_us());
    late_count += found == open_times.end() || ConvertToSeconds(delays.back()) > vm.evacuation->max_open_s();
  }
  if (count == 0) return;
  report["evacuations"] = {{"count", count}, {"late_count", late_count}, {"first_open", SummarizeTimes(delays)}};
  if (late_count == 0) return;
  failures.push_back(fmt::format("{} of {} evacuated VMs and classes opened no connection within events.max_open_s",
                                 late_count, count));
}

bool IsUnderFault(const RunRecord& record, uint32_t host, RunTime time) {
  return std::ranges::any_of(record.faults, [&](const Fault& fault) {
    return fault.ExcusesLoss() && fault.begin <= time && time <= fault.end &&
           std::ranges::count(fault.nodes, GetSwitchName(host), &cluster::Node::name) > 0;
  });
}

// A switch notices a silent holder late, so a gap counts from a fault that has just begun or ended.
RunTime FindGapStart(const RunRecord& record, RunTime previous_time, RunTime first_degraded_time) {
  RunTime start = previous_time;
  for (const Fault& fault : record.faults) {
    for (const RunTime time : {fault.begin, fault.end}) {
      if (time >= first_degraded_time - kDetectionTime) start = std::min(start, time);
    }
  }
  return start;
}

void AddRedundancy(const RunRecord& record, json::object& report, std::vector<std::string>& failures) {
  if (record.redundancy_samples.empty()) return;
  std::map<uint32_t, RunTime> gap_starts;  // By host.
  RunTime longest_gap = 0;
  RunTime previous_time = 0;
  double max_epoch_rate = 0;
  for (const RedundancySample& sample : record.redundancy_samples) {
    if (sample.time <= 0) continue;
    for (const auto& [host, start] : gap_starts) longest_gap = std::max(longest_gap, sample.time - start);
    const std::map<uint32_t, RunTime> previous_starts = std::exchange(gap_starts, {});
    for (const uint32_t host : sample.degraded_hosts) {
      if (IsUnderFault(record, host, sample.time)) continue;
      gap_starts[host] =
          previous_starts.contains(host) ? previous_starts.at(host) : FindGapStart(record, previous_time, sample.time);
    }
    // The last sample may follow its predecessor at once.
    const RunTime interval = std::max(sample.time - std::exchange(previous_time, sample.time), workload::kSecond / 2);
    max_epoch_rate = std::max(max_epoch_rate, sample.placement_epoch_count / ConvertToSeconds(interval));
  }
  report["redundancy"] = {{"longest_gap_s", ConvertToSeconds(longest_gap)},
                          {"degraded_at_end_count", gap_starts.size()},
                          {"max_placement_epochs_per_second", max_epoch_rate}};
  const double limit = record.scenario.workload->max_redundancy_gap_s();
  if (ConvertToSeconds(longest_gap) <= limit && gap_starts.empty()) return;
  failures.push_back(
      fmt::format("a switch lacked replicas for {:.1f} s, and {} still did at the end; max_redundancy_gap_s is {}",
                  ConvertToSeconds(longest_gap), gap_starts.size(), limit));
}

// The counters of a restarted switch already leave out its outage.
void AddLeaseLapses(const RunRecord& record, json::object& report, std::vector<std::string>& failures) {
  std::set<std::string> faulted_names;
  for (const Fault& fault : record.faults) {
    if (!fault.ExcusesLoss() || (!fault.UsesPacketFilter() && fault.spec->type() != proto::WorkloadFault::PAUSE))
      continue;
    for (const cluster::Node* node : fault.nodes) faulted_names.insert(node->name());
  }
  uint64_t faulted_count = 0;
  uint64_t other_count = 0;
  for (uint32_t host = 0; host < record.hosts.size(); ++host) {
    const workload::CounterMap& counters = record.hosts[host].switch_counters;
    if (const auto found = counters.find("lease_lapses"); found != counters.end())
      (faulted_names.contains(GetSwitchName(host)) ? faulted_count : other_count) += found->second;
  }
  report["lease_lapses"] = {{"on_faulted_hosts", faulted_count}, {"on_other_hosts", other_count}};
  const proto::Workload& workload = *record.scenario.workload;
  if (!workload.has_max_lease_lapse_count() || other_count <= workload.max_lease_lapse_count()) return;
  failures.push_back(fmt::format("{} leases lapsed on hosts without a fault; max_lease_lapse_count is {}", other_count,
                                 workload.max_lease_lapse_count()));
}

}  // namespace

void AddRecoverySections(const RunRecord& record, json::object& report, std::vector<std::string>& failures) {
  AddEditGaps(record, report.at("faults").as_array(), failures);
  AddEvacuations(record, report, failures);
  AddRedundancy(record, report, failures);
  AddLeaseLapses(record, report, failures);
}

}  // namespace epochwall::bench

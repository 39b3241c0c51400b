// The report's sections "edits", "enforcement", "group_events" and "migrations".
#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "bench/runner/network_floor.h"
#include "bench/runner/report.h"
#include "bench/workload/spec.h"

namespace epochwall::bench {
namespace {

namespace json = boost::json;
using State = EditOutcome::State;
using workload::Edit;
using workload::kNoIndex;

// An edit that the benchmark itself submits later than this was not offered as planned.
constexpr RunTime kMaxSubmitDelay = workload::kSecond / 2;
constexpr size_t kMinWidthForLag = 10;

// All hosts' observations of one edit, as times since its submission.
struct Enforcement {
  RunTime latency = 0;
  RunTime upper_bound = 0;
  RunTime latency_with_faults = 0;
  uint32_t observing_host_count = 0;
  uint32_t faulted_host_count = 0;
  uint32_t slowest_host = 0;
  std::vector<std::pair<RunTime, uint32_t>> host_latencies;  // With their hosts, ascending. Same-host probes only.

  RunTime GetHostQuantile(size_t percent) const {
    return host_latencies.empty() ? 0 : host_latencies[(host_latencies.size() - 1) * percent / 100].first;
  }
};

std::map<uint32_t, Enforcement> MergeObservations(const RunRecord& record) {
  std::map<uint32_t, Enforcement> enforcements;
  for (uint32_t host = 0; host < record.hosts.size(); ++host) {
    for (const proto::HostFindings::Observation& observation : record.hosts[host].findings.observations()) {
      const Edit& edit = record.scenario.edits[observation.edit()];
      if (edit.probe_set == kNoIndex) continue;
      Enforcement& enforcement = enforcements[observation.edit()];
      // If the edit outlasted its probes, they saw only the beginning of the delay.
      const RunTime ack_latency = record.outcomes[observation.edit()].response_time - edit.time;
      const RunTime latency = std::max(observation.last_old_verdict_us() - edit.time,
                                       ack_latency > workload::kEnforcementDeadline ? ack_latency : 0);
      enforcement.latency_with_faults = std::max(enforcement.latency_with_faults, latency);
      ++(observation.is_faulted() ? enforcement.faulted_host_count : enforcement.observing_host_count);
      if (observation.is_faulted()) continue;
      if (observation.has_same_host_last_old_verdict_us()) {
        enforcement.host_latencies.emplace_back(observation.same_host_last_old_verdict_us() - edit.time, host);
      }
      if (latency > enforcement.latency) enforcement.slowest_host = host;
      enforcement.latency = std::max(enforcement.latency, latency);
      enforcement.upper_bound =
          std::max({enforcement.upper_bound, latency, observation.first_new_verdict_us() - edit.time});
    }
  }
  for (auto& [index, enforcement] : enforcements) std::ranges::sort(enforcement.host_latencies);
  return enforcements;
}

const char* GetWidthClass(uint32_t host_count) {
  if (host_count >= 100) return "100+";
  return host_count >= 10 ? "10-99" : "1-9";
}

std::string GetTenantClass(const RunRecord& record, const Edit& edit) {
  if (edit.tenant == kNoIndex) return "(operator)";
  const workload::Tenant& tenant = record.scenario.tenants[edit.tenant];
  return tenant.featured ? tenant.name : "(others)";
}

// Names the period that a time falls in: the type of the burst, flood or slow-client event in force, or else
// STEADY or AFTER_STEADY.
class PeriodClassifier {
 public:
  explicit PeriodClassifier(const proto::Workload& workload)
      : events_(workload::ListOccurrences(workload.events())),
        steady_end_(workload.has_steady_duration_s() ? workload::ConvertSeconds(workload.steady_duration_s())
                                                     : workload::kEndOfTime) {
    std::erase_if(events_, [](const auto& event) {
      return event.entry->type() < proto::WorkloadEvent::EDIT_BURST ||
             event.entry->type() == proto::WorkloadEvent::MIGRATE_VMS ||
             event.entry->type() == proto::WorkloadEvent::EVACUATE_VMS;
    });
  }

  bool IsAfterSteady(RunTime time) const { return time >= steady_end_; }

  std::string GetPeriod(RunTime time) const {
    const auto event =
        std::ranges::find_if(events_, [&](const auto& entry) { return entry.begin <= time && time < entry.end; });
    if (event != events_.end()) return proto::WorkloadEvent::Type_Name(event->entry->type());
    return IsAfterSteady(time) ? "AFTER_STEADY" : "STEADY";
  }

 private:
  std::vector<workload::Occurrence<proto::WorkloadEvent>> events_;
  RunTime steady_end_;
};

using TimesByKey = std::map<std::string, std::vector<RunTime>>;

json::object SummarizeEach(const TimesByKey& times_by_key) {
  json::object summaries;
  for (const auto& [key, times] : times_by_key) summaries[key] = SummarizeTimes(times);
  return summaries;
}

json::object SummarizeNested(const std::map<std::string, TimesByKey>& groups) {
  json::object summaries;
  for (const auto& [key, times_by_key] : groups) summaries[key] = SummarizeEach(times_by_key);
  return summaries;
}

json::object DescribeEdits(const RunRecord& record, std::vector<std::string>& failures) {
  const proto::Workload& workload = *record.scenario.workload;
  const PeriodClassifier classifier(workload);
  std::map<State, uint64_t> counts;
  std::vector<RunTime> latencies, submit_delays;
  std::map<std::string, TimesByKey> by_period;
  uint64_t retried_count = 0;
  for (size_t index = 0; index < record.outcomes.size(); ++index) {
    const EditOutcome& outcome = record.outcomes[index];
    const Edit& edit = record.scenario.edits[index];
    ++counts[outcome.state];
    retried_count += outcome.attempt_count > 1;
    submit_delays.push_back(outcome.submit_delay);
    if (outcome.state != State::kAcknowledged) continue;
    const RunTime latency = outcome.response_time - edit.time;
    if (!IsHostileEdit(record.scenario, edit) && !classifier.IsAfterSteady(edit.time)) latencies.push_back(latency);
    by_period[classifier.GetPeriod(edit.time)][GetTenantClass(record, edit)].push_back(latency);
  }
  const auto late_count = std::ranges::count_if(submit_delays, [](RunTime delay) { return delay > kMaxSubmitDelay; });
  if (static_cast<double>(late_count) >
      (1 - workload.min_offered_share()) * static_cast<double>(submit_delays.size())) {
    failures.push_back(fmt::format("load not offered: the benchmark was over {} ms late for {} of {} edits",
                                   ConvertToMilliseconds(kMaxSubmitDelay), late_count, submit_delays.size()));
  }
  return {{"planned_count", record.outcomes.size()},
          {"acknowledged_count", counts[State::kAcknowledged]},
          {"acknowledged_per_second", static_cast<double>(counts[State::kAcknowledged]) / workload.duration_s()},
          {"refused_count", counts[State::kRefused]},
          {"skipped_count", counts[State::kSkipped]},
          {"retried_count", retried_count},
          {"submit_delay", SummarizeTimes(std::move(submit_delays))},
          {"acknowledgement", SummarizeTimes(std::move(latencies))},
          {"acknowledgement_by_period_and_tenant", SummarizeNested(by_period)}};
}

// How much later than an edit's median host each machine's hosts enforced it. That leaves out the commit.
json::object DescribeMachineLags(const RunRecord& record, const std::map<uint32_t, Enforcement>& enforcements) {
  TimesByKey lags;
  for (const auto& [index, enforcement] : enforcements) {
    if (enforcement.host_latencies.size() < kMinWidthForLag) continue;
    for (const auto& [latency, host] : enforcement.host_latencies) {
      lags[record.hosts[host].machine].push_back(latency - enforcement.GetHostQuantile(50));
    }
  }
  return SummarizeEach(lags);
}

json::object DescribeEnforcement(const RunRecord& record, const std::map<uint32_t, Enforcement>& enforcements) {
  const proto::Workload& workload = *record.scenario.workload;
  const PeriodClassifier classifier(workload);
  std::map<std::string, TimesByKey> by_width, by_width_after_steady, by_period;
  json::array samples;
  json::object host_sets;
  for (const auto& [index, enforcement] : enforcements) {
    const Edit& edit = record.scenario.edits[index];
    const std::vector<uint32_t>& hosts = record.scenario.probe_sets[edit.probe_set].hosts;
    const uint32_t host_count = hosts.size();
    TimesByKey& times =
        (classifier.IsAfterSteady(edit.time) ? by_width_after_steady : by_width)[GetWidthClass(host_count)];
    if (edit.is_deny) times["deny_including_faulted_hosts"].push_back(enforcement.latency_with_faults);
    if (enforcement.observing_host_count == 0) continue;
    times["last_old_verdict"].push_back(enforcement.latency);
    times["first_new_verdict"].push_back(enforcement.upper_bound);
    times["median_host"].push_back(enforcement.GetHostQuantile(50));
    times["same_host_probes"].push_back(enforcement.GetHostQuantile(100));
    times[edit.is_deny ? "deny" : "allow"].push_back(enforcement.latency);
    by_period[classifier.GetPeriod(edit.time)][GetTenantClass(record, edit)].push_back(enforcement.latency);
    const std::string host_set = std::to_string(edit.probe_set);
    if (!host_sets.contains(host_set)) host_sets[host_set] = json::array(hosts.begin(), hosts.end());
    samples.push_back({{"submit_s", ConvertToSeconds(edit.time)},
                       {"epoch", record.outcomes[index].epoch},
                       {"host_set", host_set},
                       {"host_count", host_count},
                       {"observing_host_count", enforcement.observing_host_count},
                       {"faulted_host_count", enforcement.faulted_host_count},
                       {"is_deny", edit.is_deny},
                       {"acknowledgement_ms", ConvertToMilliseconds(record.outcomes[index].response_time - edit.time)},
                       {"last_old_verdict_ms", ConvertToMilliseconds(enforcement.latency)},
                       {"first_new_verdict_ms", ConvertToMilliseconds(enforcement.upper_bound)},
                       {"fastest_host_ms", ConvertToMilliseconds(enforcement.GetHostQuantile(0))},
                       {"median_host_ms", ConvertToMilliseconds(enforcement.GetHostQuantile(50))},
                       {"p90_host_ms", ConvertToMilliseconds(enforcement.GetHostQuantile(90))},
                       {"slowest_host", enforcement.slowest_host}});
    if (const std::optional<RunTime> floor = FindFloor(record, edit.time, hosts)) {
      times["floor"].push_back(*floor);
      samples.back().as_object()["floor_ms"] = ConvertToMilliseconds(*floor);
    }
  }
  return {{"probe_interval_ms", workload.edits().probe_interval_ms()},
          {"probe_interval_growth", workload.edits().probe_interval_growth()},
          {"by_width", SummarizeNested(by_width)},
          {"by_width_after_steady", SummarizeNested(by_width_after_steady)},
          {"by_period_and_tenant", SummarizeNested(by_period)},
          {"lag_by_machine", DescribeMachineLags(record, enforcements)},
          {"origin_ns", record.origin.time_since_epoch().count()},
          {"host_sets", std::move(host_sets)},
          {"samples", std::move(samples)}};
}

json::array DescribeGroupEvents(const RunRecord& record, const std::map<uint32_t, Enforcement>& enforcements) {
  std::map<uint32_t, uint64_t> connection_counts;
  for (size_t index = 0; index < record.timelines.size(); ++index) {
    const proto::TrafficPattern& pattern = record.scenario.bundles[index].pattern;
    if (pattern.kind() != proto::TrafficPattern::LONG_LIVED) continue;
    for (const uint32_t edit : record.timelines[index].edits) connection_counts[edit] += pattern.connection_count();
  }
  json::array events;
  for (const auto& [index, enforcement] : enforcements) {
    const Edit& edit = record.scenario.edits[index];
    if (edit.origin != Edit::Origin::kEvent || enforcement.observing_host_count == 0) continue;
    events.push_back({{"submit_s", ConvertToSeconds(edit.time)},
                      {"is_deny", edit.is_deny},
                      {"host_count", record.scenario.probe_sets[edit.probe_set].hosts.size()},
                      {"connection_count", connection_counts[index]},
                      {"last_old_verdict_ms", ConvertToMilliseconds(enforcement.latency)}});
  }
  return events;
}

// From each migration's submission to the sending of its last lost packet, between hosts that were not under a fault.
json::object DescribeMigrations(const RunRecord& record) {
  std::map<uint32_t, RunTime> interruptions;
  for (const HostRecord& host : record.hosts) {
    for (const proto::HostFindings::Observation& observation : host.findings.observations()) {
      const Edit& edit = record.scenario.edits[observation.edit()];
      if (edit.changes[0].kind != workload::Change::Kind::kMigratePort || observation.is_faulted()) continue;
      RunTime& interruption = interruptions[observation.edit()];
      interruption = std::max(interruption, observation.last_old_verdict_us() - edit.time);
    }
  }
  std::vector<RunTime> times;
  times.reserve(interruptions.size());
  for (const auto& [edit, time] : interruptions) times.push_back(time);
  return SummarizeTimes(std::move(times));
}

void CheckEditTimes(const RunRecord& record, const std::map<uint32_t, Enforcement>& enforcements,
                    std::vector<std::string>& failures) {
  const double limit = record.scenario.workload->max_edit_ms();
  std::vector<std::pair<RunTime, RunTime>> slow_edits;  // Their latencies and submission times.
  for (uint32_t index = 0; index < record.outcomes.size(); ++index) {
    const Edit& edit = record.scenario.edits[index];
    if (record.outcomes[index].state != State::kAcknowledged || IsHostileEdit(record.scenario, edit)) continue;
    const RunTime latency = std::max(record.outcomes[index].response_time - edit.time,
                                     enforcements.contains(index) ? enforcements.at(index).latency : 0);
    if (ConvertToMilliseconds(latency) > limit) slow_edits.emplace_back(latency, edit.time);
  }
  if (slow_edits.empty()) return;
  const auto [latency, time] = std::ranges::max(slow_edits);
  failures.push_back(fmt::format("{} edits took longer than max_edit_ms, which is {}; the one at {:.3f} s took {} ms",
                                 slow_edits.size(), limit, ConvertToSeconds(time), ConvertToMilliseconds(latency)));
}

}  // namespace

void AddEditSections(const RunRecord& record, json::object& report, std::vector<std::string>& failures) {
  const std::map<uint32_t, Enforcement> enforcements = MergeObservations(record);
  report["edits"] = DescribeEdits(record, failures);
  report["group_events"] = DescribeGroupEvents(record, enforcements);
  report["migrations"] = DescribeMigrations(record);
  report["enforcement"] = DescribeEnforcement(record, enforcements);
  if (record.scenario.workload->has_max_edit_ms()) CheckEditTimes(record, enforcements, failures);
}

}  // namespace epochwall::bench

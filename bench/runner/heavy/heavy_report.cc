// The report's sections "heavy_loads" and "neighbours".
#include <fmt/format.h>

#include <set>

#include "bench/runner/interval_totals.h"
#include "bench/runner/report.h"
#include "bench/workload/spec.h"

namespace epochwall::bench {
namespace {

namespace json = boost::json;
using workload::ContainsTime;
using workload::ConvertSeconds;

json::object DescribeRequests(const RequestStreamOutcome& outcome) {
  json::object statuses;
  for (const auto& [status, count] : outcome.counts_by_status) statuses[std::to_string(status)] = count;
  return {{"counts_by_status", std::move(statuses)},
          {"skipped_count", outcome.skipped_count},
          {"retried_count", outcome.retried_count},
          {"latency", SummarizeTimes(outcome.latencies)}};
}

json::object DescribePackets(const std::list<PacketStreamOutcome>& streams) {
  double sent_rate = 0;
  double delivered_rate = 0;
  double capacity = 0;
  Duration longest_gap{};
  std::vector<RunTime> latencies;
  for (const PacketStreamOutcome& stream : streams) {
    if (stream.seconds <= 0) continue;  // The run was interrupted.
    sent_rate += static_cast<double>(stream.sent_count) / stream.seconds;
    delivered_rate += static_cast<double>(stream.delivered_count) / stream.seconds;
    capacity += stream.capacity;
    longest_gap = std::max(longest_gap, stream.longest_gap);
    latencies.insert(latencies.end(), stream.latencies.begin(), stream.latencies.end());
  }
  json::object packets{{"sent_per_second", sent_rate},
                       {"delivered_per_second", delivered_rate},
                       {"longest_gap_ms", ConvertToMilliseconds(workload::ToRunTime(longest_gap))},
                       {"latency", SummarizeTimes(std::move(latencies))}};
  if (capacity > 0) packets["capacity_per_second"] = capacity;
  return packets;
}

// Returns 0 if `parent` has no such figure.
double GetFigure(const json::value& parent, std::string_view pointer) {
  boost::system::error_code error;
  const json::value* figure = parent.find_pointer(pointer, error);
  return figure ? figure->to_number<double>() : 0;
}

void CheckOverload(const proto::HeavyLoad& spec, const json::value& packets, std::vector<std::string>& failures) {
  constexpr double kMinOfferedShare = 0.95;
  const double capacity = GetFigure(packets, "/capacity_per_second");
  const auto check_minimum = [&](std::string_view pointer, double minimum) {
    if (GetFigure(packets, pointer) >= std::max(minimum, 1.0)) return;
    failures.push_back(fmt::format("the overload's packets{} is {:.0f}; expected at least {:.0f}", pointer,
                                   GetFigure(packets, pointer), minimum));
  };
  check_minimum("/sent_per_second", kMinOfferedShare * spec.overload_factor() * capacity);
  check_minimum("/delivered_per_second", spec.min_capacity_share() * std::min(spec.overload_factor(), 1.0) * capacity);
  if (const double p99 = GetFigure(packets, "/latency/p99_ms"); p99 > spec.max_p99_ms())
    failures.push_back(
        fmt::format("the overload's packets/latency/p99_ms is {:.5g}; the limit is {}", p99, spec.max_p99_ms()));
}

json::array DescribeLoads(const RunRecord& record, std::vector<std::string>& failures) {
  json::array entries;
  for (int index = 0; const HeavyLoadOutcome& outcome : record.heavy_loads) {
    const proto::HeavyLoad& spec = record.scenario.workload->heavy_loads(index++);
    const std::string name = workload::GetHeavyLoadName(spec);
    json::object entry{{"type", name}, {"begin_s", spec.at_s()}};
    if (outcome.requests) entry["requests"] = DescribeRequests(*outcome.requests);
    if (!outcome.packet_streams.empty()) entry["packets"] = DescribePackets(outcome.packet_streams);
    if (spec.has_overload_factor()) CheckOverload(spec, entry["packets"], failures);
    if (outcome.requests && !outcome.requests->error.empty()) {
      failures.push_back(fmt::format("heavy load {}: {}", name, outcome.requests->error));
    }
    entries.push_back(std::move(entry));
  }
  return entries;
}

bool IsFaultInForce(const RunRecord& record, RunTime time) {
  const RunTime recovery = ConvertSeconds(record.scenario.workload->recovery_limit_s());
  return std::ranges::any_of(record.faults, [&](const Fault& fault) {
    return fault.begin - fault.slack <= time && time < fault.end + fault.slack + recovery;
  });
}

HealthSample SumHealthSamples(const RunRecord& record, const proto::TimeWindow& period) {
  HealthSample total;
  for (const HealthSample& sample : record.health_samples) {
    if (!ContainsTime(period, sample.time)) continue;
    total.max_switch_bytes = std::max(total.max_switch_bytes, sample.max_switch_bytes);
    if (IsFaultInForce(record, sample.time)) continue;
    total.lease_lapse_count += sample.lease_lapse_count;
    total.takeover_count += sample.takeover_count;
    total.unanswered_count += sample.unanswered_count;
  }
  return total;
}

// An edit counts where it ends. Otherwise one that a load overtakes would raise the quiet period's figures.
json::object SummarizeEnforcement(const json::array& samples, const proto::TimeWindow& period) {
  std::vector<RunTime> times;
  for (const json::value& sample : samples) {
    const RunTime latency = ConvertSeconds(sample.at("last_old_verdict_ms").as_double() / 1000);
    if (ContainsTime(period, ConvertSeconds(sample.at("submit_s").as_double()) + latency)) times.push_back(latency);
  }
  return SummarizeTimes(std::move(times));
}

json::object DescribePeriod(const RunRecord& record, const json::array& enforcement_samples,
                            const proto::TimeWindow& period) {
  json::array names;
  for (const proto::HeavyLoad& load : record.scenario.workload->heavy_loads()) {
    if (workload::OverlapsWindow(period, ConvertSeconds(load.at_s()),
                                 ConvertSeconds(load.at_s() + load.duration_s()))) {
      names.emplace_back(workload::GetHeavyLoadName(load));
    }
  }
  IntervalTotals traffic;
  for (const HostRecord& host : record.hosts) {
    for (int row = 0; row < host.findings.series_size(); ++row) {
      if (ContainsTime(period, row * GetSeriesInterval(record))) traffic.Add(host.findings.series(row));
    }
  }
  const HealthSample health = SumHealthSamples(record, period);
  return {{"begin_s", ConvertToSeconds(period.begin_us())},
          {"heavy_loads", std::move(names)},
          {"lost_count", traffic.lost_count},
          {"lost_share", static_cast<double>(traffic.lost_count) / std::max<double>(1, traffic.must_deliver_count)},
          {"forwarding_latency", traffic.DescribeLatency()},
          {"enforcement", SummarizeEnforcement(enforcement_samples, period)},
          {"lease_lapse_count", health.lease_lapse_count},
          {"takeover_count", health.takeover_count},
          {"unanswered_metrics_count", health.unanswered_count},
          {"switch_memory_mib", std::llround(health.max_switch_bytes / (1 << 20))}};
}

void CheckLimits(const proto::NeighbourLimits& limits, const json::value& period, std::vector<std::string>& failures) {
  for (const auto& [pointer, limit] : {std::pair("/lease_lapse_count", 0.0), std::pair("/takeover_count", 0.0),
                                       std::pair("/unanswered_metrics_count", 0.0),
                                       std::pair("/forwarding_latency/p99_ms", limits.forwarding_p99_ms()),
                                       std::pair("/enforcement_p99_ratio", limits.enforcement_p99_ratio()),
                                       std::pair("/switch_memory_mib", limits.switch_memory_mib())}) {
    if (GetFigure(period, pointer) <= limit) continue;
    failures.push_back(fmt::format("from {} s, neighbours{} is {:.5g}; the limit is {}", GetFigure(period, "/begin_s"),
                                   pointer, GetFigure(period, pointer), limit));
  }
}

// A period lasts until the next load begins, because a backlog can outlast its cause.
json::array DescribePeriods(const RunRecord& record, const json::array& enforcement_samples,
                            std::vector<std::string>& failures) {
  const proto::Workload& workload = *record.scenario.workload;
  if (workload.heavy_loads().empty()) return {};
  std::set<RunTime> ends = {workload::kEndOfTime};
  for (const proto::HeavyLoad& load : workload.heavy_loads()) ends.insert(ConvertSeconds(load.at_s()));
  json::array periods;
  for (RunTime begin = 0; const RunTime end : ends) {
    json::value& period = periods.emplace_back(
        DescribePeriod(record, enforcement_samples, workload::MakeWindow(std::exchange(begin, end), end)));
    if (const double quiet_p99 = GetFigure(periods[0], "/enforcement/p99_ms"); quiet_p99 > 0) {
      period.as_object()["enforcement_p99_ratio"] = GetFigure(period, "/enforcement/p99_ms") / quiet_p99;
    }
    CheckLimits(workload.neighbour_limits(), period, failures);
  }
  return periods;
}

}  // namespace

void AddHeavyLoadSections(const RunRecord& record, json::object& report, std::vector<std::string>& failures) {
  report["heavy_loads"] = DescribeLoads(record, failures);
  report["neighbours"] = DescribePeriods(record, report.at("enforcement").at("samples").as_array(), failures);
}

}  // namespace epochwall::bench

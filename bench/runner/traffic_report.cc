// The report's sections "traffic", "hosts" and "series".
#include <fmt/format.h>

#include <boost/json/value_from.hpp>
#include <map>

#include "bench/runner/interval_totals.h"
#include "bench/runner/report.h"

namespace epochwall::bench {
namespace {

namespace json = boost::json;
using workload::ConvertSeconds;

std::vector<IntervalTotals> MergeSeries(const RunRecord& record) {
  std::vector<IntervalTotals> series;
  for (const HostRecord& host : record.hosts) {
    series.resize(std::max<size_t>(series.size(), host.findings.series_size()));
    for (size_t index = 0; const proto::HostFindings::Interval& interval : host.findings.series()) {
      series[index++].Add(interval);
    }
  }
  return series;
}

// A paused switch delays the packets of all its peers.
bool IsDelayExpected(const RunRecord& record, RunTime begin, RunTime end) {
  const RunTime recovery = ConvertSeconds(record.scenario.workload->recovery_limit_s());
  return std::ranges::any_of(record.faults, [&](const Fault& fault) {
    return fault.spec->type() == proto::WorkloadFault::PAUSE &&
           std::ranges::count(fault.nodes, kSwitchRole, &cluster::Node::role) > 0 &&
           workload::OverlapsWindow(workload::MakeWindow(fault.begin, fault.end + fault.slack + recovery), begin, end);
  });
}

// The load is open-loop, so a switch that stops forwarding shows as the delay of the packets that waited for it.
std::vector<RunTime> FindStalls(const RunRecord& record, size_t interval_count) {
  const RunTime interval = GetSeriesInterval(record);
  std::vector<RunTime> stalls(record.hosts.size());
  for (int index = 0; index < static_cast<int>(interval_count); ++index) {
    if (IsDelayExpected(record, index * interval, (index + 1) * interval)) continue;
    for (size_t host = 0; host < stalls.size(); ++host) {
      const proto::HostFindings& findings = record.hosts[host].findings;
      if (index < findings.series_size())
        stalls[host] = std::max<RunTime>(stalls[host], findings.series(index).max_latency_us());
    }
  }
  return stalls;
}

void CheckStalls(const RunRecord& record, const std::vector<RunTime>& stalls, std::vector<std::string>& failures) {
  const proto::Workload& workload = *record.scenario.workload;
  const auto longest = std::ranges::max_element(stalls);
  if (workload.has_max_forwarding_stall_ms() && ConvertToMilliseconds(*longest) > workload.max_forwarding_stall_ms()) {
    failures.push_back(fmt::format("a packet to {} took {} ms; max_forwarding_stall_ms is {}",
                                   GetHostName(longest - stalls.begin()), ConvertToMilliseconds(*longest),
                                   workload.max_forwarding_stall_ms()));
  }
}

json::array DescribeHosts(const RunRecord& record, const std::vector<RunTime>& stalls) {
  std::vector<uint64_t> loss_counts(record.hosts.size());
  for (const HostRecord& host : record.hosts) {
    for (const auto& [index, count] : host.findings.loss_count_by_bundle()) {
      const uint32_t client_host = record.scenario.vms[record.scenario.bundles[index].client_vm].host;
      const uint32_t server_host = record.scenario.vms[record.scenario.bundles[index].server_vm].host;
      loss_counts[client_host] += count;
      if (server_host != client_host) loss_counts[server_host] += count;
    }
  }
  const RunTime interval = GetSeriesInterval(record);
  const RunTime duration = ConvertSeconds(record.scenario.workload->duration_s());
  json::array entries;
  for (uint32_t index = 0; index < record.hosts.size(); ++index) {
    const HostRecord& host = record.hosts[index];
    IntervalTotals load;
    for (int row = 0; row < host.findings.series_size() && row * interval < duration; ++row)
      load.Add(host.findings.series(row));
    const auto skipped = host.findings.counters().find("skipped");
    entries.push_back({{"name", GetHostName(index)},
                       {"machine", host.machine},
                       {"connection_count", host.connection_count},
                       {"packets_per_second", (load.sent_count + load.received_count) * workload::kSecond / duration},
                       {"lost_count", loss_counts[index]},
                       {"skipped_count", skipped == host.findings.counters().end() ? 0 : skipped->second},
                       {"forwarding_p99_ms", load.DescribeLatency().at("p99_ms")},
                       {"longest_stall_ms", ConvertToMilliseconds(stalls[index])}});
    json::array examples;
    for (const proto::Violation& violation : host.findings.violations())
      examples.insert(examples.end(), violation.examples().begin(), violation.examples().end());
    if (!examples.empty()) entries.back().as_object()["violation_examples"] = std::move(examples);
  }
  return entries;
}

json::object DescribeSocketDrops(const RunRecord& record, std::vector<std::string>& failures) {
  uint64_t host_drop_count = 0;
  uint64_t send_error_count = 0;
  std::map<std::string, uint64_t> drop_counts_by_machine;
  for (const HostRecord& host : record.hosts) {
    if (!host.receipts) continue;
    host_drop_count += host.receipts->socket_drop_count();
    send_error_count += host.receipts->send_error_count();
    uint64_t& machine_count = drop_counts_by_machine[host.machine];
    const auto& counters = host.receipts->machine_counters();
    const auto overflows = counters.find(workload::kUdpReceiveOverflows);
    if (overflows != counters.end()) machine_count = std::max(machine_count, overflows->second);
  }
  uint64_t total_count = 0;
  for (const auto& [machine, count] : drop_counts_by_machine) total_count += count;
  if (host_drop_count + send_error_count > 0) {
    failures.push_back(fmt::format(
        "the simulated hosts were overloaded: their sockets dropped {} datagrams and failed {} sends, so loss toward "
        "them was not judged; lower the load or host_tick_ms, or raise net.core.rmem_max",
        host_drop_count, send_error_count));
  }
  return {{"at_hosts", host_drop_count}, {"at_other_sockets", total_count - std::min(total_count, host_drop_count)}};
}

std::map<std::string, uint64_t> SumCounters(const RunRecord& record) {
  std::map<std::string, uint64_t> counters = {
      {"must_deliver", 0},          {"must_drop", 0}, {"must_refuse", 0}, {"lost", 0},
      {"lost_in_fault_windows", 0}, {"planned", 0},   {"skipped", 0},     {"lost_in_underlay", 0}};
  for (const HostRecord& host : record.hosts) {
    for (const auto& [name, count] : host.findings.counters()) counters[name] += count;
    for (const proto::Violation& violation : host.findings.violations()) {
      const bool is_loss =
          violation.kind() == proto::ALLOWED_PACKET_LOST || violation.kind() == proto::ALLOW_NOT_ENFORCED;
      if (is_loss) counters["lost"] += violation.count();
    }
  }
  counters["lost"] += counters["lost_in_underlay"] + counters["late_in_underlay"];
  return counters;
}

double ComputeOfferedShare(const RunRecord& record, std::map<std::string, uint64_t>& counters,
                           std::vector<std::string>& failures) {
  const double share = 1 - static_cast<double>(counters["skipped"]) / std::max<double>(counters["planned"], 1);
  if (share < record.scenario.workload->min_offered_share()) {
    failures.push_back(fmt::format("load not offered: the hosts were too late for {} of {} planned packets",
                                   counters["skipped"], counters["planned"]));
  }
  if (counters["unswept"] > 0) {
    failures.push_back(fmt::format("load not offered: {} connections were left out of a sweep", counters["unswept"]));
  }
  return share;
}

}  // namespace

void AddTrafficSections(const RunRecord& record, json::object& report, std::vector<std::string>& failures) {
  const RunTime interval = GetSeriesInterval(record);
  const RunTime duration = ConvertSeconds(record.scenario.workload->duration_s());
  const std::vector<IntervalTotals> series = MergeSeries(record);
  IntervalTotals load;
  RunTime load_duration = 0;
  json::array rows;
  for (size_t index = 0; index < series.size(); ++index) {
    const RunTime begin = static_cast<RunTime>(index) * interval;
    if (begin < duration) {
      load.Merge(series[index]);
      load_duration += interval;
    }
    json::object row = series[index].DescribeLatency();
    row["time_s"] = ConvertToSeconds(begin);
    row["sent_per_second"] = series[index].sent_count * workload::kSecond / interval;
    row["received_per_second"] = series[index].received_count * workload::kSecond / interval;
    rows.push_back(std::move(row));
  }
  double open_rate = 0;
  for (const proto::TrafficClass& traffic : record.scenario.workload->traffic()) {
    open_rate += traffic.new_connections_per_second();
  }
  std::map<std::string, uint64_t> counters = SumCounters(record);
  const double offered_share = ComputeOfferedShare(record, counters, failures);
  load_duration = std::max(load_duration, duration);
  const std::vector<RunTime> stalls = FindStalls(record, series.size());
  CheckStalls(record, stalls, failures);
  report["traffic"] = {{"offered_share", offered_share},
                       {"sent_per_second", load.sent_count * workload::kSecond / load_duration},
                       {"received_per_second", load.received_count * workload::kSecond / load_duration},
                       {"probes_per_second", load.probe_count * workload::kSecond / load_duration},
                       {"planned_new_connections_per_second", open_rate},
                       {"packets", json::value_from(counters)},
                       {"socket_drops", DescribeSocketDrops(record, failures)},
                       {"forwarding_latency", load.DescribeLatency()},
                       {"longest_stall", SummarizeTimes(stalls)}};
  report["hosts"] = DescribeHosts(record, stalls);
  report["series"] = std::move(rows);
}

}  // namespace epochwall::bench

#include "bench/runner/report.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/json/value_from.hpp>
#include <map>
#include <span>

#include "absl/strings/ascii.h"

namespace epochwall::bench {
namespace {

namespace json = boost::json;

constexpr int kReportFormatVersion = 1;
constexpr size_t kMaxListedNodeCount = 10;

const char* GetPromise(proto::ViolationKind kind) {
  if (kind <= proto::CUT_OFF_HOST_ADMITTED) return "P1";
  if (kind <= proto::RESET_RECEIVED) return "P2";
  return kind == proto::DENIED_PACKET_DELIVERED ? "P3" : "P4";
}

void AddViolations(const RunRecord& record, json::object& report, std::vector<std::string>& failures) {
  workload::ViolationLog log = record.violations;
  for (uint32_t host = 0; host < record.hosts.size(); ++host) {
    for (const proto::Violation& violation : record.hosts[host].findings.violations()) {
      log.Merge(violation, GetHostName(host) + ": ");
    }
  }
  std::map<std::string, uint64_t> counts = {{"P1", 0}, {"P2", 0}, {"P3", 0}, {"P4", 0}};
  json::object details;
  for (const auto& [kind, violation] : log.violations()) {
    const std::string name = absl::AsciiStrToLower(proto::ViolationKind_Name(kind));
    counts[GetPromise(kind)] += violation.count();
    details[name] = {{"promise", GetPromise(kind)},
                     {"count", violation.count()},
                     {"examples", json::array(violation.examples().begin(), violation.examples().end())}};
    failures.push_back(fmt::format("{} violated: {} x {}, such as {}", GetPromise(kind), violation.count(), name,
                                   violation.examples(0)));
  }
  report["violations"] = json::value_from(counts);
  report["violation_details"] = std::move(details);
}

json::object DescribeScale(const RunRecord& record) {
  const workload::Scenario& scenario = record.scenario;
  uint64_t connection_count = 0;
  uint64_t same_host_count = 0;
  for (const workload::Bundle& bundle : scenario.bundles) {
    connection_count += bundle.CountInitialConnections();
    if (scenario.vms[bundle.client_vm].host == scenario.vms[bundle.server_vm].host) {
      same_host_count += bundle.CountInitialConnections();
    }
  }
  size_t max_tenant_host_count = 0;
  for (const workload::Tenant& tenant : scenario.tenants) {
    max_tenant_host_count = std::max(max_tenant_host_count, tenant.sites.size());
  }
  return {{"host_count", record.hosts.size()},
          {"vm_count", std::ranges::count(scenario.vms, true, &workload::Vm::exists_initially)},
          {"tenant_count", scenario.tenants.size()},
          {"max_tenant_host_count", max_tenant_host_count},
          {"unjudged_host_count",
           std::ranges::count_if(record.hosts, [](const HostRecord& host) { return !host.failure.empty(); })},
          {"connection_count", connection_count},
          {"same_host_connection_count", same_host_count},
          {"max_host_connection_count",
           std::ranges::max(record.hosts, {}, &HostRecord::connection_count).connection_count}};
}

// The longest time from the submission to the acknowledgement of an edit that was open during the fault.
RunTime FindLongestEdit(const RunRecord& record, const Fault& fault) {
  const proto::TimeWindow window =
      workload::MakeWindow(fault.begin - fault.slack, fault.end + fault.slack + workload::kSecond);
  RunTime longest = 0;
  for (size_t index = 0; index < record.outcomes.size(); ++index) {
    const EditOutcome& outcome = record.outcomes[index];
    const RunTime submit_time = record.scenario.edits[index].time;
    if (outcome.state == EditOutcome::State::kAcknowledged &&
        workload::OverlapsWindow(window, submit_time, outcome.response_time)) {
      longest = std::max(longest, outcome.response_time - submit_time);
    }
  }
  return longest;
}

// Each sending host's last loss to the fault `fault_index`, as its time and its stream, the latest first.
std::vector<std::pair<RunTime, uint32_t>> ListLastLosses(const RunRecord& record, uint32_t fault_index) {
  std::vector<std::pair<RunTime, uint32_t>> losses;
  for (const HostRecord& host : record.hosts) {
    const auto time = host.findings.last_loss_us_by_fault().find(fault_index);
    if (time == host.findings.last_loss_us_by_fault().end()) continue;
    losses.emplace_back(time->second, host.findings.last_lost_stream_by_fault().at(fault_index));
  }
  std::ranges::sort(losses, std::greater());
  return losses;
}

// They tell a slow recovery from a path that lost packets anyway, or that was reconnected late.
json::array DescribeLastLosses(const RunRecord& record, const Fault& fault,
                               std::span<const std::pair<RunTime, uint32_t>> losses) {
  json::array entries;
  for (const auto& [time, stream] : losses.first(std::min(losses.size(), kMaxListedNodeCount))) {
    const workload::Bundle& bundle = record.scenario.bundles[stream / 2];
    uint32_t sender = record.scenario.vms[bundle.client_vm].host;
    uint32_t receiver = record.scenario.vms[bundle.server_vm].host;
    if (stream % 2 == 1) std::swap(sender, receiver);
    entries.push_back({{"after_end_ms", ConvertToMilliseconds(time - fault.end)},
                       {"from", GetHostName(sender)},
                       {"from_machine", record.hosts[sender].machine},
                       {"to", GetHostName(receiver)},
                       {"to_machine", record.hosts[receiver].machine},
                       {"is_established", bundle.pattern.kind() == proto::TrafficPattern::LONG_LIVED}});
  }
  return entries;
}

json::array DescribeFaults(const RunRecord& record, std::vector<std::string>& failures) {
  json::array entries;
  for (size_t index = 0; index < record.faults.size(); ++index) {
    const Fault& fault = record.faults[index];
    json::array names;
    for (size_t node = 0; node < std::min(fault.nodes.size(), kMaxListedNodeCount); ++node) {
      names.emplace_back(fault.nodes[node]->name());
    }
    const std::vector<std::pair<RunTime, uint32_t>> losses = ListLastLosses(record, index);
    const RunTime last_loss = losses.empty() ? 0 : losses.front().first;
    entries.push_back({{"type", proto::WorkloadFault::Type_Name(fault.spec->type())},
                       {"node_count", fault.nodes.size()},
                       {"nodes", std::move(names)},
                       {"injected_by_bench", fault.is_injected_here},
                       {"begin_s", ConvertToSeconds(fault.begin)},
                       {"end_s", ConvertToSeconds(fault.end)},
                       {"time_uncertainty_ms", ConvertToMilliseconds(fault.slack)},
                       {"recovery_ms", ConvertToMilliseconds(std::max<RunTime>(last_loss - fault.end, 0))},
                       {"last_losses", DescribeLastLosses(record, fault, losses)},
                       {"longest_edit_ms", ConvertToMilliseconds(FindLongestEdit(record, fault))}});
    if (!fault.error.empty()) {
      failures.push_back(fmt::format("the fault at {:.1f} s failed: {}", ConvertToSeconds(fault.begin), fault.error));
    }
  }
  return entries;
}

json::object DescribeClockError(const RunRecord& record) {
  std::vector<RunTime> errors;
  errors.reserve(record.hosts.size());
  for (const HostRecord& host : record.hosts) errors.push_back(workload::ToRunTime(host.clock_error));
  return SummarizeTimes(std::move(errors));
}

json::object SelectStrictFigures(const json::object& report) {
  return {{"violations", report.at("violations")},
          {"by_width", report.at("enforcement").at("by_width")},
          {"by_width_after_steady", report.at("enforcement").at("by_width_after_steady")},
          {"group_events", report.at("group_events")}};
}

}  // namespace

json::object SummarizeTimes(std::vector<RunTime> times) {
  json::object summary{{"count", times.size()}};
  if (times.empty()) return summary;
  std::ranges::sort(times);
  for (const auto& [name, percent] : {std::pair("p50_ms", 50), std::pair("p99_ms", 99), std::pair("max_ms", 100)}) {
    summary[name] = ConvertToMilliseconds(times[(times.size() * percent + 99) / 100 - 1]);
  }
  return summary;
}

json::object BuildReport(const RunRecord& record) {
  const proto::Workload& workload = *record.scenario.workload;
  std::vector<std::string> failures = record.failures;
  json::object report{{"format_version", kReportFormatVersion},
                      {"epochwall_version", EPOCHWALL_VERSION},
                      {"description", workload.description()},
                      {"seed", workload.seed()},
                      {"duration_s", workload.duration_s()},
                      {"passed", false},
                      {"outcome", nullptr},
                      {"failures", nullptr}};
  AddViolations(record, report, failures);
  report["scale"] = DescribeScale(record);
  report["setup_seconds"] = record.setup_seconds;
  report["clock_error"] = DescribeClockError(record);
  report["resources"] = record.resources;
  report["faults"] = DescribeFaults(record, failures);
  AddRecoverySections(record, report, failures);
  AddEditSections(record, report, failures);
  AddTrafficSections(record, report, failures);
  AddLossSections(record, report);
  AddFloorSection(record, report);
  AddSlowMachineSection(record, report, failures);
  AddHeavyLoadSections(record, report, failures);
  report["strict"] = record.strict_figures.empty() ? SelectStrictFigures(report) : record.strict_figures;
  report["passed"] = failures.empty();
  const bool has_loss = report.at("traffic").at_pointer("/packets/lost").to_number<uint64_t>() > 0;
  report["outcome"] = has_loss ? "underlay_loss" : "no_loss";
  if (!failures.empty()) report["outcome"] = "failed";
  report["failures"] = json::array(failures.begin(), failures.end());
  return report;
}

json::object BuildStrictFigures(const RunRecord& record) { return SelectStrictFigures(BuildReport(record)); }

}  // namespace epochwall::bench

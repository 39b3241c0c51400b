// The report's main figures as text.
#include <fmt/format.h>

#include <algorithm>
#include <boost/json/serialize.hpp>

#include "bench/runner/report.h"

namespace epochwall::bench {
namespace {

namespace json = boost::json;

constexpr size_t kMaxListedCount = 14;
constexpr size_t kWorstHostCount = 10;
constexpr double kSlowHostMilliseconds = 50;

double GetNumber(const json::value& root, std::string_view pointer) {
  return root.at_pointer(pointer).to_number<double>();
}

std::string FormatCount(double value) {
  std::string digits = fmt::format("{:.0f}", value);
  for (int position = static_cast<int>(digits.size()) - 3; position > 0; position -= 3) digits.insert(position, 1, ',');
  return digits;
}

std::string FormatCount(const json::value& root, std::string_view pointer) {
  return FormatCount(GetNumber(root, pointer));
}

std::string FormatTimes(const json::value& times) {
  if (!times.as_object().contains("max_ms")) return "no samples";
  return fmt::format("p50 {:.1f} ms, p99 {:.1f} ms, max {:.1f} ms", GetNumber(times, "/p50_ms"),
                     GetNumber(times, "/p99_ms"), GetNumber(times, "/max_ms"));
}

std::string FormatLine(std::string_view label, std::string_view text) {
  return fmt::format("  {:<19}{}\n", label, text);
}

std::string FormatLoad(const json::value& report) {
  const json::value& scale = report.at("scale");
  const json::value& traffic = report.at("traffic");
  std::string text = "Load\n";
  text += FormatLine("fleet", fmt::format("{} hosts, {} VMs, {} tenants", FormatCount(scale, "/host_count"),
                                          FormatCount(scale, "/vm_count"), FormatCount(scale, "/tenant_count")));
  text += FormatLine("connections", fmt::format("{} long-lived ({} on the busiest host), {} new per second",
                                                FormatCount(scale, "/connection_count"),
                                                FormatCount(scale, "/max_host_connection_count"),
                                                FormatCount(traffic, "/planned_new_connections_per_second")));
  text += FormatLine(
      "packets", fmt::format("{} per second for {} s, {:.1f}% of the plan", FormatCount(traffic, "/sent_per_second"),
                             GetNumber(report, "/duration_s"), 100 * GetNumber(traffic, "/offered_share")));
  text += FormatLine(
      "edits", fmt::format("{} acknowledged ({} per second), {} retried, {} refused",
                           FormatCount(report, "/edits/acknowledged_count"),
                           FormatCount(report, "/edits/acknowledged_per_second"),
                           FormatCount(report, "/edits/retried_count"), FormatCount(report, "/edits/refused_count")));
  return text;
}

std::string FormatWidths(const json::object& figures_by_width, bool has_loss) {
  std::string text;
  for (const auto& [width, figures] : figures_by_width) {
    const json::value* times = figures.as_object().if_contains("last_old_verdict");
    if (!times) continue;
    text += FormatLine(fmt::format("{} hosts", std::string_view(width)),
                       fmt::format("{} ({} edits)", FormatTimes(*times), FormatCount(*times, "/count")));
    if (has_loss) text += FormatLine("", "by same-host probes alone: " + FormatTimes(figures.at("same_host_probes")));
  }
  return text;
}

std::string FormatEnforcement(const json::value& report) {
  const json::value& enforcement = report.at("enforcement");
  std::string text = fmt::format(
      "From submitting an edit to the last packet with the old verdict (probes every {} ms or {:.0f}% of the time; "
      "clock "
      "error up to {:.1f} ms)\n",
      GetNumber(enforcement, "/probe_interval_ms"), 100 * GetNumber(enforcement, "/probe_interval_growth"),
      GetNumber(report, "/clock_error/max_ms"));
  const bool has_loss = !report.at("losses").as_array().empty();
  text += FormatWidths(enforcement.at("by_width").as_object(), has_loss);
  if (const json::object& later = enforcement.at("by_width_after_steady").as_object(); !later.empty()) {
    text += "  after steady_duration_s:\n" + FormatWidths(later, has_loss);
  }
  if (GetNumber(report, "/traffic/packets/lost_in_underlay") + GetNumber(report, "/traffic/packets/late_in_underlay") >
      0) {
    text += "  strictly, with loss in the underlay as the old verdict:\n" +
            FormatWidths(report.at_pointer("/strict/by_width").as_object(), false);
  }
  const json::value& floor = report.at("floor");
  text += FormatLine("a bare datagram", FormatTimes(floor.at("slowest_machine")) + " to the slowest machine");
  if (const json::value& excess = floor.at("enforcement_above_floor"); !excess.as_object().empty()) {
    text += FormatLine("widest above floor", fmt::format("p50 {:.1f} ms, p99 {:.1f} ms", GetNumber(excess, "/p50_ms"),
                                                         GetNumber(excess, "/p99_ms")));
  }
  const json::array& events = report.at("group_events").as_array();
  for (size_t index = 0; index < std::min(events.size(), kMaxListedCount); ++index) {
    const json::value& event = events[index];
    text += FormatLine(event.at("is_deny").as_bool() ? "group revoked" : "group restored",
                       fmt::format("{:.1f} ms for {} connections on {} hosts", GetNumber(event, "/last_old_verdict_ms"),
                                   FormatCount(event, "/connection_count"), FormatCount(event, "/host_count")));
  }
  return text;
}

std::string FormatLatency(const json::value& report) {
  std::string text = "Other timings\n";
  text += FormatLine("acknowledgement", FormatTimes(report.at_pointer("/edits/acknowledgement")));
  const json::object& periods = report.at_pointer("/edits/acknowledgement_by_period_and_tenant").as_object();
  for (const auto& [period, tenants] : periods) {
    if (periods.size() == 1) break;
    for (const auto& [tenant, times] : tenants.as_object()) {
      text += FormatLine(
          "", fmt::format("{} {}: {}", std::string_view(period), std::string_view(tenant), FormatTimes(times)));
    }
  }
  if (GetNumber(report, "/migrations/count") > 0)
    text += FormatLine("migrations", FormatTimes(report.at("migrations")));
  if (const json::value* evacuations = report.as_object().if_contains("evacuations"))
    text += FormatLine("evacuated VMs open", FormatTimes(evacuations->at("first_open")));
  if (const json::value* redundancy = report.as_object().if_contains("redundancy")) {
    text += FormatLine("redundancy", fmt::format("back within {:.1f} s, at up to {:.0f} placement epochs a second",
                                                 GetNumber(*redundancy, "/longest_gap_s"),
                                                 GetNumber(*redundancy, "/max_placement_epochs_per_second")));
  }
  text += FormatLine("forwarding", FormatTimes(report.at_pointer("/traffic/forwarding_latency")));
  text += FormatLine("longest stall", FormatTimes(report.at_pointer("/traffic/longest_stall")) + " (over hosts)");
  return text;
}

// Points at overloaded machines. It is left out while nothing is lost and no host is slow.
std::string FormatWorstHosts(const json::array& entries) {
  const auto get_rank = [](const json::value* host) {
    return std::pair(GetNumber(*host, "/lost_count") + GetNumber(*host, "/skipped_count"),
                     GetNumber(*host, "/forwarding_p99_ms"));
  };
  std::vector<const json::value*> hosts;
  for (const json::value& host : entries) hosts.push_back(&host);
  std::ranges::sort(hosts, std::greater(), get_rank);
  if (get_rank(hosts[0]) < std::pair(0.0, kSlowHostMilliseconds)) return "";
  hosts.resize(std::min(hosts.size(), kWorstHostCount));
  std::string text = "Worst hosts\n";
  for (const json::value* host : hosts) {
    text += FormatLine(host->at("name").as_string(),
                       fmt::format("on {}: {} packets/s, {} lost, {} not sent, forwarding p99 {:.1f} ms",
                                   host->at("machine").as_string().c_str(), FormatCount(*host, "/packets_per_second"),
                                   FormatCount(*host, "/lost_count"), FormatCount(*host, "/skipped_count"),
                                   GetNumber(*host, "/forwarding_p99_ms")));
  }
  return text;
}

std::string FormatLosses(const json::value& report) {
  const json::array& losses = report.at("losses").as_array();
  if (losses.empty()) return "";
  std::string text = "Losses\n";
  for (size_t index = 0; index < std::min(losses.size(), kWorstHostCount); ++index) {
    const json::value& loss = losses[index];
    const json::value* error =
        report.at("machines").at(loss.at("to").as_string()).as_object().if_contains("capture_error");
    text += FormatLine(
        loss.at("from").as_string(),
        fmt::format("to {}: {} from {:.1f} to {:.1f} s, {} proved in the underlay{}; drops {}",
                    loss.at("to").as_string().c_str(), FormatCount(loss, "/lost_count"), GetNumber(loss, "/first_s"),
                    GetNumber(loss, "/last_s"), FormatCount(loss, "/proved_count"),
                    error ? fmt::format(" ({})", error->as_string().c_str()) : "",
                    json::serialize(loss.at("unexpected_drops"))));
  }
  return text;
}

std::string FormatWorstMachines(const json::value& report) {
  const json::object& machines = report.at("machines").as_object();
  const json::object& lags = report.at_pointer("/enforcement/lag_by_machine").as_object();
  if (machines.size() < 2) return "";
  std::vector<std::tuple<double, double, std::string>> ranks;
  for (const auto& [name, machine] : machines) {
    ranks.emplace_back(GetNumber(machine, "/lost_from_count") + GetNumber(machine, "/lost_to_count"),
                       lags.contains(name) ? GetNumber(lags.at(name), "/p99_ms") : 0, name);
  }
  std::ranges::sort(ranks, std::greater());
  ranks.resize(std::min(ranks.size(), kWorstHostCount));
  std::string text = "Worst machines (lag: enforcement after the median host's)\n";
  for (const auto& [lost_count, lag, name] : ranks) {
    const json::value& machine = machines.at(name);
    text += FormatLine(
        name, fmt::format("{} lost, lag p99 {:.1f} ms, CPU {:.0f}% busy and {:.1f}% stolen, {} interface drops",
                          FormatCount(lost_count), lag, 100 * GetNumber(machine, "/busy_share"),
                          100 * GetNumber(machine, "/stolen_share"), FormatCount(machine, "/interface_drops")));
  }
  return text;
}

std::string FormatFaults(const json::array& faults) {
  if (faults.empty()) return "";
  std::string text = "Faults (recovery: from the end of the fault to the last lost packet)\n";
  // Of a long list, the last are shown: a repeated fault usually comes before the rare ones.
  const size_t skipped_count = faults.size() - std::min(faults.size(), kMaxListedCount);
  if (skipped_count > 0) text += fmt::format("  {} earlier ones are in the report\n", skipped_count);
  for (size_t index = skipped_count; index < faults.size(); ++index) {
    const json::value& fault = faults[index];
    const json::array& nodes = fault.at("nodes").as_array();
    const std::string more = nodes.size() > 1 ? fmt::format(" and {} more", GetNumber(fault, "/node_count") - 1) : "";
    text += FormatLine(fmt::format("{:.1f} to {:.1f} s", GetNumber(fault, "/begin_s"), GetNumber(fault, "/end_s")),
                       fmt::format("{} {}{}: recovery {:.0f} ms, edits resume in {:.0f} ms, slowest edit {:.0f} ms",
                                   fault.at("type").as_string().c_str(),
                                   nodes.empty() ? "the active controller" : nodes[0].as_string().c_str(), more,
                                   GetNumber(fault, "/recovery_ms"), GetNumber(fault, "/edit_gap_ms"),
                                   GetNumber(fault, "/longest_edit_ms")));
  }
  return text;
}

std::string FormatHeavyLoads(const json::array& loads) {
  std::string text = loads.empty() ? "" : "Heavy loads\n";
  for (const json::value& load : loads) {
    text += fmt::format("  {}\n", load.at("type").as_string().c_str());
    if (const json::value* requests = load.as_object().if_contains("requests")) {
      text += FormatLine("  responses",
                         fmt::format("{}, {} retried; {}", json::serialize(requests->at("counts_by_status")),
                                     FormatCount(*requests, "/retried_count"), FormatTimes(requests->at("latency"))));
    }
    if (const json::value* packets = load.as_object().if_contains("packets")) {
      text += FormatLine("  packets", fmt::format("{} sent and {} delivered per second, longest gap {} ms",
                                                  FormatCount(*packets, "/sent_per_second"),
                                                  FormatCount(*packets, "/delivered_per_second"),
                                                  FormatCount(*packets, "/longest_gap_ms")));
      if (packets->as_object().contains("capacity_per_second")) {
        text += FormatLine("  overload",
                           fmt::format("capacity {} per second; {}", FormatCount(*packets, "/capacity_per_second"),
                                       FormatTimes(packets->at("latency"))));
      }
    }
  }
  return text;
}

std::string FormatNeighbours(const json::array& periods) {
  std::string text;
  for (const json::value& period : periods) {
    const json::array& loads = period.at("heavy_loads").as_array();
    text += fmt::format("Neighbours from {} s, beside {}\n", GetNumber(period, "/begin_s"),
                        loads.size() == 1 ? loads[0].as_string().c_str() : fmt::format("{} heavy loads", loads.size()));
    text += FormatLine("loss", fmt::format("{} packets ({:.3f}%)", FormatCount(period, "/lost_count"),
                                           100 * GetNumber(period, "/lost_share")));
    text += FormatLine("forwarding", FormatTimes(period.at("forwarding_latency")));
    text += FormatLine("enforcement", FormatTimes(period.at("enforcement")));
    text += FormatLine("nodes",
                       fmt::format("{} lease lapses, {} takeovers, up to {} MiB in a switch",
                                   FormatCount(period, "/lease_lapse_count"), FormatCount(period, "/takeover_count"),
                                   FormatCount(period, "/switch_memory_mib")));
  }
  return text;
}

std::string FormatResources(const json::object& resources) {
  std::string text = "Resources\n";
  for (const auto& [role, usage] : resources) {
    const bool has_memory = usage.as_object().contains("memory_mib");
    text += FormatLine(role, fmt::format("{:.2f} cores{}", GetNumber(usage, "/cores"),
                                         has_memory ? fmt::format(", {} MiB", FormatCount(usage, "/memory_mib")) : ""));
  }
  return text;
}

std::string FormatVerdict(const json::value& report) {
  const json::value& packets = report.at_pointer("/traffic/packets");
  const json::value& drops = report.at_pointer("/traffic/socket_drops");
  std::string text = "Promises\n";
  text += FormatLine(
      "judged packets",
      fmt::format("{} had to arrive, {} had to be dropped, {} had to be refused", FormatCount(packets, "/must_deliver"),
                  FormatCount(packets, "/must_drop"), FormatCount(packets, "/must_refuse")));
  text += FormatLine("loss",
                     fmt::format("{} packets, and {} during faults; full sockets: {} datagrams at hosts, {} elsewhere",
                                 FormatCount(packets, "/lost"), FormatCount(packets, "/lost_in_fault_windows"),
                                 FormatCount(drops, "/at_hosts"), FormatCount(drops, "/at_other_sockets")));
  std::vector<std::string> counts;
  for (const auto& [promise, count] : report.at("violations").as_object()) {
    counts.push_back(fmt::format("{} {}", std::string_view(promise), FormatCount(count.to_number<double>())));
  }
  text += FormatLine("violations", fmt::format("{}", fmt::join(counts, ", ")));
  text += report.at("passed").as_bool() ? "PASSED" : "FAILED";
  if (const double count = GetNumber(packets, "/lost_in_underlay"); count > 0)
    text += fmt::format(", with {} packets proved lost in the underlay", FormatCount(count));
  if (const double count = GetNumber(packets, "/late_in_underlay"); count > 0)
    text += fmt::format(", with {} packets that the underlay delayed past a deny", FormatCount(count));
  text += '\n';
  for (const json::value& failure : report.at("failures").as_array())
    text += fmt::format("  {}\n", failure.as_string().c_str());
  return text;
}

}  // namespace

std::string FormatSummary(const json::object& report) {
  const json::value root(report);
  return FormatLoad(root) + FormatEnforcement(root) + FormatLatency(root) +
         FormatWorstHosts(root.at("hosts").as_array()) + FormatWorstMachines(root) + FormatLosses(root) +
         FormatFaults(root.at("faults").as_array()) + FormatResources(root.at("resources").as_object()) +
         FormatHeavyLoads(root.at("heavy_loads").as_array()) + FormatNeighbours(root.at("neighbours").as_array()) +
         FormatVerdict(root);
}

}  // namespace epochwall::bench

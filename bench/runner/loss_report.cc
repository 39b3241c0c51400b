// The report's sections "machines", "losses" and "unproved_losses": the evidence for where packets were lost.
//
// Nothing here excuses a loss. A packet's way is VM, switch, network, switch, VM, and every step but the network
// counts what it received, sent and dropped.
#include <algorithm>
#include <boost/json/value_from.hpp>
#include <map>
#include <set>

#include "bench/runner/report.h"
#include "bench/runner/switch_counters.h"
#include "bench/runner/underlay_loss.h"

namespace epochwall::bench {
namespace {

namespace json = boost::json;
using workload::CounterMap;

constexpr size_t kMaxListedLossCount = 1000;

bool IsUnexpectedDrop(std::string_view name) {
  return !IsPolicyDrop(name) && name != "drops.tunnel_loss" &&
         (name.starts_with("drops.") || name.starts_with("receive_drops.") || name.starts_with("send_failures.") ||
          name.starts_with("voided_packets."));
}

// Adds the counters of `host` and its switch that could explain a loss.
void AddUnexpectedDrops(const HostRecord& host, CounterMap& drops) {
  for (const auto& [name, count] : host.switch_counters) {
    if (count > 0 && IsUnexpectedDrop(name)) drops[name] += count;
  }
  if (!host.receipts) return;
  const uint64_t count = host.receipts->socket_drop_count() + host.receipts->send_error_count();
  if (count > 0) drops["host_socket"] += count;
}

struct Loss {
  uint64_t count = 0;
  uint64_t count_between_clean_switches = 0;
  uint64_t proved_count = 0;
  uint64_t late_count = 0;
  RunTime first_time = workload::kEndOfTime;
  RunTime last_time = 0;
  std::set<uint32_t> hosts;
  std::set<HostPath> paths;
};

// By the machines of the sender and of the receiver.
using LossMap = std::map<std::pair<std::string, std::string>, Loss>;

bool IsClean(const HostRecord& host) {
  CounterMap drops;
  AddUnexpectedDrops(host, drops);
  return host.are_switch_counters_complete && drops.empty();
}

LossMap CollectLosses(const RunRecord& record) {
  LossMap losses;
  for (uint32_t sender = 0; sender < record.hosts.size(); ++sender) {
    const proto::HostFindings& findings = record.hosts[sender].findings;
    for (const auto& [index, count] : findings.loss_count_by_bundle()) {
      const uint32_t receiver = record.GetPath(sender, index).second;
      Loss& loss = losses[{record.hosts[sender].machine, record.hosts[receiver].machine}];
      loss.count += count;
      if (IsClean(record.hosts[sender]) && IsClean(record.hosts[receiver])) loss.count_between_clean_switches += count;
      loss.hosts.insert({sender, receiver});
      loss.paths.emplace(sender, receiver);
      if (findings.underlay_loss_count_by_bundle().contains(index))
        loss.proved_count += findings.underlay_loss_count_by_bundle().at(index);
      if (findings.late_count_by_bundle().contains(index)) loss.late_count += findings.late_count_by_bundle().at(index);
      if (const auto window = findings.loss_window_by_bundle().find(index);
          window != findings.loss_window_by_bundle().end()) {
        loss.first_time = std::min(loss.first_time, window->second.begin_us());
        loss.last_time = std::max(loss.last_time, window->second.end_us());
      }
    }
  }
  return losses;
}

json::array DescribeLosses(const RunRecord& record, const LossMap& losses) {
  std::vector<const LossMap::value_type*> order;
  order.reserve(losses.size());
  for (const auto& entry : losses) order.push_back(&entry);
  std::ranges::stable_sort(order, std::greater(), [](const auto* entry) {
    return std::pair(entry->second.count - entry->second.proved_count - entry->second.late_count, entry->second.count);
  });
  order.resize(std::min(order.size(), kMaxListedLossCount));
  json::array entries;
  for (const auto* entry : order) {
    const auto& [machines, loss] = *entry;
    CounterMap drops;
    for (const uint32_t host : loss.hosts) AddUnexpectedDrops(record.hosts[host], drops);
    int64_t tunnel_loss_count = 0;
    for (const HostPath& path : loss.paths) tunnel_loss_count += CountTunnelLoss(record, path).value_or(0);
    entries.push_back({{"from", machines.first},
                       {"to", machines.second},
                       {"lost_count", loss.count},
                       {"tunnel_loss_count", tunnel_loss_count},
                       {"proved_count", loss.proved_count},
                       {"late_count", loss.late_count},
                       {"between_clean_switches", loss.count_between_clean_switches},
                       {"first_s", ConvertToSeconds(loss.first_time)},
                       {"last_s", ConvertToSeconds(loss.last_time)},
                       {"unexpected_drops", json::value_from(drops)}});
  }
  return entries;
}

// The times let bench/network_stalls.py compare the losses with the machines' own probes.
json::array DescribeUnprovedLosses(const RunRecord& record) {
  std::map<std::pair<int64_t, HostPath>, uint64_t> counts;
  for (uint32_t sender = 0; sender < record.hosts.size(); ++sender) {
    for (const auto& loss : record.hosts[sender].findings.unproved_losses())
      counts[{loss.second(), record.GetPath(sender, loss.stream() / 2)}] += loss.count();
  }
  json::array entries;
  for (const auto& [key, count] : counts) {
    const auto [sender, receiver] = key.second;
    entries.push_back({{"second", key.first},
                       {"from", record.hosts[sender].machine},
                       {"to", record.hosts[receiver].machine},
                       {"from_host", sender},
                       {"to_host", receiver},
                       {"count", count}});
  }
  return entries;
}

struct MachineTotals {
  void AddHost(const HostRecord& host) {
    ++counts["host_count"];
    AddUnexpectedDrops(host, unexpected_drops);
    for (const auto& [name, count] : host.switch_counters) {
      if (count > 0) switch_counters[name] += count;
    }
    if (!host.receipts) return;
    // Every host of a machine reports the same counters, for nearly the same period.
    for (const auto& [name, count] : host.receipts->machine_counters()) kernel[name] = std::max(kernel[name], count);
    counts["vm_sent_count"] += host.receipts->sent_count();
    counts["vm_received_count"] += host.receipts->received_count();
    counts["restarted_switch_count"] += host.was_switch_restarted;
    counts["incomplete_switch_count"] += !host.are_switch_counters_complete;
    if (host.are_switch_counters_complete && !host.was_switch_restarted) ReconcileHost(host);
  }

  void ReconcileHost(const HostRecord& host) {
    CounterMap counters = host.switch_counters;
    counts["missing_before_switches"] += host.receipts->sent_count() - counters["vm_frames"];
    counts["missing_after_switches"] += counters["sent_packets.vm"] - host.receipts->received_count();
    counts["policy_drop_count"] += counters["drops.policy_denied"] + counters["drops.connection_blocked"];
    const auto denied = host.findings.counters().find("lost_while_deniable");
    counts["deniable_loss_count"] += denied == host.findings.counters().end() ? 0 : denied->second;
  }

  std::map<std::string, int64_t> counts = {{"lost_from_count", 0}, {"lost_to_count", 0}};
  CounterMap kernel;
  CounterMap switch_counters;
  CounterMap unexpected_drops;
};

json::object DescribeMachines(const RunRecord& record, const LossMap& losses) {
  std::map<std::string, MachineTotals> totals_by_machine;
  for (const HostRecord& host : record.hosts) totals_by_machine[host.machine].AddHost(host);
  for (const auto& [machines, loss] : losses) {
    totals_by_machine[machines.first].counts["lost_from_count"] += loss.count;
    totals_by_machine[machines.second].counts["lost_to_count"] += loss.count;
  }
  const std::map<std::string, std::string> capture_errors = ListCaptureErrors(record);
  json::object entries;
  for (auto& [machine, totals] : totals_by_machine) {
    json::object entry = json::value_from(totals.counts).as_object();
    entry["busy_share"] = workload::GetTickShare(totals.kernel, workload::kBusyTicks);
    entry["stolen_share"] = workload::GetTickShare(totals.kernel, workload::kStolenTicks);
    for (const char* name :
         {workload::kInterfaceDrops, workload::kUdpReceiveOverflows, workload::kTcpRetransmissions}) {
      entry[name] = totals.kernel[name];
    }
    if (capture_errors.contains(machine)) entry["capture_error"] = capture_errors.at(machine);
    entry["unexpected_drops"] = json::value_from(totals.unexpected_drops);
    entry["switch_counters"] = json::value_from(totals.switch_counters);
    entries[machine] = std::move(entry);
  }
  return entries;
}

}  // namespace

void AddLossSections(const RunRecord& record, json::object& report) {
  const LossMap losses = CollectLosses(record);
  report["machines"] = DescribeMachines(record, losses);
  report["losses"] = DescribeLosses(record, losses);
  report["unproved_losses"] = DescribeUnprovedLosses(record);
}

}  // namespace epochwall::bench

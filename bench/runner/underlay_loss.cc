#include "bench/runner/underlay_loss.h"

#include <fmt/format.h>

#include <algorithm>

#include "cli/cluster/tunnel_keys.h"

namespace epochwall::bench {
namespace {

// A wipe resets the counts.
bool HasCounts(const HostRecord& host) {
  return host.first_peer_counters && host.last_peer_counters &&
         host.first_peer_counters->creation_unix_ns == host.last_peer_counters->creation_unix_ns;
}

// Returns the counts of `host` for `peer` during the run.
PeerCounters::Peer GetCounts(const HostRecord& host, uint32_t peer) {
  const auto find_peer = [&](const std::optional<PeerCounters>& counters) {
    return counters && counters->by_peer.contains(peer) ? counters->by_peer.at(peer) : PeerCounters::Peer{};
  };
  const PeerCounters::Peer first = find_peer(host.first_peer_counters);
  const PeerCounters::Peer last = find_peer(host.last_peer_counters);
  return {last.sent_count - first.sent_count, last.received_count - first.received_count};
}

bool WasKilled(const RunRecord& record, uint32_t host) {
  const std::string name = GetSwitchName(host);
  return std::ranges::any_of(record.faults, [&](const Fault& fault) {
    return fault.spec->type() == proto::WorkloadFault::KILL &&
           std::ranges::count(fault.nodes, name, &cluster::Node::name) > 0;
  });
}

}  // namespace

void PlanCapture(const proto::Workload& workload, const cluster::NodeList& switches, uint32_t host,
                 proto::HostPlan& plan) {
  const auto is_local = [&](const cluster::Node* node) { return node->machine() == switches[host]->machine(); };
  const bool has_underlay =
      !std::ranges::all_of(switches, is_local) ||
      std::ranges::count(workload.faults(), proto::WorkloadFault::LOSE_PACKETS, &proto::WorkloadFault::type) > 0;
  if (!has_underlay || *std::ranges::find_if(switches, is_local) != switches[host]) return;
  for (const cluster::Node* node : switches) {
    proto::HostPlan::Tunnel& tunnel = *plan.add_captured_tunnels();
    tunnel.set_address(node->tunnel_address());
    tunnel.set_is_local(is_local(node));
  }
}

void AddTunnelKeys(const cluster::ClusterDirectory& directory, proto::HostPlan& plan) {
  if (plan.captured_tunnels().empty()) return;
  plan.set_cluster_id(directory.manifest().cluster_id());
  for (const auto& key : cluster::ReadTunnelKeys(directory.GetTunnelKeyFile()))
    plan.add_tunnel_secrets(key.secret.data(), key.secret.size());
}

std::map<std::string, std::string> ListCaptureErrors(const RunRecord& record) {
  std::map<std::string, std::string> errors;
  for (const HostRecord& host : record.hosts) {
    errors.try_emplace(host.machine, "no host returned a capture");
    if (host.receipts && host.receipts->has_capture()) errors[host.machine] = host.receipts->capture().error();
  }
  std::erase_if(errors, [](const auto& entry) { return entry.second.empty(); });
  return errors;
}

void FindUnderlayFaults(RunRecord& record) {
  workload::TunnelBalance balance;
  for (const HostRecord& host : record.hosts) {
    if (host.receipts) balance.Merge(host.receipts->capture());
  }
  const std::map<std::string, std::string> errors = ListCaptureErrors(record);
  // A packet that was sent to another host than its receiver's was misrouted, wherever it then vanished.
  const auto is_included = [&](uint32_t stream, uint32_t host) {
    if (stream / 2 >= record.scenario.bundles.size()) return false;
    const workload::Bundle& bundle = record.scenario.bundles[stream / 2];
    return host == record.scenario.vms[stream % 2 ? bundle.client_vm : bundle.server_vm].host &&
           !errors.contains(record.hosts[host].machine);
  };
  record.underlay_losses = balance.ListLostPackets(is_included);
  record.late_arrivals = balance.ListLateArrivals(is_included);
}

std::optional<int64_t> CountTunnelLoss(const RunRecord& record, HostPath path) {
  const auto [from, to] = path;
  if (!HasCounts(record.hosts[from]) || !HasCounts(record.hosts[to])) return std::nullopt;
  return GetCounts(record.hosts[from], to).sent_count - GetCounts(record.hosts[to], from).received_count;
}

void CheckTunnelCounts(RunRecord& record) {
  std::map<HostPath, int64_t> proved_counts;
  for (uint32_t sender = 0; sender < record.hosts.size(); ++sender) {
    for (const auto& [bundle, count] : record.hosts[sender].findings.underlay_loss_count_by_bundle())
      proved_counts[record.GetPath(sender, bundle)] += static_cast<int64_t>(count);
  }
  for (const auto& [path, proved_count] : proved_counts) {
    const int64_t count = CountTunnelLoss(record, path).value_or(proved_count);
    // A killed switch may not have counted the last batch that it sent.
    if (count >= proved_count || WasKilled(record, path.first)) continue;
    record.failures.push_back(fmt::format("the captures show {} packets lost from {} to {}, but GET /v1/peers shows {}",
                                          proved_count, GetHostName(path.first), GetHostName(path.second), count));
    return;
  }
}

}  // namespace epochwall::bench

#include "bench/runner/underlay_loss.h"

#include <algorithm>

#include "bench/runner/switch_counters.h"

namespace epochwall::bench {
namespace {

using Spec = proto::WorkloadFault;

// A wipe resets the counts.
bool HasCounts(const HostRecord& host) {
  return host.receipts && host.first_peer_counters && host.last_peer_counters &&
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

// Whether every packet that the switch got from its VMs and its peers was sent on or counted as dropped by policy.
bool IsBalanced(const RunRecord& record, const HostRecord& host) {
  if (!host.receipts || !host.are_switch_counters_complete || host.was_switch_restarted) return false;
  auto balance = static_cast<int64_t>(host.receipts->sent_count() - host.receipts->received_count());
  for (const auto& [peer, total] : host.last_peer_counters->by_peer) {
    const PeerCounters::Peer counts = GetCounts(host, peer);
    balance += counts.received_count - counts.sent_count;
  }
  const bool deletes_ports = std::ranges::count(record.scenario.workload->events(), proto::WorkloadEvent::REPLACE_VMS,
                                                &proto::WorkloadEvent::type) > 0;
  for (const auto& [name, count] : host.switch_counters) {
    const bool is_for_deleted_port = deletes_ports && (name == "drops.unknown_port" || name == "drops.no_route");
    if (IsPolicyDrop(name) || is_for_deleted_port) balance -= static_cast<int64_t>(count);
  }
  return balance == 0;
}

int64_t CountFaults(const RunRecord& record, Spec::Type type, uint32_t host) {
  const std::string name = GetSwitchName(host);
  return std::ranges::count_if(record.faults, [&](const Fault& fault) {
    return fault.spec->type() == type && std::ranges::count(fault.nodes, name, &cluster::Node::name) > 0;
  });
}

// The kernel counts an overflow in messages of any number of packets, so it cannot be subtracted. The machine's own
// counter does not depend on the switch's.
bool HasOverflowed(const HostRecord& host) {
  const auto& counters = host.receipts->machine_counters();
  return host.last_peer_counters->overflow_count != host.first_peer_counters->overflow_count ||
         (counters.contains(workload::kUdpReceiveOverflows) && counters.at(workload::kUdpReceiveOverflows) > 0);
}

// Such a datagram arrived, but its sender is unknown, so it is in no peer's count.
bool HasRejectedDatagrams(const HostRecord& host) {
  return std::ranges::any_of(host.switch_counters, [](const auto& counter) {
    const auto& [name, count] = counter;
    return count > 0 && (name == "drops.authentication_failed" || name == "drops.malformed_tunnel");
  });
}

// Sets `loss.tunnel_loss_count`, and returns why the loss is not proved, or an empty string.
std::string_view CheckPath(const RunRecord& record, uint32_t from, uint32_t to, PathLoss& loss) {
  const HostRecord& sender = record.hosts[from];
  const HostRecord& receiver = record.hosts[to];
  // These paths run the same code as the others, so they expose a switch that miscounts what it drops.
  if (from == to || (sender.machine == receiver.machine && CountFaults(record, Spec::LOSE_PACKETS, to) == 0))
    return "no_underlay";
  // The tunnels' counts include the heavy loads' packets, which no host logs.
  if (!record.scenario.workload->heavy_loads().empty()) return "unlogged_traffic";
  if (!HasCounts(sender) || !HasCounts(receiver) || !receiver.are_switch_counters_complete) return "no_counts";
  if (HasOverflowed(receiver)) return "receiver_overflowed";
  if (HasRejectedDatagrams(receiver)) return "receiver_rejected";
  // A closed socket loses packets uncounted, and may stay closed for longer than a fault excuses.
  if (receiver.last_peer_counters->start_count != receiver.first_peer_counters->start_count)
    return "receiver_restarted";
  loss.tunnel_loss_count =
      std::max<int64_t>(GetCounts(sender, to).sent_count - GetCounts(receiver, from).received_count, 0);
  if (loss.tunnel_loss_count < loss.lost_count + loss.other_count) return "not_covered";
  const uint64_t missing_count = loss.lost_count + loss.other_count + loss.deniable_count;
  if (loss.tunnel_loss_count > missing_count) return "miscounted";
  // Most deniable packets never enter the tunnel. Ignoring them is safe only if neither switch dropped silently.
  return loss.tunnel_loss_count == missing_count || (IsBalanced(record, sender) && IsBalanced(record, receiver))
             ? ""
             : "switch_unbalanced";
}

}  // namespace

PathLosses AccountForLosses(const RunRecord& record) {
  PathLosses losses;
  for (uint32_t sender = 0; sender < record.hosts.size(); ++sender) {
    const proto::HostFindings& findings = record.hosts[sender].findings;
    for (const auto& [bundle, count] : findings.loss_count_by_bundle())
      losses[record.GetPath(sender, bundle)].lost_count += count;
    for (const auto& [bundle, counts] : findings.optional_loss_by_bundle()) {
      PathLoss& loss = losses[record.GetPath(sender, bundle)];
      loss.deniable_count += counts.deniable_count();
      loss.other_count += counts.other_count();
    }
  }
  std::erase_if(losses, [](const auto& entry) { return entry.second.lost_count + entry.second.other_count == 0; });
  for (auto& [path, loss] : losses) loss.unproved_reason = CheckPath(record, path.first, path.second, loss);
  return losses;
}

}  // namespace epochwall::bench

#include "switch/daemon/switch_metrics.h"

#include "switch/daemon/usage_metrics.h"

namespace epochwall::vswitch {
namespace {

using datapath::Counters;

struct CounterDefinition {
  const char* name;
  const char* help;
  Relaxed<uint64_t> Counters::* field;
};

constexpr CounterDefinition kCounters[] = {
    {"switch_vm_frames_total", "Frames received from VMs.", &Counters::vm_frames},
    {"switch_tunnel_datagrams_total", "Datagrams received from other switches.", &Counters::tunnel_datagrams},
    {"switch_unverified_packets_total", "Packets forwarded without an entry.", &Counters::unverified_packets},
    {"switch_redirected_packets_total", "Packets passed on to a migrated port or an address's next owner.",
     &Counters::redirected_packets},
    {"switch_admitted_connections_total", "Entries created by admission.", &Counters::admitted_connections},
    {"switch_restored_connections_total", "Entries read from holders.", &Counters::restored_connections},
    {"switch_expired_connections_total", "Entries removed by timeout.", &Counters::expired_connections},
    {"switch_revalidations_total", "Entries reclassified after an edit.", &Counters::revalidations},
    {"switch_adopted_stamps_total", "Verdicts taken from a newer stamp.", &Counters::adopted_stamps},
    {"switch_orientation_changes_total", "Entries that replaced one in the opposite direction.",
     &Counters::orientation_changes},
    {"switch_peer_leases_total", "Leases obtained from other switches.", &Counters::peer_leases},
};

void WriteDatapathMetrics(const datapath::Datapath& datapath, MetricsWriter& writer) {
  for (const CounterDefinition& counter : kCounters) {
    writer.AddCounter(counter.name, counter.help, datapath.GetCounters().*counter.field);
  }
  const datapath::DropCounts drop_counts = datapath.GetDropCounts();
  for (size_t index = 0; index < drop_counts.size(); ++index) {
    const std::string reason(datapath::GetDropReasonName(static_cast<datapath::DropReason>(index)));
    writer.AddCounter("switch_drops_total", "Packets that were dropped or lost.", drop_counts[index],
                      {{"reason", reason}});
  }
  const datapath::Status status = datapath.GetStatus();
  writer.AddGauge("switch_connections", "Entries in the connection table.", status.entry_count);
  writer.AddGauge("switch_max_connections", "The connection table's limit.", status.max_entries);
  writer.AddGauge("switch_attached_connections", "Entries found in the table at start.", status.attached_entry_count);
  writer.AddGauge("switch_missing_backups", "Replicas that are not listed or not filled.",
                  status.missing_replica_count);
  writer.AddGauge("switch_stalled_shards", "Shards that a worker has locked without making progress.",
                  status.stalled_shard_count);
  writer.AddGauge("switch_missing_holders", "Holders of this host that are not listed or not filled.",
                  status.missing_holder_count);
  writer.AddGauge("switch_restoring", "1 while entries are restored from their holders.", status.is_restoring);
}

void WriteLinkMetrics(const std::string& link, const PacketIo::LinkCounters& counters, MetricsWriter& writer) {
  const MetricsWriter::Labels labels{{"link", link}};
  writer.AddCounter("switch_sent_packets_total", "Packets that the kernel accepted.", counters.sent.packet_count,
                    labels);
  writer.AddCounter("switch_sent_messages_total", "Kernel messages, each of one or more packets.",
                    counters.sent.message_count, labels);
  writer.AddCounter("switch_send_failures_total", "Packets that the kernel refused.", counters.sent.failed_packet_count,
                    labels);
  writer.AddCounter("switch_voided_packets_total", "Packets whose lease expired between the gate and the send.",
                    counters.sent.voided_packet_count, labels);
  writer.AddCounter("switch_receive_drops_total", "Messages lost to a full queue or a bad TUN header.",
                    counters.receive_drop_count, labels);
  writer.AddGauge("switch_senders_without_queue", "Tenants or VM addresses that share the default receive queue.",
                  counters.unqueued_sender_count, labels);
}

// A series for every pair of hosts would be millions in a fleet. GET /v1/peers has them all.
void WritePeerMetrics(proto::PeerAnswer answer, MetricsWriter& writer) {
  constexpr int kMaxPeerCount = 64;
  auto& peers = *answer.mutable_peers();
  const auto get_rank = [](const proto::PeerCounts* peer) {
    return std::tuple(peer->silent_milliseconds() > 0, peer->lost_packets(),
                      peer->sent_packets() + peer->received_packets());
  };
  std::sort(peers.pointer_begin(), peers.pointer_end(),
            [&](const auto* left, const auto* right) { return get_rank(left) > get_rank(right); });
  for (int index = 0; index < std::min(peers.size(), kMaxPeerCount); ++index) {
    const proto::PeerCounts& peer = peers[index];
    if (peer.host_id().empty()) continue;
    const MetricsWriter::Labels labels{{"peer", peer.host_id()}};
    writer.AddCounter("switch_peer_sent_packets_total", "Packets sent to a peer.", peer.sent_packets(), labels);
    writer.AddCounter("switch_peer_received_packets_total", "Packets received from a peer.", peer.received_packets(),
                      labels);
    writer.AddCounter("switch_peer_lost_packets_total", "Sent packets that never reached a peer.", peer.lost_packets(),
                      labels);
    writer.AddGauge("switch_peer_silent", "1 while a peer that is sent packets does not answer.",
                    peer.silent_milliseconds() > 0, labels);
  }
}

}  // namespace

void WriteSwitchMetrics(Instant now, const SwitchCore& core, const PacketIo& io, MetricsWriter& writer) {
  const Epoch applied_epoch = core.store().applied_epoch();
  const std::optional<lease::Grant> grant = core.leases().FindGrant(now, applied_epoch);
  writer.AddGauge("switch_applied_epoch", "The epoch that the switch enforces.", applied_epoch);
  writer.AddGauge("switch_policy_ports", "Ports of the tenants that the switch holds.", core.store().GetPortCount());
  writer.AddGauge("switch_admits_connections", "1 while a relay's lease covers the applied epoch.",
                  core.leases().CanAdmit(now, applied_epoch));
  writer.AddGauge("switch_lease_remaining_seconds", "Time left on the best lease that covers the applied epoch.",
                  grant ? ToSeconds(grant->remaining) : 0);
  WriteDatapathMetrics(core.datapath(), writer);
  writer.AddCounter("switch_forwarded_packets_total", "Packets sent to another switch.", io.GetForwardedPacketCount());
  writer.AddCounter("switch_delivered_packets_total", "Packets handed to a VM.",
                    io.GetVmLinkCounters().sent.packet_count + io.GetTunCounters().sent.packet_count);
  const std::vector<uint64_t> packet_counts = io.ListWorkerPacketCounts();
  writer.AddGauge("switch_workers", "Forwarding threads.", std::max<size_t>(packet_counts.size() - 1, 1));
  for (size_t index = 0; index < packet_counts.size(); ++index) {
    writer.AddCounter("switch_worker_packets_total",
                      "Packets and peer messages that a thread sent; 0 is the control thread.", packet_counts[index],
                      {{"worker", std::to_string(index)}});
  }
  WritePeerMetrics(core.paths().AnswerPeers(now), writer);
  WriteUsageMetrics(core.datapath().GetUsage(), writer);
  WriteLinkMetrics("vm", io.GetVmLinkCounters(), writer);
  WriteLinkMetrics("tunnel", io.GetTunnelCounters(), writer);
  WriteLinkMetrics("tun", io.GetTunCounters(), writer);
  core.subscriber().WriteMetrics(writer);
}

}  // namespace epochwall::vswitch

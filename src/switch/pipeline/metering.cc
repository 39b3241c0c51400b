#include "switch/pipeline/metering.h"

#include "switch/packet/tcp_burst.h"
#include "switch/pipeline/arrival_time.h"

namespace epochwall::datapath {
namespace {

// For each port. Its drops would otherwise displace the tenant's other samples, and make the workers contend for the
// samples' sequence number.
constexpr Duration kSampleInterval = 1s;

void RecordDrop(Core& core, const DroppedPacket& packet, size_t byte_count, TrafficCounts& counts) {
  ++counts.limited_packets;
  counts.limited_bytes += byte_count;
  Instant& sample_time = packet.port->policers->next_sample_time;
  if (core.context.now < sample_time) return core.drops.CountDrop(DropReason::kQosLimit, *packet.port);
  sample_time = core.context.now + kSampleInterval;
  core.drops.Record({DropReason::kQosLimit}, packet);
}

// The previous process may have spent the tokens from before its end, but not those of the packets that it held.
bool TryTakeTokens(const Core& core, Policer& policer, Instant min_arrival_time, size_t packet_count,
                   size_t byte_count) {
  const Context& context = core.context;
  context.RecordActivity();
  const Instant min_credit_time = std::min(context.predecessor_end_time, core.held.GetArrivalTime());
  return policer.TryTakeTokens(context.now, std::max(min_arrival_time, min_credit_time), packet_count, byte_count);
}

}  // namespace

bool TryTakeTokens(const Core& core, const OutboundPacket& packet, size_t packet_count, size_t byte_count) {
  const LocalPort& port = *packet.port;
  const Instant min_arrival_time = FindMinArrivalTime(core, port.id, {port.tenant->id, port.udp_address});
  return TryTakeTokens(core, port.policers->egress, min_arrival_time, packet_count, byte_count);
}

bool TryTakeTokens(const Core& core, const InboundPacket& packet, size_t packet_count, size_t byte_count) {
  const Context& context = core.context;
  // A packet from this host has waited in the queue of a port that may belong to another shard.
  const Instant min_arrival_time = FindMinArrivalTime(core, [&](Instant time) {
    return packet.header.sender != context.address &&
           context.worker->output.HasReadTunnelPackets(packet.port->tenant->id, time);
  });
  return TryTakeTokens(core, packet.port->policers->ingress, min_arrival_time, packet_count, byte_count);
}

void DropLimitedPacket(Core& core, const OutboundPacket& packet) {
  const LocalPort& port = *packet.port;
  core.tracker.ExtendTimeouts(*port.partition, packet.ip);
  // A busy VM must still be able to take over a shared address.
  if (packet::MayAnnounceAddresses(packet.ip.tuple))
    core.HandleAnnouncement(port, packet::ParseAddressAnnouncement(packet.ip));
  RecordDrop(core, {&port, port.id, {}, &packet.ip.tuple}, packet.ip.bytes.size(), port.usage->egress);
}

void DropLimitedPacket(Core& core, const InboundPacket& packet) {
  const LocalPort& port = *packet.port;
  RecordDrop(core, {&port, packet.header.source_port, port.id, &packet.ip.tuple}, packet.ip.bytes.size(),
             port.usage->ingress);
}

bool TryMeterBurst(const Core& core, const OutboundPacket& burst) {
  const IpPacket& ip = burst.ip;
  const size_t segment_count = packet::CountSegments(ip.bytes, burst.frame.gso_size);
  return TryMeterPackets(core, burst, segment_count, ip.bytes.size() + (segment_count - 1) * ip.payload_offset);
}

}  // namespace epochwall::datapath

#include "switch/pipeline/metering.h"

#include "switch/packet/tcp_burst.h"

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

}  // namespace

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

bool TryMeterBurst(const Context& context, const OutboundPacket& burst) {
  const IpPacket& ip = burst.ip;
  const size_t segment_count = packet::CountSegments(ip.bytes, burst.frame.gso_size);
  return TryMeterPackets<policy::Direction::kEgress>(context, *burst.port, segment_count,
                                                     ip.bytes.size() + (segment_count - 1) * ip.payload_offset);
}

}  // namespace epochwall::datapath

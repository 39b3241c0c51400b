#include "switch/pipeline/io_drops.h"

#include "switch/packet/ethernet_header.h"
#include "switch/pipeline/packet_kinds.h"

namespace epochwall::datapath {
namespace {

void DescribeDatagram(Worker& worker, packet::ByteSpan bytes, DropSample& sample) {
  packet::TunnelCodec& codec = worker.codec;
  packet::Bytes plaintext;
  const packet::TunnelDatagram datagram = codec.InspectDatagram(codec.address(), sample.peer, bytes, plaintext);
  sample.source_port = datagram.header.source_port;
  sample.destination_port = datagram.header.destination_port;
  if (IpPacket ip; ParseWithHeader(datagram.payload, datagram.header, ip)) sample.tuple = ip.tuple;
}

void DescribeFrame(packet::ByteSpan bytes, DropSample& sample) {
  packet::Reader frame(bytes);
  const auto number = frame.Read<uint64_t>();
  sample.destination_port = PortId{number & ~kEthernetFrameFlag};
  if ((number & kEthernetFrameFlag) != 0) frame.ReadBytes(packet::kEthernetHeaderSize);
  if (IpPacket ip; packet::ParseIpPacket(frame.rest(), ip)) sample.tuple = ip.tuple;
}

}  // namespace

IoDropSample DescribeIoDrop(Worker& worker, const IoDrop& drop) {
  DropSample sample{.reason = drop.reason,
                    .tenant = drop.tenant,
                    .source_port = drop.source_port,
                    .packet_count = drop.packet_count,
                    .peer = drop.peer};
  if (!drop.bytes.empty())
    drop.is_tunnel ? DescribeDatagram(worker, drop.bytes, sample) : DescribeFrame(drop.bytes, sample);
  return {sample, drop.is_tunnel};
}

void RecordIoDrop(HostServices& host, IoDropSample sample) {
  const PortId local_port = sample.destination_port != PortId{} ? sample.destination_port : sample.source_port;
  if (sample.tenant == TenantId{}) sample.tenant = host.ports.GetTenant(host.ports.Find(local_port)).id;
  host.drops.RecordSample(sample);
  if (sample.reason == DropReason::kReceiveOverflow && sample.is_tunnel && sample.tenant != TenantId{}) {
    host.paths.RecordOverflow(sample.packet_count);
  }
  if (sample.reason != DropReason::kNoDevice) return;
  if (LocalPort* port = host.ports.Find(sample.destination_port)) port->no_device_time = host.context.now;
}

std::vector<PortId> ListPortsWithoutDevice(HostServices& host, Instant now) {
  std::vector<PortId> ids;
  for (const auto& [id, port] : host.ports.ports()) {
    const bool has_recent_drop = now < port.no_device_time + kRecentLossTime;
    if (!has_recent_drop && port.udp_address != Endpoint{}) continue;
    const DeviceState state = host.context.worker->output.GetDeviceState(id, port.udp_address);
    if (state == DeviceState::kLost || (state != DeviceState::kPresent && has_recent_drop)) ids.push_back(id);
  }
  return ids;
}

}  // namespace epochwall::datapath

#include "probe.h"

#include "switch/packet/checksum.h"
#include "switch/packet/ip_packet.h"

namespace epochwall::load {
namespace {

using packet::Load;
using packet::Store;

constexpr size_t kTcpOffset = packet::kIpv4HeaderSize;
constexpr size_t kPayloadOffset = kTcpOffset + packet::kTcpHeaderSize;
constexpr uint16_t kFromClientFlag = 0x8000;
// The server's, then the client's. They differ, because a SYN-ACK with its SYN's number creates no entry.
constexpr std::array<uint32_t, 2> kInitialSequences{5000, 1000};

// The payload is zero after the probe's fields, so they alone count.
uint16_t ComputeTcpChecksum(const uint8_t* ip_packet, size_t size) {
  return packet::ComputeChecksum({ip_packet + 12, kMinProbeSize - 12}, IPPROTO_TCP + size - kTcpOffset);
}

// Every data segment repeats the first sequence number, so any mix of them is inside a strict tracker's window.
uint32_t GetSequence(const Probe& probe) {
  const uint32_t initial = kInitialSequences[probe.is_from_client];
  if ((probe.tcp_flags & packet::kTcpSyn) != 0) return initial;
  return initial + 1 + (probe.tcp_flags == packet::kTcpRst ? kMinProbeSize - kPayloadOffset : 0);
}

}  // namespace

void SendProbe(const Plan& plan, const Probe& probe, size_t size, Transport& transport) {
  Connection ends = plan.GetConnection(probe.connection_index, probe.is_denied);
  if (!probe.is_from_client) ends = {ends.server, ends.client, ends.dst_port, ends.src_port};
  uint8_t* const bytes = transport.Reserve(*ends.client, *ends.server, size, probe.connection_index);
  packet::Writer writer(bytes);
  writer.Write<uint64_t>((uint64_t{0x4500} << 16 | size) << 32 | packet::kIpv4DontFragment);
  writer.Write<uint32_t>(64 << 24 | IPPROTO_TCP << 16);
  writer.Write<uint64_t>(uint64_t{ends.client->address} << 32 | ends.server->address);
  writer.Write<uint32_t>(uint32_t{ends.src_port} << 16 | ends.dst_port);
  writer.Write<uint32_t>(GetSequence(probe));
  writer.Write<uint32_t>((probe.tcp_flags & packet::kTcpAck) != 0 ? kInitialSequences[!probe.is_from_client] + 1 : 0);
  writer.Write<uint64_t>(uint64_t{0x5000U | probe.tcp_flags} << 48 | uint64_t{0xffff} << 32);
  writer.Write<uint32_t>(probe.connection_index);
  writer.Write<uint16_t>(probe.send_time.count() >> 32 | (probe.is_from_client ? kFromClientFlag : 0));
  writer.Write<uint32_t>(probe.send_time.count());
  if (size > kMinProbeSize) std::memset(bytes + kMinProbeSize, 0, size - kMinProbeSize);
  Store<uint16_t>(bytes + 10, packet::ComputeChecksum({bytes, kTcpOffset}));
  Store<uint16_t>(bytes + kTcpOffset + 16, ComputeTcpChecksum(bytes, size));
}

std::optional<Probe> ParseProbe(const Plan& plan, uint64_t port_number, packet::ByteSpan ip_packet) {
  const size_t size = packet::GetIpPacketSize(ip_packet);
  if (size < kMinProbeSize || ComputeTcpChecksum(ip_packet.data(), size) != 0) return std::nullopt;
  const uint8_t* const payload = &ip_packet[kPayloadOffset];
  const uint16_t high_bits = Load<uint16_t>(payload + 4);
  const Probe probe{.connection_index = Load<uint32_t>(payload),
                    .is_denied = Load<uint16_t>(&ip_packet[kTcpOffset + 2]) == kDeniedPort,
                    .is_from_client = (high_bits & kFromClientFlag) != 0,
                    .tcp_flags = ip_packet[kTcpOffset + 13],
                    .send_time = Duration(int64_t{high_bits & ~kFromClientFlag} << 32 | Load<uint32_t>(payload + 6))};
  const Connection ends = plan.GetConnection(probe.connection_index, probe.is_denied);
  const Vm& receiver = probe.is_from_client ? *ends.server : *ends.client;
  if (port_number != 0 && port_number != receiver.port_number) return std::nullopt;
  return probe;
}

}  // namespace epochwall::load

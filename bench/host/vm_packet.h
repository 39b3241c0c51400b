// The packets of simulated VMs. This code shares nothing with the switches' parser, so that it can check their work.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

#include "common/ip_address.h"

namespace epochwall::host {

inline constexpr uint8_t kTcpFin = 0x01;
inline constexpr uint8_t kTcpSyn = 0x02;
inline constexpr uint8_t kTcpRst = 0x04;
inline constexpr uint8_t kTcpAck = 0x10;
inline constexpr uint16_t kMoreFragments = 0x2000;
inline constexpr uint32_t kUnsequenced = UINT32_MAX;

enum class PacketKind : uint8_t {
  kOpen,
  kOpenAck,
  kHandshake,
  kHandshakeAck,
  kRequest,
  kResponse,
  kData,
  kClose,
  kCloseAck,
  kLastAck,
  kStray,
  kSpoofed,
  kFlood,
};

// The start of every packet's payload. The L4 checksum covers it.
struct PacketLabel {
  uint32_t run_id = 0;
  uint32_t tenant = 0;
  uint32_t stream = 0;
  uint32_t sequence = kUnsequenced;  // Counts the stream's packets whose loss is judged.
  int32_t send_time = 0;
  uint16_t connection = 0;
  PacketKind kind{};
  uint8_t reserved = 0;
};
static_assert(sizeof(PacketLabel) == 24);

struct VmPacket {
  IpAddress source;
  IpAddress destination;
  uint8_t protocol = 0;  // 1 stands for ICMPv6 between IPv6 addresses.
  // An ICMP echo has its identifier in the client's port, and 0 in the server's.
  uint16_t source_port = 0;
  uint16_t destination_port = 0;
  uint8_t tcp_flags = 0;
  uint32_t tcp_sequence = 0;
  uint32_t tcp_acknowledgement = 0;
  uint16_t fragment_id = 0;     // IPv4 only.
  uint16_t fragment_field = 0;  // IPv4 only: the flags and the offset.
  uint16_t payload_size = sizeof(PacketLabel);
  std::optional<PacketLabel> label;  // Absent in a received packet that is too short for one.
};

size_t GetHeaderSize(IpFamily family, uint8_t protocol);
inline size_t GetPacketSize(const VmPacket& packet) {
  return GetHeaderSize(packet.source.family, packet.protocol) + packet.payload_size;
}

// Writes GetPacketSize(packet) bytes to `output`, which must be zeroed.
void WritePacket(const VmPacket& packet, uint8_t* output);
// Returns nothing if a length or a checksum is wrong. Ignores padding after the packet.
std::optional<VmPacket> ParsePacket(std::span<const uint8_t> bytes);

}  // namespace epochwall::host

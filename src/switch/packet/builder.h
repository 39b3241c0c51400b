// Builds well-formed packets, with checksums, for the switch's own ICMP errors and for tests.
//
//   const PacketBuilder client(*IpAddress::Parse("10.0.0.1"), *IpAddress::Parse("10.0.0.2"));
//   Bytes syn = client.BuildTcp({.src_port = 40000, .dst_port = 80, .flags = kTcpSyn});
//   Bytes frame = BuildVmFrame(port, client.Reverse().BuildUdp(53, 40000, AsBytes("answer")));
#pragma once

#include <string_view>
#include <vector>

#include "common/ids.h"
#include "switch/packet/ip_packet.h"

namespace epochwall::packet {

struct TcpFields {
  uint16_t src_port = 0;
  uint16_t dst_port = 0;
  uint8_t flags = kTcpAck;
  uint32_t sequence = 0;
  uint32_t acknowledgement = 0;
};

class PacketBuilder {
 public:
  // Both addresses are of one family.
  PacketBuilder(const IpAddress& source, const IpAddress& destination) : source_(source), destination_(destination) {}

  PacketBuilder Reverse() const { return {destination_, source_}; }

  // IPv4 packets have "don't fragment" set.
  Bytes BuildIp(uint8_t protocol, ByteSpan payload) const;
  Bytes BuildTcp(const TcpFields& fields, ByteSpan payload = {}) const;
  Bytes BuildUdp(uint16_t src_port, uint16_t dst_port, ByteSpan payload = {}) const;
  // ICMP or ICMPv6, by the addresses' family. `parameter` is the header's second word.
  Bytes BuildIcmp(uint8_t type, uint8_t code, uint32_t parameter, ByteSpan payload = {}) const;
  Bytes BuildEchoRequest(uint16_t identifier, uint16_t sequence, ByteSpan payload = {}) const;
  Bytes BuildEchoReply(uint16_t identifier, uint16_t sequence, ByteSpan payload = {}) const;
  // "Fragmentation needed" or "packet too big", quoting the start of `cause`.
  Bytes BuildTooBig(uint16_t mtu, ByteSpan cause) const;
  // Likewise, for a TTL or hop limit that has run out.
  Bytes BuildTimeExceeded(ByteSpan cause) const;

 private:
  bool IsIpv4() const { return source_.family == IpFamily::kV4; }
  Bytes BuildTransport(uint8_t protocol, ByteSpan header, size_t checksum_offset, ByteSpan payload) const;

  IpAddress source_;
  IpAddress destination_;
};

// Splits a valid packet into fragments of at most `mtu` bytes. An IPv4 packet may itself be a fragment, and keeps its
// options in each piece; an IPv6 packet's extension headers go into the fragmentable part.
std::vector<Bytes> SplitIntoFragments(ByteSpan ip_packet, size_t mtu, uint32_t fragment_id);

// The reply to an echo request, or to any fragment of one, which thus needs no reassembly.
Bytes ReflectEchoRequest(const IpPacket& request);

Bytes BuildVmFrame(PortId port, ByteSpan ip_packet);

inline ByteSpan AsBytes(std::string_view text) { return {reinterpret_cast<const uint8_t*>(text.data()), text.size()}; }

}  // namespace epochwall::packet

#include "switch/flow_cache/datagram.h"

#include <openssl/hmac.h>

#include <bit>
#include <stdexcept>

#include "switch/packet/checksum.h"
#include "switch/packet/tcp_burst.h"

namespace epochwall::flow_cache {
namespace {

using packet::CompactNumber;
using packet::kIpv4HeaderSize;
using packet::Load;
using packet::Store;

static_assert(std::endian::native == std::endian::little);
static_assert(sizeof(TunnelHeader) == packet::kPacketHeaderSize && sizeof(FlowKey) == 20);
static_assert(offsetof(TunnelHeader, flow_hash) == packet::kFlowHashOffset &&
              offsetof(TunnelHeader, destination_port) + 2 == packet::kDestinationPortLowOffset);
static_assert(packet::OptionType{kCachedPacketType} > packet::OptionType::kHairpinPacket);

constexpr size_t kChecksumOffset = 10;
constexpr size_t kAddressesOffset = 12;
constexpr size_t kUdpChecksumOffset = 6;
constexpr int kVniBitCount = 24;

packet::PacketHeader DecodeHeader(const TunnelHeader& wire, uint32_t source_address) {
  const uint64_t tenant_base = uint64_t{ntohl(wire.tenant_high_bits)} << kVniBitCount;
  const uint32_t vni = packet::GenevePrefix(wire.geneve_prefix).vni();
  return {.stamp = be64toh(wire.stamp),
          .source_port = PortId{CompactNumber::Read(wire.source_port.bytes)},
          .destination_port = PortId{CompactNumber::Read(wire.destination_port.bytes)},
          .source_binding = CompactNumber::Read(wire.source_binding),
          .destination_binding = CompactNumber::Read(wire.destination_binding),
          .tenant = TenantId{tenant_base | ((vni - packet::GetVni(TenantId{tenant_base})) & packet::kVniMask)},
          .sender = {source_address, ntohs(wire.sender_l4_port)},
          .entry_id = ntohl(wire.entry_id),
          .flow_hash = wire.flow_hash,
          .flags = ntohs(wire.flags)};
}

}  // namespace

std::optional<FlowKey> ReadFlowKey(PortId port, bool is_inbound, packet::ByteSpan ip_packet) {
  if (ip_packet.size() < kIpv4HeaderSize + packet::kUdpHeaderSize || ip_packet[0] != 0x45 ||
      (Load<uint16_t>(&ip_packet[6]) & (packet::kIpv4MoreFragments - 1)) != 0) {
    return std::nullopt;
  }
  FlowKey key{.protocol = ip_packet[9], .is_inbound = is_inbound};
  if (key.protocol != IPPROTO_UDP &&
      (key.protocol != IPPROTO_TCP || ip_packet.size() < kIpv4HeaderSize + packet::kTcpHeaderSize))
    return std::nullopt;
  CompactNumber::Write(key.port.bytes, ToNumber(port));
  key.source_address = htonl(Load<uint32_t>(&ip_packet[kAddressesOffset]));
  key.destination_address = htonl(Load<uint32_t>(&ip_packet[kAddressesOffset + 4]));
  key.src_port = htons(Load<uint16_t>(&ip_packet[kIpv4HeaderSize]));
  key.dst_port = htons(Load<uint16_t>(&ip_packet[kIpv4HeaderSize + 2]));
  return key;
}

FlowKey ReverseKey(const FlowKey& key) {
  return {key.port,           key.protocol, key.is_inbound == 0, key.destination_address,
          key.source_address, key.dst_port, key.src_port};
}

PortId GetPort(const FlowKey& key) { return PortId{CompactNumber::Read(key.port.bytes)}; }

packet::Tuple GetLocalTuple(const FlowKey& key) {
  const packet::Tuple tuple{IpAddress::FromV4(ntohl(key.source_address)),
                            IpAddress::FromV4(ntohl(key.destination_address)),
                            key.protocol,
                            {ntohs(key.src_port), ntohs(key.dst_port)}};
  return key.is_inbound != 0 ? tuple.Reverse() : tuple;
}

uint16_t TakeToken(std::span<uint8_t> ip_packet) {
  const packet::ByteSpan header = ip_packet.first(kIpv4HeaderSize);
  const uint16_t sum = packet::SumWords(header);
  if (sum > kMaxToken) return 0;
  Store<uint16_t>(&ip_packet[kChecksumOffset], 0);
  Store<uint16_t>(&ip_packet[kChecksumOffset], packet::ComputeChecksum(header));
  return sum;
}

// If a finished checksum happens to equal the pseudo-header's sum, computing it again changes nothing.
void CompleteChecksum(std::span<uint8_t> ip_packet) {
  const uint8_t protocol = ip_packet[9];
  const std::span segment = ip_packet.subspan(kIpv4HeaderSize);
  uint8_t* const field = &segment[protocol == IPPROTO_TCP ? packet::kTcpChecksumOffset : kUdpChecksumOffset];
  const uint64_t pseudo_sum = packet::SumWords(ip_packet.subspan(kAddressesOffset, 8)) + protocol + segment.size();
  if (Load<uint16_t>(field) != packet::FoldChecksum(pseudo_sum)) return;
  const uint16_t checksum = packet::ComputeChecksum(segment);
  Store<uint16_t>(field, checksum != 0 ? checksum : UINT16_MAX);
}

SipState DeriveTagKey(const packet::TunnelKey& key, const std::string& cluster_id) {
  const std::string context = "epochwall flow cache 1" + cluster_id;
  std::array<uint8_t, EVP_MAX_MD_SIZE> digest{};
  if (HMAC(EVP_sha256(), key.secret.data(), sizeof(key.secret), reinterpret_cast<const uint8_t*>(context.data()),
           context.size(), digest.data(), nullptr) == nullptr) {
    throw std::runtime_error("OpenSSL cannot compute HMAC-SHA-256");
  }
  return StartSipHash(Load<uint64_t>(digest.data()), Load<uint64_t>(&digest[8]));
}

bool CanEncodeHeader(const packet::PacketHeader& header) {
  return CompactNumber::CanEncode(header.source_binding | header.destination_binding | ToNumber(header.source_port) |
                                  ToNumber(header.destination_port));
}

TunnelHeader EncodeHeader(const packet::PacketHeader& header) {
  TunnelHeader wire{.tenant_high_bits = htonl(ToNumber(header.tenant) >> kVniBitCount),
                    .sender_l4_port = htons(header.sender.port),
                    .flow_hash = header.flow_hash,
                    .flags = htons(header.flags),
                    .entry_id = htonl(header.entry_id)};
  packet::GenevePrefix::ForPacket(packet::OptionType{kCachedPacketType}, 0x0800, packet::GetVni(header.tenant))
      .Write(wire.geneve_prefix);
  CompactNumber::Write(wire.source_port.bytes, ToNumber(header.source_port));
  CompactNumber::Write(wire.destination_port.bytes, ToNumber(header.destination_port));
  CompactNumber::Write(wire.source_binding, header.source_binding);
  CompactNumber::Write(wire.destination_binding, header.destination_binding);
  return wire;
}

// Header words 1 and 2 have the option's header, which selects this layout, and the fields of ComputeTag.
SipState AbsorbConstantWords(SipState key, const TunnelHeader& header, const FlowKey& flow, uint32_t source_address,
                             uint32_t destination_address) {
  const auto words = std::bit_cast<std::array<uint64_t, sizeof header / sizeof(uint64_t)>>(header);
  for (const uint64_t word : {words[0], words[3], words[4], words[5], words[6], words[7],
                              uint64_t{source_address} << 32 | destination_address,
                              uint64_t{flow.source_address} << 32 | flow.destination_address,
                              uint64_t{flow.protocol} << 32 | uint64_t{flow.src_port} << 16 | flow.dst_port}) {
    AbsorbWord(&key, word);
  }
  return key;
}

std::optional<OpenedDatagram> OpenDatagram(std::span<const SipState> keys, uint32_t source_address,
                                           uint32_t destination_address, std::span<uint8_t> datagram) {
  TunnelHeader wire{};
  std::memcpy(&wire, datagram.data(), sizeof wire);
  const std::span payload = datagram.subspan(sizeof wire);
  const std::span ip_packet = payload.first(packet::GetIpPacketSize(payload));
  const packet::PacketHeader header = DecodeHeader(wire, source_address);
  const std::optional<FlowKey> flow = ReadFlowKey(header.destination_port, /*is_inbound=*/true, ip_packet);
  if (!flow) return std::nullopt;
  for (const SipState& key : keys) {
    const SipState state = AbsorbConstantWords(key, wire, *flow, source_address, destination_address);
    if (ComputeTag(state, &wire) == wire.tag)
      return OpenedDatagram{header, *flow, state, ip_packet, ntohs(wire.gso_size)};
  }
  return std::nullopt;
}

}  // namespace epochwall::flow_cache

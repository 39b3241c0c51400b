#include "switch/packet/announcement.h"

#include <array>

#include "switch/packet/builder.h"

namespace epochwall::packet {
namespace {

constexpr size_t kIpv4TtlOffset = 8;
constexpr size_t kIpv6HopLimitOffset = 7;
// keepalived 2.2 sends unicast advertisements over IPv6 with it.
constexpr uint8_t kLinuxDefaultHopLimit = 64;
// The version and the type.
constexpr uint8_t kVrrp2Advertisement = 0x21;
constexpr uint8_t kVrrp3Advertisement = 0x31;
constexpr uint8_t kSolicitedFlag = 0x40;
constexpr uint8_t kOverrideFlag = 0x20;
constexpr uint16_t kEchoProbeIdentifier = kProbeSourcePrefix >> 32;

// Returns none unless all are present.
std::vector<IpAddress> ReadAddresses(Reader& reader, IpFamily family, size_t address_count) {
  std::vector<IpAddress> addresses;
  while (addresses.size() < address_count) {
    const ByteSpan bytes = reader.ReadBytes(GetBitCount(family) / 8);
    if (!reader.is_valid()) return {};
    addresses.push_back(IpAddress::Decode({reinterpret_cast<const char*>(bytes.data()), bytes.size()}).value());
  }
  return addresses;
}

AddressAnnouncement ParseVrrp(Reader reader, IpFamily family) {
  const auto version_and_type = reader.Read<uint8_t>();
  reader.Read<uint8_t>();  // The virtual router's ID.
  const auto priority = reader.Read<uint8_t>();
  const auto address_count = reader.Read<uint8_t>();
  const auto interval_field = reader.Read<uint16_t>();
  reader.Read<uint16_t>();  // The checksum.
  if (version_and_type != kVrrp2Advertisement && version_and_type != kVrrp3Advertisement) return {};
  const Duration interval =
      version_and_type == kVrrp2Advertisement ? (interval_field & 0xff) * 1000ms : (interval_field & 0xfff) * 10ms;
  return {ReadAddresses(reader, family, address_count), priority == 0, interval};
}

AddressAnnouncement ParseNeighborAdvertisement(Reader reader, const IpAddress& destination) {
  reader.Read<uint32_t>();  // The type, the code and the checksum.
  const uint32_t flags = reader.Read<uint32_t>() >> 24;
  if (const auto nonce = static_cast<uint32_t>(destination.low); destination == MakeProbeSource(nonce))
    return {.addresses = ReadAddresses(reader, IpFamily::kV6, 1), .probe_nonce = nonce};
  if ((flags & (kSolicitedFlag | kOverrideFlag)) != kOverrideFlag) return {};
  return {ReadAddresses(reader, IpFamily::kV6, 1)};
}

}  // namespace

AddressAnnouncement ParseAddressAnnouncement(const IpPacket& packet) {
  const Tuple& tuple = packet.tuple;
  const IpFamily family = tuple.source.family;
  // An initial hop limit shows that the VM did not merely route the packet. Both protocols require 255.
  const uint8_t hop_limit = packet.bytes[family == IpFamily::kV4 ? kIpv4TtlOffset : kIpv6HopLimitOffset];
  const bool is_ipv6_vrrp = family == IpFamily::kV6 && tuple.protocol == kVrrpProtocol;
  const bool is_own_packet = hop_limit == UINT8_MAX || (is_ipv6_vrrp && hop_limit == kLinuxDefaultHopLimit);
  if (!MayAnnounceAddresses(tuple) || !is_own_packet || packet.is_icmp_error ||
      packet.fragment != FragmentKind::kNone) {
    return {};
  }
  if (tuple.protocol == kVrrpProtocol) return ParseVrrp(Reader(packet.bytes.subspan(packet.payload_offset)), family);
  if (family != IpFamily::kV6) return {};
  return ParseNeighborAdvertisement(Reader(packet.bytes.subspan(packet.payload_offset - kIcmpHeaderSize)),
                                    tuple.destination);
}

Bytes BuildEchoProbe(const IpAddress& address, const IpAddress& destination, uint32_t nonce) {
  std::array<uint8_t, sizeof(uint64_t)> payload{};
  Store<uint64_t>(payload.data(), kProbeSourcePrefix | nonce);
  return PacketBuilder(address, destination).BuildEchoRequest(kEchoProbeIdentifier, 0, payload);
}

AddressAnnouncement ParseEchoProbeReply(const IpPacket& packet) {
  if (!packet.tuple.ports.is_icmp_reply || packet.is_icmp_error || packet.fragment != FragmentKind::kNone ||
      packet.icmp_identifier != kEchoProbeIdentifier || packet.GetPayloadSize() != sizeof(uint64_t)) {
    return {};
  }
  const auto payload = Load<uint64_t>(&packet.bytes[packet.payload_offset]);
  const auto nonce = static_cast<uint32_t>(payload);
  if (payload != (kProbeSourcePrefix | nonce)) return {};
  return {.addresses = {packet.tuple.destination}, .probe_nonce = nonce, .is_denial = true};
}

}  // namespace epochwall::packet

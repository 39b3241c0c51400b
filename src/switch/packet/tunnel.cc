#include "switch/packet/tunnel.h"

#include <algorithm>
#include <stdexcept>
#include <string>

#include "common/crypto.h"
#include "switch/packet/binding_distance.h"

namespace epochwall::packet {
namespace {

using Kind = TunnelDatagram::Kind;

constexpr size_t kGeneveHeaderSize = 8;
constexpr size_t kTagOffset = 12;
constexpr size_t kTagSize = sizeof(uint64_t);
constexpr size_t kCoveredOffset = kTagOffset + kTagSize;

constexpr uint8_t kGeneveCritical = 0x40;
constexpr uint16_t kOptionClass = 0xff45;  // In the experimental range.
// The high bit marks an option as critical. A new layout takes a new type.
constexpr uint8_t kPacketOptionType = 0x83;
constexpr uint8_t kMessageOptionType = 0x84;
constexpr uint16_t kEtherTypeIpv4 = 0x0800;
constexpr uint16_t kEtherTypeIpv6 = 0x86dd;
constexpr uint16_t kEtherTypeExperimental = 0x88b5;
// In the covered flags byte, so that neither kind of datagram can pass for the other.
constexpr uint8_t kMessageFlag = 0x80;

// RFC 8926 has a receiver ignore the reserved bits of both headers.
constexpr uint64_t kGeneveReservedBits = uint64_t{0x3f} << 48 | 0xff;
constexpr uint32_t kOptionReservedBits = 0xe0;

// The Geneve header and the option's header.
struct Prefix {
  uint64_t geneve;
  uint32_t option;

  bool operator==(const Prefix&) const = default;
};

constexpr Prefix MakePrefix(size_t header_size, uint8_t flags, uint16_t ether_type, uint32_t vni, uint8_t option_type) {
  const uint64_t word_count = (header_size - kGeneveHeaderSize) / 4;
  return {word_count << 56 | uint64_t{flags} << 48 | uint64_t{ether_type} << 32 | vni << 8,
          static_cast<uint32_t>(uint64_t{kOptionClass} << 16 | option_type << 8 | (word_count - 1))};
}

constexpr Prefix kMessagePrefix =
    MakePrefix(kMessageHeaderSize, kGeneveControl | kGeneveCritical, kEtherTypeExperimental, 0, kMessageOptionType);

Prefix MakePacketPrefix(NetworkId network, ByteSpan ip_packet) {
  const uint32_t vni = ToNumber(network) & 0xffffff;
  const uint16_t ether_type = ip_packet[0] >> 4 == 4 ? kEtherTypeIpv4 : kEtherTypeIpv6;
  return MakePrefix(kPacketHeaderSize, kGeneveCritical, ether_type, vni, kPacketOptionType);
}

// Writes the fields that both kinds share, leaving a gap for the tag.
Writer WriteCommonFields(uint8_t* output, Prefix prefix, uint8_t key_id, uint8_t flags, Endpoint sender) {
  Store<uint64_t>(output, prefix.geneve);
  Store<uint32_t>(output + kGeneveHeaderSize, prefix.option);
  Writer writer(output + kCoveredOffset);
  writer.Write<uint64_t>(uint64_t{key_id} << 56 | uint64_t{flags} << 48 | uint64_t{sender.port} << 32 | sender.address);
  return writer;
}

// Both decoders return the datagram's size without padding, or 0 if it is malformed.
size_t DecodePacket(ByteSpan datagram, Prefix prefix, TunnelDatagram& result) {
  if (datagram.size() < kPacketHeaderSize) return 0;
  PacketHeader& header = result.header;
  header.stamp = Load<uint64_t>(&datagram[28]);
  header.source_port = PortId{Load<uint64_t>(&datagram[36])};
  header.destination_port = PortId{Load<uint64_t>(&datagram[44])};
  header.source_binding = BindingDistance::Decode(header.stamp, Load<uint32_t>(&datagram[52]));
  header.destination_binding = BindingDistance::Decode(header.stamp, Load<uint32_t>(&datagram[56]));
  header.entry_id = Load<uint32_t>(&datagram[kEntryIdOffset]);
  result.tag = Load<uint64_t>(&datagram[kTagOffset]);
  header.network = NetworkId{Load<uint64_t>(&datagram[64]) >> 8};
  header.protocol = datagram[71];
  const ByteSpan rest = datagram.subspan(kPacketHeaderSize);
  const size_t size = GetIpPacketSize(rest);
  if (size == 0 || size > kOverlayMtu || prefix != MakePacketPrefix(header.network, rest)) return 0;
  result.payload = rest.first(size);
  return kPacketHeaderSize + size;
}

size_t DecodeMessage(ByteSpan datagram, Prefix prefix, TunnelDatagram& result) {
  const size_t size = Load<uint16_t>(&datagram[28]);
  if (prefix != kMessagePrefix || size > kMaxMessageBodySize || kMessageHeaderSize + size > datagram.size()) return 0;
  result.payload = datagram.subspan(kMessageHeaderSize, size);
  return kMessageHeaderSize + size;
}

// Returns the bytes that the tag covers, or none if the datagram is malformed.
ByteSpan DecodeUnverified(ByteSpan datagram, TunnelDatagram& result) {
  if (datagram.size() < kMessageHeaderSize) return {};
  const Prefix prefix{Load<uint64_t>(datagram.data()) & ~kGeneveReservedBits,
                      Load<uint32_t>(&datagram[kGeneveHeaderSize]) & ~kOptionReservedBits};
  result.header.flags = datagram[21];
  result.header.sender = {Load<uint32_t>(&datagram[24]), Load<uint16_t>(&datagram[22])};
  const bool is_message = (result.header.flags & kMessageFlag) != 0;
  result.kind = is_message ? Kind::kMessage : Kind::kPacket;
  const size_t size = is_message ? DecodeMessage(datagram, prefix, result) : DecodePacket(datagram, prefix, result);
  return size == 0 ? ByteSpan{} : datagram.first(size).subspan(kCoveredOffset);
}

Pmac::Block DeriveKey(std::string_view cluster_id, const TunnelKey& key) {
  std::string input = "epochwall tunnel tag 1";
  input.append(key.secret.begin(), key.secret.end()).append(cluster_id);
  Pmac::Block derived;
  std::copy_n(ComputeSha256(input).begin(), derived.size(), derived.begin());
  return derived;
}

}  // namespace

void TunnelCodec::SetKeys(std::span<const TunnelKey> keys) {
  if (keys.empty()) throw std::invalid_argument("the list of tunnel keys is empty");
  macs_ = {};
  signing_key_id_ = keys.front().id;
  for (const TunnelKey& key : keys) {
    if (!macs_[key.id]) macs_[key.id] = std::make_unique<Pmac>(DeriveKey(cluster_id_, key));
  }
}

void TunnelCodec::EncodeUnsignedPacket(const PacketHeader& header, ByteSpan ip_packet, uint8_t* output) const {
  const auto get_distance = [&](Epoch binding) { return uint64_t{BindingDistance::Encode(header.stamp, binding)}; };
  Writer writer = WriteCommonFields(output, MakePacketPrefix(header.network, ip_packet), signing_key_id_, header.flags,
                                    header.sender);
  writer.Write<uint64_t>(header.stamp);
  writer.Write<uint64_t>(ToNumber(header.source_port));
  writer.Write<uint64_t>(ToNumber(header.destination_port));
  writer.Write<uint64_t>(get_distance(header.source_binding) << 32 | get_distance(header.destination_binding));
  writer.Write<uint32_t>(header.entry_id);
  writer.Write<uint64_t>(ToNumber(header.network) << 8 | header.protocol);
  writer.WriteBytes(ip_packet);
}

void TunnelCodec::EncodePacket(const PacketHeader& header, ByteSpan ip_packet, uint8_t* output) const {
  EncodeUnsignedPacket(header, ip_packet, output);
  Sign(output, kPacketHeaderSize + ip_packet.size());
}

void TunnelCodec::EncodeMessage(Endpoint sender, ByteSpan body, uint8_t* output) const {
  Writer writer = WriteCommonFields(output, kMessagePrefix, signing_key_id_, kMessageFlag, sender);
  writer.Write<uint16_t>(body.size());
  writer.Write<uint16_t>(0);
  writer.WriteBytes(body);
  Sign(output, kMessageHeaderSize + body.size());
}

void TunnelCodec::Sign(uint8_t* datagram, size_t size) const {
  const Pmac::Block tag = macs_[signing_key_id_]->ComputeTag({datagram + kCoveredOffset, datagram + size});
  std::memcpy(datagram + kTagOffset, &tag, kTagSize);
}

void TunnelCodec::SignBatch(std::span<const std::span<uint8_t>> datagrams) const {
  std::array<ByteSpan, kMaxBatchSize> covered;
  std::array<Pmac::Block, kMaxBatchSize> tags;
  for (size_t index = 0; index < datagrams.size(); ++index) covered[index] = datagrams[index].subspan(kCoveredOffset);
  macs_[signing_key_id_]->ComputeTags({covered.data(), datagrams.size()}, tags.data());
  for (size_t index = 0; index < datagrams.size(); ++index)
    std::memcpy(&datagrams[index][kTagOffset], &tags[index], kTagSize);
}

TunnelDatagram TunnelCodec::Decode(ByteSpan datagram) const {
  TunnelDatagram result;
  DecodeBatch({&datagram, 1}, &result);
  return result;
}

void TunnelCodec::DecodeBatch(std::span<const ByteSpan> datagrams, TunnelDatagram* results) const {
  std::array<ByteSpan, kMaxBatchSize> covered;
  std::array<const Pmac*, kMaxBatchSize> macs;
  for (size_t index = 0; index < datagrams.size(); ++index) {
    covered[index] = DecodeUnverified(datagrams[index], results[index]);
    macs[index] = covered[index].empty() ? nullptr : macs_[covered[index][0]].get();
  }
  std::array<Pmac::Block, kMaxBatchSize> tags;
  for (size_t first = 0, end = 0; first < datagrams.size(); first = end) {
    while (end < datagrams.size() && macs[end] == macs[first]) ++end;
    if (macs[first] != nullptr) macs[first]->ComputeTags({&covered[first], end - first}, &tags[first]);
  }
  for (size_t index = 0; index < datagrams.size(); ++index) {
    if (covered[index].empty()) {
      results[index].kind = Kind::kMalformed;
    } else if (macs[index] == nullptr ||
               Load<uint64_t>(tags[index].data()) != Load<uint64_t>(&datagrams[index][kTagOffset])) {
      results[index].kind = Kind::kForged;
    }
  }
}

}  // namespace epochwall::packet

#include "switch/packet/previous_format.h"

#include <openssl/evp.h>

#include <algorithm>
#include <stdexcept>
#include <utility>

#include "absl/numeric/int128.h"
#include "common/crypto.h"
#include "switch/packet/binding_distance.h"

namespace epochwall::packet {
namespace {

using Kind = TunnelDatagram::Kind;

constexpr size_t kTagOffset = GenevePrefix::kSize;
constexpr size_t kCoveredOffset = kTagOffset + sizeof(uint64_t);
constexpr size_t kMessagesOffset = 32;
constexpr size_t kMaxDatagramSize = 1472;
constexpr GenevePrefix kMessagePrefix = GenevePrefix::ForMessages(OptionType::kPreviousMessages, kMessagesOffset);

constexpr uint8_t kUnchangedFlags = PacketHeader::kConnectionFlags | PacketHeader::kRedirected;
constexpr uint8_t kIcmpReplyFlag = 0x20;
constexpr uint8_t kMessageFlag = 0x80;

// Values of the header's last byte that are no IP protocol.
constexpr uint8_t kFirstSendTime = 160;
constexpr uint8_t kUnsavedLocationMark = kFirstSendTime + kSendTimeCount;

uint32_t GetRetransmissionId(const IpPacket& syn_ack) { return syn_ack.tcp_acknowledgement ^ 0x8000'0000; }

GenevePrefix MakePacketPrefix(NetworkId network, ByteSpan ip_packet) {
  return GenevePrefix::ForPacket(OptionType::kPreviousPacket, GenevePrefix::GetEtherType(ip_packet),
                                 GetPreviousVni(network));
}

// Release 0.3.0 counts two such datagrams as one, unless they differ in a serial number.
bool NeedsSerialNumber(const PacketHeader& header, const IpPacket& ip) {
  if (ip.is_icmp_error) return false;
  if (ip.tuple.protocol == IPPROTO_TCP) return header.Has(PacketHeader::kHasEntry);
  return ip.tuple.protocol == IPPROTO_UDP && header.Has(PacketHeader::kConfirmed) &&
         header.Has(PacketHeader::kFromInitiator);
}

// Both return the payload, or nothing if `datagram` is malformed.
std::optional<ByteSpan> ParsePacket(ByteSpan datagram, PacketHeader& header) {
  if (datagram.size() < kPacketHeaderSize) return std::nullopt;
  header.stamp = Load<uint64_t>(&datagram[28]);
  header.source_port = PortId{Load<uint64_t>(&datagram[36])};
  header.destination_port = PortId{Load<uint64_t>(&datagram[44])};
  header.source_binding = BindingDistance::Decode(header.stamp, Load<uint32_t>(&datagram[52]));
  header.destination_binding = BindingDistance::Decode(header.stamp, Load<uint32_t>(&datagram[56]));
  header.entry_id = Load<uint32_t>(&datagram[60]);
  header.network = NetworkId{Load<uint64_t>(&datagram[64]) >> 8};
  IpPacket ip;
  if (!ParseIpPacket(datagram.subspan(kPacketHeaderSize), ip) ||
      GenevePrefix(datagram.data()) != MakePacketPrefix(header.network, ip.bytes)) {
    return std::nullopt;
  }
  DecodePreviousFields(ip, datagram[21], datagram[71], header);
  return ip.bytes;
}

std::optional<ByteSpan> ParseMessages(ByteSpan datagram) {
  const size_t size = Load<uint16_t>(&datagram[28]);
  if (GenevePrefix(datagram.data()) != kMessagePrefix || kMessagesOffset + size > datagram.size()) return std::nullopt;
  return datagram.subspan(kMessagesOffset, size);
}

}  // namespace

void DecodePreviousFields(const IpPacket& ip, uint8_t flags, uint8_t last_byte, PacketHeader& header) {
  const uint32_t word = std::exchange(header.entry_id, 0);
  header.flags = flags & kUnchangedFlags;
  const bool is_protocol = last_byte < kFirstSendTime || last_byte > kUnsavedLocationMark;
  if (ip.fragment == FragmentKind::kLater || (is_protocol && ip.HasInferredPorts())) {
    header.inferred_ports = {static_cast<uint16_t>(word >> 16), static_cast<uint16_t>(word),
                             (flags & kIcmpReplyFlag) != 0};
    header.inferred_protocol = last_byte;
    header.flags |= PacketHeader::kHasInferredPorts;
    if (header.Has(PacketHeader::kFromInitiator) && !header.Has(PacketHeader::kHasEntry))
      header.flags ^= PacketHeader::kFromInitiator | PacketHeader::kSynFragment;
  } else if (is_protocol && ip.IsSynAck() && word == GetRetransmissionId(ip)) {
    header.flags |= PacketHeader::kRetransmittedSynAck;
  } else if (is_protocol || !NeedsSerialNumber(header, ip)) {
    header.entry_id = word;
  }
  if (is_protocol || last_byte == kUnsavedLocationMark) {
    header.flags |= PacketHeader::kUnsavedLocation;  // Only a send time rules it out.
  } else {
    header.send_time = last_byte - kFirstSendTime;
  }
}

// The first 64 bits of PMAC with AES-128 (Black and Rogaway, 2002). Arithmetic is modulo x^128 + x^7 + x^2 + x + 1.
class PreviousFormatCodec::Pmac {
 public:
  explicit Pmac(const std::string& key) {
    const auto* key_bytes = reinterpret_cast<const uint8_t*>(key.data());
    if (!cipher_ || EVP_EncryptInit_ex(cipher_.get(), EVP_aes_128_ecb(), nullptr, key_bytes, nullptr) != 1)
      throw std::runtime_error("OpenSSL cannot initialize AES-128");
    Block zero{};
    EncryptBlocks(&zero, 1);
    const absl::uint128 base = absl::MakeUint128(SwapBigEndian(zero[0]), SwapBigEndian(zero[1]));
    std::array<absl::uint128, std::bit_width(kMaxBlockCount)> doublings{base};
    for (size_t index = 1; index < doublings.size(); ++index)
      doublings[index] = doublings[index - 1] << 1 ^ (doublings[index - 1] >> 127) * 0x87;
    absl::uint128 offset = 0;
    for (size_t index = 0; index < kMaxBlockCount; ++index) {
      offset ^= doublings[std::countr_zero(index + 1)];
      offsets_[index] = MakeBlock(offset);
    }
    full_block_mask_ = MakeBlock(base >> 1 ^ (base & 1) * absl::MakeUint128(1ULL << 63, 0x43));
  }

  // `message` has 1 to kMaxDatagramSize bytes.
  uint64_t ComputeTag(ByteSpan message) const {
    const size_t block_count = (message.size() - 1) / sizeof(Block);
    std::array<Block, kMaxBlockCount> blocks;
    std::memcpy(blocks.data(), message.data(), block_count * sizeof(Block));
    for (size_t index = 0; index < block_count; ++index) XorBlock(blocks[index], offsets_[index]);
    if (block_count > 0) EncryptBlocks(blocks.data(), block_count);
    const ByteSpan last = message.subspan(block_count * sizeof(Block));
    std::array<uint8_t, sizeof(Block)> padded{};
    std::ranges::copy(last, padded.begin());
    if (last.size() < padded.size()) padded[last.size()] = 0x80;
    auto sum = std::bit_cast<Block>(padded);
    if (last.size() == padded.size()) XorBlock(sum, full_block_mask_);
    for (size_t index = 0; index < block_count; ++index) XorBlock(sum, blocks[index]);
    Block tag = sum;
    EncryptBlocks(&tag, 1);
    return SwapBigEndian(tag[0]);
  }

 private:
  using Block = std::array<uint64_t, 2>;  // In wire order.
  static constexpr size_t kMaxBlockCount = kMaxDatagramSize / sizeof(Block);

  static Block MakeBlock(absl::uint128 value) {
    return {SwapBigEndian(absl::Uint128High64(value)), SwapBigEndian(absl::Uint128Low64(value))};
  }
  static void XorBlock(Block& block, const Block& other) { block = {block[0] ^ other[0], block[1] ^ other[1]}; }
  void EncryptBlocks(Block* blocks, size_t block_count) const {
    int size = 0;
    auto* bytes = reinterpret_cast<uint8_t*>(blocks);
    EVP_EncryptUpdate(cipher_.get(), bytes, &size, bytes, static_cast<int>(block_count * sizeof(Block)));
  }

  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> cipher_{EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free};
  std::array<Block, kMaxBlockCount> offsets_;  // XORed into each block but the last.
  Block full_block_mask_;
};

PreviousFormatCodec::PreviousFormatCodec(std::string_view cluster_id, std::span<const TunnelKey> keys,
                                         uint32_t first_serial_number)
    : signing_key_id_(keys.front().id), next_serial_number_(first_serial_number) {
  for (const TunnelKey& key : keys) {
    std::string input = "epochwall tunnel tag 1";
    input.append(key.secret.begin(), key.secret.end()).append(cluster_id);
    macs_.try_emplace(key.id, std::make_unique<Pmac>(ComputeSha256(input)));
  }
}

PreviousFormatCodec::~PreviousFormatCodec() = default;

Writer PreviousFormatCodec::WriteCommonFields(uint8_t flags, Endpoint sender, uint8_t* datagram) const {
  Writer writer(datagram + kCoveredOffset);
  writer.Write<uint8_t>(signing_key_id_);
  writer.Write<uint8_t>(flags);
  writer.Write<uint16_t>(sender.port);
  writer.Write<uint32_t>(sender.address);
  return writer;
}

void PreviousFormatCodec::WriteTag(uint8_t* datagram, size_t size) const {
  Store<uint64_t>(datagram + kTagOffset,
                  macs_.at(signing_key_id_)->ComputeTag({datagram + kCoveredOffset, datagram + size}));
}

void PreviousFormatCodec::EncodePacket(const PacketHeader& header, ByteSpan ip_packet, uint8_t* datagram) {
  const size_t size = kPacketHeaderSize + ip_packet.size();
  IpPacket ip;
  if (size > kMaxDatagramSize || !ParseIpPacket(ip_packet, ip)) {
    std::fill_n(datagram, size, 0);
    return;
  }
  uint8_t flags = header.flags & kUnchangedFlags;
  uint32_t word = NeedsSerialNumber(header, ip) ? next_serial_number_++ : header.entry_id;
  uint8_t last_byte = header.Has(PacketHeader::kUnsavedLocation) ? kUnsavedLocationMark
                                                                 : kFirstSendTime + header.send_time % kSendTimeCount;
  if (header.Has(PacketHeader::kHasInferredPorts)) {
    word = uint32_t{header.inferred_ports.src_port} << 16 | header.inferred_ports.dst_port;
    last_byte = header.inferred_protocol;
    if (header.inferred_ports.is_icmp_reply) flags |= kIcmpReplyFlag;
    if (header.Has(PacketHeader::kSynFragment)) flags |= PacketHeader::kFromInitiator;
  } else if (header.Has(PacketHeader::kRetransmittedSynAck)) {
    word = GetRetransmissionId(ip);
    last_byte = IPPROTO_TCP;
  }
  MakePacketPrefix(header.network, ip_packet).Write(datagram);
  Writer writer = WriteCommonFields(flags, header.sender, datagram);
  writer.Write<uint64_t>(header.stamp);
  writer.Write<uint64_t>(ToNumber(header.source_port));
  writer.Write<uint64_t>(ToNumber(header.destination_port));
  writer.Write<uint32_t>(BindingDistance::Encode(header.stamp, header.source_binding));
  writer.Write<uint32_t>(BindingDistance::Encode(header.stamp, header.destination_binding));
  writer.Write<uint32_t>(word);
  writer.Write<uint64_t>(ToNumber(header.network) << 8 | last_byte);
  std::memmove(datagram + kPacketHeaderSize, ip_packet.data(), ip_packet.size());
  WriteTag(datagram, size);
}

void PreviousFormatCodec::EncodeMessages(Endpoint sender, ByteSpan body, uint8_t* datagram) const {
  kMessagePrefix.Write(datagram);
  Writer writer = WriteCommonFields(kMessageFlag, sender, datagram);
  writer.Write<uint16_t>(body.size());
  writer.Write<uint16_t>(0);
  writer.WriteBytes(body);
  std::fill_n(datagram + kMessagesOffset + body.size(), kMessageHeaderSize - kMessagesOffset, 0);
  WriteTag(datagram, kMessagesOffset + body.size());
}

uint64_t PreviousFormatCodec::ReadTag(ByteSpan datagram) { return Load<uint64_t>(&datagram[kTagOffset]); }

void PreviousFormatCodec::DecodeDatagram(ByteSpan datagram, uint8_t* plaintext, TunnelDatagram& result) const {
  result = {};
  if (datagram.size() < kMessagesOffset) return;
  datagram = datagram.first(std::min(datagram.size(), kMaxDatagramSize));
  result.header.sender = {Load<uint32_t>(&datagram[24]), Load<uint16_t>(&datagram[22])};
  const bool has_messages = (datagram[21] & kMessageFlag) != 0;
  const std::optional<ByteSpan> payload = has_messages ? ParseMessages(datagram) : ParsePacket(datagram, result.header);
  if (!payload) return;
  const size_t payload_offset = has_messages ? kMessagesOffset : kPacketHeaderSize;
  const ByteSpan covered = datagram.first(payload_offset + payload->size()).subspan(kCoveredOffset);
  const auto mac = macs_.find(covered.front());
  if (mac == macs_.end() || mac->second->ComputeTag(covered) != ReadTag(datagram)) {
    result.kind = Kind::kForged;
    return;
  }
  std::memmove(plaintext + payload_offset, payload->data(), payload->size());
  result.kind = has_messages ? Kind::kMessage : Kind::kPacket;
  result.payload = {plaintext + payload_offset, payload->size()};
}

}  // namespace epochwall::packet

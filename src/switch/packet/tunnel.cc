#include "switch/packet/tunnel.h"

#include <fmt/format.h>
#include <openssl/hmac.h>

#include <algorithm>
#include <stdexcept>
#include <utility>

#include "common/crypto.h"
#include "switch/packet/binding_distance.h"
#include "switch/packet/ecn.h"
#include "switch/packet/previous_format.h"

namespace epochwall::packet {
namespace {

using Kind = TunnelDatagram::Kind;

// Of both kinds of datagram. The tag ends the header.
constexpr size_t kSessionOffset = 12;
constexpr size_t kSequenceOffset = 20;
constexpr size_t kTagSize = sizeof(AesGcm::Tag);
constexpr int kEcnShift = 14;
constexpr int kRedirectRangeBitCount = 16;
// Of messages.
constexpr size_t kClusterVersionOffset = 26;
// Of a packet.
constexpr size_t kStampOffset = 26;
constexpr size_t kFlagsOffset = 34;
constexpr size_t kDestinationBindingOffset = 36;
constexpr size_t kSourcePortOffset = 40;
constexpr size_t kDestinationPortOffset = kDestinationPortLowOffset - 2;
constexpr size_t kSourceBindingOffset = 52;
// Of OptionType::kPacket, and what the other two types have instead.
constexpr size_t kSendTimeOffset = 32;
constexpr size_t kEntryIdOffset = 56;
constexpr size_t kInferredProtocolOffset = kSendTimeOffset;
constexpr size_t kInferredPortsOffset = kEntryIdOffset;
constexpr size_t kHairpinEpochOffset = kSourceBindingOffset;
constexpr size_t kHairpinSourcePortOffset = kHairpinEpochOffset + 2;
// The option's type shows kHasInferredPorts, so that bit is free on the wire.
constexpr uint16_t kIcmpReplyFlag = PacketHeader::kHasInferredPorts;

// The header has room only for the tenant's VNI. The number's higher bits are XORed into the tag's last 4 bytes, so the
// receiver's comparison of the whole number with its port's tenant also completes the check of the tag.
constexpr int kVniBitCount = 24;
constexpr size_t kTenantOffsetInTag = 8;

TenantId CombineTenant(uint32_t high_bits, uint32_t vni) {
  const uint64_t base = uint64_t{high_bits} << kVniBitCount;
  return TenantId{base | ((vni - GetVni(TenantId{base})) & kVniMask)};
}

OptionType GetOptionType(const PacketHeader& header) {
  if (header.hairpin_epoch != 0) [[unlikely]] {
    const bool is_near_stamp = std::in_range<int16_t>(static_cast<int64_t>(header.hairpin_epoch - header.stamp));
    return header.hairpin_source_port != PortId{} && is_near_stamp ? OptionType::kHairpinSourcePacket
                                                                   : OptionType::kHairpinPacket;
  }
  return header.Has(PacketHeader::kHasInferredPorts) ? OptionType::kInferredPacket : OptionType::kPacket;
}

void WritePacketFields(const PacketHeader& header, OptionType type, uint8_t* datagram) {
  CompactNumber::Write(datagram + kStampOffset, header.stamp);
  datagram[kSendTimeOffset] = header.send_time;
  datagram[kFlowHashOffset] = header.flow_hash;
  Store<uint16_t>(datagram + kFlagsOffset,
                  (header.flags & ~kIcmpReplyFlag) | (header.inferred_ports.is_icmp_reply ? kIcmpReplyFlag : 0));
  Store<uint32_t>(datagram + kDestinationBindingOffset,
                  BindingDistance::Encode(header.stamp, header.destination_binding));
  CompactNumber::Write(datagram + kSourcePortOffset, ToNumber(header.source_port));
  CompactNumber::Write(datagram + kDestinationPortOffset, ToNumber(header.destination_port));
  Store<uint32_t>(datagram + kSourceBindingOffset, BindingDistance::Encode(header.stamp, header.source_binding));
  Store<uint32_t>(datagram + kEntryIdOffset, header.entry_id);
  if (type == OptionType::kInferredPacket) [[unlikely]] {
    datagram[kInferredProtocolOffset] = header.inferred_protocol;
    Store<uint16_t>(datagram + kInferredPortsOffset, header.inferred_ports.src_port);
    Store<uint16_t>(datagram + kInferredPortsOffset + 2, header.inferred_ports.dst_port);
  } else if (type == OptionType::kHairpinPacket) [[unlikely]] {
    Store<uint64_t>(datagram + kHairpinEpochOffset, header.hairpin_epoch);
  } else if (type == OptionType::kHairpinSourcePacket) [[unlikely]] {
    Store<uint16_t>(datagram + kHairpinEpochOffset, header.hairpin_epoch - header.stamp);
    CompactNumber::Write(datagram + kHairpinSourcePortOffset, ToNumber(header.hairpin_source_port));
  }
}

// Sets every field but the tenant and the sender.
void ReadPacketFields(const uint8_t* datagram, PacketHeader& header) {
  const OptionType type{datagram[kOptionTypeOffset]};
  const auto flags = Load<uint16_t>(datagram + kFlagsOffset);
  header.stamp = CompactNumber::Read(datagram + kStampOffset);
  header.source_port = PortId{CompactNumber::Read(datagram + kSourcePortOffset)};
  header.destination_port = PortId{CompactNumber::Read(datagram + kDestinationPortOffset)};
  header.destination_binding =
      BindingDistance::Decode(header.stamp, Load<uint32_t>(datagram + kDestinationBindingOffset));
  const bool is_hairpin = type >= OptionType::kHairpinPacket;
  header.source_binding =
      is_hairpin ? 0 : BindingDistance::Decode(header.stamp, Load<uint32_t>(datagram + kSourceBindingOffset));
  header.hairpin_epoch = is_hairpin ? Load<uint64_t>(datagram + kHairpinEpochOffset) : 0;
  header.hairpin_source_port = {};
  if (type == OptionType::kHairpinSourcePacket) [[unlikely]] {
    header.hairpin_epoch = header.stamp + static_cast<int16_t>(Load<uint16_t>(datagram + kHairpinEpochOffset));
    header.hairpin_source_port = PortId{CompactNumber::Read(datagram + kHairpinSourcePortOffset)};
  }
  header.network = {};
  header.entry_id = type == OptionType::kPacket ? Load<uint32_t>(datagram + kEntryIdOffset) : 0;
  header.inferred_ports = {};
  header.inferred_protocol = 0;
  header.flow_hash = datagram[kFlowHashOffset];
  header.send_time = datagram[kSendTimeOffset];
  header.flags = flags & ~kIcmpReplyFlag;
  if (type != OptionType::kInferredPacket) [[likely]]
    return;
  header.inferred_ports = {Load<uint16_t>(datagram + kInferredPortsOffset),
                           Load<uint16_t>(datagram + kInferredPortsOffset + 2), (flags & kIcmpReplyFlag) != 0};
  header.inferred_protocol = datagram[kInferredProtocolOffset];
  header.send_time = kNoSendTime;
  header.flags |= PacketHeader::kHasInferredPorts;
}

// A session numbers each peer's datagrams separately, so the nonce has both. A packet's also has the stamp's low bits,
// because the sessions for redirected packets have only 16 random bits.
AesGcm::Nonce MakeNonce(Endpoint receiver, const uint8_t* datagram, size_t header_size) {
  AesGcm::Nonce nonce;
  const uint16_t stamp_bits = header_size == kPacketHeaderSize ? Load<uint16_t>(datagram + kStampOffset + 4) : 0;
  Store<uint64_t>(nonce.data(), uint64_t{receiver.address} << 32 | uint64_t{receiver.port} << 16 | stamp_bits);
  std::memcpy(&nonce[8], datagram + kSequenceOffset, sizeof(uint32_t));
  return nonce;
}

// The seed also keys hash tables, so the wire must not show it.
uint64_t HashSeed(uint64_t seed, std::string_view purpose) {
  const std::string digest = ComputeSha256(fmt::format("{} {}", seed, purpose));
  return Load<uint64_t>(reinterpret_cast<const uint8_t*>(digest.data()));
}

}  // namespace

// A datagram that is being opened.
struct TunnelCodec::SealedDatagram {
  SealedDatagram(Endpoint outer_source, Endpoint receiver, bool checks_replay)
      : session{outer_source.address}, receiver(receiver), checks_replay(checks_replay) {}

  // Returns false if `datagram` is malformed.
  bool ParseFraming(ByteSpan datagram) {
    if (datagram.size() < kMessageHeaderSize) return false;
    const GenevePrefix prefix(datagram.data());
    const OptionType type{datagram[kOptionTypeOffset]};
    const bool has_messages = type == OptionType::kMessages;
    header_size = has_messages ? kMessageHeaderSize : kPacketHeaderSize;
    const size_t size = Load<uint16_t>(&datagram[kPayloadSizeOffset]) & ((1U << kEcnShift) - 1);
    if ((type > OptionType::kHairpinPacket && type != OptionType::kHairpinSourcePacket) ||
        header_size + size > datagram.size() || size > (has_messages ? kMaxMessageBodySize : kMaxOverlayMtu) ||
        prefix != (has_messages ? GenevePrefix::ForMessages(type, header_size)
                                : GenevePrefix::ForPacket(type, prefix.protocol(), prefix.vni()))) {
      return false;
    }
    payload = datagram.subspan(header_size, size);
    ciphertext = payload.first(prefix.protocol() == GenevePrefix::kOpaqueProtocol ? size : 0);
    header = datagram.data();
    // The cipher's wide loads would stall on the stores of a copy.
    if (prefix.IsWrittenAt(header)) [[likely]]
      return true;
    header = header_copy.data();
    std::memcpy(header_copy.data(), datagram.data(), header_size);
    prefix.Write(header_copy.data());
    return true;
  }

  // On failure `output` holds the ciphertext, so that another key can be tried in place.
  bool TryDecrypt(AesGcm& cipher) {
    const ByteSpan associated_data(header, header_size - kTagSize);
    const uint8_t* const tag = &header[associated_data.size()];
    const AesGcm::Tag expected = cipher.Decrypt(nonce, associated_data, ciphertext, output);
    tenant_bits = Load<uint32_t>(tag + kTenantOffsetInTag) ^ Load<uint32_t>(&expected[kTenantOffsetInTag]);
    const uint64_t difference = Load<uint64_t>(tag) ^ Load<uint64_t>(expected.data());
    if ((difference | (header_size == kMessageHeaderSize ? tenant_bits : 0)) == 0) [[likely]]
      return true;
    cipher.Encrypt(nonce, associated_data, {output, ciphertext.size()}, output);
    return false;
  }

  SessionName session;
  Endpoint receiver;
  bool checks_replay;
  const uint8_t* header;  // Without the reserved bits.
  std::array<uint8_t, kPacketHeaderSize> header_copy;
  size_t header_size;
  ByteSpan payload;
  ByteSpan ciphertext;  // The payload, or none of it.
  uint8_t* output;
  AesGcm::Nonce nonce;
  uint32_t tenant_bits;
};

TunnelCodec::TunnelCodec(Options options, std::span<const TunnelKey> keys, std::shared_ptr<TunnelState> state)
    : options_(std::move(options)),
      state_(std::move(state)),
      session_id_(HashSeed(options_.seed, "session") + options_.worker_index),
      sequence_generator_(HashSeed(options_.seed, "sequence") + options_.worker_index) {
  SetKeys(keys);
}

TunnelCodec::~TunnelCodec() = default;

void TunnelCodec::SetKeys(std::span<const TunnelKey> keys) {
  if (keys.empty()) throw std::invalid_argument("the list of tunnel keys is empty");
  if (!keys_.empty() && keys_.front().secret != keys.front().secret) EndSendSessions();
  keys_.assign(keys.begin(), keys.end());
  receive_sessions_.clear();
  previous_format_ = std::make_unique<PreviousFormatCodec>(options_.cluster_id, keys, sequence_generator_());
}

void TunnelCodec::EndSendSessions() {
  FinishSealing();
  session_id_ += kMaxWorkerCount;
  own_session_ = {};
  redirect_sessions_.clear();
}

[[gnu::noinline]] std::unique_ptr<AesGcm> TunnelCodec::DeriveCipher(const TunnelKey& key,
                                                                    const SessionName& session) const {
  std::array<uint8_t, 12> name;
  Store<uint32_t>(name.data(), session.outer_address);
  Store<uint64_t>(&name[4], session.id_and_port);
  std::string context = "epochwall tunnel session 1";
  context.append(name.begin(), name.end()).append(options_.cluster_id);
  std::array<uint8_t, EVP_MAX_MD_SIZE> digest;
  if (HMAC(EVP_sha256(), key.secret.data(), sizeof(key.secret), reinterpret_cast<const uint8_t*>(context.data()),
           context.size(), digest.data(), nullptr) == nullptr) {
    throw std::runtime_error("OpenSSL cannot compute HMAC-SHA-256");
  }
  AesGcm::Key derived;
  std::copy_n(digest.begin(), derived.size(), derived.begin());
  return AesGcm::Create(derived);
}

// The outer source address is the sender's, except in a redirected packet, whose session ID starts with that address.
AesGcm& TunnelCodec::WriteSessionFields(const Endpoint* redirected_sender, Endpoint peer, uint8_t* datagram) {
  SendSession& session = redirected_sender != nullptr ? redirect_sessions_[*redirected_sender] : own_session_;
  if (!session.cipher) [[unlikely]] {
    const uint64_t id = redirected_sender != nullptr
                            ? uint64_t{redirected_sender->address} << 16 | (session_id_ & UINT16_MAX)
                            : session_id_;
    session.id_and_port = id << 16 | (redirected_sender != nullptr ? *redirected_sender : options_.address).port;
    session.cipher = DeriveCipher(keys_.front(), {options_.address.address, session.id_and_port});
  }
  const auto [entry, is_new_peer] = session.next_sequences.try_emplace(peer);
  uint32_t& sequence = entry->second;
  // A random start adds to the session ID's protection against a repeated nonce.
  if (is_new_peer) sequence = sequence_generator_() % (options_.max_sequence / 2);
  if (sequence == options_.max_sequence) [[unlikely]] {
    EndSendSessions();
    return WriteSessionFields(redirected_sender, peer, datagram);
  }
  Store<uint64_t>(datagram + kSessionOffset, session.id_and_port);
  Store<uint32_t>(datagram + kSequenceOffset, sequence++);
  return *session.cipher;
}

void TunnelCodec::StartSealing(const PacketHeader& header, Endpoint peer, ByteSpan ip_packet, uint8_t* datagram) {
  if (pending_count_ == pending_packets_.size()) FinishSealing();
  // A redirected packet keeps its format, because this switch may no longer know its port's tenant or network.
  const bool is_redirected = header.Has(PacketHeader::kRedirected);
  const bool is_upgrading = state_->cluster_version() == policy::kPreviousClusterVersion;
  if (header.network != NetworkId{} && (is_upgrading || (is_redirected && header.tenant == TenantId{}))) [[unlikely]]
    return previous_format_->EncodePacket(header, ip_packet, datagram);
  if (!CompactNumber::CanEncode(header.stamp | ToNumber(header.source_port) | ToNumber(header.destination_port))) {
    std::fill_n(datagram, kPacketHeaderSize + ip_packet.size(), 0);
    return;
  }

  const bool encrypts = options_.protection == TunnelProtection::kEncrypt;
  const OptionType type = GetOptionType(header);
  const uint16_t protocol = encrypts ? GenevePrefix::kOpaqueProtocol : GenevePrefix::GetEtherType(ip_packet);
  GenevePrefix::ForPacket(type, protocol, GetVni(header.tenant)).Write(datagram);
  Store<uint16_t>(datagram + kPayloadSizeOffset,
                  static_cast<size_t>(GetEcn(ip_packet.data())) << kEcnShift | ip_packet.size());
  WritePacketFields(header, type, datagram);
  AesGcm& cipher = WriteSessionFields(is_redirected ? &header.sender : nullptr, peer, datagram);

  uint8_t* const payload = datagram + kPacketHeaderSize;
  if (!encrypts && payload != ip_packet.data()) std::memcpy(payload, ip_packet.data(), ip_packet.size());
  pending_packets_[pending_count_++] = {&cipher, ip_packet.first(encrypts ? ip_packet.size() : 0), datagram, peer,
                                        header.tenant};
}

void TunnelCodec::FinishSealing() {
  for (const PendingPacket& packet : std::span(pending_packets_).first(std::exchange(pending_count_, 0))) {
    uint8_t* const payload = packet.datagram + kPacketHeaderSize;
    uint8_t* const tag = payload - kTagSize;
    const AesGcm::Tag computed = packet.cipher->Encrypt(MakeNonce(packet.peer, packet.datagram, kPacketHeaderSize),
                                                        {packet.datagram, tag}, packet.plaintext, payload);
    std::memcpy(tag, computed.data(), kTenantOffsetInTag);
    Store<uint32_t>(tag + kTenantOffsetInTag,
                    Load<uint32_t>(&computed[kTenantOffsetInTag]) ^ ToNumber(packet.tenant) >> kVniBitCount);
  }
}

void TunnelCodec::SealMessages(Endpoint peer, ByteSpan body, uint8_t* datagram) {
  const uint32_t cluster_version = state_->cluster_version();
  if (cluster_version == policy::kPreviousClusterVersion)
    return previous_format_->EncodeMessages(options_.address, body, datagram);
  GenevePrefix::ForMessages(OptionType::kMessages, kMessageHeaderSize).Write(datagram);
  Store<uint16_t>(datagram + kPayloadSizeOffset, body.size());
  Store<uint16_t>(datagram + kClusterVersionOffset, cluster_version);
  AesGcm& cipher = WriteSessionFields(nullptr, peer, datagram);
  uint8_t* const tag = datagram + kMessageHeaderSize - kTagSize;
  std::ranges::copy(
      cipher.Encrypt(MakeNonce(peer, datagram, kMessageHeaderSize), {datagram, tag}, body, tag + kTagSize), tag);
}

[[gnu::flatten]] void TunnelCodec::OpenDatagram(Endpoint outer_source, ByteSpan datagram, uint8_t* plaintext,
                                                TunnelDatagram& result) {
  SealedDatagram sealed(outer_source, options_.address, /*checks_replay=*/true);
  OpenSealed(sealed, datagram, plaintext, result);
}

void TunnelCodec::PrefetchSession(Endpoint outer_source, ByteSpan datagram) const {
  if (datagram.size() < kMessageHeaderSize) return;
  const auto found = receive_sessions_.find({outer_source.address, Load<uint64_t>(&datagram[kSessionOffset])});
  if (found == receive_sessions_.end()) return;
  const ReceiveSession& session = found->second;
  if (session.page) session.page->PrefetchSequence(Load<uint32_t>(&datagram[kSequenceOffset]));
  session.cipher->PrefetchKey();
}

TunnelDatagram TunnelCodec::InspectDatagram(Endpoint outer_source, Endpoint receiver, ByteSpan datagram,
                                            Bytes& plaintext) {
  SealedDatagram sealed(outer_source, receiver, /*checks_replay=*/false);
  TunnelDatagram result;
  plaintext.resize(datagram.size());
  OpenSealed(sealed, datagram, plaintext.data(), result);
  return result;
}

void TunnelCodec::OpenSealed(SealedDatagram& sealed, ByteSpan datagram, uint8_t* plaintext, TunnelDatagram& result) {
  if (HasPreviousFormat(datagram)) [[unlikely]]
    return OpenPreviousFormat(sealed.checks_replay, datagram, plaintext, result);
  result.kind = Kind::kMalformed;
  if (!sealed.ParseFraming(datagram)) return;
  sealed.output = plaintext + sealed.header_size;
  sealed.session.id_and_port = Load<uint64_t>(&datagram[kSessionOffset]);
  sealed.nonce = MakeNonce(sealed.receiver, datagram.data(), sealed.header_size);
  ReceiveSession* const session = DecryptDatagram(sealed);
  if (session == nullptr || (sealed.checks_replay && !AcceptSequence(*session, sealed))) [[unlikely]] {
    result.kind = session == nullptr ? Kind::kForged : Kind::kReplayed;
    return;
  }
  if (sealed.ciphertext.empty() && plaintext != datagram.data())
    std::memcpy(sealed.output, sealed.payload.data(), sealed.payload.size());
  result.payload = {sealed.output, sealed.payload.size()};

  PacketHeader& header = result.header;
  header.sender = {sealed.session.outer_address, static_cast<uint16_t>(sealed.session.id_and_port)};
  if (sealed.header_size == kMessageHeaderSize) {
    state_->RaiseClusterVersion(Load<uint16_t>(&datagram[kClusterVersionOffset]));
    result.kind = Kind::kMessage;
    return;
  }
  // Only a switch with a policy sends packets, so this one shows that the upgrade is over.
  state_->RaiseClusterVersion(policy::kClusterVersion4);
  ReadPacketFields(datagram.data(), header);
  header.tenant = CombineTenant(sealed.tenant_bits, GenevePrefix(datagram.data()).vni());
  if (header.Has(PacketHeader::kRedirected)) header.sender.address = sealed.session.id_and_port >> 32;
  if (!result.payload.empty() && GetIpPacketSize(result.payload) == result.payload.size()) result.kind = Kind::kPacket;
}

[[gnu::noinline]] void TunnelCodec::OpenPreviousFormat(bool checks_replay, ByteSpan datagram, uint8_t* plaintext,
                                                       TunnelDatagram& result) {
  previous_format_->DecodeDatagram(datagram, plaintext, result);
  const bool is_authentic = result.kind == Kind::kPacket || result.kind == Kind::kMessage;
  if (is_authentic && checks_replay && state_->cluster_version() > policy::kPreviousClusterVersion &&
      !state_->previous_tags().AddTag(PreviousFormatCodec::ReadTag(datagram))) {
    result.kind = Kind::kReplayed;
  }
}

TunnelCodec::ReceiveSession* TunnelCodec::DecryptDatagram(SealedDatagram& sealed) {
  const auto found = receive_sessions_.find(sealed.session);
  if (found != receive_sessions_.end() && sealed.TryDecrypt(*found->second.cipher)) [[likely]]
    return &found->second;
  return DecryptWithNewSession(sealed);
}

// A datagram does not name the cluster's key, so a session's first one tries each.
[[gnu::noinline]] TunnelCodec::ReceiveSession* TunnelCodec::DecryptWithNewSession(SealedDatagram& sealed) {
  for (const TunnelKey& key : keys_) {
    std::unique_ptr<AesGcm> cipher = DeriveCipher(key, sealed.session);
    if (sealed.TryDecrypt(*cipher)) return &(receive_sessions_[sealed.session] = {std::move(cipher)});
  }
  return nullptr;
}

bool TunnelCodec::AcceptSequence(ReceiveSession& session, const SealedDatagram& sealed) {
  const auto sequence = Load<uint32_t>(&sealed.header[kSequenceOffset]);
  const uint32_t page_index = sequence / ReplayWindows::Page::kBitCount;
  if (!session.page || session.page_index != page_index) [[unlikely]] {
    SessionName name = sealed.session;
    // Two processes may share a session for redirects, with unrelated numbers, so each range of those has a window.
    if (sealed.header_size == kPacketHeaderSize &&
        (Load<uint16_t>(&sealed.header[kFlagsOffset]) & PacketHeader::kRedirected) != 0)
      name.sequence_range = 1 + (sequence >> kRedirectRangeBitCount);
    session.page = state_->windows().FindOrAddPage(name, page_index);
    session.page_index = page_index;
  }
  session.is_used = true;
  return session.page && session.page->AddSequence(sequence);
}

// Deriving a key costs as much as a wake-up, and most peers of a large fleet send seldom. A key takes about 1 KiB.
void TunnelCodec::SweepSessions(Instant now) {
  constexpr Duration kEvictionInterval = 10min;
  constexpr size_t kMaxKeptSessionCount = 2048;
  const Instant previous_time = std::exchange(sweep_time_, now + ReplayWindows::kPeriod) - ReplayWindows::kPeriod;
  const bool evicts =
      receive_sessions_.size() > kMaxKeptSessionCount ||
      now.time_since_epoch() / kEvictionInterval != previous_time.time_since_epoch() / kEvictionInterval;
  state_->windows().AdvanceTime(now);
  absl::erase_if(receive_sessions_, [&](auto& entry) {
    if (std::exchange(entry.second.is_used, false)) return false;
    entry.second.page.reset();  // So that its window counts as idle.
    return evicts;
  });
}

void TunnelCodec::ListHotMemory(PrefetchList& list) const {
  list.AddMembers(options_, pending_packets_.front());
  list.AddBytes(state_.get(), 1);
}

}  // namespace epochwall::packet

#include "switch/flow_cache/input_inspector.h"

#include "common/crypto.h"
#include "switch/packet/tcp_burst.h"

namespace epochwall::flow_cache {
namespace {

using datapath::Datagram;
using packet::kIpv4HeaderSize;
using packet::kPacketHeaderSize;

// Within one period. A short request and its response stay below it, and a TCP stream's first window does not.
constexpr size_t kBusyPacketCount = 8;
constexpr Duration kCountingPeriod = 4s;
// A flow that could not be cached is tried again after this many.
constexpr size_t kRetryPacketCount = 256;

}  // namespace

void InputInspector::AdoptKeys() {
  if (const auto keys = new_keys.TakeValue()) {
    keys_ = std::move(*keys);
    codecs_.clear();
  }
}

bool InputInspector::CheckTcpFlags(const FlowKey& key, packet::ByteSpan ip_packet) {
  constexpr uint8_t kControlFlags = packet::kTcpSyn | packet::kTcpFin | packet::kTcpRst;
  if (key.protocol != IPPROTO_TCP || (ip_packet[kIpv4HeaderSize + packet::kTcpFlagsOffset] & kControlFlags) == 0)
    return true;
  table_.RemoveConnection(key);
  return false;
}

bool InputInspector::CountPackets(Instant now, const FlowKey& key, size_t packet_count, size_t threshold) {
  const size_t hash = absl::HashOf(key);
  FlowCounter& counter = counters_[hash % counters_.size()];
  const auto fingerprint = static_cast<uint16_t>((hash >> 48) + now.time_since_epoch() / kCountingPeriod);
  if (counter.fingerprint != fingerprint || counter.packet_count >= kRetryPacketCount) counter = {fingerprint};
  const size_t previous_count = counter.packet_count;
  counter.packet_count += packet_count;
  return previous_count < threshold && counter.packet_count >= threshold;
}

void InputInspector::InspectFrames(Instant now, std::span<const Datagram> frames) {
  AdoptKeys();
  const size_t header_size = datapath::GetFrameHeaderSize(datapath::kEthernetSource);
  for (const Datagram& frame : frames) {
    if (frame.source != datapath::kEthernetSource || frame.bytes.size() < header_size) continue;
    const packet::EthernetHeader ethernet(frame.bytes.subspan(packet::kVmLinkHeaderSize));
    const std::span ip_packet = frame.bytes.subspan(header_size);
    const std::optional<FlowKey> key =
        ReadFlowKey(PortId{packet::Load<uint64_t>(frame.bytes.data())}, /*is_inbound=*/false, ip_packet);
    if (!key || ethernet.GetType() != packet::EtherType::kIpv4) continue;
    const uint16_t token = TakeToken(ip_packet);
    if (!CheckTcpFlags(*key, ip_packet)) continue;
    const size_t packet_count = frame.gso_size != 0 ? packet::CountSegments(ip_packet, frame.gso_size) : 1;
    if (token != 0 || CountPackets(now, *key, packet_count, kBusyPacketCount))
      observations_.push_back({{*key, ethernet}, token});
  }
}

std::span<const Datagram> InputInspector::ConvertDatagrams(Instant now, std::span<const Datagram> datagrams) {
  AdoptKeys();
  converted_.clear();
  for (const Datagram& datagram : datagrams) {
    if (IsCachedDatagram(datagram.bytes)) {
      if (const auto opened =
              OpenDatagram(keys_.tag_keys, datagram.source.address, config_.tunnel_address.address, datagram.bytes)) {
        ConvertDatagram(now, datagram, *opened);
        continue;
      }
    } else if (packet::HasInnerPacket(datagram.bytes)) {
      // A forged segment only costs the connection its entries.
      const packet::ByteSpan ip_packet = datagram.bytes.subspan(kPacketHeaderSize);
      if (const auto key = ReadFlowKey(packet::ReadDestinationPort(datagram.bytes), /*is_inbound=*/true, ip_packet))
        CheckTcpFlags(*key, ip_packet);
    }
    converted_.push_back(datagram);  // The pipeline drops and counts a cached flow's.
  }
  return converted_;
}

// The sender has found the flow busy, so its first packet suffices.
void InputInspector::ConvertDatagram(Instant now, const Datagram& outer, const OpenedDatagram& opened) {
  const uint16_t token = TakeToken(opened.ip_packet);
  const bool is_burst = opened.gso_size != 0 &&
                        packet::IsPlainBurst(opened.ip_packet, kIpv4HeaderSize, opened.gso_size) &&
                        packet::CountSegments(opened.ip_packet, opened.gso_size) > 1;
  if (CheckTcpFlags(opened.key, opened.ip_packet) && (token != 0 || CountPackets(now, opened.key, 1, 1)))
    observations_.push_back({{opened.key, {}, opened.header, opened.tag_state}, token});

  const size_t first_index = converted_.size();
  const auto reserve_packet = [&](size_t size) {
    Datagram& added = converted_.emplace_back(outer);
    added.bytes = {arena_.Allocate(kPacketHeaderSize + size), kPacketHeaderSize + size};
    added.is_counted = false;
    return &added.bytes[kPacketHeaderSize];
  };
  if (is_burst) {
    packet::SplitPlainBurst(opened.ip_packet, opened.gso_size, reserve_packet);
  } else {
    CompleteChecksum(opened.ip_packet);
    std::ranges::copy(opened.ip_packet, reserve_packet(opened.ip_packet.size()));
  }
  packet::TunnelCodec& codec = GetCodec(opened.header.sender);
  for (const Datagram& added : std::span(converted_).subspan(first_index)) {
    const packet::ByteSpan ip_packet = added.bytes.subspan(kPacketHeaderSize);
    if (ip_packet.size() <= packet::kMaxOverlayMtu) {
      codec.SealPacket(opened.header, config_.tunnel_address, ip_packet, added.bytes.data());
    } else {
      std::ranges::fill(added.bytes.first(kPacketHeaderSize), 0);  // Malformed.
    }
  }
}

packet::TunnelCodec& InputInspector::GetCodec(Endpoint sender) {
  std::unique_ptr<packet::TunnelCodec>& codec = codecs_[sender];
  if (!codec) {
    codec = std::make_unique<packet::TunnelCodec>(
        packet::TunnelCodec::Options{config_.cluster_id, sender, packet::TunnelProtection::kHeader,
                                     GenerateRandomNumber()},
        keys_.tunnel_keys);
  }
  return *codec;
}

void InputInspector::FinishPass() {
  if (std::ranges::any_of(observations_, &Observation::token)) output_.SendReserved();
  const auto has_backlog = [&](TenantId tenant) { return slow_writers_.HasUnfinishedMessages(tenant); };
  for (const auto& [sample, token] : observations_)
    token != 0 ? table_.RecordToken(sample, token, has_backlog) : table_.AddFlow(sample, keys_.generation);
  observations_.clear();
  arena_.Reset();
}

}  // namespace epochwall::flow_cache

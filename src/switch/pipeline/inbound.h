// From the tunnel, or from another local port, to a VM.
#pragma once

#include "switch/pipeline/core.h"

namespace epochwall::datapath {

struct InboundPacket {
  packet::PacketHeader header;
  packet::IpPacket ip;
  LocalPort* port = nullptr;  // The destination, if this host knows it.
  HashedKey key;
};

class Inbound {
 public:
  using MessageHandler = absl::FunctionRef<void(const packet::TunnelDatagram&)>;

  explicit Inbound(Core& core) : core_(core) {}

  // At most kBatchSize datagrams.
  void ProcessBatch(std::span<const Datagram> datagrams, MessageHandler handle_message);
  void ProcessPacket(const packet::PacketHeader& header, const packet::IpPacket& ip);
  // Writes a VM-link frame, which must leave before `deadline`.
  void WriteFrame(const LocalPort& port, packet::ByteSpan ip_packet, uint32_t flow_hash, Instant deadline);

 private:
  void Locate(InboundPacket& packet) const;
  void Process(const InboundPacket& packet);
  void ProcessUnverified(const InboundPacket& packet, Slot slot);
  void ProcessSyn(const InboundPacket& packet, Claim claim);
  void ProcessSegment(const InboundPacket& packet, const Claim& claim);
  void ProcessMismatch(const InboundPacket& packet, Slot slot, const Claim& claim);
  void DeliverWithoutEntry(const InboundPacket& packet, const Claim& claim);
  void DeliverAndAnswer(const InboundPacket& packet, Slot slot, bool is_disputed = false);
  void ProcessForAbsentPort(const InboundPacket& packet);
  void DeliverOnEntry(const InboundPacket& packet, Slot slot, Entry& entry);
  bool Deliver(const InboundPacket& packet, Epoch verdict_epoch, Endpoint peer);
  const LocalPort& FindPortOfOtherTenant(const InboundPacket& packet) const;
  HeldPacket* TryHold(const InboundPacket& packet, Duration timeout = HoldQueue::kRecoveryTimeout);
  void Drop(const InboundPacket& packet, Refusal refusal);

  Core& core_;
  std::array<packet::TunnelDatagram, kBatchSize> decoded_;
  std::array<InboundPacket, kBatchSize> batch_;
};

}  // namespace epochwall::datapath

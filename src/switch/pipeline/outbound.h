// From a VM to the tunnel, or to another local port.
#pragma once

#include "switch/pipeline/inbound.h"

namespace epochwall::datapath {

struct OutboundPacket {
  packet::IpPacket ip;
  LocalPort* port = nullptr;  // The source, which is bound to this host.
  HashedKey key;
};

// Where a packet without an entry would go, and whether it may open a connection.
struct OpenDecision {
  const policy::Port* remote = nullptr;  // Null if the packet is spoofed or has no route.
  Judgement judgement;
  std::optional<Refusal> refusal;
};

// Changes nothing. `tuple` is as the VM of the bound `port` sends it.
OpenDecision DecideOpen(const Core& core, Instant now, const LocalPort& port, const packet::Tuple& tuple,
                        bool needs_entry);

class Outbound {
 public:
  Outbound(Core& core, Inbound& inbound) : core_(core), inbound_(inbound) {}

  // At most kBatchSize frames.
  void ProcessBatch(std::span<const Datagram> frames);
  // `port` is bound, and `ip.tuple` is complete.
  void ProcessPacket(LocalPort& port, const packet::IpPacket& ip);

 private:
  bool Parse(const Datagram& frame, OutboundPacket& packet);
  void ProcessIrregular(LocalPort& port, packet::IpPacket ip);
  void ProcessOversized(LocalPort& port, const packet::IpPacket& ip);
  void ProcessFragment(LocalPort& port, packet::IpPacket& ip);
  void Process(const OutboundPacket& packet);
  void ProcessMiss(const OutboundPacket& packet);
  void ProcessSegment(const OutboundPacket& packet);
  void ProcessSyn(const OutboundPacket& packet);
  void ProcessBlocked(const OutboundPacket& packet, Slot slot);

  OpenDecision AttemptOpen(const OutboundPacket& packet, bool needs_entry);
  void Open(const OutboundPacket& packet, const Location& location, const Claim& claim, const Judgement& judgement);
  Claim MakeOpeningClaim(const OutboundPacket& packet, const OpenDecision& decision) const;
  void SendOnEntry(const OutboundPacket& packet, Slot slot);
  void SendUnverified(const OutboundPacket& packet, const policy::Port& remote);
  void Send(const OutboundPacket& packet, packet::PacketHeader& header, Endpoint peer);
  HeldPacket* TryHold(const OutboundPacket& packet, Duration timeout);
  void Drop(const LocalPort& port, const packet::IpPacket& ip, Refusal refusal, PortId destination = {});
  uint64_t GetBirth() const;

  Core& core_;
  Inbound& inbound_;
  std::array<OutboundPacket, kBatchSize> batch_;
};

}  // namespace epochwall::datapath

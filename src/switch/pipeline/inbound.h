// From the tunnel, or from another local port, to a VM.
//
// Both ends' entries decide which orientations must be allowed. The header carries the sender's:
//
//                    no local entry      tentative         confirmed
//   none             drop                the local one's   the local one's
//   tentative        admit the sender's  both              the local one's
//   confirmed        the sender's        the sender's      both
//
// A SYN and the segments that answer a noted SYN show their own orientation instead.
#pragma once

#include "switch/pipeline/core.h"

namespace epochwall::datapath {

struct Requirement {
  Orientations orientations = 0;  // All must be allowed. None if the packet belongs to no connection.
  bool is_admitted_by_note = false;
};

Requirement FindRequirement(const conntrack::Table& table, const InboundPacket& packet, const FlowSlots& flow);
// For a packet that needs an orientation which `verdict` denies.
Refusal GetDenial(const InboundPacket& packet, const FlowSlots& flow, const VersionedVerdict& verdict);

class Inbound {
 public:
  explicit Inbound(Core& core) : core_(core), table_(core.context.table) {}

  // At most kBatchSize datagrams.
  void ProcessBatch(std::span<const packet::TunnelDatagram* const> datagrams);
  void ProcessPacket(const PacketHeader& header, const IpPacket& ip);
  // Writes a VM-link frame, which must leave before `lease` expires.
  void WriteFrame(const LocalPort& port, packet::ByteSpan ip_packet, uint32_t flow_hash, lease::Lease lease,
                  const Admission* admission = nullptr);

 private:
  bool Locate(InboundPacket& packet);
  void ProcessForOtherBinding(const InboundPacket& packet);
  bool TryFastPath(const InboundPacket& packet);
  void ProcessSlowPath(const InboundPacket& packet);
  bool TryProcessInQueryFlow(const InboundPacket& packet);
  std::optional<Refusal> TryDeliver(const InboundPacket& packet, FlowSlots& flow);
  void RecordOwner(const InboundPacket& packet);
  std::optional<Refusal> AwaitEarlierPackets(const InboundPacket& packet);
  std::optional<Refusal> CheckUnsolicitedReply(const InboundPacket& packet);
  std::optional<Refusal> CheckRestore(const InboundPacket& packet, const FlowSlots& flow);
  void SelectListedEnd(const InboundPacket& packet, const FlowSlots& flow);
  std::optional<Refusal> CountRefusedDatagram(const InboundPacket& packet);
  VersionedVerdict ResolveVerdict(const InboundPacket& packet, const FlowSlots& flow, Orientations orientation);
  std::optional<Refusal> CheckDeliveryGate(const InboundPacket& packet, const FlowSlots& flow, Orientations orientation,
                                           const VersionedVerdict& verdict);
  std::optional<Refusal> UpdateEntries(const InboundPacket& packet, FlowSlots& flow, Requirement requirement,
                                       const VersionedVerdict& verdict);
  void Deliver(const InboundPacket& packet, Orientations orientations, bool has_entry, lease::Lease lease);
  void Refuse(const InboundPacket& packet, Refusal refusal);

  Core& core_;
  conntrack::Table& table_;
};

}  // namespace epochwall::datapath

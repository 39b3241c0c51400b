// The path from a VM to a gateway: executes external_plan.h, and translates the source.
//
// No other switch has an entry of such a connection, so nothing but a SYN, or what only a SYN entry admits, is sent
// before two holders have this version of it. The gateway applies the delivery gate, to the packet's stamp.
#pragma once

#include "switch/pipeline/external_plan.h"
#include "switch/pipeline/snat_ports.h"

namespace epochwall::datapath {

class ExternalOutbound {
 public:
  explicit ExternalOutbound(Core& core) : core_(core), table_(core.context.table) {}

  // The fast path. `packet` may be a burst. Returns false, and changes nothing, for any other than an established,
  // allowed and replicated connection.
  bool TrySendEstablished(const OutboundPacket& packet);
  // Returns kForward if it has sent the packet, which the caller must otherwise hold or drop.
  PacketDisposition ExecutePlan(const OutboundPacket& packet, const conntrack::SlotList& slots, ExternalPlan& plan);

 private:
  PacketDisposition OpenConnection(const OutboundPacket& packet, const conntrack::SlotList& slots, ExternalPlan& plan);
  PacketDisposition TrackPacket(const OutboundPacket& packet, const conntrack::SlotList& slots, ExternalPlan& plan);
  // `entry` is a connection or a SYN entry.
  PacketDisposition SendPacket(const OutboundPacket& packet, const Entry& entry);

  Core& core_;
  conntrack::Table& table_;
};

// Before `key` gets a connection or a SYN entry with the translation `end`, every holder must have deleted any other.
PacketDisposition PollFormerTranslations(const Context& context, LocalPort& port, const HashedKey& key, PublicEnd end);

// For an admitted packet of the connection in `flow`, in either direction. Pins it, and waits for its replicas.
PacketDisposition PollExternalReplication(Core& core, LocalPort& port, const HashedKey& key, FlowSlots& flow,
                                          const IpPacket& ip);

// `ip` has the public tuple, and its bytes stay valid until the Datapath call returns.
void SendToGateway(const Context& context, const LocalPort& port, const Entry& entry, Epoch stamp, Endpoint gateway,
                   const IpPacket& ip, uint32_t flow_hash, uint16_t gso_size = 0, bool is_delayed = false);

}  // namespace epochwall::datapath

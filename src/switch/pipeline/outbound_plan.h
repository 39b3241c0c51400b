// Decides what becomes of a packet from a VM, without changing an entry. Outbound executes the plan, and a trace
// reports it.
#pragma once

#include "switch/conntrack/tcp_handshake.h"
#include "switch/pipeline/core.h"

namespace epochwall::datapath {

struct OutboundPlan {
  PacketDisposition disposition = kForward;
  PacketHeader header;  // Only `destination_port` is always set, if a port owns the address.
  Endpoint peer;
  bool is_routed = false;  // The destination port is in another network.
  FlowSlots flow;          // The entries for the destination port.
  conntrack::HandshakeStep step = conntrack::HandshakeStep::kNone;
  // Set for a SYN, which is always judged as a new connection, and for a datagram without an entry.
  std::optional<VersionedVerdict> open_verdict;
};

// `slots` are the tuple's entries. With VerdictUse::kPacket, an entry that has yet to be restored is requested.
OutboundPlan PlanOutboundPacket(const Core& core, const OutboundPacket& packet, const conntrack::SlotList& slots,
                                VerdictUse use);

// Plans to send the packet with the connection in `plan.flow`, or without one, unless the other end would certainly
// drop it.
void PlanWithoutOpen(const Core& core, const OutboundPacket& packet, VerdictUse use, OutboundPlan& plan);

// Holds a packet whose `drop` follows from a policy that an edit may have outdated while the switch was down.
inline PacketDisposition HoldUntilFirstLease(const Core& core, PacketDisposition drop) {
  if (core.tracker.AwaitsFirstLease()) drop.timeout = kMaxWait;
  drop.may_be_denied = true;
  return drop;
}

// For a packet to an address without an owner. In a large tenant the owner may be a new port that the relay has not
// sent yet (control/relay/port_edit_deferrer.h), so the packet waits while the switch asks for an update.
PacketDisposition HoldForUnknownAddress(const Core& core, const LocalPort& port, VerdictUse use);

}  // namespace epochwall::datapath

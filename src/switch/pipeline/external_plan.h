// Which packets from a VM leave the cluster, and whether they may. Nothing here changes an entry: external_outbound.cc
// executes the plan, and a trace reports it.
//
// The outside keeps no entry, so this end's decides alone, and nothing is sent without an entry or a SYN entry. An
// assignment takes the role of the remote port, so pins (pin_routing.h) keep a TCP connection outside when a route for
// its address appears, and any connection inside when one disappears.
#pragma once

#include "switch/conntrack/tcp_handshake.h"
#include "switch/pipeline/core.h"

namespace epochwall::datapath {

struct ExternalPlan {
  PacketDisposition disposition = kForward;
  PortId assignment{};  // For an open without an entry or a SYN entry, any of the address's blocks.
  FlowSlots flow;       // The entries for that assignment.
  conntrack::HandshakeStep step = conntrack::HandshakeStep::kNone;
  bool is_open = false;  // A SYN, or a datagram without an entry.
  Slot slot = kNoSlot;   // Otherwise, the connection or SYN entry that admits the packet.
  VersionedVerdict verdict;
};

// The assignment through which the packet leaves, or 0 if it stays in the tenant. `slots` are the tuple's entries.
PortId SelectAssignment(const Context& context, const OutboundPacket& packet, const conntrack::SlotList& slots);

ExternalPlan PlanExternalPacket(const Core& core, const OutboundPacket& packet, const conntrack::SlotList& slots,
                                PortId assignment, VerdictUse use);

// One of `slots` that is an external connection or SYN entry, or kNoSlot. All of those have one translation.
Slot FindExternalEntry(const conntrack::Table& table, const conntrack::SlotList& slots);

}  // namespace epochwall::datapath

// Decides whether a packet may reach its VM, without creating an entry. Inbound executes the plan, and a trace reports
// it.
//
// Both ends' entries decide which orientations must be allowed. The header carries the sender's:
//
//                    no local entry      tentative         confirmed
//   none             drop                the local one's   the local one's
//   tentative        admit the sender's  both              the local one's
//   confirmed        the sender's        the sender's      both
//
// A step of a TCP handshake shows its own orientation instead. reply_order.h restricts the first row for datagrams.
#pragma once

#include "switch/conntrack/tcp_handshake.h"
#include "switch/pipeline/core.h"

namespace epochwall::datapath {

struct InboundPlan {
  PacketDisposition disposition = kForward;
  FlowSlots flow;  // The entries for the source port.
  conntrack::HandshakeStep step = conntrack::HandshakeStep::kNone;
  Orientations orientations = 0;             // All must be allowed. None if the packet belongs to no connection.
  VersionedVerdict verdict;                  // Of the last of them.
  Epoch gate_epoch = lease::kInfiniteEpoch;  // Delivery needs a lease for it.
};

// `slots` are the tuple's entries. With VerdictUse::kPacket, entries adopt the packet's stamp, and a missing entry,
// lease or verdict is requested.
InboundPlan PlanInboundPacket(Core& core, const InboundPacket& packet, const conntrack::SlotList& slots,
                              VerdictUse use);

// Of the sender's entry. None if it has none.
inline Orientations GetSenderOrientation(const PacketHeader& header) {
  if (!header.Has(PacketHeader::kHasEntry)) return 0;
  return header.Has(PacketHeader::kFromInitiator) ? kSourceOpened : kDestinationOpened;
}

// A host that the source port has left may have a stale entry. It speaks for the port only at the epoch of its stamp,
// which leases soon leave behind.
inline Epoch GetGateEpoch(const PacketHeader& header, const VersionedVerdict& verdict) {
  return verdict.remote_binding > header.stamp ? header.stamp : verdict.epoch;
}

}  // namespace epochwall::datapath

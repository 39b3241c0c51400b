// Which remote port a tuple's packets may use, by its pin. Nothing here has a side effect; pin_tracker.h changes pins.
//
//   an exact answer to a recorded SYN   the SYN entry's port
//   a SYN                            the active owner, unless it repeats the pin's handshake
//   a SYN-ACK without a SYN entry         the pinned port, with the pin's handshake unless that port is the sole owner
//   any other segment                the pinned port, in both directions: another owner would reset the connection
//   a challenge ACK for a sent SYN   from that SYN's port too
//   a datagram                       the pinned port while that can receive
//   anything without a pin           the active owner
//
// `slots` are always the tuple's entries.
#pragma once

#include "switch/conntrack/tcp_handshake.h"
#include "switch/pipeline/address_owners.h"

namespace epochwall::datapath {

// 0 if no port owns the address.
PortId ResolveDestination(const Context& context, const OutboundPacket& packet, const conntrack::SlotList& slots);

// For a SYN-ACK in either direction that answers no SYN entry.
bool MayRepeatSynAck(const Context& context, const LocalPort& port, const HashedKey& key,
                     const conntrack::SlotList& slots, PortId remote_port, const IpPacket& syn_ack);

// `flow` is that of the packet's source port.
bool MayReceiveFromSource(const Context& context, const InboundPacket& packet, const conntrack::SlotList& slots,
                          const FlowSlots& flow);

}  // namespace epochwall::datapath

// Sets, moves and replicates pins. pin_routing.h reads them, and Tracker expires them.
//
// A SYN-ACK pins its remote port and its handshake, and any other admitted segment pins an unpinned tuple. An admitted
// datagram pins its sender, if that opened the flow or the tuple is pinned. Sending a datagram pins nothing, so a flow
// that the local VM opened follows the active owner.
//
// A pin is overwritten before it is used: the packet that changes it waits until no holder may store another pin, and
// until every restore would read this one. A sole owner's pin waits only for holders that were sent another port's,
// because without it packets reach that owner anyway. But an address pair may gain an owner, so there the packet that
// opens a connection also waits until every restore would read the pin.
#pragma once

#include "switch/pipeline/tracker.h"

namespace epochwall::datapath {

class PinTracker {
 public:
  PinTracker(Context& context, Tracker& tracker) : context_(context), table_(context.table), tracker_(tracker) {}

  // Tracker::CompleteHandshake, and the pin that follows from it.
  PacketDisposition CompleteHandshake(LocalPort& port, const HashedKey& key, FlowSlots& flow, conntrack::Sender sender,
                                      const IpPacket& syn_ack);
  // For an admitted packet that answers no SYN entry. Adds a tombstone to `flow` if no entry can carry the pin.
  // `remote_port` existed at `epoch`.
  PacketDisposition PinRemotePort(LocalPort& port, const HashedKey& key, FlowSlots& flow, PortId remote_port,
                                  Epoch epoch, const IpPacket& ip);
  // Before the local VM's datagram goes to `remote_port`, removes another port's pin, also from the holders.
  PacketDisposition UnpinOtherPort(LocalPort& port, const HashedKey& key, const conntrack::SlotList& slots,
                                   PortId remote_port);
  // Forwards once the holders may be relied on for the key's pin, or its lack of one. Packets then use `remote_port`.
  PacketDisposition PollReplication(LocalPort& port, const HashedKey& key, PortId remote_port);
  // Lets the fast path use the connection in `slot`, if any, while it is the key's destination and nothing waits.
  void UpdateResolvedFlag(const LocalPort& port, const HashedKey& key, Slot slot);

 private:
  bool IsSoleOwner(const LocalPort& port, const HashedKey& key, const Entry& entry) const;
  // Whether `entry` is that of a new connection with a port that has the remote address as a pair.
  bool OpensWithAddressPair(const HashedKey& key, const Entry& entry) const;
  void SetPin(LocalPort& port, Slot slot, const std::optional<conntrack::Handshake>& handshake);

  Context& context_;
  conntrack::Table& table_;
  Tracker& tracker_;
};

}  // namespace epochwall::datapath

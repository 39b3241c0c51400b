// Limits the connections that the outside opens to one port. Its source addresses may be forged, so a flood must cost
// neither the tenant's other ports nor the port's established connections.
//
// Opens have a rate limit, and stop well before the tenant's quota or the table is full. The oldest unfinished
// handshake makes room for a new one.
#pragma once

#include "switch/pipeline/core.h"

namespace epochwall::datapath {

// Before an open's entries are looked up. Each call finds some of the handshakes that an earlier process or table left.
void EvictInheritedHandshakes(Core& core, LocalPort& port);
PacketDisposition CheckOutsideOpen(const Core& core, const LocalPort& port);
// After the open's SYN entry or entry has been created.
void RecordOutsideOpen(Core& core, LocalPort& port, const conntrack::Key& key, PortId assignment,
                       uint32_t syn_sequence);
// Frees what an idle port no longer needs.
void ExpireExternalState(Instant now, LocalPort& port);

// The outside has opened the connection, and has yet to prove that it receives at its address.
inline bool IsUnacknowledgedHandshake(const Entry& entry) {
  return entry.IsTcp() && !entry.HasAny(Entry::kInitiator | Entry::kEstablished);
}

}  // namespace epochwall::datapath

// Table format 3, which release 0.3.0 writes.
//
// Its pages have the same rows as today's, with the key, the type and Entry::kLive at the same offsets. So a
// PreparedIndex reads both formats, and each entry is converted in its slot.
#pragma once

#include "switch/conntrack/entry.h"

namespace epochwall::conntrack {

// Format 3 has no pins. It marks the connections that another owner of the remote address has superseded, and so an
// unmarked one has the pin that its handshake or first datagram would have set.
inline bool ImpliesPin(bool is_tcp, bool is_initiator, bool is_previous_owner) {
  return !is_previous_owner && (is_tcp || !is_initiator);
}

// Rewrites a live row of format 3.
void ConvertPreviousRow(Entry& entry, Provenance& provenance);

}  // namespace epochwall::conntrack

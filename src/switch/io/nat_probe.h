// Finds where the host's NAT rules send a datagram, without privileges and without delivering one.
//
// A transmit timestamp returns the probe's headers as they are after NAT. Its Record Route option has room for one
// address and a quarter. The sender takes the first, and the receiving IP layer must then discard it (RFC 791).
#pragma once

#include <optional>

#include "common/ip_address.h"

namespace epochwall::vswitch {

// Connection tracking keeps the first translation of a 5-tuple, even if the rules change afterwards. Both functions
// return nothing if no rule changes `destination`, or if the kernel does not tell.

// Exact, but fixes the translation as a datagram from `source` would. Call it only when one is sent.
std::optional<Endpoint> FindNatDestination(Endpoint source, Endpoint destination);
// Probes with other 5-tuples, so it misses a rule that matches both the address and the port of `source`.
std::optional<Endpoint> PredictNatDestination(Endpoint source, Endpoint destination);

}  // namespace epochwall::vswitch

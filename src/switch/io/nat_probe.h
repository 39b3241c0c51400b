// Finds where the host's NAT rules send a datagram, without privileges and without delivering one.
//
// A transmit timestamp returns the probe's headers as they are after NAT. Its Record Route option has room for one
// address and a quarter. The sender takes the first, and the receiving IP layer must then discard it (RFC 791).
#pragma once

#include <optional>

#include "common/ip_address.h"

namespace epochwall::vswitch {

// Nothing if no rule changes `destination`, or if the kernel does not tell.
std::optional<Endpoint> FindNatDestination(uint32_t source_address, Endpoint destination);

}  // namespace epochwall::vswitch

// Finds where the host's NAT rules send a datagram, without privileges and without delivering one.
//
// A transmit timestamp returns the probe's headers as they are after NAT. Its Record Route option has room for one
// address and a quarter. The sender takes the first, and the receiving IP layer must then discard it (RFC 791).
#pragma once

#include <optional>

#include "common/ip_address.h"

namespace epochwall::vswitch {

struct UdpFlow {
  Endpoint source;
  Endpoint destination;
};

// Returns `flow` as it is after NAT, or nothing if that is unknown: the kernel withholds the headers, or the probe
// cannot have the same 5-tuple. Connection tracking keeps the first translation of a 5-tuple, even if the rules change
// afterwards, so call it only when a datagram of `flow` is sent, or with a source address or port of 0, which takes
// any.
std::optional<UdpFlow> FindNatTranslation(UdpFlow flow);

}  // namespace epochwall::vswitch

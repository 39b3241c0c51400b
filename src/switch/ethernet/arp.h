// ARP (RFC 826, RFC 5227).
#pragma once

#include "switch/ethernet/responder.h"

namespace epochwall::ethernet {

Response RespondToArp(const Link& link, MacAddress client, ByteSpan message);
// Its sender has no IP address, so it changes no cache.
Frame BuildArpProbe(const IpAddress& address, uint32_t nonce);
// Updates the guest's cache entry for `address`, if it has one.
Frame BuildGratuitousArp(const IpAddress& address, MacAddress mac_address);

}  // namespace epochwall::ethernet

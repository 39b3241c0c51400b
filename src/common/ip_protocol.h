// Properties of IP protocol numbers on which the API, the rules and the packet parser must agree.
#pragma once

#include <netinet/in.h>

#include <cstdint>

namespace epochwall {

// True if the L4 header starts with a source port and a destination port.
constexpr bool HasPorts(uint8_t protocol) {
  return protocol == IPPROTO_TCP || protocol == IPPROTO_UDP || protocol == IPPROTO_UDPLITE ||
         protocol == IPPROTO_SCTP || protocol == IPPROTO_DCCP;
}

constexpr bool IsIcmp(uint8_t protocol) { return protocol == IPPROTO_ICMP || protocol == IPPROTO_ICMPV6; }

// The IPv6 headers that the parser skips. AH and ESP count as upper-layer protocols, so that rules can name them in
// both families.
constexpr bool IsExtensionHeader(uint8_t protocol) {
  return protocol == IPPROTO_HOPOPTS || protocol == IPPROTO_ROUTING || protocol == IPPROTO_FRAGMENT ||
         protocol == IPPROTO_DSTOPTS;
}

}  // namespace epochwall

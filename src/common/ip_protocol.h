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

}  // namespace epochwall

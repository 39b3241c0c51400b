// A DHCP server without state (RFC 2131, RFC 2132, RFC 3442).
#pragma once

#include "switch/ethernet/responder.h"

namespace epochwall::ethernet {

inline constexpr uint16_t kDhcp4ServerPort = 67;
inline constexpr uint16_t kDhcp4ClientPort = 68;

// Whether `ip` asks to extend the lease of a fixed IP, which only the switch grants.
bool IsDhcp4Renewal(const Link& link, const IpPacket& ip);
Response RespondToDhcp4(const Link& link, MacAddress client, const IpPacket& ip);

}  // namespace epochwall::ethernet

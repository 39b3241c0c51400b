// A DHCPv6 server without state (RFC 8415). All switches have one server identifier, so a lease survives a migration.
#pragma once

#include "switch/ethernet/responder.h"

namespace epochwall::ethernet {

inline constexpr uint16_t kDhcp6ClientPort = 546;
inline constexpr uint16_t kDhcp6ServerPort = 547;

Response RespondToDhcp6(const Link& link, MacAddress client, const IpPacket& ip);

}  // namespace epochwall::ethernet

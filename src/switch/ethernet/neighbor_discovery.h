// IPv6 neighbour and router advertisements (RFC 4861, RFC 4191, RFC 8106).
#pragma once

#include "common/clock.h"
#include "switch/ethernet/responder.h"

namespace epochwall::ethernet {

// Between unsolicited router advertisements. Their lifetimes outlast many of these.
inline constexpr Duration kRouterAdvertisementInterval = 300s;

Response RespondToNeighborSolicitation(const Link& link, MacAddress client, const IpPacket& ip);
// A solicitation to the solicited-node group of `address`, or else to `address`: a TUN device joins no such group.
Frame BuildNeighborProbe(const IpAddress& address, uint32_t nonce, bool is_multicast);
// Updates the guest's cache entry for `address`, if it has one.
Frame BuildUnsolicitedAdvertisement(const IpAddress& address, const Neighbor& neighbor);
// Nothing unless the port has an IPv6 address in a subnet with `enable_dhcp`.
std::optional<Frame> BuildRouterAdvertisement(const Link& link);

}  // namespace epochwall::ethernet

// IPv6 neighbour solicitations and advertisements (RFC 4861).
#pragma once

#include "switch/ethernet/responder.h"
#include "switch/packet/builder.h"

namespace epochwall::ethernet {

// Sets the hop limit to 255, without which a guest ignores the message.
Frame BuildDiscoveryMessage(const EthernetHeader& header, const packet::PacketBuilder& builder, uint8_t type,
                            uint32_t parameter, const MessageWriter& body);
// `size` includes the type and the length.
MessageWriter& StartDiscoveryOption(MessageWriter& writer, uint8_t type, size_t size);

Response RespondToNeighborSolicitation(const Link& link, MacAddress client, const IpPacket& ip);
// A solicitation to the solicited-node group of `address`, or else to `address`: a TUN device joins no such group.
Frame BuildNeighborProbe(const IpAddress& address, uint32_t nonce, bool is_multicast);
// Updates the guest's cache entry for `address`, if it has one.
Frame BuildUnsolicitedAdvertisement(const IpAddress& address, const Neighbor& neighbor);
// A solicitation for the guest's own `target`, which sets its cache entry for `address` (RFC 4861, section 7.2.3).
Frame BuildSolicitationFrom(const IpAddress& address, const Neighbor& neighbor, const IpAddress& target,
                            MacAddress target_mac_address);

}  // namespace epochwall::ethernet

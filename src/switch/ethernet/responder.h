// Answers, from the policy, the frames by which a guest learns its addresses and its neighbours.
#pragma once

#include "switch/ethernet/link.h"
#include "switch/packet/announcement.h"

namespace epochwall::ethernet {

struct Response {
  enum class Status : uint8_t { kHandled, kMalformed, kForged, kUnsupported };

  Status status = Status::kHandled;
  std::optional<Frame> reply;
  packet::AddressAnnouncement announcement;
  bool is_neighbor_unknown = false;  // No port owns the address that the guest asks for.
};

// Whether `ip` could change a guest's neighbours, routes or addresses. Only the switch sends such packets to one.
bool IsLinkConfiguration(const IpPacket& ip);
// Whether `ip` is neighbor discovery or a DHCP request. No other IP packet can get an answer or announce an address.
bool IsLinkRequest(const IpPacket& ip);
// Whether a guest's packet is for the switch itself, instead of being forwarded.
bool IsForSwitch(const EthernetHeader& header, const IpPacket& ip);

// For a frame that is not forwarded, and whose source address the port owns.
Response RespondToFrame(const Link& link, const EthernetHeader& header, ByteSpan payload);

}  // namespace epochwall::ethernet

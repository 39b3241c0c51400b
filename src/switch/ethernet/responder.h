// Answers, from the policy, the frames by which a guest learns its addresses and its neighbours.
#pragma once

#include "switch/ethernet/link.h"
#include "switch/packet/announcement.h"

namespace epochwall::ethernet {

struct Response {
  enum class Status : uint8_t { kHandled, kMalformed, kForged, kUnsupported };

  Status status = Status::kHandled;
  std::optional<Frame> reply;
  std::vector<Frame> further_replies;  // A router advertisement may need several frames.
  packet::AddressAnnouncement announcement;
  bool is_neighbor_unknown = false;  // No port owns the address that the guest asks for.
};

// Whether `ip` could change a guest's neighbours, routes or addresses. Only the switch sends such packets to one.
bool IsLinkConfiguration(const IpPacket& ip);
// Whether a packet for the switch can get an answer or announce an address.
bool IsLinkRequest(const IpPacket& ip);
// Whether a guest's packet is answered or refused by the switch itself, instead of being forwarded.
bool IsForSwitch(const Link& link, const EthernetHeader& header, const IpPacket& ip);

// For a frame that is not forwarded, and whose source address the port owns.
Response RespondToFrame(const Link& link, const EthernetHeader& header, ByteSpan payload);

}  // namespace epochwall::ethernet

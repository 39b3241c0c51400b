// What the sending switch states about an inner packet. tunnel.h puts it on the wire; between two ports of one host it
// is passed as it is.
#pragma once

#include <bit>

#include "common/ids.h"
#include "switch/packet/ip_packet.h"

namespace epochwall::packet {

inline constexpr uint8_t kSendTimeCount = 64;
inline constexpr uint8_t kNoSendTime = UINT8_MAX;

struct PacketHeader {
  enum Flag : uint16_t {
    // The sender's entry.
    kHasEntry = 0x01,
    kConfirmed = 0x02,
    kFromInitiator = 0x04,
    // What the stamp states: the connection is allowed at that epoch if this end opened it.
    kSourceMayOpen = 0x08,
    kDestinationMayOpen = 0x10,
    // What the packet does not show.
    kHasInferredPorts = 0x20,      // `inferred_ports` and `inferred_protocol` are set, and `entry_id` is not.
    kSynFragment = 0x80,           // A later fragment of a SYN.
    kRetransmittedSynAck = 0x100,  // The sender's entry had recorded this handshake before.
    // The packet's path.
    kRedirected = 0x40,        // Passed on by the destination port's previous host.
    kUnsavedLocation = 0x200,  // The sender would forget the destination port's announced host at a restart.
    kRouted = 0x400,           // It has crossed a router, so an Ethernet port gets it from the router's MAC address.
    kExternal = 0x800,         // One of the two port numbers is that of a public address's assignment.
    // With a `hairpin_epoch`. The first two are the orientation of the sender's entry.
    kHairpinSourceOpened = 0x1000,
    kHairpinDestinationOpened = 0x2000,
    kHairpinJudged =
        0x4000,  // The stamp is that epoch, and an orientation without its "may open" flag is denied at it.
    // An external datagram has waited at a switch or gateway. From the outside, `entry_id` bounds that in milliseconds.
    kDelayed = 0x8000,
  };
  static constexpr uint16_t kConnectionFlags =
      kHasEntry | kConfirmed | kFromInitiator | kSourceMayOpen | kDestinationMayOpen;

  bool Has(Flag flag) const { return (flags & flag) != 0; }
  // Whether the packet may be for a port of `port_tenant` in `port_network`.
  bool MatchesTenant(TenantId port_tenant, NetworkId port_network) const {
    return tenant != TenantId{} ? tenant == port_tenant : network == port_network;
  }
  bool operator==(const PacketHeader&) const = default;

  Epoch stamp = 0;
  PortId source_port{};
  PortId destination_port{};
  // As of the stamp, so neither is later. A much older one is decoded as an upper bound (binding_distance.h).
  Epoch source_binding = 0;
  Epoch destination_binding = 0;
  // The stamp under which the packet reached the gateway that has turned it around, or 0. Its source is then an
  // assignment, so it has no `source_binding`, `entry_id` or inferred ports.
  Epoch hairpin_epoch = 0;
  PortId hairpin_source_port{};  // The port that sent it. The wire omits it if that epoch is far from the stamp.
  // The source port's. A sender sets both; a receiver gets the network instead of the tenant from previous_format.h.
  TenantId tenant{};
  NetworkId network{};
  Endpoint sender;           // The source port's tunnel endpoint.
  uint32_t entry_id = 0;     // The opener's, for protocols other than TCP.
  FlowPorts inferred_ports;  // See IpPacket::GetInferredPorts.
  uint8_t inferred_protocol = 0;
  uint8_t flow_hash = 0;  // See ComputeFlowHash.
  // The sender's clock modulo kSendTimeCount (pipeline/send_time.h). It is not sent with inferred ports.
  uint8_t send_time = kNoSendTime;
  uint16_t flags = 0;
};

inline uint8_t ComputeFlowHash(uint64_t addresses, uint32_t l4_ports) {
  constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  return (addresses * kMultiplier + l4_ports) * kMultiplier >> 56;
}

// Selects the queues that keep a flow in order. It has no seed, so it stays the same after a restart or a migration.
inline uint8_t ComputeFlowHash(const Tuple& tuple) {
  return ComputeFlowHash(
      std::rotl(tuple.source.low + tuple.source.high, 32) + tuple.destination.low + tuple.destination.high,
      uint32_t{tuple.ports.src_port} << 16 | tuple.ports.dst_port);
}

// For all flows of a port that one worker reads. Dividing them would only make that worker's GSO messages smaller.
inline uint8_t ComputeFlowHash(PortId source_port) { return ComputeFlowHash(0, ToNumber(source_port)); }

struct TunnelDatagram {
  // The codec never returns kUnmarkable: an authentic packet with a congestion mark that its payload cannot carry.
  enum class Kind : uint8_t { kPacket, kMessage, kMalformed, kForged, kReplayed, kUnmarkable };

  Kind kind = Kind::kMalformed;
  PacketHeader header;  // A message has only `sender`.
  ByteSpan payload;     // The inner packet or the messages, without padding.
};

}  // namespace epochwall::packet

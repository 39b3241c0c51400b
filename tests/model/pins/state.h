// The values of the model of pins. One local port uses one 5-tuple with an address that has several owners.
#pragma once

#include <algorithm>
#include <array>
#include <bitset>
#include <optional>

namespace epochwall::model::pins {

// Ports below kAppliance may have the address as a pair, and a lower one is older. The appliance has 0.0.0.0/0.
// For kFixedIpOwner it is a fixed IP.
inline constexpr int kFixedIpOwner = 0;
inline constexpr int kAppliance = 3;
inline constexpr int kPortCount = 4;
inline constexpr int kNoPort = kPortCount;
using PortSet = std::bitset<kPortCount + 1>;

struct Policy {
  PortSet GetLongestPrefixOwners() const { return owners.any() ? owners : PortSet().set(kAppliance); }
  bool CanReceive(int port) const { return (owners[port] || port == kAppliance) && !disabled[port]; }
  bool IsSoleOwner(int port) const { return GetLongestPrefixOwners() == PortSet().set(port); }
  bool IsOnlyReceiver(int port) const {
    return port == FindActiveOwner() && (PortSet(owners).set(kAppliance) & ~disabled) == PortSet().set(port);
  }
  int FindActiveOwner() const {
    int active_owner = kNoPort;
    for (int port = 0; port < kPortCount; ++port) {
      if (!GetLongestPrefixOwners()[port] || disabled[port]) continue;
      if (active_owner == kNoPort || claim_epochs[port] > claim_epochs[active_owner]) active_owner = port;
    }
    return active_owner;
  }

  PortSet owners;
  PortSet disabled;
  PortSet deleted;
  std::array<int, kPortCount> claim_epochs{};
};

struct Pin {
  bool operator==(const Pin&) const = default;
  bool IsSet() const { return port != kNoPort; }

  int port = kNoPort;
  int number = 0;  // The SYN's sequence number. 0 if no SYN-ACK has set the pin.
};
// What a writer assumes of a holder that it has not read.
inline constexpr Pin kUnknownPin{-1};

struct Packet {
  // A request is a datagram from the flow's opener.
  enum class Kind { kNone, kRequest, kResponse, kSyn, kSynAck, kData };
  bool operator==(const Packet&) const = default;

  Kind kind = Kind::kNone;
  int port = kNoPort;  // Incoming: the sender. Outgoing: the socket's peer, which only the oracle reads.
  int number = 0;      // The opener's initial sequence number.
  int stamp = 0;
  int responder_number = 0;  // Differs if the local VM accepts a duplicate SYN again.
};

}  // namespace epochwall::model::pins

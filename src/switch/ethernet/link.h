// What the policy says about one port's Ethernet link.
//
// No frame crosses the tunnel: each link has only the guest and the switch, which answers for all neighbours. A MAC
// address therefore matters only where the IP address leaves a choice, among the owners of a shared prefix. Any other
// unicast frame is forwarded by its IP address, so a stale neighbour cache loses nothing. See
// journal/ethernet-ports.md.
#pragma once

#include "protocol/policy/scope.h"
#include "switch/ethernet/message.h"

namespace epochwall::ethernet {

struct FixedIp {
  IpAddress address;
  const policy::Subnet* subnet = nullptr;  // Never null.
};

struct Neighbor {
  bool operator==(const Neighbor&) const = default;

  MacAddress mac_address{};
  bool is_router = false;
};

// The address under which `port` receives packets for `address`: a pair's, or else its own.
MacAddress GetMacAddress(const policy::Port& port, const IpAddress& address);
// The gateway or, without one, the subnet's first address, which no port has.
IpAddress GetDhcpServerAddress(const policy::Subnet& subnet);

struct Link {
  // Whether the guest may send from `address`.
  bool OwnsMacAddress(MacAddress address) const;
  // The answer to a solicitation for `address`. There is none if the guest itself is its active owner.
  std::optional<Neighbor> FindNeighbor(const IpAddress& address) const;
  // The owner of `destination` that a frame to `mac_address` selects in place of the active owner, or 0.
  PortId SelectPort(MacAddress mac_address, const IpAddress& destination) const;
  // For a packet to the guest. `sender` may be null.
  EthernetHeader MakeDeliveryHeader(const policy::Port* sender, const IpAddress& source,
                                    const IpAddress& destination) const;
  std::vector<FixedIp> ListFixedIps(IpFamily family) const;
  // The network's subnets of `family` in which the port has no fixed IP.
  std::vector<IpPrefix> ListOtherSubnets(IpFamily family) const;

  const policy::Scope& tenant;
  const policy::Port& port;
};

}  // namespace epochwall::ethernet

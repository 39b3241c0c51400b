// IPv6 router advertisements (RFC 4861, RFC 4191, RFC 8106). Omitting an option withdraws nothing: a guest keeps it for
// its lifetime, so a removed one is advertised with a lifetime of 0 (RFC 9096, section 3.5).
#pragma once

#include "common/clock.h"
#include "switch/ethernet/link.h"

namespace epochwall::ethernet {

// Between unsolicited router advertisements. Their lifetimes outlast many of these.
inline constexpr Duration kRouterAdvertisementInterval = 300s;

struct RouterOptions {
  bool operator==(const RouterOptions&) const = default;

  std::vector<IpPrefix> autonomous_prefixes;
  std::vector<IpPrefix> on_link_prefixes;  // Starts with the port's own subnets, autonomous or not.
  std::vector<IpAddress> name_servers;
  std::vector<IpPrefix> routes;
};

struct RouterSettings {
  bool operator==(const RouterSettings&) const = default;

  uint16_t mtu = 0;
  uint8_t flags = 0;
  bool has_gateway = false;
  RouterOptions options;
};

// Has no options unless the port has an IPv6 address in a subnet with `enable_dhcp`.
RouterSettings ListRouterSettings(const Link& link);
// Those of `advertised` that the port has lost. A subnet that has only turned `enable_dhcp` off keeps its own.
RouterOptions ListWithdrawnOptions(const Link& link, RouterOptions advertised);
// As many frames as the MTU requires, and none if there is no option.
std::vector<Frame> BuildRouterAdvertisements(const RouterSettings& settings, const RouterOptions& withdrawn = {});
// For a guest that sends from `source`, which its port does not own. If that is a SLAAC address, the guest has missed
// the withdrawal of its prefix, as during a restart or a migration, and these frames repeat it.
std::vector<Frame> BuildPrefixWithdrawal(const Link& link, const IpAddress& source);

}  // namespace epochwall::ethernet

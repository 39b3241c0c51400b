#include "switch/ethernet/router_advertisement.h"

#include <netinet/icmp6.h>

#include "absl/container/flat_hash_set.h"
#include "switch/ethernet/dhcp_settings.h"
#include "switch/ethernet/neighbor_discovery.h"

namespace epochwall::ethernet {
namespace {

using AddressMode = policy::Subnet::AddressMode;

constexpr uint8_t kRouteOption = 24;
constexpr uint8_t kNameServerOption = 25;
constexpr uint16_t kDhcp6NameServerOption = 23;
constexpr uint32_t kGuestHopLimit = 64;
constexpr uint32_t kRouterLifetimeSeconds = 9000;  // The maximum.
constexpr uint32_t kPreferredLifetimeSeconds = 4 * 3600;
constexpr uint32_t kValidLifetimeSeconds = 24 * 3600;
constexpr int kSlaacPrefixLength = 64;
constexpr size_t kMaxNameServerCount = 16;
// Of routes, and of on-link prefixes. They bound the frames that answer one solicitation.
constexpr size_t kMaxPrefixCount = 256;

// Distributes options over advertisements that fit the MTU (RFC 4861, section 6.2.3).
class AdvertisementBuilder {
 public:
  explicit AdvertisementBuilder(const RouterSettings& settings) : settings_(settings) {}

  void AddOptions(const RouterOptions& options, bool is_withdrawal) {
    const uint32_t lifetime_seconds = is_withdrawal ? 0 : kRouterLifetimeSeconds;
    const auto add_prefix = [&](const IpPrefix& prefix, uint8_t flags) {
      MessageWriter& body =
          StartOption(ND_OPT_PREFIX_INFORMATION, 32).Write<uint8_t>(prefix.length).Write<uint8_t>(flags);
      body.Write<uint32_t>(is_withdrawal ? 0 : kValidLifetimeSeconds);
      body.Write<uint32_t>(is_withdrawal ? 0 : kPreferredLifetimeSeconds)
          .Write<uint32_t>(0)
          .WriteAddress(prefix.address);
    };
    for (const IpPrefix& prefix : options.autonomous_prefixes) {
      const bool is_on_link = std::ranges::count(options.on_link_prefixes, prefix) > 0;
      add_prefix(prefix, ND_OPT_PI_FLAG_AUTO | (is_on_link ? ND_OPT_PI_FLAG_ONLINK : 0));
    }
    for (const IpPrefix& prefix : options.on_link_prefixes) {
      if (std::ranges::count(options.autonomous_prefixes, prefix) == 0) add_prefix(prefix, ND_OPT_PI_FLAG_ONLINK);
    }
    if (const Bytes addresses = EncodeAddresses(options.name_servers, IpFamily::kV6); !addresses.empty()) {
      MessageWriter& body = StartOption(kNameServerOption, 8 + addresses.size());
      body.Write<uint16_t>(0).Write<uint32_t>(lifetime_seconds).WriteBytes(addresses);
    }
    for (const IpPrefix& destination : options.routes) {
      // That would override the router lifetime (RFC 4191, section 3.1).
      if (is_withdrawal && destination.length == 0 && settings_.has_gateway) continue;
      MessageWriter& body = StartOption(kRouteOption, 24).Write<uint8_t>(destination.length).Write<uint8_t>(0);
      body.Write<uint32_t>(lifetime_seconds).WriteAddress(destination.address);
    }
  }

  std::vector<Frame> BuildFrames() const {
    const uint32_t parameter =
        kGuestHopLimit << 24 | settings_.flags << 16 | (settings_.has_gateway ? kRouterLifetimeSeconds : 0);
    std::vector<Frame> frames;
    frames.reserve(bodies_.size());
    for (const MessageWriter& body : bodies_) {
      frames.push_back(
          BuildDiscoveryMessage({GetGroupMacAddress(kAllNodesAddress), kSwitchMacAddress, EtherType::kIpv6},
                                {kSwitchLinkLocalAddress, kAllNodesAddress}, ND_ROUTER_ADVERT, parameter, body));
    }
    return frames;
  }

 private:
  MessageWriter& StartOption(uint8_t type, size_t size) {
    constexpr size_t kHeaderSize = packet::kIpv6HeaderSize + packet::kIcmpHeaderSize;
    if (bodies_.empty() || kHeaderSize + bodies_.back().size() + size > settings_.mtu) {
      MessageWriter& body = bodies_.emplace_back();
      body.Write<uint64_t>(0);  // The guest keeps its own reachable time and retransmission timer.
      StartDiscoveryOption(body, ND_OPT_SOURCE_LINKADDR, 8).WriteMacAddress(kSwitchMacAddress);
      StartDiscoveryOption(body, ND_OPT_MTU, 8).Write<uint16_t>(0).Write<uint32_t>(settings_.mtu);
    }
    return StartDiscoveryOption(bodies_.back(), type, size);
  }

  const RouterSettings& settings_;
  std::vector<MessageWriter> bodies_;
};

// The port's `dns-server` option overrides its subnets' nameservers.
void ApplyNameServerOption(const policy::Port& port, std::vector<IpAddress>& name_servers) {
  DhcpSettings settings;
  ApplyExtraOptions(port, IpFamily::kV6, settings);
  const auto option = settings.find(kDhcp6NameServerOption);
  if (option == settings.end()) return;
  name_servers.clear();
  for (packet::Reader reader(option->second); !reader.rest().empty();)
    name_servers.push_back(ReadAddress(reader, IpFamily::kV6));
}

RouterSettings ListSettings(const Link& link, bool includes_static_subnets) {
  RouterSettings settings{link.port.mtu};
  auto& [autonomous_prefixes, on_link_prefixes, name_servers, routes] = settings.options;
  for (const auto& [address, subnet] : link.ListFixedIps(IpFamily::kV6)) {
    const AddressMode mode = subnet->address_mode;
    if (mode == AddressMode::kStatic && !includes_static_subnets) continue;
    if (std::ranges::count(on_link_prefixes, subnet->prefix) > 0) continue;
    if (mode != AddressMode::kSlaac)
      settings.flags |= ND_RA_FLAG_OTHER | (mode == AddressMode::kDhcp ? ND_RA_FLAG_MANAGED : 0);
    settings.has_gateway |= subnet->gateway.has_value();
    on_link_prefixes.push_back(subnet->prefix);
    if (mode != AddressMode::kDhcp) autonomous_prefixes.push_back(subnet->prefix);
    name_servers.insert(name_servers.end(), subnet->name_servers.begin(), subnet->name_servers.end());
    for (const policy::Router::ExtraRoute& route : subnet->routes) routes.push_back(route.destination);
  }
  if (on_link_prefixes.empty()) return settings;
  ApplyNameServerOption(link.port, name_servers);
  if (!settings.has_gateway)
    std::ranges::copy(link.ListOtherSubnets(IpFamily::kV6), std::back_inserter(on_link_prefixes));
  return settings;
}

template <typename Item>
void EraseItems(const std::vector<Item>& erased_items, std::vector<Item>& items) {
  const absl::flat_hash_set<Item> erased(erased_items.begin(), erased_items.end());
  std::erase_if(items, [&](const Item& item) { return erased.contains(item); });
}

}  // namespace

RouterSettings ListRouterSettings(const Link& link) {
  RouterSettings settings = ListSettings(link, /*includes_static_subnets=*/false);
  RouterOptions& options = settings.options;
  options.name_servers.resize(std::min(options.name_servers.size(), kMaxNameServerCount));
  options.on_link_prefixes.resize(std::min(options.on_link_prefixes.size(), kMaxPrefixCount));
  options.routes.resize(std::min(options.routes.size(), kMaxPrefixCount));
  return settings;
}

RouterOptions ListWithdrawnOptions(const Link& link, RouterOptions advertised) {
  for (const bool includes_static_subnets : {false, true}) {
    const RouterOptions retained = ListSettings(link, includes_static_subnets).options;
    EraseItems(retained.autonomous_prefixes, advertised.autonomous_prefixes);
    EraseItems(retained.on_link_prefixes, advertised.on_link_prefixes);
    EraseItems(retained.name_servers, advertised.name_servers);
    EraseItems(retained.routes, advertised.routes);
  }
  return advertised;
}

std::vector<Frame> BuildRouterAdvertisements(const RouterSettings& settings, const RouterOptions& withdrawn) {
  AdvertisementBuilder builder(settings);
  builder.AddOptions(withdrawn, /*is_withdrawal=*/true);
  builder.AddOptions(settings.options, /*is_withdrawal=*/false);
  return builder.BuildFrames();
}

std::vector<Frame> BuildPrefixWithdrawal(const Link& link, const IpAddress& source) {
  if (IsLinkLocal(source) || source != MakeEui64Address(source, link.port.mac_address)) return {};
  const RouterSettings settings = ListRouterSettings(link);
  const IpPrefix prefix = IpPrefix::FromAddress(source, kSlaacPrefixLength);
  const RouterOptions withdrawn = ListWithdrawnOptions(link, {{prefix}, {prefix}});
  if (withdrawn.autonomous_prefixes.empty()) return {};
  return BuildRouterAdvertisements(settings, withdrawn);
}

}  // namespace epochwall::ethernet

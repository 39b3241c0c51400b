#include "cli/attach/shared_namespace.h"

#include <fmt/format.h>

#include <algorithm>

#include "cli/client/json_fields.h"
#include "cli/client/output.h"
#include "common/command_error.h"

namespace epochwall::attach {
namespace {

using client::GetText;

// After the rules that users usually add, and before that of the main table.
constexpr int kRulePriority = 32765;
constexpr uint32_t kMinStaleMetric = 1'000'000'000;

uint32_t GetTableNumber(const TunLink& link) { return 1'000'000'000 + link.index; }

}  // namespace

SharedNamespace::SharedNamespace(const TunDevice& device, DeviceSettings settings, const PortPredicate& is_port_served)
    : namespace_name_(device.namespace_name()), settings_(std::move(settings)) {
  for (TunLink& link : ListTunLinks(namespace_name_)) {
    const bool is_own = link.name == device.name();
    if (is_own) device_index_ = link.index;
    const auto duplicate = std::ranges::find_first_of(link.addresses, settings_.addresses);
    // `port_id` is empty if version 0.2.0 created the device, or the VM has replaced its alias.
    const auto is_served = [&] {
      return link.port_id.empty() ? IsDeviceName(link.name) && duplicate == link.addresses.end()
                                  : is_port_served(link.port_id);
    };
    const bool is_live = is_own || (link.has_carrier && is_served());
    const bool is_stale = !is_live && (!link.port_id.empty() || IsDeviceName(link.name));
    if (!is_own && !is_stale && duplicate != link.addresses.end()) {
      throw CommandError(ExitCode::kFailure,
                         fmt::format("device {} in namespace {} already has the address {}; delete it first",
                                     client::EscapeText(link.name), namespace_name_, duplicate->ToString()));
    }
    if (is_live || is_stale) (is_live ? live_links_ : stale_links_).push_back(std::move(link));
  }
}

void SharedNamespace::SeparateRoutes() const {
  if (live_links_.size() + stale_links_.size() < 2) return;
  for (const TunLink& link : live_links_) {
    CopyRoutes(link);
    for (const IpAddress& address : link.addresses) SetRule(link, address, /*is_present=*/true);
    OrderRoutesByAge(link);
  }
  // Their ports may return, or may never have left.
  for (const TunLink& link : stale_links_) {
    CopyRoutes(link);
    for (const IpAddress& address : link.addresses)
      SetRule(link, address, /*is_present=*/std::ranges::count(settings_.addresses, address) == 0);
    DemoteCompetingRoutes(link);
  }
}

void SharedNamespace::RunIp(IpFamily family, const std::string& command) const {
  RunNetworkCommand("ip", namespace_name_, fmt::format("{} {}", GetFamilyOption(family), command));
}

std::set<IpPrefix> SharedNamespace::ListDestinations(const TunLink& link, IpFamily family) const {
  std::set<IpPrefix> destinations;
  const std::string command = fmt::format("{} route show dev {}", GetFamilyOption(family), link.name);
  for (const boost::json::value& route : ListNetworkObjects(namespace_name_, command)) {
    const std::string text = GetText(route, "dst");
    destinations.insert(text == "default" ? IpPrefix{{family}} : IpPrefix::Parse(text).value());
  }
  return destinations;
}

// A default route would hide the main table's routes to the VM's other interfaces.
void SharedNamespace::CopyRoutes(const TunLink& link) const {
  for (const IpFamily family : ListFamilies(link.addresses)) {
    for (const IpPrefix& destination : ListDestinations(link, family)) {
      if (destination.length == 0) continue;
      RunIp(family,
            fmt::format("route replace {} dev {} table {}", destination.ToString(), link.name, GetTableNumber(link)));
    }
  }
}

void SharedNamespace::SetRule(const TunLink& link, const IpAddress& source, bool is_present) const {
  const std::string rule =
      fmt::format("from {} table {} priority {}", source.ToString(), GetTableNumber(link), kRulePriority);
  const auto is_done = [&] {
    const std::string command = fmt::format("{} rule show {}", GetFamilyOption(source.family), rule);
    return ListNetworkObjects(namespace_name_, command).empty() != is_present;
  };
  try {
    if (!is_done()) RunIp(source.family, fmt::format("rule {} {}", is_present ? "add" : "delete", rule));
  } catch (const CommandError&) {
    if (!is_done()) throw;  // Otherwise a concurrent `port attach` has done it.
  }
}

// Version 0.2.0 used other metrics. A newer device's kernel routes would precede those of a device that was demoted.
void SharedNamespace::OrderRoutesByAge(const TunLink& link) const {
  const bool is_newer = link.index > device_index_;
  if (!is_newer && !link.port_id.empty()) return;
  for (const IpFamily family : ListFamilies(settings_.addresses)) {
    for (const IpPrefix& destination : ListDestinations(link, family)) {
      if (destination.length != 0 && std::ranges::count(settings_.subnets, destination) == 0) continue;
      const std::string route = fmt::format("{} dev {}", destination.ToString(), link.name);
      RunIp(family, fmt::format("route replace {} metric {}", route, GetRouteMetric(link.index)));
      if (is_newer) RunIp(family, fmt::format("route flush exact {} proto kernel", route));
    }
  }
}

// A route with a longer prefix than the new device's would win with any metric, so it stays deleted.
void SharedNamespace::DemoteCompetingRoutes(const TunLink& link) const {
  for (const IpFamily family : ListFamilies(settings_.addresses)) {
    for (const IpPrefix& destination : ListDestinations(link, family)) {
      const auto subnet = std::ranges::find_if(settings_.subnets, [&](const IpPrefix& prefix) {
        return prefix.length <= destination.length && prefix.Contains(destination.address);
      });
      const bool is_default = destination.length == 0;
      if (!is_default && subnet == settings_.subnets.end()) continue;
      const std::string route = fmt::format("{} dev {}", destination.ToString(), link.name);
      RunIp(family, "route flush exact " + route);
      if (is_default || *subnet == destination)
        RunIp(family, fmt::format("route replace {} metric {}", route, kMinStaleMetric + link.index));
    }
  }
}

}  // namespace epochwall::attach

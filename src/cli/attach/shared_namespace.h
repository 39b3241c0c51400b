// Makes a new device work beside the devices of other ports in its namespace.
//
// Linux routes by destination, and the switch drops a packet with another port's source address. So each device gets a
// routing table, which rules select for its own addresses. Connections without a source address use the main table,
// where the oldest device precedes the others, unless it no longer serves a port.
#pragma once

#include <functional>

#include "cli/attach/iproute.h"
#include "cli/attach/tun_device.h"

namespace epochwall::attach {

class SharedNamespace {
 public:
  using PortPredicate = std::function<bool(const std::string& port_id)>;

  // `device` has been configured with `settings`. Changes nothing. Throws CommandError if it cannot work here.
  SharedNamespace(const TunDevice& device, DeviceSettings settings, const PortPredicate& is_port_served);

  void SeparateRoutes() const;

 private:
  void RunIp(IpFamily family, const std::string& command) const;
  // Of the link's routes in the main table.
  std::set<IpPrefix> ListDestinations(const TunLink& link, IpFamily family) const;
  void CopyRoutes(const TunLink& link) const;
  void SetRule(const TunLink& link, const IpAddress& source, bool is_present) const;
  void OrderRoutesByAge(const TunLink& link) const;
  void DemoteCompetingRoutes(const TunLink& link) const;

  std::string namespace_name_;
  DeviceSettings settings_;
  uint32_t device_index_ = 0;
  std::vector<TunLink> live_links_;   // Including the new device.
  std::vector<TunLink> stale_links_;  // Not known to serve a port.
};

}  // namespace epochwall::attach

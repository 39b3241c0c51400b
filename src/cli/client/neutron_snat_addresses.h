// Chooses the further SNAT addresses of an imported router, whose ports share one address in Neutron. Left to itself,
// the router would take the lowest free ones, which may belong to a project that has not been imported yet.
#pragma once

#include "cli/client/neutron_conversion.h"
#include "common/ip_address.h"

namespace epochwall::client {

// Of a centralized, a distributed or a highly available router.
bool IsRouterInterface(const json::value& port);

class SnatAddressChooser {
 public:
  SnatAddressChooser(const NeutronSource& source, const NeutronDestination& destination)
      : source_(source), destination_(destination) {}

  // Appends addresses that neither cloud uses to the `external_fixed_ips` of a router of the source, until they suffice
  // for its ports. Returns false if too few can be chosen.
  bool TryComplete(const json::value& router, json::array& external_fixed_ips);

 private:
  size_t CountFixedIps(const std::string& router_id);
  std::set<IpAddress>& GetUsedAddresses(const std::string& network_id);

  const NeutronSource& source_;
  const NeutronDestination& destination_;
  std::map<std::string, size_t> fixed_ip_counts_;              // By router ID.
  std::map<std::string, std::set<IpAddress>> used_addresses_;  // By external network ID.
};

}  // namespace epochwall::client

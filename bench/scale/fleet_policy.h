// Creates the hosts and tenants of a fleet through the API.
#pragma once

#include <string>
#include <vector>

#include "bench/runner/api_client.h"

namespace epochwall::scale {

inline constexpr size_t kHostsPerUnit = 2000;
inline constexpr size_t kHostsPerRack = 40;

// The racks take turns among three zones.
inline bool IsInFirstZone(size_t host_index) { return host_index / kHostsPerRack % 3 == 0; }
std::string FormatHostId(size_t index);

struct Tenant {
  std::vector<uint32_t> port_hosts;  // The host index of each port.
  size_t host_count = 0;
  size_t first_zone_host_count = 0;
  std::string project_id;
  std::string token;
  std::string network_id;
  std::string security_group_id;  // Of all its ports.
};

// The first tenant is on every host. For each kHostsPerUnit hosts there are 6,000 more with 79,000 ports, in
// Zipf sizes up to 8,200 ports on 700 hosts.
std::vector<Tenant> CreateFleetPolicy(bench::ApiClient& api, const std::string& admin_token, size_t host_count,
                                      size_t large_tenant_port_count);
// Creates the ports that CreateFleetPolicy has planned, in the order of `tenants`.
void BindPorts(bench::ApiClient& api, const std::string& admin_token, std::vector<Tenant>& tenants);

}  // namespace epochwall::scale

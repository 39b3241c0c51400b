#include "bench/scale/fleet_policy.h"

#include <fmt/format.h>

#include <boost/json/value.hpp>
#include <random>
#include <set>
#include <span>

namespace epochwall::scale {
namespace {

namespace json = boost::json;

constexpr size_t kTenantsPerUnit = 6000;
constexpr size_t kMaxPortCount = 8200;
constexpr size_t kMaxHostDrawCount = 850;
constexpr size_t kBulkSize = 200;
constexpr size_t kConcurrency = 128;
// As in the set-up of `epochwall bench`.
constexpr size_t kPortBulkSize = 1000;
constexpr size_t kPortBulkConcurrency = 4;

std::vector<Tenant> PlanTenants(size_t host_count, size_t large_tenant_port_count) {
  std::mt19937_64 random(1);
  std::vector<Tenant> tenants(1 + host_count / kHostsPerUnit * kTenantsPerUnit);
  for (size_t port = 0; port < large_tenant_port_count; ++port) tenants[0].port_hosts.push_back(port % host_count);
  for (size_t index = 1; index < tenants.size(); ++index) {
    std::vector<uint32_t>& hosts = tenants[index].port_hosts;
    hosts.resize(1 + kMaxPortCount / (1 + index % kTenantsPerUnit));
    for (size_t port = 0; port < hosts.size(); ++port) {
      hosts[port] = port < kMaxHostDrawCount ? random() % host_count : hosts[port - kMaxHostDrawCount];
    }
  }
  for (Tenant& tenant : tenants) {
    const std::set hosts(tenant.port_hosts.begin(), tenant.port_hosts.end());
    tenant.host_count = hosts.size();
    tenant.first_zone_host_count = std::ranges::count_if(hosts, IsInFirstZone);
  }
  return tenants;
}

void RegisterHosts(bench::ApiClient& api, const std::string& admin_token, size_t host_count) {
  const auto make_request = [&](size_t bulk_index) {
    json::array hosts;
    for (size_t index = bulk_index * kBulkSize; hosts.size() < kBulkSize; ++index) {
      hosts.push_back(json::object{{"host_id", FormatHostId(index)},
                                   {"tunnel_address", fmt::format("127.7.{}.{}:6081", index / 250, 1 + index % 250)}});
    }
    return std::pair(bench::ApiRequest{"POST", "/v1/hosts", {{"hosts", hosts}}}, admin_token);
  };
  api.SendAll(host_count / kBulkSize, 1, make_request, [](size_t, const json::value&) {});
}

}  // namespace

std::string FormatHostId(size_t index) { return fmt::format("scale-{}", index); }

std::vector<Tenant> CreateFleetPolicy(bench::ApiClient& api, const std::string& admin_token, size_t host_count,
                                      size_t large_tenant_port_count) {
  RegisterHosts(api, admin_token, host_count);
  std::vector<Tenant> tenants = PlanTenants(host_count, large_tenant_port_count);
  api.SendAll(
      tenants.size(), kConcurrency,
      [&](size_t index) {
        const json::object project{{"name", fmt::format("scale-{}", index)}};
        return std::pair(bench::ApiRequest{"POST", "/v1/projects", {{"project", project}}}, admin_token);
      },
      [&](size_t index, const json::value& body) {
        tenants[index].project_id = body.at("project").at("id").as_string();
        tenants[index].token = body.at("project").at("token").as_string();
      });
  api.SendAll(
      tenants.size(), kConcurrency,
      [&](size_t index) {
        return std::pair(bench::ApiRequest{"POST", "/v2.0/networks", {{"network", json::object()}}},
                         tenants[index].token);
      },
      [&](size_t index, const json::value& body) {
        tenants[index].network_id = body.at("network").at("id").as_string();
      });
  api.SendAll(
      tenants.size(), kConcurrency,
      [&](size_t index) {
        const json::object subnet{
            {"network_id", tenants[index].network_id}, {"cidr", "10.0.0.0/12"}, {"ip_version", 4}};
        return std::pair(bench::ApiRequest{"POST", "/v2.0/subnets", {{"subnet", subnet}}}, tenants[index].token);
      },
      [](size_t, const json::value&) {});
  const bench::ApiRequest quota{"PUT", "/v2.0/quotas/" + tenants[0].project_id, {{"quota", {{"port", -1}}}}};
  api.SendAll(1, 1, [&](size_t) { return std::pair(quota, admin_token); }, [](size_t, const json::value&) {});
  return tenants;
}

void BindPorts(bench::ApiClient& api, const std::string& admin_token, std::vector<Tenant>& tenants) {
  std::vector<std::pair<Tenant*, uint32_t>> ports;
  for (Tenant& tenant : tenants) {
    for (const uint32_t host : tenant.port_hosts) ports.emplace_back(&tenant, host);
  }
  const auto get_bulk = [&](size_t index) {
    const std::span rest = std::span(ports).subspan(index * kPortBulkSize);
    return rest.first(std::min(rest.size(), kPortBulkSize));
  };
  const auto make_request = [&](size_t index) {
    json::array items;
    for (const auto& [tenant, host] : get_bulk(index)) {
      items.push_back(json::object{{"project_id", tenant->project_id},
                                   {"network_id", tenant->network_id},
                                   {"binding:host_id", FormatHostId(host)}});
    }
    return std::pair(bench::ApiRequest{"POST", "/v2.0/ports?fields=security_groups", {{"ports", items}}}, admin_token);
  };
  const auto handle_response = [&](size_t index, const json::value& body) {
    for (size_t item = 0; const auto& [tenant, host] : get_bulk(index))
      tenant->security_group_id = body.at("ports").at(item++).at("security_groups").at(0).as_string();
  };
  api.SendAll((ports.size() + kPortBulkSize - 1) / kPortBulkSize, kPortBulkConcurrency, make_request, handle_response);
}

}  // namespace epochwall::scale

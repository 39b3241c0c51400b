// Sizes the tenants, gives them address plans and places their VMs on hosts.
#include <fmt/format.h>

#include <queue>
#include <stdexcept>

#include "bench/workload/planning.h"

namespace epochwall::workload {
namespace {

constexpr uint32_t kFirstAddressOffset = 10;
// A tenant with this many VMs gets a /10, which has room for more VMs than a workload may have.
constexpr uint32_t kMinWideSubnetVmCount = 16'384;
constexpr uint32_t kMaxHostBitCount = 22;
constexpr uint32_t kMinTenantSize = 2;

// Orders hosts by VM count, with a random tie-breaker.
struct HostLoad {
  uint32_t vm_count;
  uint64_t tie_breaker;
  uint32_t host;

  auto operator<=>(const HostLoad&) const = default;
};
using HostQueue = std::priority_queue<HostLoad, std::vector<HostLoad>, std::greater<>>;

IpPrefix DrawSubnet(const proto::Workload& workload, bool is_featured, uint32_t vm_count, Random& random) {
  const uint32_t plan = random.DrawChance(workload.identical_address_share()) ? 0 : 1 + random.DrawIndex(255);
  if (random.DrawChance(workload.ipv6_share()) && !is_featured) {
    return IpPrefix::FromAddress({IpFamily::kV6, uint64_t{0xfd} << 56 | plan, 0}, 64);
  }
  if (vm_count >= kMinWideSubnetVmCount)
    return IpPrefix::FromAddress(IpAddress::FromV4(10U << 24), 32 - kMaxHostBitCount);
  return IpPrefix::FromAddress(IpAddress::FromV4(10U << 24 | plan << 16), 16);
}

void AddTenant(Scenario& scenario, const proto::FeaturedTenant* featured, uint32_t vm_count, uint32_t host_count,
               HostQueue& hosts, Random& random) {
  const uint32_t index = scenario.tenants.size();
  Tenant& tenant = scenario.tenants.emplace_back();
  tenant.name = featured ? featured->name() : fmt::format("tenant-{}", index);
  tenant.featured = featured;
  tenant.subnet = DrawSubnet(*scenario.workload, featured != nullptr, vm_count, random);

  std::vector<HostLoad> loads;
  for (; loads.size() < host_count; hosts.pop()) {
    loads.push_back(hosts.top());
    tenant.sites.push_back({.host = hosts.top().host});
  }
  for (uint32_t vm_index = 0; vm_index < vm_count; ++vm_index) {
    Tenant::Site& site = tenant.sites[vm_index % host_count];
    const uint32_t vm = AddVm(scenario, index, site.host).value();
    site.vms.push_back(vm);
    tenant.vms.push_back(vm);
    ++loads[vm_index % host_count].vm_count;
  }
  for (const HostLoad& load : loads) hosts.push({load.vm_count, random.DrawBits(), load.host});
}

// VMs go in pairs, so that a same-host probe can measure each host by itself. The smallest tenants are spread out
// instead, or all their traffic would stay on one host.
uint32_t ChooseHostCount(uint32_t vm_count, uint32_t fleet_host_count) {
  return std::min(fleet_host_count, vm_count < 4 ? vm_count : vm_count / 2);
}

}  // namespace

uint32_t FindFeaturedTenant(const Scenario& scenario, std::string_view field, const std::string& name) {
  for (int index = 0; index < scenario.workload->featured_tenants_size(); ++index) {
    if (scenario.tenants[index].name == name) return index;
  }
  throw std::invalid_argument(fmt::format("{} is \"{}\", which is not a name in featured_tenants", field, name));
}

std::optional<uint32_t> AddVm(Scenario& scenario, uint32_t tenant_index, uint32_t host) {
  Tenant& tenant = scenario.tenants[tenant_index];
  IpAddress address = tenant.subnet.address;
  address.low += kFirstAddressOffset + tenant.address_count;
  if (address == tenant.subnet.GetLastAddress()) return std::nullopt;
  ++tenant.address_count;
  scenario.vms.push_back({.port_id = scenario.AllocateId(), .tenant = tenant_index, .host = host, .address = address});
  return scenario.vms.size() - 1;
}

void PlaceTenants(Scenario& scenario, Random& random) {
  const proto::Workload& workload = *scenario.workload;
  HostQueue hosts;
  for (uint32_t host = 0; host < workload.host_count(); ++host) hosts.push({0, random.DrawBits(), host});
  for (const proto::FeaturedTenant& featured : workload.featured_tenants()) {
    AddTenant(scenario, &featured, featured.vm_count(), featured.host_count(), hosts, random);
  }

  const size_t other_count = workload.tenant_count() - scenario.tenants.size();
  const size_t min_vm_count = scenario.vms.size() + kMinTenantSize * other_count;
  if (workload.vm_count() < min_vm_count) {
    throw std::invalid_argument(
        fmt::format("vm_count is {}, but the featured tenants and {} VMs for each other need {}", workload.vm_count(),
                    kMinTenantSize, min_vm_count));
  }
  // Rounding the running sum keeps the total exact.
  double exact_sum = 0;
  for (const double share : ComputeZipfShares(other_count, workload.tenant_size_skew())) {
    const long rounded_before = std::lround(exact_sum);
    exact_sum += share * static_cast<double>(workload.vm_count() - min_vm_count);
    const uint32_t vm_count = kMinTenantSize + std::lround(exact_sum) - rounded_before;
    AddTenant(scenario, nullptr, vm_count, ChooseHostCount(vm_count, workload.host_count()), hosts, random);
  }
}

}  // namespace epochwall::workload

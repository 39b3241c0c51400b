// The policy that a run starts with.
#include <fmt/format.h>

#include <stdexcept>

#include "absl/container/flat_hash_set.h"
#include "bench/workload/planning.h"

namespace epochwall::workload {
namespace {

// Returns a prefix that covers no VM, or with `overlap_share` one inside `subnet` or inside an earlier member.
// None is a host prefix: those are reserved for edits.
IpPrefix DrawMember(const std::vector<IpPrefix>& members, double overlap_share, Random& random) {
  IpPrefix parent = *IpPrefix::Parse("64.0.0.0/3");
  if (random.DrawChance(overlap_share) && !members.empty()) parent = random.DrawElement(members);
  const int bit_count = GetBitCount(parent.address.family);
  IpAddress address = parent.address;
  address.low |= random.DrawBits() & (parent.GetLastAddress().low ^ parent.address.low);
  return IpPrefix::FromAddress(address, std::max<int>(parent.length, bit_count - 1 - random.DrawIndex(12)));
}

void FillGroup(std::vector<IpPrefix>& members, uint32_t size, double overlap_share, Random& random) {
  absl::flat_hash_set<IpPrefix> known(members.begin(), members.end());
  // Past one attempt, the member is drawn without overlap, so the loop ends even if overlap_share is 1.
  for (bool is_retry = false; members.size() < size;) {
    const IpPrefix prefix = DrawMember(members, is_retry ? 0 : overlap_share, random);
    is_retry = !known.insert(prefix).second;
    if (!is_retry) members.push_back(prefix);
  }
}

void AddRevocableGroup(Scenario& scenario, const proto::RevocableGroup& spec, Random& random) {
  AddressGroup group{.id = scenario.AllocateId()};
  const auto add_tenant = [&](uint32_t index) {
    group.tenants.push_back(index);
    scenario.tenants[index].revocable_group = scenario.address_groups.size();
  };
  for (const std::string& name : spec.tenants()) {
    const uint32_t index = FindFeaturedTenant(scenario, "revocable_groups.tenants", name);
    if (scenario.tenants[index].revocable_group != kNoIndex) {
      throw std::invalid_argument(fmt::format("revocable_groups.tenants lists \"{}\" twice", name));
    }
    add_tenant(index);
  }
  const size_t tenant_count = group.tenants.size() + spec.other_tenant_count();
  for (uint32_t index = 0; index < scenario.tenants.size() && group.tenants.size() < tenant_count; ++index) {
    const Tenant& tenant = scenario.tenants[index];
    if (!tenant.featured && tenant.revocable_group == kNoIndex) add_tenant(index);
  }
  if (group.tenants.empty() || group.tenants.size() < tenant_count) {
    throw std::invalid_argument(fmt::format("revocable group \"{}\" needs {} tenants, at least 1, and {} are available",
                                            spec.name(), tenant_count, group.tenants.size()));
  }
  // The covering prefixes are added last, so that no other member lies inside them and outlasts a revocation.
  FillGroup(group.prefixes, spec.prefix_count(), scenario.workload->address_overlap_share(), random);
  for (const IpPrefix& prefix : GetCoveringPrefixes(false)) group.prefixes.push_back(prefix);
  scenario.address_groups.push_back(std::move(group));
}

void AddClientGroup(Scenario& scenario, uint32_t tenant_index, Random& random) {
  Tenant& tenant = scenario.tenants[tenant_index];
  const bool has_own_size = tenant.featured && tenant.featured->has_address_group_size();
  AddressGroup group{.id = scenario.AllocateId(), .tenants = {tenant_index}, .prefixes = {tenant.subnet}};
  FillGroup(group.prefixes,
            has_own_size ? tenant.featured->address_group_size() : scenario.workload->address_group_size(),
            scenario.workload->address_overlap_share(), random);
  tenant.client_group = scenario.address_groups.size();
  scenario.address_groups.push_back(std::move(group));
}

// The traffic classes are admitted through the three kinds of remote in turn.
void AddServiceRules(Scenario& scenario, Tenant& tenant) {
  for (int index = 0; index < scenario.workload->traffic_size(); ++index) {
    const proto::TrafficClass& traffic = scenario.workload->traffic(index);
    const bool is_icmp = traffic.protocol() == proto::TrafficClass::ICMP;
    if (traffic.denied()) continue;
    Rule rule = MakeIngressRule(scenario, tenant, traffic.protocol(), is_icmp ? 0 : kFirstServicePort + index);
    if (index % 3 == 0) {
      rule.remote = Rule::Remote::kAddressGroup;
      rule.remote_group = scenario.address_groups[tenant.client_group].id;
    } else if (index % 3 == 1) {
      rule.remote = Rule::Remote::kSecurityGroup;
      rule.remote_group = tenant.base_group;
    } else {
      rule.remote = Rule::Remote::kPrefix;
      rule.remote_prefix = tenant.subnet;
    }
    tenant.rules.push_back(rule);
  }
}

void AddRangeRules(Scenario& scenario, Tenant& tenant, uint16_t min_port, uint16_t max_port, ObjectId address_group) {
  for (const uint8_t protocol : {IPPROTO_TCP, IPPROTO_UDP}) {
    Rule rule = MakeIngressRule(scenario, tenant, protocol, min_port);
    rule.max_port = max_port;
    rule.remote = Rule::Remote::kAddressGroup;
    rule.remote_group = address_group;
    tenant.rules.push_back(rule);
  }
}

// Filler rules match no traffic. Every second one covers the service ports, so that only its remote excludes it.
void AddFillerRules(Scenario& scenario, Tenant& tenant, Random& random) {
  const bool has_own_count = tenant.featured && tenant.featured->has_rules_per_vm();
  const size_t rule_count = has_own_count ? tenant.featured->rules_per_vm() : scenario.workload->rules_per_vm();
  for (uint16_t index = 0; tenant.rules.size() < rule_count; ++index) {
    Rule rule =
        MakeIngressRule(scenario, tenant, random.DrawChance(0.7) ? IPPROTO_TCP : IPPROTO_UDP, kFirstFillerPort + index);
    if (index % 2 == 1) {
      rule.min_port = kFirstServicePort;
      rule.remote = Rule::Remote::kPrefix;
      rule.remote_prefix = MakeForeignPrefix(tenant.subnet.address.family, random.DrawIndex(1 << 24));
    }
    rule.is_egress = random.DrawChance(0.25);
    rule.is_deny = random.DrawChance(0.3);
    rule.priority = 100 + random.DrawIndex(1800);
    tenant.rules.push_back(rule);
  }
}

}  // namespace

Rule MakeIngressRule(Scenario& scenario, const Tenant& tenant, uint8_t protocol, uint16_t port) {
  return {.id = scenario.AllocateId(),
          .security_group = tenant.base_group,
          .protocol = protocol,
          .min_port = port,
          .max_port = port};
}

IpPrefix MakeForeignPrefix(IpFamily family, uint32_t number) {
  if (family == IpFamily::kV6) return IpPrefix::FromAddress({family, uint64_t{0x20010db8} << 32, number}, 128);
  return IpPrefix::FromAddress(IpAddress::FromV4(11U << 24 | (number & 0xffffff)), 32);
}

std::vector<IpPrefix> GetCoveringPrefixes(bool is_split) {
  if (!is_split) return {*IpPrefix::Parse("10.0.0.0/8"), *IpPrefix::Parse("fd00::/8")};
  return {*IpPrefix::Parse("10.0.0.0/9"), *IpPrefix::Parse("10.128.0.0/9"), *IpPrefix::Parse("fd00::/9"),
          *IpPrefix::Parse("fd80::/9")};
}

void PlanPolicy(Scenario& scenario, Random& random) {
  for (const proto::RevocableGroup& spec : scenario.workload->revocable_groups()) {
    AddRevocableGroup(scenario, spec, random);
  }
  for (uint32_t index = 0; index < scenario.tenants.size(); ++index) {
    Tenant& tenant = scenario.tenants[index];
    tenant.network_id = scenario.AllocateId();
    tenant.base_group = scenario.AllocateId();
    tenant.spare_group = scenario.AllocateId();
    AddClientGroup(scenario, index, random);
    AddServiceRules(scenario, tenant);
    const ObjectId client_group_id = scenario.address_groups[tenant.client_group].id;
    if (tenant.revocable_group != kNoIndex) {
      AddRangeRules(scenario, tenant, kFirstRevocablePort, kRevocableProbePort,
                    scenario.address_groups[tenant.revocable_group].id);
    }
    if (tenant.IsHostile()) AddRangeRules(scenario, tenant, kFloodPort, kFloodPort, client_group_id);
    if (scenario.workload->allow_opposite_direction()) {
      AddRangeRules(scenario, tenant, kFirstClientPort, UINT16_MAX, client_group_id);
    }
    AddFillerRules(scenario, tenant, random);
  }
}

}  // namespace epochwall::workload

#include "bench/workload/reference_policy.h"

#include <optional>

namespace epochwall::workload {

ReferencePolicy::ReferencePolicy(const Scenario& scenario) : scenario_(scenario) {
  for (const Tenant& tenant : scenario.tenants) {
    rules_[tenant.base_group] = tenant.rules;
    rules_[tenant.spare_group] = {};
  }
  for (const AddressGroup& group : scenario.address_groups) {
    members_[group.id].insert(group.prefixes.begin(), group.prefixes.end());
  }
  for (const Vm& vm : scenario.vms) ports_.push_back({.exists = vm.exists_initially});
}

void ReferencePolicy::Apply(const Change& change) {
  switch (change.kind) {
    case Change::Kind::kCreateRule:
      rules_.at(change.rule.security_group).push_back(change.rule);
      break;
    case Change::Kind::kDeleteRule:
      std::erase_if(rules_.at(change.rule.security_group), [&](const Rule& rule) { return rule.id == change.rule.id; });
      break;
    case Change::Kind::kAddAddress:
      members_.at(scenario_.address_groups[change.index].id).insert(change.prefix);
      break;
    case Change::Kind::kRemoveAddress:
      members_.at(scenario_.address_groups[change.index].id).erase(change.prefix);
      break;
    case Change::Kind::kAttachSpareGroup:
    case Change::Kind::kDetachSpareGroup:
      ports_[change.index].has_spare_group = change.kind == Change::Kind::kAttachSpareGroup;
      break;
    case Change::Kind::kCreatePort:
    case Change::Kind::kDeletePort:
      ports_[change.index].exists = change.kind == Change::Kind::kCreatePort;
      break;
    case Change::Kind::kMigratePort:
      std::swap(ports_[change.index], ports_[scenario_.vms[change.index].previous_vm]);
      break;
  }
}

bool ReferencePolicy::IsAllowed(const Bundle& bundle) const {
  return ports_[bundle.client_vm].exists && ports_[bundle.server_vm].exists &&
         scenario_.vms[bundle.client_vm].tenant == scenario_.vms[bundle.server_vm].tenant &&
         IsHalfAllowed(bundle, true) && IsHalfAllowed(bundle, false);
}

bool ReferencePolicy::IsHalfAllowed(const Bundle& bundle, bool is_egress) const {
  const uint32_t vm = is_egress ? bundle.client_vm : bundle.server_vm;
  const uint32_t remote_vm = is_egress ? bundle.server_vm : bundle.client_vm;
  const Tenant& tenant = scenario_.tenants[scenario_.vms[vm].tenant];
  const uint32_t port = bundle.pattern.server_port();

  // The smallest (priority, is_allow) decides, which puts deny before allow at equal priority.
  std::optional<std::pair<uint16_t, bool>> winner;
  if (is_egress) winner = {Rule().priority, true};
  for (const ObjectId group : {tenant.base_group, tenant.spare_group}) {
    if (group == tenant.spare_group && !ports_[vm].has_spare_group) continue;
    for (const Rule& rule : rules_.at(group)) {
      const bool matches =
          rule.is_egress == is_egress && (rule.protocol == 0 || rule.protocol == bundle.pattern.protocol()) &&
          (rule.min_port == 0 || (rule.min_port <= port && port <= rule.max_port)) && MatchesRemote(rule, remote_vm);
      const std::pair<uint16_t, bool> rank(rule.priority, !rule.is_deny);
      if (matches && (!winner || rank < *winner)) winner = rank;
    }
  }
  return winner && winner->second;
}

bool ReferencePolicy::MatchesRemote(const Rule& rule, uint32_t remote_vm) const {
  const Vm& remote = scenario_.vms[remote_vm];
  const Tenant& tenant = scenario_.tenants[remote.tenant];
  switch (rule.remote) {
    case Rule::Remote::kAny:
      return true;
    case Rule::Remote::kPrefix:
      return rule.remote_prefix.Contains(remote.address);
    case Rule::Remote::kSecurityGroup:
      return rule.remote_group == tenant.base_group ||
             (rule.remote_group == tenant.spare_group && ports_[remote_vm].has_spare_group);
    case Rule::Remote::kAddressGroup:
      break;
  }
  const absl::flat_hash_set<IpPrefix>& members = members_.at(rule.remote_group);
  for (int length = 0; length <= GetBitCount(remote.address.family); ++length) {
    if (members.contains(IpPrefix::FromAddress(remote.address, length))) return true;
  }
  return false;
}

}  // namespace epochwall::workload

#include "control/api/delta_builder.h"

#include "control/api/history/changes.h"
#include "control/api/placement/placement_writes.h"
#include "control/api/resources/cluster.h"
#include "control/api/resources/compiled_port.h"
#include "control/api/resources/link_settings.h"
#include "control/api/resources/logs.h"
#include "control/api/resources/public_addresses.h"
#include "control/api/resources/qos_bindings.h"
#include "control/api/resources/qos_rules.h"
#include "control/api/resources/quotas.h"
#include "control/api/store/cluster_version_row.h"
#include "control/api/store/member_page.h"

namespace epochwall::api {
namespace {

proto::Router CompileRouter(const Resource& resource) {
  proto::Router router;
  router.set_number(resource.number());
  const proto::RouterResource& settings = resource.router();
  for (const auto& interface : settings.interfaces()) {
    *(IsInterfaceUp(resource, interface) ? router.add_interfaces() : router.add_disabled_interfaces()) =
        interface.policy();
  }
  *router.mutable_routes() = settings.routes();
  for (const auto& each : settings.snat_addresses()) router.add_snat_addresses(each.address());
  for (const auto& each : settings.released_snat_addresses())
    router.add_released_snat_addresses(each.fixed_ip().address());
  return router;
}

// Those that switches have, by number.
std::map<uint64_t, const proto::Assignment*> CompileAssignments(const Resource& resource) {
  std::map<uint64_t, const proto::Assignment*> assignments;
  const auto add = [&](const proto::Assignment& assignment) {
    if (assignment.number() != 0) assignments[assignment.number()] = &assignment;
  };
  add(resource.floating_ip().association().assignment());
  add(resource.subnet().assignment());
  for (const auto& block : resource.port().snat_blocks()) add(block.assignment());
  return assignments;
}

std::map<uint64_t, std::string> CompilePublicPrefixes(const Resource& resource) {
  std::map<uint64_t, std::string> prefixes;
  if (resource.subnet().is_external()) prefixes[resource.number()] = resource.subnet().cidr();
  for (const proto::PublicPrefix& each : resource.subnet_pool().prefixes()) prefixes[each.number()] = each.prefix();
  return prefixes;
}

template <typename Message>
bool AreEqual(const Message& left, const Message& right) {
  return left.SerializeAsString() == right.SerializeAsString();
}

}  // namespace

DeltaBuilder::PendingScope& DeltaBuilder::GetScope(const Resource& resource) {
  if (resource.has_host() || resource.has_qos_policy()) return scopes_[{ScopeOrder::kCluster, 0}];
  if (resource.address_group().shared()) return scopes_[{ScopeOrder::kSharedGroup, resource.number()}];
  return scopes_[{ScopeOrder::kTenant, resource.project().number()}];
}

proto::Change& DeltaBuilder::AddChange(const Resource& resource, Phase phase) {
  return GetScope(resource).phases[phase].emplace_back();
}

void DeltaBuilder::Add(const proto::ResourceChange& change) {
  const Resource& subject = GetSubject(change);
  const bool is_new = !change.has_before();
  switch (subject.kind_case()) {
    case Resource::kProjectSettings:
      AddProject(change);
      break;
    case Resource::kAddressGroup:
      AddAddressGroup(change);
      break;
    case Resource::kPort:
      if (!change.has_after()) {
        AddChange(subject, kDeletions).set_delete_port(subject.number());
      } else if (proto::Port port = CompilePort(subject); is_new || !AreEqual(port, CompilePort(change.before()))) {
        *AddChange(subject, kPuts).mutable_put_port() = std::move(port);
      }
      break;
    case Resource::kRouter:
      if (!change.has_after()) {
        AddChange(subject, kDeletions).set_delete_router(subject.number());
      } else if (proto::Router router = CompileRouter(subject); !AreEqual(router, CompileRouter(change.before()))) {
        *AddChange(subject, kPuts).mutable_put_router() = std::move(router);
      }
      break;
    case Resource::kSubnet:
      if (proto::Subnet subnet = CompileSubnet(change.after()); !AreEqual(subnet, CompileSubnet(change.before()))) {
        if (subnet.number() == 0) {
          AddChange(subject, kDeletions).set_delete_subnet(subject.number());
        } else {
          *AddChange(subject, kPuts).mutable_put_subnet() = std::move(subnet);
        }
      }
      break;
    case Resource::kRule:
      if (!change.has_after()) AddChange(subject, kDeletions).set_delete_rule(subject.number());
      if (is_new) *AddChange(subject, kPuts).mutable_put_rule() = subject.rule().rule();
      break;
    case Resource::kNetwork:
      if (!HaveSameQosPolicy(change.before(), change.after())) {
        proto::NetworkQos& qos = *AddChange(subject, kPuts).mutable_put_network_qos();
        qos.set_network(subject.number());
        if (change.after().network().has_qos()) *qos.mutable_binding() = CompileQosBinding(subject);
      }
      break;
    case Resource::kLog:
      if (proto::FlowLog log = CompileLog(change.after()); !AreEqual(log, CompileLog(change.before()))) {
        if (log.number() == 0) {
          AddChange(subject, kDeletions).set_delete_flow_log(subject.number());
        } else {
          *AddChange(subject, kPuts).mutable_put_flow_log() = std::move(log);
        }
      }
      break;
    case Resource::kQosPolicy:
      if (!change.has_after()) {
        AddChange(subject, kDeletions).set_delete_qos_policy(subject.number());
      } else if (auto policy = CompileQosPolicy(subject); !AreEqual(policy, CompileQosPolicy(change.before()))) {
        *AddChange(subject, kPuts).mutable_put_qos_policy() = std::move(policy);
      }
      break;
    case Resource::kHost:
      if (!change.has_after()) {
        AddChange(subject, kDeletions).set_delete_host(subject.number());
      } else if (!AreEqual(subject.host(), change.before().host())) {
        *AddChange(subject, kPuts).mutable_put_host() = subject.host();
      }
      break;
    default:
      break;
  }
  AddAssignments(change);
  AddPublicPrefixes(change);
}

void DeltaBuilder::AddProject(const proto::ResourceChange& change) {
  if (!change.has_before() || !change.has_after()) GetScope(GetSubject(change)).is_removed = !change.has_after();
  const proto::SwitchQuota quota = CompileSwitchQuota(change.after());
  if (change.has_after() && !AreEqual(quota, CompileSwitchQuota(change.before()))) {
    *AddChange(change.after(), kPuts).mutable_put_quota() = quota;
  }
}

void DeltaBuilder::AddAssignments(const proto::ResourceChange& change) {
  const auto before = CompileAssignments(change.before());
  const auto after = CompileAssignments(change.after());
  for (const auto& [number, assignment] : before) {
    if (!after.contains(number)) AddChange(change.before(), kDeletions).set_delete_assignment(number);
  }
  for (const auto& [number, assignment] : after) {
    if (const auto found = before.find(number); found == before.end() || !AreEqual(*found->second, *assignment))
      *AddChange(change.after(), kPuts).mutable_put_assignment() = *assignment;
  }
}

void DeltaBuilder::AddPublicPrefixes(const proto::ResourceChange& change) {
  const auto before = CompilePublicPrefixes(change.before());
  const auto after = CompilePublicPrefixes(change.after());
  const auto add_change = [&](Phase phase) -> proto::Change& {
    return scopes_[{ScopeOrder::kCluster, 0}].phases[phase].emplace_back();
  };
  for (const auto& [number, prefix] : before) {
    if (!after.contains(number)) add_change(kDeletions).set_delete_public_prefix(number);
  }
  for (const auto& [number, prefix] : after) {
    if (before.contains(number)) continue;
    proto::PublicPrefix& added = *add_change(kPuts).mutable_put_public_prefix();
    added.set_number(number);
    added.set_prefix(prefix);
  }
}

void DeltaBuilder::AddAddressGroup(const proto::ResourceChange& change) {
  const Resource& group = GetSubject(change);
  if (!change.has_after()) {
    if (group.address_group().shared()) {
      scopes_[{ScopeOrder::kRemovedSharedGroup, group.number()}].is_removed = true;
    } else {
      AddChange(group, kDeleteGroups).set_delete_address_group(group.number());
    }
  } else if (!change.has_before() || !change.added_members().empty() || !change.removed_members().empty()) {
    proto::AddressGroupUpdate& update = *AddChange(group, kPutGroups).mutable_update_address_group();
    update.set_number(group.number());
    for (const IpPrefix& member : DecodePage(change.added_members())) update.add_added(member.Encode());
    for (const IpPrefix& member : DecodePage(change.removed_members())) update.add_removed(member.Encode());
  }
}

void DeltaBuilder::AddRelays(const proto::RelaySet& relays) {
  *scopes_[{ScopeOrder::kCluster, 0}].phases[kPuts].emplace_back().mutable_put_relay_set() = relays;
}

void DeltaBuilder::AddClusterVersion(uint32_t version) {
  if (version <= policy::kPreviousClusterVersion) return;  // Its nodes reject this kind of change.
  scopes_[{ScopeOrder::kCluster, 0}].phases[kPuts].emplace_back().set_put_cluster_version(version);
}

std::vector<proto::ScopeDelta> DeltaBuilder::Finish() {
  std::vector<proto::ScopeDelta> deltas;
  for (auto& [key, scope] : scopes_) {
    proto::ScopeDelta& delta = deltas.emplace_back();
    delta.set_scope(key.second);
    if (scope.is_removed) {
      delta.set_kind(proto::ScopeDelta::REMOVAL);
      continue;
    }
    for (std::vector<proto::Change>& phase : scope.phases) {
      for (proto::Change& change : phase) delta.mutable_changes()->Add(std::move(change));
    }
  }
  return deltas;
}

std::vector<proto::ScopeDelta> BuildSnapshots(const RowStore& store) {
  DeltaBuilder builder;
  store.VisitRowsFrom(MakeKey(RowType::kResource), [&](std::string_view key, std::string_view value) {
    if (GetRowType(key) != RowType::kResource) return false;
    proto::ResourceChange creation;
    *creation.mutable_after() = ParseRow<Resource>(value);
    if (creation.after().has_address_group()) {
      creation.set_added_members(EncodePage(store.ListMembers(creation.after().number())));
    }
    builder.Add(creation);
    return true;
  });
  if (const auto relays = FindRelays(store)) builder.AddRelays(*relays);
  builder.AddClusterVersion(ReadClusterVersion(store));
  std::vector<proto::ScopeDelta> snapshots = builder.Finish();
  if (snapshots.empty() || snapshots.front().scope() != 0) snapshots.emplace(snapshots.begin());
  for (proto::ScopeDelta& snapshot : snapshots) snapshot.set_kind(proto::ScopeDelta::SNAPSHOT);
  AppendPlacementSnapshots(store, snapshots);
  return snapshots;
}

}  // namespace epochwall::api

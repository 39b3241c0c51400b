#include "control/api/resources/subnet_pools.h"

#include <fmt/format.h>

#include "control/api/request/api_error.h"
#include "control/api/resources/external_networks.h"
#include "control/api/resources/public_addresses.h"
#include "control/api/resources/quarantine.h"
#include "control/api/resources/quotas.h"
#include "control/api/resources/rendering.h"
#include "control/api/resources/subnets.h"
#include "control/api/store/allocation_keys.h"
#include "control/api/store/cluster_version_row.h"

namespace epochwall::api {
namespace {

constexpr int kSubnetPrefixLength = 64;
constexpr size_t kMaxPrefixCount = 64;

IpPrefix GetPrefix(const proto::PublicPrefix& prefix) { return IpPrefix::Decode(prefix.prefix()).value(); }

std::optional<Resource> FindDefaultPool(const View& view) {
  for (const uint64_t number : view.List(Resource::kSubnetPool)) {
    if (Resource pool = view.GetStore().GetResource(number); pool.subnet_pool().is_default()) return pool;
  }
  return std::nullopt;
}

// As in Neutron, a pool only grows.
void SetPrefixes(Edit& edit, const json::array& values, Resource& resource) {
  auto& prefixes = *resource.mutable_subnet_pool()->mutable_prefixes();
  std::vector<IpPrefix> requested;
  for (const json::value& value : values) {
    const IpPrefix prefix = ReadPrefix("prefixes", value);
    if (prefix.address.family != IpFamily::kV6 || prefix.length > kSubnetPrefixLength || prefix.length < 3 ||
        prefix.address.high >> 61 != 1)
      ThrowInvalidValue("prefixes", value, "is not an IPv6 prefix in 2000::/3 that has room for a /64");
    if (std::ranges::any_of(requested, [&](const IpPrefix& other) { return DoOverlap(prefix, other); }))
      ThrowInvalidValue("prefixes", value, "overlaps another of the pool's");
    requested.push_back(prefix);
  }
  if (requested.empty()) ThrowInvalidValue("prefixes", values, "is empty");
  for (const proto::PublicPrefix& old_prefix : prefixes) {
    if (std::erase(requested, GetPrefix(old_prefix)) != 0) continue;
    throw ApiError(400, "IllegalSubnetPoolPrefixUpdate",
                   fmt::format("prefixes must keep {}.", GetPrefix(old_prefix).ToString()));
  }
  for (const IpPrefix& prefix : requested) {
    CheckPublicPrefix(edit, resource.number(), prefix);
    proto::PublicPrefix& added = *prefixes.Add();
    added.set_number(edit.AllocateNumber());
    added.set_prefix(prefix.Encode());
  }
}

void UpdateSubnetPool(Edit& edit, FieldReader& fields, Resource& resource) {
  if (const json::array* values = fields.TakeArray("prefixes", kMaxPrefixCount)) SetPrefixes(edit, *values, resource);
  for (const auto* field : {"default_prefixlen", "min_prefixlen", "max_prefixlen"})
    fields.TakeNullableInteger(field, kSubnetPrefixLength, kSubnetPrefixLength);
  fields.TakeNullableInteger("ip_version", 6, 6);
  for (const auto* field : {"address_scope_id", "default_quota"}) fields.TakeConstant(field, nullptr);
  fields.TakeConstant("shared", true);
  const std::optional<bool> is_default = fields.TakeBoolean("is_default");
  if (is_default == true && !resource.subnet_pool().is_default() && FindDefaultPool(edit))
    ThrowInvalidInput("is_default", "true", "is set on another subnet pool already");
  if (is_default) resource.mutable_subnet_pool()->set_is_default(*is_default);
}

void CreateSubnetPool(Edit& edit, FieldReader& fields, Resource& resource) {
  RequireFinishedUpgrade(edit, "A subnet pool");
  if (resource.project().number() != ToNumber(kOperatorTenant))
    ThrowInvalidInput("project_id", resource.project().id(), "is not the operator's, which has every subnet pool");
  for (const auto* field : {"prefixes", "shared"}) fields.TakeRequired(field);
  UpdateSubnetPool(edit, fields, resource);
}

void PrepareSubnetPoolDelete(Edit& edit, const Resource& pool) {
  edit.GetStore().Lock(kClusterLock);
  RefuseIfUsed(edit, pool, edit.GetIndex().FindFirst(Index::kReference, pool.number(), Resource::kSubnet));
}

void RenderSubnetPool(const Resource& resource, FieldWriter& fields) {
  json::array prefixes;
  for (const auto& prefix : resource.subnet_pool().prefixes()) prefixes.emplace_back(GetPrefix(prefix).ToString());
  fields.Set("prefixes", std::move(prefixes));
  // Neutron shows these as text.
  for (const auto* field : {"default_prefixlen", "min_prefixlen", "max_prefixlen"})
    fields.Set(field, std::to_string(kSubnetPrefixLength));
  fields.Set("ip_version", 6);
  for (const auto* field : {"address_scope_id", "default_quota"}) fields.Set(field, nullptr);
  fields.Set("shared", true);
  fields.Set("is_default", resource.subnet_pool().is_default());
}

std::optional<Resource> SelectPool(const View& view, FieldReader& fields) {
  const std::optional<std::string> pool_id = fields.TakeNonEmptyText("subnetpool_id");
  if (!fields.TakeBoolean("use_default_subnetpool").value_or(false))
    return pool_id ? std::optional(view.Get(Resource::kSubnetPool, *pool_id, "subnetpool_id")) : std::nullopt;
  if (pool_id) ThrowBadRequest("subnetpool_id and use_default_subnetpool exclude each other");
  std::optional<Resource> pool = FindDefaultPool(view);
  if (!pool) ThrowInvalidInput("use_default_subnetpool", "true", "finds no subnet pool with is_default");
  return pool;
}

IpPrefix ReadRequestedPrefix(const View& view, const json::value& value, const Resource& pool, uint64_t project) {
  // A project could otherwise put the whole pool into quarantine.
  view.RequireOperator("choose the cidr of a subnet from a subnet pool");
  const IpPrefix cidr = ReadPrefix("cidr", value);
  if (cidr.length != kSubnetPrefixLength ||
      std::ranges::none_of(pool.subnet_pool().prefixes(),
                           [&](const auto& prefix) { return DoOverlap(GetPrefix(prefix), cidr); }))
    ThrowInvalidValue("cidr", value, "is no /64 of the subnet pool");
  LockAddress(view.GetStore(), MakePrefixKey(cidr.address));
  if (view.GetIndex().FindAddressOwner(pool.number(), MakePrefixKey(cidr.address)) != 0)
    throw ApiError(409, "SubnetAllocationError", fmt::format("cidr {} is already allocated.", cidr.ToString()));
  RefuseIfQuarantined(view.GetStore(), MakePrefixKey(cidr.address), project, cidr.ToString());
  return cidr;
}

IpPrefix FindFreePrefix(const View& view, const Resource& pool, uint64_t project) {
  for (const bool awaits_other_writes : {false, true}) {
    if (awaits_other_writes) LockPool(view.GetStore(), pool.number(), /*is_exclusive=*/true);
    for (const proto::PublicPrefix& each : pool.subnet_pool().prefixes()) {
      const IpPrefix prefix = GetPrefix(each);
      const std::optional<IpAddress> key = FindUnquarantinedAddress(view, pool.number(), MakePrefixKey(prefix.address),
                                                                    MakePrefixKey(prefix.GetLastAddress()), project);
      if (key) return IpPrefix::FromAddress({IpFamily::kV6, key->low, 0}, kSubnetPrefixLength);
    }
  }
  throw ApiError(409, "SubnetAllocationError", fmt::format("Subnet pool {} has no free /64.", pool.id()));
}

}  // namespace

std::optional<IpPrefix> AllocateRoutedPrefix(const View& view, FieldReader& fields, Resource& subnet) {
  const std::optional<Resource> pool = SelectPool(view, fields);
  if (!pool) return std::nullopt;
  fields.TakeNullableInteger("prefixlen", kSubnetPrefixLength, kSubnetPrefixLength);
  const uint64_t project = subnet.project().number();
  CheckQuota(view, project, kPublicAddressQuota, view.GetIndex().CountPublicAddresses(project) + 1);
  RefuseAllocationAfterRestore(view.GetStore());
  *subnet.mutable_subnet()->mutable_pool() = MakeReference(*pool);
  const json::value* const cidr = fields.TakeUnlessNull("cidr");
  const IpPrefix prefix =
      cidr != nullptr ? ReadRequestedPrefix(view, *cidr, *pool, project) : FindFreePrefix(view, *pool, project);
  LockPool(view.GetStore(), pool->number(), /*is_exclusive=*/false);
  return prefix;
}

bool UpdateRoutedPrefix(Edit& edit, const std::vector<Resource>& routers, Resource& subnet) {
  if (!subnet.subnet().has_pool()) return false;
  proto::Assignment& assignment = *subnet.mutable_subnet()->mutable_assignment();
  assignment.set_network(subnet.subnet().network().number());
  assignment.set_private_address(GetCidr(subnet).address.Encode());
  assignment.set_public_address(assignment.private_address());
  const bool is_routed = std::ranges::any_of(routers, [&](const Resource& router) {
    const auto* const interface = FindSubnetInterface(router, subnet.id());
    return interface != nullptr && IsInterfaceUp(router, *interface);
  });
  return SetAssignmentActive(edit, subnet.project().number(), is_routed, assignment);
}

void ReleaseRoutedPrefix(Edit& edit, const Resource& subnet) {
  if (!subnet.subnet().has_pool()) return;
  edit.GetStore().GetResource(subnet.subnet().pool().number());  // Shares kAddressPoolLock.
  StartQuarantine(edit, MakePrefixKey(GetCidr(subnet).address), subnet.project().number());
}

constinit const ResourceType kSubnetPoolType = {
    .names = GetNames(Resource::kSubnetPool),
    .create = CreateSubnetPool,
    .update = UpdateSubnetPool,
    .prepare_delete = PrepareSubnetPoolDelete,
    .render = RenderSubnetPool,
};

}  // namespace epochwall::api

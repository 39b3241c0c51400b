#include "control/api/resources/external_networks.h"

#include <fmt/format.h>

#include "control/api/request/api_error.h"
#include "control/api/resources/snat_addresses.h"
#include "control/api/resources/subnets.h"
#include "control/api/store/cluster_version_row.h"

namespace epochwall::api {
namespace {

// Every project's list of networks reads all of them.
constexpr size_t kMaxExternalNetworkCount = 64;

std::vector<uint64_t> ListSubnets(const View& view, uint64_t network) {
  return view.GetIndex().List(Index::kReference, network, Resource::kSubnet);
}

}  // namespace

void ReadExternalFlag(Edit& edit, FieldReader& fields, Resource& network) {
  const std::optional<bool> is_external = fields.TakeBoolean("router:external");
  if (!is_external || *is_external == network.network().is_external()) return;
  edit.RequireOperator("change router:external");
  RequireFinishedUpgrade(edit, "An external network");
  RefuseIfUsed(edit, network, edit.GetIndex().FindFirst(Index::kReference, network.number(), Resource::kPort));
  RefuseIfExternalUsed(edit, network);
  network.mutable_network()->set_is_external(*is_external);
  edit.GetStore().Lock(kClusterLock);  // Excludes another write that adds an external network.
  if (*is_external && edit.ListExternalNetworks().size() >= kMaxExternalNetworkCount) {
    throw ApiError(409, "OverQuota", fmt::format("There are at most {} external networks.", kMaxExternalNetworkCount));
  }
  for (const uint64_t number : ListSubnets(edit, network.number())) {
    Resource subnet = edit.GetStore().GetResource(number);
    if (*is_external) CheckPublicPrefix(edit, network.number(), GetCidr(subnet));
    subnet.mutable_subnet()->set_is_external(*is_external);
    edit.Put(subnet);
  }
}

void RefuseIfExternalUsed(const View& view, const Resource& network) {
  for (const ResourceKind kind : {Resource::kRouter, Resource::kFloatingIp})
    RefuseIfUsed(view, network, view.GetIndex().FindFirst(Index::kReference, network.number(), kind));
}

void CheckPublicPrefix(const View& view, uint64_t owner, const IpPrefix& cidr) {
  view.GetStore().Lock(kClusterLock);
  for (const uint64_t number : view.List(Resource::kSubnetPool)) {
    const Resource pool = view.GetStore().GetResource(number);
    for (const proto::PublicPrefix& prefix : pool.subnet_pool().prefixes()) {
      if (number != owner && DoOverlap(cidr, IpPrefix::Decode(prefix.prefix()).value()))
        ThrowInvalidInput("cidr", cidr.ToString(), "overlaps subnet pool " + pool.id());
    }
  }
  for (const uint64_t other_network : view.ListExternalNetworks()) {
    if (other_network == owner) continue;
    for (const uint64_t number : ListSubnets(view, other_network)) {
      const Resource subnet = view.GetStore().GetResource(number);
      if (DoOverlap(cidr, GetCidr(subnet)))
        ThrowInvalidInput("cidr", cidr.ToString(), "overlaps a subnet of another external network, " + subnet.id());
    }
  }
}

Resource GetExternalNetwork(const View& view, std::string_view id, std::string_view field) {
  Resource network = view.Get(Resource::kNetwork, id, field);
  if (!network.network().is_external()) ThrowInvalidInput(field, id, "is not an external network");
  RefuseIfPartlyDeleted(network);
  return network;
}

void ReadGatewayInfo(Edit& edit, FieldReader& fields, Resource& router) {
  const json::value* const info = fields.Take("external_gateway_info");
  if (info == nullptr) return;
  const uint64_t old_network = router.router().external_network().number();
  if (info->is_null() || *info == json::object()) {
    ReleaseSnatAddresses(old_network, router);
    router.mutable_router()->clear_external_network();
    return router.mutable_router()->clear_enable_snat();
  }
  FieldReader gateway("external_gateway_info", *info);
  constexpr std::string_view kField = "external_gateway_info.network_id";
  *router.mutable_router()->mutable_external_network() =
      MakeReference(GetExternalNetwork(edit, ReadText(kField, gateway.TakeRequired("network_id")), kField));
  ReadSnatSettings(edit, gateway, old_network, router);
  gateway.Finish();
}

json::value RenderGatewayInfo(const proto::RouterResource& router) {
  if (!router.has_external_network()) return nullptr;
  json::object gateway{{"network_id", router.external_network().id()}};
  RenderSnatSettings(router, gateway);
  return gateway;
}

}  // namespace epochwall::api

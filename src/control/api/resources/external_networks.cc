#include "control/api/resources/external_networks.h"

#include <fmt/format.h>

#include "control/api/request/api_error.h"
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

void ReadExternalFlag(const Edit& edit, FieldReader& fields, Resource& network) {
  if (!edit.GetCaller().may_use_gateways) return fields.TakeConstant("router:external", false);
  const std::optional<bool> is_external = fields.TakeBoolean("router:external");
  if (!is_external || *is_external == network.network().is_external()) return;
  edit.RequireOperator("change router:external");
  RequireFinishedUpgrade(edit, "An external network");
  RefuseIfUsed(edit, network, edit.GetIndex().FindFirst(Index::kReference, network.number(), Resource::kPort));
  RefuseIfExternalUsed(edit, network);
  network.mutable_network()->set_is_external(*is_external);
  if (!*is_external) return;
  edit.GetStore().Lock(kClusterLock);  // Excludes another write that adds an external network.
  if (edit.ListExternalNetworks().size() >= kMaxExternalNetworkCount) {
    throw ApiError(409, "OverQuota", fmt::format("There are at most {} external networks.", kMaxExternalNetworkCount));
  }
  for (const uint64_t subnet : ListSubnets(edit, network.number()))
    CheckPublicPrefix(edit, network.number(), GetCidr(edit.GetStore().GetResource(subnet)));
}

void RefuseIfExternalUsed(const View& view, const Resource& network) {
  for (const ResourceKind kind : {Resource::kRouter, Resource::kFloatingIp})
    RefuseIfUsed(view, network, view.GetIndex().FindFirst(Index::kReference, network.number(), kind));
}

void CheckPublicPrefix(const View& view, uint64_t network, const IpPrefix& cidr) {
  view.GetStore().Lock(kClusterLock);
  for (const uint64_t other_network : view.ListExternalNetworks()) {
    if (other_network == network) continue;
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

void ReadGatewayInfo(const View& view, FieldReader& fields, proto::RouterResource& router) {
  const json::value* const info = fields.Take("external_gateway_info");
  if (info == nullptr) return;
  router.clear_external_network();
  if (info->is_null() || *info == json::object()) return;
  FieldReader gateway("external_gateway_info", *info);
  constexpr std::string_view kField = "external_gateway_info.network_id";
  *router.mutable_external_network() =
      MakeReference(GetExternalNetwork(view, ReadText(kField, gateway.TakeRequired("network_id")), kField));
  // Only SNAT would need an address of the router's own.
  gateway.TakeConstant("enable_snat", false);
  gateway.TakeConstant("external_fixed_ips", json::array());
  gateway.Finish();
}

json::value RenderGatewayInfo(const proto::RouterResource& router) {
  if (!router.has_external_network()) return nullptr;
  return json::object{
      {"network_id", router.external_network().id()}, {"enable_snat", false}, {"external_fixed_ips", json::array()}};
}

}  // namespace epochwall::api

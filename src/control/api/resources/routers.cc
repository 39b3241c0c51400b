#include "control/api/resources/routers.h"

#include <fmt/format.h>

#include <set>

#include "control/api/request/api_error.h"
#include "control/api/request/operation_result.h"
#include "control/api/resources/assignment_updates.h"
#include "control/api/resources/external_networks.h"
#include "control/api/resources/rendering.h"
#include "control/api/resources/router_interfaces.h"
#include "control/api/resources/snat_addresses.h"
#include "control/api/store/cluster_version_row.h"

namespace epochwall::api {
namespace {

// A routed connection's verdict may read all of them.
constexpr size_t kMaxRouteCount = 1'000;

using RouteSet = std::set<std::pair<IpPrefix, IpAddress>>;

RouteSet DecodeRoutes(const proto::RouterResource& router) {
  RouteSet routes;
  for (const proto::Router::Route& route : router.routes()) {
    routes.emplace(IpPrefix::Decode(route.destination()).value(), IpAddress::Decode(route.next_hop()).value());
  }
  return routes;
}

RouteSet ReadRoutes(const json::value& values) {
  RouteSet routes;
  if (values.is_null()) return routes;
  for (const json::value& value : ReadArray("routes", values, kMaxRouteCount)) {
    FieldReader fields("routes", value);
    const IpPrefix destination = ReadPrefix("routes.destination", fields.TakeRequired("destination"));
    const IpAddress next_hop = ReadAddress("routes.nexthop", fields.TakeRequired("nexthop"));
    fields.Finish();
    if (destination.address.family != next_hop.family) ThrowInvalidValue("routes", value, "mixes IP versions");
    if (!routes.emplace(destination, next_hop).second) ThrowInvalidValue("routes", value, "is repeated");
  }
  return routes;
}

void SetRoutes(const RouteSet& routes, proto::RouterResource& router) {
  if (routes.size() > kMaxRouteCount) {
    throw ApiError(400, "RoutesExhausted", fmt::format("A router has at most {} routes.", kMaxRouteCount));
  }
  router.clear_routes();
  for (const auto& [destination, next_hop] : routes) {
    if (!IsValidNextHop(router, next_hop)) {
      throw ApiError(400, "InvalidRoutes",
                     fmt::format("routes: nexthop {} {}.", next_hop.ToString(),
                                 FindInterface(router, next_hop) ? "is the router's own address"
                                                                 : "is in no subnet of the router"));
    }
    proto::Router::Route& route = *router.add_routes();
    route.set_destination(destination.Encode());
    route.set_next_hop(next_hop.Encode());
  }
}

void UpdateRouter(Edit& edit, FieldReader& fields, Resource& resource) {
  proto::RouterResource& router = *resource.mutable_router();
  // Neutron's defaults, which clients send. They select among its agents, so they mean nothing here.
  for (const auto* field : {"ha", "distributed"}) fields.TakeConstant(field, false);
  if (const auto is_up = fields.TakeBoolean("admin_state_up")) router.set_admin_state_down(!*is_up);
  // Terraform's provider 1.x sends null with each update that leaves the routes alone, and [] to remove the last one.
  const bool ignores_null = edit.GetCaller().client == proto::GOPHERCLOUD;
  if (const json::value* routes = ignores_null ? fields.TakeUnlessNull("routes") : fields.Take("routes"))
    SetRoutes(ReadRoutes(*routes), router);
  const Resource old_router = edit.GetStore().FindResource(resource.number()).value_or(Resource());
  ReadGatewayInfo(edit, fields, resource);
  UpdateAssignmentsOfRouter(edit, old_router, resource);
}

void CreateRouter(Edit& edit, FieldReader& fields, Resource& resource) {
  RequireFinishedUpgrade(edit, "A router");
  fields.TakeConstant("availability_zone_hints", json::array());
  UpdateRouter(edit, fields, resource);
}

void PrepareRouterDelete(Edit& edit, const Resource& resource) {
  RefuseIfUsed(edit, resource, edit.GetIndex().FindFirst(Index::kReference, resource.number(), Resource::kPort));
  ReleaseAssignmentsOfRouter(edit, resource);
}

void RenderRouter(const Resource& resource, FieldWriter& fields) {
  json::array routes;
  for (const auto& [destination, next_hop] : DecodeRoutes(resource.router())) {
    routes.push_back(json::object{{"destination", destination.ToString()}, {"nexthop", next_hop.ToString()}});
  }
  fields.Set("admin_state_up", !resource.router().admin_state_down());
  fields.Set("status", "ACTIVE");
  fields.Set("routes", std::move(routes));
  fields.Set("external_gateway_info", RenderGatewayInfo(resource.router()));
  if (json::array addresses = RenderAdditionalSnatAddresses(resource.router()); !addresses.empty())
    fields.Set("additional_snat_addresses", std::move(addresses));
}

// Adding a route that exists, or removing one that does not, is no error, so concurrent clients need no lock.
proto::OperationResult ChangeRoutes(Edit& edit, const Call& call, bool are_added, Resource router) {
  FieldReader fields("router", call.GetBodyField("router"));
  RouteSet changed = ReadRoutes(fields.TakeRequired("routes"));
  fields.Finish();
  RouteSet routes = DecodeRoutes(router.router());
  std::erase_if(routes, [&](const auto& route) { return changed.contains(route); });
  if (are_added) routes.merge(changed);
  SetRoutes(routes, *router.mutable_router());
  edit.Put(router);
  return MakeResult(200, std::move(router));
}

}  // namespace

proto::OperationResult ExecuteRouterAction(Edit& edit, const Call& call, Resource router) {
  if (call.method != "PUT") call.ThrowUnsupportedMethod();
  const std::string& action = call.segments.back();
  if (action == "add_router_interface") return AddRouterInterface(edit, *call.body, router);
  if (action == "remove_router_interface") return RemoveRouterInterface(edit, *call.body, router);
  if (action == "add_extraroutes") return ChangeRoutes(edit, call, true, std::move(router));
  if (action == "remove_extraroutes") return ChangeRoutes(edit, call, false, std::move(router));
  call.ThrowUnknownPath();
}

constinit const ResourceType kRouterType = {
    .names = GetNames(Resource::kRouter),
    .create = CreateRouter,
    .update = UpdateRouter,
    .prepare_delete = PrepareRouterDelete,
    .render = RenderRouter,
};

}  // namespace epochwall::api

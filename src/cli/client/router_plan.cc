#include "cli/client/router_plan.h"

#include <fmt/format.h>

namespace epochwall::client {
namespace {

json::object RenderRoutes(const RouterSpec& router) {
  json::array routes;
  for (const auto& [destination, next_hop] : router.routes)
    routes.push_back(json::object{{"destination", destination.ToString()}, {"nexthop", next_hop.ToString()}});
  json::object fields;
  fields["routes"] = std::move(routes);
  return fields;
}

// Null if there is none. A router that is named like an ID does not hide the router that has it.
const RouterSpec* FindRouter(const std::vector<RouterSpec>& routers, const RouterSpec& declared) {
  if (const auto found = std::ranges::find(routers, declared.name, &RouterSpec::origin); found != routers.end())
    return &*found;
  const auto count = std::ranges::count(routers, declared.name, &RouterSpec::name);
  if (count > 1) FailAt(declared.origin, fmt::format("{} routers are named '{}'; use an ID", count, declared.name));
  return count == 0 ? nullptr : &*std::ranges::find(routers, declared.name, &RouterSpec::name);
}

bool HasRouterExtension(ApiClient& client) {
  const json::value body = client.Get("/v2.0/extensions");
  return std::ranges::any_of(body.at("extensions").as_array(),
                             [](const json::value& extension) { return extension.at("alias") == "router"; });
}

}  // namespace

RouterSpec ParseRouter(const json::value& fields) {
  RouterSpec router{GetText(fields, "name"), GetText(fields, "id")};
  router.revision_number = fields.at("revision_number").to_number<uint64_t>();
  for (const json::value& route : fields.at("routes").as_array())
    router.routes.emplace(IpPrefix::Parse(GetText(route, "destination")).value(),
                          IpAddress::Parse(GetText(route, "nexthop")).value());
  return router;
}

std::vector<RouterSpec> FetchRouters(ApiClient& client) {
  // During an upgrade, the active controller may be of release 0.3.0, which has no routers.
  if (!HasRouterExtension(client)) return {};
  std::vector<RouterSpec> routers;
  for (const json::value& fields : client.ListUnfiltered(kRouters, {{"project_id", client.GetProjectId()}})) {
    routers.push_back(ParseRouter(fields));
  }
  return routers;
}

void AssignRouterKeys(std::vector<RouterSpec>& routers) {
  std::map<std::string, int> key_counts = {{"", 1}};
  for (const RouterSpec& router : routers) {
    ++key_counts[router.name];
    ++key_counts[router.origin];
  }
  for (RouterSpec& router : routers) {
    if (key_counts[router.name] != 1) router.name = router.origin;
  }
}

void PlanRouters(const std::vector<RouterSpec>& declared, const std::vector<RouterSpec>& current, Plan& plan) {
  std::set<const RouterSpec*> matched_routers;
  for (const RouterSpec& router : declared) {
    const RouterSpec* const old_router = FindRouter(current, router);
    if (old_router == nullptr) {
      FailAt(router.origin,
             fmt::format("router '{}' does not exist; create it and attach its subnets first", router.name));
    }
    if (!matched_routers.insert(old_router).second)
      FailAt(router.origin, "is declared twice, by its name and by its ID");
    if (router.routes == old_router->routes) continue;
    const json::object fields = RenderRoutes(router);
    plan.changes.push_back(
        MakeChange("update", kRouters, old_router->origin, old_router->name, RenderRoutes(*old_router), fields));
    plan.AddOperation("PUT", JoinPath(kRouters.path, old_router->origin), {{kRouters.singular, fields}}, router.origin);
    plan.operations.back().as_object()["if_match"] = fmt::format("revision_number={}", old_router->revision_number);
  }
}

}  // namespace epochwall::client

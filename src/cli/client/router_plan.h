// The routers of a policy file: `export` reads their routes, and `apply` replaces them.
#pragma once

#include "cli/client/plan.h"

namespace epochwall::client {

// From the API's form. `origin` is the ID.
RouterSpec ParseRouter(const json::value& fields);
std::vector<RouterSpec> FetchRouters(ApiClient& client);
// Replaces each name that would not identify its router by the ID.
void AssignRouterKeys(std::vector<RouterSpec>& routers);
// Each change is conditional on the router's revision. Throws CommandError if a router does not exist.
void PlanRouters(const std::vector<RouterSpec>& declared, const std::vector<RouterSpec>& current, Plan& plan);

}  // namespace epochwall::client

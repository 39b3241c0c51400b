// Creates a scenario's initial policy through the API, and removes a scenario's policy. Both throw CommandError.
#pragma once

#include "bench/runner/deployment.h"
#include "bench/workload/reference_policy.h"

namespace epochwall::bench {

// Fills in the projects and port numbers of `deployment`, and returns once the hosts enforce the policy.
void CreatePolicy(ApiClient& api, Deployment& deployment);
void DeletePolicy(ApiClient& api, const Deployment& deployment, const workload::ReferencePolicy& final_policy);

}  // namespace epochwall::bench

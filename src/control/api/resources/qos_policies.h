// /v2.0/qos/policies. Only the operator writes them, as in Neutron's default policy.
#pragma once

#include "control/api/resources/resource_type.h"

namespace epochwall::api {

extern const ResourceType kQosPolicyType;

// The policy that new networks of `project` get.
std::optional<Resource> FindDefaultQosPolicy(const View& view, uint64_t project);
// Returns a port or a network of another project that has chosen `policy` because it is shared, or 0.
uint64_t FindForeignQosUser(const View& view, const Resource& policy);
// Returns a port or a network that has the policy with `number`, or 0.
uint64_t FindQosUser(const View& view, uint64_t number);

}  // namespace epochwall::api

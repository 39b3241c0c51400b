// /v2.0/security-group-rules.
#pragma once

#include "control/api/resources/resource_type.h"
#include "control/api/store/resource_index.h"

namespace epochwall::api {

extern const ResourceType kRuleType;

// Makes `resource` a rule of `group` with the default fields: it allows all IPv4 ingress.
void InitializeRule(const Resource& group, Resource& resource);

}  // namespace epochwall::api

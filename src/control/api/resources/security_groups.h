// /v2.0/security-groups.
#pragma once

#include "control/api/resources/resource_type.h"
#include "control/api/store/edit.h"

namespace epochwall::api {

extern const ResourceType kSecurityGroupType;

// Returns the project's group `default`, which it creates if the project has none.
Resource EnsureDefaultSecurityGroup(Edit& edit, const proto::Reference& project);

}  // namespace epochwall::api

// Finds a kind's type, for callers that handle every kind. No file that defines a type, or that one uses, includes
// this.
#pragma once

#include <string_view>

#include "control/api/resources/resource_type.h"

namespace epochwall::api {

const ResourceType& GetResourceType(ResourceKind kind);
// Returns null if `path` is not a collection under /v2.0.
const ResourceType* FindNeutronType(std::string_view path);

}  // namespace epochwall::api

// Show and list, with Neutron's sorting and pagination.
#pragma once

#include <string>

#include "control/api/request/call.h"
#include "control/api/resources/resource_type.h"

namespace epochwall::api {

// The third segment of the path is the ID.
std::string ShowResource(const View& view, const ResourceType& type, const Call& call);
std::string ListResources(const View& view, const ResourceType& type, const Call& call);

}  // namespace epochwall::api

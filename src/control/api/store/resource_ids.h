// The syntax of IDs. Tenants choose names freely, so an argument that may be either is never matched as a name if it
// has the syntax of an ID: otherwise a tenant could stand in for another's missing resource.
#pragma once

#include <string_view>

namespace epochwall::api {

// The syntax of every ID but a project's and a host's.
bool IsUuid(std::string_view text);
bool IsProjectId(std::string_view text);

}  // namespace epochwall::api

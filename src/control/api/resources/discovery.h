// What clients ask before anything else: API versions, resources and extensions.
#pragma once

#include <string>

#include "control/api/request/call.h"

namespace epochwall::api {

std::string ListVersions(const Call& call);
std::string ListCollections(const Call& call);
// /v2.0/extensions and /v2.0/extensions/ALIAS.
std::string ReadExtensions(const Call& call);

}  // namespace epochwall::api

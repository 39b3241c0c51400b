// /v2.0/networks.
#pragma once

#include "control/api/request/call.h"
#include "control/api/resources/resource_type.h"

namespace epochwall::api {

extern const ResourceType kNetworkType;

// True if `call` continues an unfinished change of admin_state_up, and only its own steps have advanced `resource`
// since `revision`.
bool IsRevisionBeforeTransition(const RowStore& store, const Call& call, const Resource& resource, uint64_t revision);

}  // namespace epochwall::api

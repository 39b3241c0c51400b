// /v2.0/networks.
#pragma once

#include "control/api/resources/resource_type.h"

namespace epochwall::api {

extern const ResourceType kNetworkType;

// True if only the steps of an unfinished change of admin_state_up have advanced `resource` since `revision`.
bool IsRevisionBeforeTransition(const RowStore& store, const Resource& resource, uint64_t revision);

}  // namespace epochwall::api

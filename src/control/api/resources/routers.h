// /v2.0/routers, with their extra routes.
#pragma once

#include "control/api/request/call.h"
#include "control/api/resources/resource_type.h"

namespace epochwall::api {

extern const ResourceType kRouterType;

// PUT /v2.0/routers/ID/ACTION. Stores `router`.
proto::OperationResult ExecuteRouterAction(Edit& edit, const Call& call, Resource router);

}  // namespace epochwall::api

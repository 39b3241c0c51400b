// The writes under /v2.0, and what those of /v1 share with them.
#pragma once

#include "control/api/request/call.h"
#include "control/api/resources/resource_type.h"

namespace epochwall::api {

// Checks the quota, and stores the result.
Resource CreateResource(Edit& edit, const ResourceType& type, FieldReader& fields);
// The second segment of the path names `type`.
proto::OperationResult WriteResources(Edit& edit, const ResourceType& type, const Call& call);

// Calls `create` for the body's `{"SINGULAR": {...}}` or for each item of its `{"PLURAL": [...]}`.
proto::OperationResult CreateEach(Edit& edit, const ResourceType& type, const Call& call,
                                  absl::FunctionRef<Resource(FieldReader&)> create);

}  // namespace epochwall::api

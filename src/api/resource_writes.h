// The writes under /v2.0, and what those of /v1 share with them.
#pragma once

#include "api/call.h"
#include "api/resource_type.h"

namespace epochwall::api {

proto::OperationResult ExecuteNeutronWrite(Edit& edit, const Call& call);

// Calls `create` for the body's `{"SINGULAR": {...}}` or for each item of its `{"PLURAL": [...]}`.
proto::OperationResult CreateEach(Edit& edit, const ResourceType& type, const Call& call,
                                  absl::FunctionRef<Resource(FieldReader&)> create);
proto::OperationResult MakeResult(int status);
proto::OperationResult MakeResult(int status, Resource resource);
proto::OperationResult MakeResult(int status, const json::object& body);

}  // namespace epochwall::api

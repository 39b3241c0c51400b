// POST /v1/rollback: restores a project's security groups, rules, address groups, logs and port memberships to an
// earlier epoch. Restored resources keep their IDs and numbers. Networks, subnets and ports themselves stay as they
// are.
#pragma once

#include "control/api/request/call.h"
#include "control/api/store/edit.h"

namespace epochwall::api {

proto::OperationResult ExecuteRollback(Edit& edit, const Call& call);
// Throws a 409 that names `resource`.
[[noreturn]] void ThrowRollbackConflict(const Resource& resource, const std::string& problem);

}  // namespace epochwall::api

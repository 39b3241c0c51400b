// A transaction's `if_unchanged`, with which a client commits a plan only if the groups that it read are still current.
#pragma once

#include "control/api/request/field_reader.h"
#include "control/api/store/edit.h"

namespace epochwall::api {

// Throws a 412 if a group that `precondition` selects was created, changed or deleted after its epoch, or if a restore
// has ended its generation.
void CheckPrecondition(const Edit& edit, const json::value& precondition);

}  // namespace epochwall::api

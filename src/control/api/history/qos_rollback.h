// The part of a rollback that concerns QoS. It changes only what its caller could change directly: a project's own
// choices of a policy and, for the operator, also the project's policies and the imposed ones.
#pragma once

#include "control/api/store/edit.h"

namespace epochwall::api {

// Gives a port or a network its former policy. Returns false if there is nothing that the caller may revert.
bool RevertQosBinding(Edit& edit, const proto::ResourceChange& change);
// For each reverted change, once all are reverted. Throws a 409.
void CheckQosConsistency(const View& view, const proto::ResourceChange& change);

}  // namespace epochwall::api

// A rollback creates and deletes no router, subnet or network, but it restores how those that still exist were joined.
#pragma once

#include "control/api/history/history.h"
#include "control/api/store/edit.h"

namespace epochwall::api {

// Restores the interfaces and the routes. Returns the changes that it has reverted.
std::vector<const proto::ResourceChange*> RevertRouterChanges(Edit& edit, const NetChanges& changes);

}  // namespace epochwall::api

// The IDs of deleted shared address groups. Every project has seen them, and one that took such an ID would keep the
// operator from rolling the deletion back.
#pragma once

#include "control/api/store/edit.h"

namespace epochwall::api {

// Call this for each address group that `edit` deletes.
void ReserveIdIfShared(Edit& edit, const Resource& resource);
// True while the operator's history may still restore a resource with this ID.
bool IsIdReserved(const RowStore& store, ResourceKind kind, const std::string& id);

}  // namespace epochwall::api

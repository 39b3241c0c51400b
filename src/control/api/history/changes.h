// From the rows that an edit changed to the resources that it changed. Deltas and history both follow from these, so
// no handler can forget either, and steps of a transaction that cancel out leave nothing.
#pragma once

#include <vector>

#include "control/api/store/row_store.h"

namespace epochwall::api {

// `settled` comes from Edit::FinalizeChanges(). The result is ordered by number.
std::vector<proto::ResourceChange> ListResourceChanges(const RowStore& store, const UndoLog& settled);

// Returns the state after the change or, for a deletion, before it.
inline const Resource& GetSubject(const proto::ResourceChange& change) {
  return change.has_after() ? change.after() : change.before();
}

// False if only the revision, or a copy of another resource's state, changed.
bool IsSubstantive(const proto::ResourceChange& change);

}  // namespace epochwall::api

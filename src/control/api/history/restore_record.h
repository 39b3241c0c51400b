// What restores from a backup have done to the history.
#pragma once

#include "control/api/store/row_store.h"

namespace epochwall::api {

// Throws a 410, naming `field`, if a restore has discarded `epoch`.
void RefuseDiscardedEpoch(const RowStore& store, std::string_view field, Epoch epoch);
// Restores before version 0.3.0 recorded nothing. Throws a 410 if one ended the generation of `epoch`, and no project's
// history shows that the backup had reached `epoch`. Leaves epochs below the history floor of `project` to the caller.
void RefuseUnrecordedEpoch(const RowStore& store, uint64_t project, std::string_view field, Epoch epoch, Epoch head);

}  // namespace epochwall::api

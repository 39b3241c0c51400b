// What restores from a backup have done to the history.
#pragma once

#include "control/api/store/row_store.h"

namespace epochwall::api {

proto::RestoreRecord ReadRestoreRecord(const RowStore& store);
// Throws a 410, naming `field`, if a restore has discarded `epoch`.
void RefuseDiscardedEpoch(const RowStore& store, std::string_view field, Epoch epoch);

}  // namespace epochwall::api

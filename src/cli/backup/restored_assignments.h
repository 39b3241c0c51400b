// A backup may give a public address to a project that has released it since, and show as free one that another uses.
#pragma once

#include "cli/backup/restored_catalog.h"

namespace epochwall::backup {

// Withdraws each assignment of `catalog` that the live fleet does not have, and starts the quarantines that end that.
// It keeps none unless `is_fleet_current`, that is, known to be the last state of the backup's cluster. `epoch` is the
// restore's.
void QuarantineAssignments(const LiveCluster& live, bool is_fleet_current, Epoch epoch, api::Catalog& catalog,
                           Notes& notes);

}  // namespace epochwall::backup

// Placements after a restore from a backup. They describe the switches' memory, which a restore does not take back.
#pragma once

#include "control/api/store/edit.h"

namespace epochwall::api {

// `edit` is settled and has the restore's epoch. `live` is the catalog that the restore replaces, whose placements are
// kept. If it is null, no replica can be trusted, so every listing starts again. Each port then also gets a new
// binding, unless `keeps_saved_bindings`: a switch that missed a port's migration still has stale entries under the
// backup's.
void RestorePlacements(Edit& edit, const RowStore* live, bool keeps_saved_bindings);

}  // namespace epochwall::api

// Placements after a restore from a backup. They describe the switches' memory, which a restore does not take back.
#pragma once

#include "control/api/store/edit.h"

namespace epochwall::api {

// `edit` is settled and has the restore's epoch. `live` is the catalog that the restore replaces, whose placements are
// kept. If it is null, no replica can be trusted, so every listing starts again.
void RestorePlacements(Edit& edit, const RowStore* live);

}  // namespace epochwall::api

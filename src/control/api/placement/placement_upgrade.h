// Takes a catalog of format version 1, which has no placements, to the current version.
#pragma once

#include "control/api/store/edit.h"

namespace epochwall::api {

bool NeedsPlacementUpgrade(const RowStore& store);
// Writes the records of a bounded number of ports. The progress is in the counter row, so another controller resumes.
void ContinuePlacementUpgrade(Edit& edit);

}  // namespace epochwall::api

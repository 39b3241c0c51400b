// The idempotency keys of the writes that a restore does not undo. A retry that ran again could revert a later
// migration, or delete newer connections.
#pragma once

#include "control/api/catalog.h"

namespace epochwall::backup {

// Copies the keys of such writes after `backup_epoch`, for the projects that `restored` has under the same number.
void CopyKeysOfKeptWrites(const api::Catalog& live, Epoch backup_epoch, api::Catalog& restored);

}  // namespace epochwall::backup

// The idempotency keys that a restore keeps. It does not undo a deletion of connections, so a retry that ran again
// would delete newer ones.
#pragma once

#include "control/api/catalog.h"

namespace epochwall::backup {

// Copies the keys of the deletions after `backup_epoch`, for the projects that `restored` has under the same number.
void CopyConnectionDeletionKeys(const api::Catalog& live, Epoch backup_epoch, api::Catalog& restored);

}  // namespace epochwall::backup

// The idempotency keys that a backup lacks. A restore keeps some of their writes and undoes others, so a retry can
// neither be replayed nor run again: it could revert a later migration, or delete newer connections.
#pragma once

#include "control/api/catalog.h"

namespace epochwall::backup {

// Copies those keys without their results, for the projects that `restored` has under the same number.
void AddKeyTombstones(const api::Catalog& live, api::Catalog& restored);

}  // namespace epochwall::backup

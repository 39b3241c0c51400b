// When a request last changed a resource. A restore, which is the first epoch of a generation, does not count.
#pragma once

#include <algorithm>

#include "control/api/catalog.h"

namespace epochwall::backup {

inline Epoch ExcludeRestoreEpoch(Epoch epoch) { return epoch == GetGeneration(epoch) << kGenerationShift ? 0 : epoch; }

inline Epoch GetEditEpoch(const proto::Resource& resource) {
  return std::max(ExcludeRestoreEpoch(resource.epoch()), resource.kept_edit_epoch());
}

inline Epoch GetMigrationEpoch(const proto::Resource& resource) {
  return std::max(ExcludeRestoreEpoch(resource.port().binding()), resource.kept_migration_epoch());
}

}  // namespace epochwall::backup

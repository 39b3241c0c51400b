// The history entries of a restore. Without them, a diff would miss the hosts and bindings that it keeps.
#pragma once

#include <vector>

#include "control/api/catalog.h"

namespace epochwall::backup {

// Records how the hosts and ports of `catalog` differ from `saved_resources`, which are the backup's, with the ports
// already renumbered. `epoch` is the restore's.
void AddRestoreHistory(const std::vector<proto::Resource>& saved_resources, Epoch epoch, api::Catalog& catalog);

}  // namespace epochwall::backup

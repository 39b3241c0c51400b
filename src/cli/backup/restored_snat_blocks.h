// The SNAT blocks that ports have gained since the backup. A switch adds them for a busy VM, so like claims they are
// state of the VMs and not policy, and their connections are allowed.
#pragma once

#include "cli/backup/fleet_state.h"
#include "cli/backup/restore_notes.h"

namespace epochwall::backup {

// `fleet` is current, and of the backup's cluster.
void KeepAddedSnatBlocks(const FleetState& fleet, Epoch epoch, api::Catalog& catalog, Notes& notes);

}  // namespace epochwall::backup

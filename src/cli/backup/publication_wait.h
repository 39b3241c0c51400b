// A restore is enforced like an edit from the moment that a majority of the relays have it. Only a controller can give
// it to them, and it must load the whole policy first.
#pragma once

#include "cli/backup/restore_notes.h"
#include "control/api/catalog.h"
#include "proto/config.pb.h"

namespace epochwall::backup {

// Waits until a majority of the relays have the epoch of `restored`. If the nodes for that do not run, it returns a
// note instead. Throws CommandError at the timeout. `config` is a controller's.
Notes WaitForPublication(const proto::NodeConfig& config, const api::Catalog& restored);

}  // namespace epochwall::backup

// The catalog that a restore installs: the backup's policy, on the fleet as it is now. It does no I/O.
#pragma once

#include "cli/backup/fleet_state.h"
#include "proto/store.pb.h"

namespace epochwall::backup {

struct RestoredCatalog {
  api::Catalog catalog;
  std::vector<std::string> notes;  // Sentences for the operator: what differs from the backup or from the fleet.
};

api::CatalogOptions MakeCatalogOptions();
// `cluster_id` and `fleet` are those of the cluster that is restored.
RestoredCatalog BuildRestoredCatalog(const proto::Backup& backup, const std::string& cluster_id,
                                     const FleetState& fleet, uint64_t generation,
                                     std::optional<bool> keeps_connections);

}  // namespace epochwall::backup

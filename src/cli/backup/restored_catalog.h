// The catalog that a restore installs: the backup's policy, on the fleet as it is now. It does no I/O.
#pragma once

#include "cli/backup/fleet_state.h"
#include "cli/backup/restore_notes.h"
#include "proto/store.pb.h"

namespace epochwall::backup {

// What is known of the cluster that is restored.
struct LiveCluster {
  // `epoch` is one of this cluster's.
  bool IsAsNewAs(Epoch epoch, const proto::Backup& backup) const {
    return epoch != 0 && (backup.cluster_id() != cluster_id || epoch >= backup.epoch());
  }
  bool IsFleetCurrent(const proto::Backup& backup) const { return is_fleet_proved && IsAsNewAs(fleet.epoch, backup); }
  bool HasCatalogAsNewAs(const proto::Backup& backup) const {
    return catalog != nullptr && IsAsNewAs(catalog->GetHeadEpoch(), backup);
  }

  std::string cluster_id;
  proto::RelaySet configured_relays;
  const api::Catalog* catalog = nullptr;  // Null if the store is damaged.
  FleetState fleet;
  bool is_fleet_proved = false;   // An intact etcd, or a quorum of the relays, has no epoch after that of `fleet`.
  bool has_relay_quorum = false;  // A majority of the relays of `fleet` vote.
  // The last versions of the projects that were edited after `catalog`, or after the backup if that is newer. Absent
  // unless every acknowledged edit is known.
  std::optional<std::vector<proto::Resource>> later_projects;
  std::optional<std::vector<proto::Host>> configured_hosts;  // Of the cluster directory, without numbers.
};

struct RestoredCatalog {
  api::Catalog catalog;
  Notes notes;
};

api::CatalogOptions MakeCatalogOptions();
RestoredCatalog BuildRestoredCatalog(const proto::Backup& backup, const LiveCluster& live, uint64_t generation,
                                     std::optional<bool> keeps_connections, bool keeps_tokens);

}  // namespace epochwall::backup

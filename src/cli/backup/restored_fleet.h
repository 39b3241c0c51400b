// The hosts and ports of a restored catalog. A restore moves no VM and changes no machine.
//
// Hosts and ports are identified by ID, because two clusters, or two histories of one, use the same numbers. A VM is
// attached by its port's number, so a port gets a new one if this cluster may have given its own to another port.
#pragma once

#include "cli/backup/fleet_state.h"
#include "cli/backup/restore_notes.h"

namespace epochwall::backup {

class RestoredFleet {
 public:
  // `epoch` is the restore's.
  RestoredFleet(Epoch epoch, Notes& notes) : epoch_(epoch), next_number_(epoch + 1), notes_(notes) {}

  // Call these in the order of their declarations. The first takes every resource of the backup.
  void AddSavedResource(const proto::Resource& resource);
  void AddSavedHistory(const proto::HistoryEntry& entry);
  // Optional: without it, the backup's hosts and bindings apply.
  void SetLiveFleet(FleetState fleet) { live_ = std::move(fleet); }
  // For another cluster's backup without a live fleet. Its hosts get the settings of `hosts`, or are removed.
  void UseConfiguredHosts(const std::vector<proto::Host>& hosts);
  // For a backup of this cluster. A relay has no fingerprints for the ports that it copied from version 0.2.0. Their
  // numbers identify them, unless one shows that the live fleet has another history than the backup.
  void InferMissingFingerprints();
  // Optional: the live `catalog` descends from a backup that was restored as `recovery_epoch`.
  void ReadEditsSinceRecovery(const api::Catalog& catalog, Epoch recovery_epoch);
  // Optional: that backup was older than this one, so only those edits are newer than this one.
  void DiscardOutdatedState();
  void DiscardOutdatedBindings();  // The same, but the live hosts stay.
  // Optional: a later restore then takes those edits for newer than this restore.
  void AdvanceEditEpochs();
  // This cluster may have given any number below `min_unused_number` to a port that is not in the backup.
  void MergeResources(uint64_t min_unused_number);
  void LoadResources(api::Catalog& catalog) const;

  // For the copies of a port in the history and in stored responses.
  void RenumberPort(proto::Resource& resource) const;
  bool HasRenumberedPorts() const { return !new_port_numbers_.empty(); }
  bool IsRenumbered(uint64_t saved_port_number) const { return new_port_numbers_.contains(saved_port_number); }
  bool CanKeepPlacements() const { return live_.epoch != 0 && !has_renumbered_hosts_; }
  // A relay has no catalog, so `catalog` gets only what Catalog::RestorePlacements reads.
  void LoadLivePlacements(api::Catalog& catalog) const;
  uint64_t next_number() const { return next_number_; }

 private:
  struct EditEpochs {
    Epoch edit_epoch = 0;
    Epoch migration_epoch = 0;
  };

  void KeepEditEpochs(uint64_t live_number, proto::Resource& resource) const;
  bool IsNumberAvailable(uint64_t number, const std::string& id) const;
  void ReplaceHosts();
  void MatchPorts(uint64_t min_unused_number);
  // Returns whether the port has moved since the backup.
  bool KeepBinding(const FleetState::PortBinding& live_port, proto::PortResource& port) const;
  void ResolvePortHosts();
  // For a resource that differs from the backup's, so that no If-Match of either state holds.
  void AdvanceRevision(proto::Resource& resource) const;

  Epoch epoch_;
  uint64_t next_number_;
  Notes& notes_;
  FleetState live_;
  std::map<uint64_t, EditEpochs> live_edits_;     // Since the recovery, by number.
  std::map<uint64_t, std::string> saved_ids_;     // Of all the backup's resources, by number.
  std::map<uint64_t, std::string> deleted_ids_;   // Of the deleted resources in its history, by number.
  std::map<std::string, proto::Resource> hosts_;  // By host_id.
  std::vector<proto::Resource> ports_;
  std::map<uint64_t, uint64_t> new_port_numbers_;  // By the backup's.
  bool has_renumbered_hosts_ = false;
};

}  // namespace epochwall::backup

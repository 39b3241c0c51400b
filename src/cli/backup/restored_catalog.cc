#include "cli/backup/restored_catalog.h"

#include <set>

#include "cli/backup/catalog_rows.h"
#include "cli/backup/restored_assignments.h"
#include "cli/backup/restored_fleet.h"
#include "cli/backup/restored_history.h"
#include "cli/backup/restored_keys.h"
#include "cli/backup/restored_records.h"
#include "cli/backup/restored_snat_blocks.h"
#include "cli/backup/restored_tokens.h"
#include "common/command_error.h"
#include "common/crypto.h"
#include "control/api/store/cluster_version_row.h"
#include "control/api/store/edit.h"

namespace epochwall::backup {
namespace {

using api::MakeKey;
using api::RowType;
using proto::Resource;
using Recovery = proto::RestoreRecord::Recovery;

class CatalogBuilder {
 public:
  CatalogBuilder(const proto::Backup& backup, const LiveCluster& live, uint64_t generation)
      : backup_(backup), live_(live), epoch_(generation << kGenerationShift) {
    if (live.catalog != nullptr) record_ = ReadSingleRow<proto::RestoreRecord>(*live.catalog, RowType::kRestoreRecord);
    record_.clear_restores();  // The history is the backup's.
  }

  RestoredCatalog Build(std::optional<bool> keeps_connections, bool keeps_tokens) && {
    VisitBackupRows(&CatalogBuilder::ReadSavedRow);
    MergeFleet();
    ChooseRelays();
    ChooseClusterVersion();
    MergeTokens(keeps_tokens);
    if (IsForeign()) RecordImport();
    VisitBackupRows(&CatalogBuilder::LoadSavedRow);
    fleet_.LoadResources(result_.catalog);
    for (Resource& log : logs_) {
      fleet_.RenumberPort(log);
      result_.catalog.LoadRow(MakeKey(RowType::kResource, log.number()), log.SerializeAsString());
    }
    records_.LoadRows(IsCatalogCurrent(), result_.catalog);
    if (IsFleetCurrent() && !IsForeign()) KeepAddedSnatBlocks(live_.fleet, epoch_, result_.catalog, result_.notes);
    QuarantineAssignments(live_, IsFleetCurrent() && !IsForeign(), epoch_, result_.catalog, result_.notes);
    PublishVisibleLinkSettings();
    UpdateTimestamps();
    PublishLinkSettings();  // Afterwards, because the rest changes no field that the API shows.
    if (live_.catalog != nullptr) AddKeyTombstones(*live_.catalog, result_.catalog);
    for (Resource& resource : saved_hosts_and_ports_) fleet_.RenumberPort(resource);
    AddRestoreHistory(saved_hosts_and_ports_, epoch_, result_.catalog);
    proto::RestoreRecord::Restore& restore = *record_.add_restores();
    restore.set_backup_epoch(backup_.epoch());
    restore.set_epoch(epoch_);
    result_.catalog.LoadRow(MakeKey(RowType::kRestoreRecord), record_.SerializeAsString());
    result_.catalog.FinishLoading(backup_.epoch());
    result_.catalog.RaiseGeneration(GetGeneration(epoch_));
    RestorePlacements(keeps_connections);
    return std::move(result_);
  }

 private:
  bool IsForeign() const { return backup_.cluster_id() != live_.cluster_id; }
  bool IsAsNewAsBackup(Epoch epoch) const { return live_.IsAsNewAs(epoch, backup_); }
  bool IsFleetCurrent() const { return live_.IsFleetCurrent(backup_); }
  bool IsCatalogCurrent() const {
    return IsFleetCurrent() && live_.catalog != nullptr && live_.catalog->GetHeadEpoch() == live_.fleet.epoch;
  }

  // A recovery raises the epoch, but knows nothing of what happened between its source and itself.
  bool IsBackupNewerThan(const Recovery& recovery) const {
    return !IsForeign() && recovery.source_epoch() < backup_.epoch() && backup_.epoch() < recovery.epoch();
  }

  void RecordRecovery(Recovery& recovery, Epoch live_epoch) const {
    recovery.set_source_epoch(IsForeign() ? live_epoch : std::max(live_epoch, backup_.epoch()));
    recovery.set_epoch(epoch_);
  }

  bool RepeatsImport() const { return record_.imported_cluster_id() == backup_.cluster_id(); }

  // The restore of an older backup of the same other cluster. Only the edits since then are newer than this backup.
  std::optional<Epoch> FindOutdatedImportEpoch() const {
    const bool is_outdated = RepeatsImport() && record_.last_import().source_epoch() < backup_.epoch();
    return is_outdated ? std::optional(record_.last_import().epoch()) : std::nullopt;
  }

  // The import's epoch must exceed those of the imported resources, or they would count as edited here.
  bool AdvancesImportEpoch() const { return record_.last_import().epoch() <= backup_.epoch(); }

  void RecordImport() {
    Recovery& last_import = *record_.mutable_last_import();
    if (!RepeatsImport()) last_import.Clear();
    if (AdvancesImportEpoch()) last_import.set_epoch(epoch_);
    last_import.set_source_epoch(std::max(last_import.source_epoch(), backup_.epoch()));
    record_.set_imported_cluster_id(backup_.cluster_id());
  }

  void VisitBackupRows(void (CatalogBuilder::*visit)(const proto::RowChange&)) {
    for (const proto::CheckpointChunk& chunk : backup_.chunks()) {
      for (const proto::RowChange& row : chunk.rows()) (this->*visit)(row);
    }
  }

  // Hosts, ports, logs and projects are held back until they have been adjusted.
  void ReadSavedRow(const proto::RowChange& row) {
    if (api::GetRowType(row.key()) == RowType::kHistory)
      fleet_.AddSavedHistory(api::ParseRow<proto::HistoryEntry>(row.value()));
    if (api::GetRowType(row.key()) == RowType::kClusterVersion) result_.catalog.LoadRow(row.key(), row.value());
    if (api::GetRowType(row.key()) != RowType::kResource) return;
    auto resource = api::ParseRow<Resource>(row.value());
    fleet_.AddSavedResource(resource);
    if (resource.has_project_settings()) {
      projects_.push_back(std::move(resource));
    } else if (resource.has_host() || resource.has_port()) {
      saved_hosts_and_ports_.push_back(std::move(resource));
    } else if (resource.has_log()) {
      logs_.push_back(std::move(resource));
    } else {
      result_.catalog.LoadRow(row.key(), row.value());
    }
  }

  // Without a default, so that a new type of row needs a decision here.
  void LoadSavedRow(const proto::RowChange& row) {
#pragma GCC diagnostic push
#pragma GCC diagnostic error "-Wswitch"
    switch (api::GetRowType(row.key())) {
      // The earlier steps have merged these with the live state.
      case RowType::kResource:
      case RowType::kRelays:
      case RowType::kRemovedProject:
      case RowType::kClusterVersion:
        return;
      case RowType::kDeletedInstancePort:
      case RowType::kEventDigest:
      case RowType::kFormerHosts:
      case RowType::kRemovedHostShare:
        return records_.AddSavedRow(row);
      case RowType::kRestoreRecord:
        *record_.mutable_restores() = api::ParseRow<proto::RestoreRecord>(row.value()).restores();
        return;
      case RowType::kCounter: {
        auto counter = api::ParseRow<proto::CatalogCounter>(row.value());
        counter.set_next_number(fleet_.next_number());
        return result_.catalog.LoadRow(row.key(), counter.SerializeAsString());
      }
      case RowType::kPortPlacement:
        if (!fleet_.IsRenumbered(api::ReadNumber(row.key(), 1))) result_.catalog.LoadRow(row.key(), row.value());
        return;
      // AddRestoreHistory and AddKeyTombstones add to these.
      case RowType::kHistory:
      case RowType::kIdempotency:
        return result_.catalog.LoadRow(row.key(), fleet_.HasRenumberedPorts() ? RenumberPorts(row) : row.value());
      // RestorePlacements and QuarantineAssignments correct these.
      case RowType::kHostPlacement:
      case RowType::kPendingDelisting:
      case RowType::kQuarantine:
      // These belong to the backup's policy or history.
      case RowType::kHistoryFloor:
      case RowType::kIdempotencyTags:
      case RowType::kLogClock:
      case RowType::kMemberPage:
      case RowType::kNetworkTransition:
      case RowType::kReservedIds:
        return result_.catalog.LoadRow(row.key(), row.value());
    }
#pragma GCC diagnostic pop
    throw CommandError(ExitCode::kFailure,
                       fmt::format("the backup has a row of the unknown type {}, so nothing was restored",
                                   static_cast<int>(api::GetRowType(row.key()))));
  }

  std::string RenumberPorts(const proto::RowChange& row) const {
    if (api::GetRowType(row.key()) == RowType::kHistory) {
      auto entry = api::ParseRow<proto::HistoryEntry>(row.value());
      for (proto::ResourceChange& change : *entry.mutable_changes()) {
        if (change.has_before()) fleet_.RenumberPort(*change.mutable_before());
        if (change.has_after()) fleet_.RenumberPort(*change.mutable_after());
      }
      return entry.SerializeAsString();
    }
    auto entry = api::ParseRow<proto::IdempotencyEntry>(row.value());
    for (proto::OperationResult& operation : *entry.mutable_result()->mutable_operations()) {
      for (Resource& resource : *operation.mutable_resources()) fleet_.RenumberPort(resource);
    }
    return entry.SerializeAsString();
  }

  void MergeFleet() {
    const FleetState& live_fleet = live_.fleet;
    const bool is_from_catalog = live_.catalog != nullptr && live_.catalog->GetHeadEpoch() == live_fleet.epoch;
    Recovery& recovery = *record_.mutable_fleet_recovery();
    const bool is_backup_newer = is_from_catalog && IsBackupNewerThan(recovery);
    if (IsAsNewAsBackup(live_fleet.epoch)) fleet_.SetLiveFleet(live_fleet);
    if (IsForeign() && live_fleet.epoch == 0 && live_.configured_hosts)
      fleet_.UseConfiguredHosts(*live_.configured_hosts);
    if (!IsForeign()) fleet_.InferMissingFingerprints();
    const std::optional<Epoch> import_epoch = is_from_catalog ? FindOutdatedImportEpoch() : std::nullopt;
    // Other restores only keep the epochs of the edits that a later one may ask for.
    const Epoch any_epoch = recovery.epoch() == 0 || record_.last_import().epoch() == 0
                                ? std::max(recovery.epoch(), record_.last_import().epoch())
                                : std::min(recovery.epoch(), record_.last_import().epoch());
    const Epoch recovery_epoch = is_backup_newer ? recovery.epoch() : import_epoch.value_or(any_epoch);
    if (live_.catalog != nullptr && recovery_epoch != 0) fleet_.ReadEditsSinceRecovery(*live_.catalog, recovery_epoch);
    result_.notes.push_back(DescribeFleetSource(is_backup_newer));
    if (import_epoch) {
      fleet_.DiscardOutdatedBindings();
      if (AdvancesImportEpoch()) fleet_.AdvanceEditEpochs();
      result_.notes.emplace_back(
          "An earlier restore used an older backup of that cluster, so this one's port bindings "
          "apply, except for those that have changed here since.");
    }
    if (is_backup_newer) {
      fleet_.DiscardOutdatedState();
      recovery.set_source_epoch(backup_.epoch());
    }
    if (!IsFleetCurrent()) RecordRecovery(recovery, live_fleet.epoch);

    uint64_t min_unused_number = IsForeign() ? UINT64_MAX : 0;
    if (IsForeign() && IsFleetCurrent() && is_from_catalog) {
      min_unused_number = ReadSingleRow<proto::CatalogCounter>(*live_.catalog, RowType::kCounter).next_number();
    }
    fleet_.MergeResources(min_unused_number);
  }

  std::string DescribeFleetSource(bool is_backup_newer) const {
    const std::string advice =
        " Afterwards run `epochwall up`, and `epochwall port migrate` for each VM that has moved since.";
    if (!IsAsNewAsBackup(live_.fleet.epoch)) {
      return "Neither etcd nor a relay is as new as the backup, so its hosts and port bindings apply." + advice;
    }
    if (is_backup_newer) {
      return "An earlier restore used older hosts and port bindings, so the backup's apply, except for those that have "
             "changed since that restore." +
             advice;
    }
    const std::string source = fmt::format("The hosts and port bindings stay as {} has them at epoch {}.",
                                           live_.fleet.source, live_.fleet.epoch);
    return IsFleetCurrent() ? source : source + " They may be outdated: later epochs may have been lost." + advice;
  }

  void AddRemovedNodes(const proto::RelaySet& relays) {
    removed_nodes_.insert(relays.removed_nodes().begin(), relays.removed_nodes().end());
  }
  void ReadSavedRemovedNodes(const proto::RowChange& row) {
    if (api::GetRowType(row.key()) == RowType::kRelays) AddRemovedNodes(api::ParseRow<proto::RelaySet>(row.value()));
  }

  // No edit can correct a set whose majority is gone. So a recovery uses the directory's, and so does its repetition.
  void ChooseRelays() {
    const bool repeats_recovery = backup_.epoch() < record_.fleet_recovery().epoch();
    const bool keeps_relays = live_.has_relay_quorum || (IsFleetCurrent() && !repeats_recovery);
    proto::RelaySet relays =
        keeps_relays ? live_.fleet.relays.value_or(live_.configured_relays) : live_.configured_relays;
    if (!IsForeign()) VisitBackupRows(&CatalogBuilder::ReadSavedRemovedNodes);
    if (live_.fleet.relays) AddRemovedNodes(*live_.fleet.relays);
    for (const proto::Relay& relay : relays.relays()) removed_nodes_.erase(relay.name());
    relays.mutable_removed_nodes()->Assign(removed_nodes_.begin(), removed_nodes_.end());
    result_.catalog.LoadRow(MakeKey(RowType::kRelays), relays.SerializeAsString());
    std::vector<std::string> names;
    for (const proto::Relay& relay : relays.relays()) names.push_back(relay.name());
    AddListNote(result_.notes, keeps_relays ? "Relays, which stay" : "Relays, from this cluster directory", names);
  }

  // The version describes the installed programs, which a restore does not change.
  void ChooseClusterVersion() {
    const uint32_t saved_version = result_.catalog.GetClusterVersion();
    // If etcd and the relays are lost, a gateway still proves a raise: `node add` refuses one before it.
    const bool proves_raise = !IsFleetCurrent() && live_.configured_hosts &&
                              std::ranges::any_of(*live_.configured_hosts, &proto::Host::is_gateway);
    const uint32_t live_version = std::max(live_.fleet.cluster_version, proves_raise ? policy::kClusterVersion4 : 0);
    // An etcd that is older than the backup has only missed the raise. A newer one has returned to an earlier release.
    const bool may_lack_raise = !IsAsNewAsBackup(live_.fleet.epoch);
    if (saved_version < live_version) {
      result_.catalog.LoadRow(MakeKey(RowType::kClusterVersion), api::EncodeClusterVersion(live_version));
    } else if (saved_version > live_version && !may_lack_raise) {
      throw CommandError(ExitCode::kFailure, fmt::format("the backup has cluster version {} and this cluster {}, so "
                                                         "nothing was restored. Finish the upgrade first",
                                                         saved_version, live_version));
    }
  }

  void MergeTokens(bool keeps_tokens) {
    RestoredTokens tokens(backup_.epoch(), IsForeign(), keeps_tokens);
    Recovery& recovery = *record_.mutable_token_recovery();
    if (live_.HasCatalogAsNewAs(backup_)) {
      const bool is_backup_newer = IsBackupNewerThan(recovery);
      tokens.ReadLiveTokens(*live_.catalog, is_backup_newer ? std::optional(recovery.epoch()) : std::nullopt);
      if (is_backup_newer) recovery.set_source_epoch(backup_.epoch());
    }
    if (live_.later_projects) {
      tokens.ReadLaterProjects(*live_.later_projects);
    } else {
      RecordRecovery(recovery, live_.catalog == nullptr ? 0 : live_.catalog->GetHeadEpoch());
    }
    for (Resource& project : projects_) {
      tokens.UpdateProject(project);
      result_.catalog.LoadRow(MakeKey(RowType::kResource, project.number()), project.SerializeAsString());
    }
    tokens.SaveRemovedProjects(result_.catalog);
    tokens.AddNotes(result_.notes);
  }

  // These ports' binding:vif_type changes from "other" to "tap".
  void PublishVisibleLinkSettings() {
    if (result_.catalog.GetClusterVersion() < policy::kClusterVersion4) return;
    UpdateResources([this](Resource& resource) {
      const proto::PortResource& port = resource.port();
      if (!port.has_host() || port.has_link_in_policy() || !port.udp_address().empty()) return;
      resource.mutable_port()->set_has_link_in_policy(true);
      resource.set_revision_number(api::GetFirstRevision(GetGeneration(epoch_)));
    });
  }

  // The ports of a backup from before the upgrade may have Ethernet devices by now. See api/resources/link_settings.h.
  void PublishLinkSettings() {
    if (result_.catalog.GetClusterVersion() < policy::kClusterVersion4) return;
    UpdateResources([](Resource& resource) {
      if (resource.has_port()) resource.mutable_port()->set_has_link_in_policy(true);
      if (resource.has_subnet()) resource.mutable_subnet()->set_is_in_policy(true);
    });
  }

  void UpdateResources(absl::FunctionRef<void(Resource&)> update) {
    std::vector<std::pair<std::string, std::string>> rows;
    VisitRows(result_.catalog, RowType::kResource, [&](std::string_view key, std::string_view value) {
      auto resource = api::ParseRow<Resource>(value);
      update(resource);
      if (std::string row = resource.SerializeAsString(); row != value) rows.emplace_back(key, std::move(row));
    });
    for (const auto& [key, value] : rows) result_.catalog.LoadRow(key, value);
  }

  // A poll with `changed_since` must find what the restore changes. Without a current catalog, that may be anything.
  void UpdateTimestamps() {
    const bool is_catalog_current = IsCatalogCurrent();
    const int64_t now = WallClock::to_time_t(WallClock::now());
    UpdateResources([&](Resource& resource) {
      if (resource.has_project_settings() || resource.has_host()) return;
      const std::optional<Resource> live =
          is_catalog_current ? live_.catalog->FindResource({api::kOperatorTenant}, resource.number()) : std::nullopt;
      if (live) resource.set_updated_at(live->updated_at());
      if (!live || live->SerializeAsString() != resource.SerializeAsString())
        resource.set_updated_at(std::max(now, resource.updated_at()));
    });
  }

  void RestorePlacements(std::optional<bool> keeps_connections) {
    if (fleet_.CanKeepPlacements() && keeps_connections.value_or(IsFleetCurrent())) {
      api::Catalog live(MakeCatalogOptions());
      fleet_.LoadLivePlacements(live);
      return result_.catalog.RestorePlacements(&live, /*keeps_saved_bindings=*/false);
    }
    result_.catalog.RestorePlacements(nullptr, keeps_connections == true);
    if (keeps_connections == true) return;
    result_.notes.emplace_back(
        "Every established connection ends, because a switch that missed a migration may have stale entries. "
        "--keep-connections keeps them, and is safe once every such switch has been wiped.");
  }

  const proto::Backup& backup_;
  const LiveCluster& live_;
  Epoch epoch_;
  RestoredCatalog result_{api::Catalog(MakeCatalogOptions())};
  RestoredFleet fleet_{epoch_, result_.notes};
  RestoredRecords records_{backup_, live_};
  std::vector<Resource> projects_;
  std::vector<Resource> saved_hosts_and_ports_;
  std::vector<Resource> logs_;
  std::set<std::string> removed_nodes_;
  proto::RestoreRecord record_;
};

}  // namespace

api::CatalogOptions MakeCatalogOptions() { return {.random_seed = GenerateRandomBytes(32)}; }

RestoredCatalog BuildRestoredCatalog(const proto::Backup& backup, const LiveCluster& live, uint64_t generation,
                                     std::optional<bool> keeps_connections, bool keeps_tokens) {
  return CatalogBuilder(backup, live, generation).Build(keeps_connections, keeps_tokens);
}

}  // namespace epochwall::backup

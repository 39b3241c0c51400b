// The projects' tokens after a restore. Like the fleet, they stay as they are: a leaked token must not return.
// A token whose revocation may have been lost is suspended: it is invalid unless a restore is told to keep it.
#pragma once

#include <map>

#include "cli/backup/restore_notes.h"
#include "control/api/catalog.h"

namespace epochwall::backup {

class RestoredTokens {
 public:
  // With `keeps_tokens`, no token is or stays suspended.
  RestoredTokens(Epoch backup_epoch, bool is_foreign_backup, bool keeps_tokens)
      : backup_epoch_(backup_epoch), is_foreign_backup_(is_foreign_backup), keeps_tokens_(keeps_tokens) {}

  // Also finds the last tokens of deleted projects, and of those that an earlier restore removed.
  // With `recovery_epoch`, `catalog` descends from an older backup that was restored as that epoch.
  void ReadLiveTokens(const api::Catalog& catalog, std::optional<Epoch> recovery_epoch);
  // Takes LiveCluster::later_projects. Without this call, every token is suspended.
  void ReadLaterProjects(const std::vector<proto::Resource>& projects);
  // `project` is the backup's.
  void UpdateProject(proto::Resource& project);
  // Stores the tokens of the projects that UpdateProject has not seen, for the restore of a newer backup.
  void SaveRemovedProjects(api::Catalog& catalog);
  void AddNotes(Notes& notes) const;

 private:
  void AddProject(const proto::Resource& resource);
  void AdoptLiveTokens(const proto::Resource& live, proto::Resource& project) const;
  // Suspends the tokens that `current` lacks. Returns whether `project` then has any that may have been revoked.
  bool SuspendTokens(const proto::Resource& current, proto::Resource& project) const;

  Epoch backup_epoch_;
  bool is_foreign_backup_;
  bool keeps_tokens_;
  std::map<std::string, proto::Resource> live_projects_;  // By ID.
  uint64_t next_live_number_ = 0;
  Epoch live_epoch_ = 0;
  std::optional<Epoch> recovery_epoch_;
  bool knows_every_edit_ = false;
  // Of projects.
  std::vector<std::string> ids_without_tokens_;
  std::vector<std::string> ids_with_deleted_tokens_;
  std::vector<std::string> ids_with_unverified_tokens_;
};

}  // namespace epochwall::backup

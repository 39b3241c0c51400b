// The projects' tokens after a restore. Like the fleet, they stay as they are: a leaked token must not return.
#pragma once

#include <map>

#include "control/api/catalog.h"

namespace epochwall::backup {

class RestoredTokens {
 public:
  explicit RestoredTokens(bool is_foreign_backup) : is_foreign_backup_(is_foreign_backup) {}

  // Also finds the last tokens of deleted projects, and of those that an earlier restore removed.
  // With `recovery_epoch`, `catalog` descends from an older backup that was restored as that epoch.
  void ReadLiveTokens(const api::Catalog& catalog, std::optional<Epoch> recovery_epoch);
  // `project` is the backup's. Returns false if it has lost its tokens because nothing shows which were revoked.
  bool UpdateProject(proto::Resource& project);
  // Stores the tokens of the projects that UpdateProject has not seen, for the restore of a newer backup.
  void SaveRemovedProjects(api::Catalog& catalog) const;

 private:
  void AddProject(const proto::Resource& resource);

  bool is_foreign_backup_;
  std::map<std::string, proto::Resource> live_projects_;  // By ID.
  uint64_t next_live_number_ = 0;
  Epoch live_epoch_ = 0;
  std::optional<Epoch> recovery_epoch_;
};

}  // namespace epochwall::backup

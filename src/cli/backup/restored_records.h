// The rows that record what has happened on machines: where a project's ports have run, what removed hosts had counted,
// and what Nova was told. A restore undoes none of that, so it merges the live rows with the backup's.
#pragma once

#include "cli/backup/restored_catalog.h"

namespace epochwall::backup {

class RestoredRecords {
 public:
  RestoredRecords(const proto::Backup& backup, const LiveCluster& live) : backup_(backup), live_(live) {}

  void AddSavedRow(const proto::RowChange& row) { saved_rows_.emplace(row.key(), row.value()); }
  // `catalog` has its final resources. Without `has_complete_catalog`, the live catalog may lack edits.
  void LoadRows(bool has_complete_catalog, api::Catalog& catalog) const;

 private:
  using Rows = std::map<std::string, std::string>;

  Rows ListSavedRows(api::RowType type) const;
  Rows ListLiveRows(api::RowType type) const;
  bool IsLiveProject(uint64_t number, const api::Catalog& catalog) const;
  Rows MergeFormerHosts(bool has_complete_catalog, const api::Catalog& catalog) const;
  Rows MergeHostShares(const api::Catalog& catalog) const;
  Rows MergeDeletedPorts(bool has_complete_catalog, const api::Catalog& catalog) const;
  Rows MergeConfiguredLabels(const api::Catalog& catalog) const;

  const proto::Backup& backup_;
  const LiveCluster& live_;
  Rows saved_rows_;
};

}  // namespace epochwall::backup

#include "cli/backup/restored_tokens.h"

#include "cli/backup/catalog_rows.h"
#include "cli/backup/edit_epochs.h"
#include "control/api/resources/projects.h"

namespace epochwall::backup {

using api::RowType;
using proto::Resource;

void RestoredTokens::ReadLiveTokens(const api::Catalog& catalog, std::optional<Epoch> recovery_epoch) {
  recovery_epoch_ = recovery_epoch;
  live_epoch_ = catalog.GetHeadEpoch();
  next_live_number_ = ReadSingleRow<proto::CatalogCounter>(catalog, RowType::kCounter).next_number();
  const auto add_row = [&](std::string_view, std::string_view value) { AddProject(api::ParseRow<Resource>(value)); };
  // From the oldest source to the newest.
  VisitRows(catalog, RowType::kRemovedProject, add_row);
  const api::Caller caller{api::kOperatorTenant};
  VisitRows(catalog, RowType::kHistory, [&](std::string_view key, std::string_view value) {
    if (catalog.FindResource(caller, api::RetainedKey::Decode(key).project)) return;
    const auto entry = api::ParseRow<proto::HistoryEntry>(value);
    for (const proto::ResourceChange& change : entry.changes()) {
      if (!change.has_after()) AddProject(change.before());
    }
  });
  VisitRows(catalog, RowType::kResource, add_row);
}

void RestoredTokens::AddProject(const Resource& resource) {
  if (resource.has_project_settings()) live_projects_[resource.id()] = resource;
}

bool RestoredTokens::UpdateProject(Resource& project) {
  auto& tokens = *project.mutable_project_settings()->mutable_tokens();
  const auto live = live_projects_.extract(project.id());
  if (live.empty()) {
    if (is_foreign_backup_ || recovery_epoch_ || project.number() >= next_live_number_ || tokens.empty()) return true;
    tokens.Clear();  // The project was deleted, and that history has expired.
    project.set_kept_edit_epoch(live_epoch_);
    return false;
  }
  const Epoch edit_epoch = GetEditEpoch(live.mapped());
  if (recovery_epoch_ && edit_epoch <= *recovery_epoch_) return true;
  if (edit_epoch > GetEditEpoch(project)) project.set_kept_edit_epoch(edit_epoch);
  proto::ProjectResource kept;
  for (const api::Token& token : live.mapped().project_settings().tokens()) {
    const bool was_revoked_before_backup = recovery_epoch_ && token.created_at() <= project.updated_at() &&
                                           api::FindToken(project, &api::Token::id, token.id()) == nullptr;
    if (!was_revoked_before_backup) *kept.add_tokens() = token;
  }
  tokens.Swap(kept.mutable_tokens());
  return true;
}

void RestoredTokens::SaveRemovedProjects(api::Catalog& catalog) const {
  uint64_t index = 0;
  for (const auto& [id, project] : live_projects_) {
    catalog.LoadRow(api::MakeKey(RowType::kRemovedProject, index++), project.SerializeAsString());
  }
}

}  // namespace epochwall::backup

#include "cli/backup/restored_tokens.h"

#include "cli/backup/catalog_rows.h"
#include "cli/backup/edit_epochs.h"
#include "control/api/resources/projects.h"

namespace epochwall::backup {

using api::RowType;
using proto::Resource;

namespace {

// A later edit of the project may have been meant to revoke them.
void DeleteOutdatedSuspendedTokens(Resource& project) {
  proto::ProjectResource& settings = *project.mutable_project_settings();
  if (GetEditEpoch(project) > settings.suspension_epoch()) settings.clear_suspended_tokens();
}

}  // namespace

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

void RestoredTokens::ReadLaterProjects(const std::vector<Resource>& projects) {
  knows_every_edit_ = true;
  for (const Resource& project : projects) AddProject(project);
}

void RestoredTokens::AddProject(Resource resource) {
  if (!resource.has_project_settings()) return;
  DeleteOutdatedSuspendedTokens(resource);
  live_projects_[resource.id()] = resource;
}

void RestoredTokens::UpdateProject(Resource& project) {
  DeleteOutdatedSuspendedTokens(project);
  proto::ProjectResource& settings = *project.mutable_project_settings();
  Resource current;
  if (const auto live = live_projects_.extract(project.id())) {
    AdoptLiveTokens(live.mapped(), project);
    current = live.mapped();
  } else if (live_epoch_ == 0) {
    current = project;  // ReadLaterProjects has every edit since the backup, or was not called.
  } else if (!is_foreign_backup_ && !recovery_epoch_ && project.number() < next_live_number_) {
    // The project was deleted, and that history has expired.
    if (!settings.tokens().empty()) ids_without_tokens_.push_back(project.id());
    settings.clear_tokens();
    settings.clear_suspended_tokens();
    project.set_kept_edit_epoch(live_epoch_);
  }
  if (SuspendTokens(current, project)) ids_with_unverified_tokens_.push_back(project.id());
}

void RestoredTokens::AdoptLiveTokens(const Resource& live, Resource& project) const {
  const Epoch edit_epoch = GetEditEpoch(live);
  if (recovery_epoch_ && edit_epoch <= *recovery_epoch_) return;
  if (edit_epoch > GetEditEpoch(project)) project.set_kept_edit_epoch(edit_epoch);
  const auto was_revoked_before_backup = [&](const api::Token& token) {
    return recovery_epoch_ && token.created_at() <= project.updated_at() &&
           api::FindToken(project, &api::Token::id, token.id()) == nullptr;
  };
  proto::ProjectResource kept;
  for (const api::Token& token : live.project_settings().tokens()) {
    if (!was_revoked_before_backup(token)) *kept.add_tokens() = token;
  }
  for (const api::Token& token : live.project_settings().suspended_tokens()) {
    if (!was_revoked_before_backup(token)) *kept.add_suspended_tokens() = token;
  }
  project.mutable_project_settings()->mutable_tokens()->Swap(kept.mutable_tokens());
  project.mutable_project_settings()->mutable_suspended_tokens()->Swap(kept.mutable_suspended_tokens());
}

bool RestoredTokens::SuspendTokens(const Resource& current, Resource& project) const {
  proto::ProjectResource& settings = *project.mutable_project_settings();
  proto::ProjectResource verified;
  for (const api::Token& token : settings.tokens()) {
    const bool is_verified = knows_every_edit_ && api::FindToken(current, &api::Token::id, token.id()) != nullptr;
    *(is_verified ? verified.add_tokens() : settings.add_suspended_tokens()) = token;
  }
  settings.mutable_tokens()->Swap(verified.mutable_tokens());
  const bool has_unverified_tokens = !settings.suspended_tokens().empty();
  if (keeps_tokens_) {
    settings.mutable_tokens()->MergeFrom(settings.suspended_tokens());
    settings.clear_suspended_tokens();
  }
  settings.set_suspension_epoch(settings.suspended_tokens().empty() ? 0 : epoch_);
  return has_unverified_tokens;
}

void RestoredTokens::SaveRemovedProjects(api::Catalog& catalog) {
  uint64_t index = 0;
  for (auto& [id, project] : live_projects_) {
    SuspendTokens(Resource(project), project);
    catalog.LoadRow(api::MakeKey(RowType::kRemovedProject, index++), project.SerializeAsString());
  }
}

void RestoredTokens::AddNotes(Notes& notes) const {
  AddListNote(notes, "Projects that return without their tokens", ids_without_tokens_);
  AddListNote(notes,
              keeps_tokens_
                  ? "Projects whose revoked tokens may be valid again; run `epochwall token rotate` for them"
                  : "Projects whose tokens are suspended, because nothing shows whether they were revoked; run "
                    "`epochwall token create` for them, or repeat the restore with --keep-tokens",
              ids_with_unverified_tokens_);
}

}  // namespace epochwall::backup

#include "cli/backup/restored_tokens.h"

#include "cli/backup/catalog_rows.h"
#include "cli/backup/edit_epochs.h"
#include "control/api/resources/projects.h"
#include "control/api/resources/token_revocations.h"

namespace epochwall::backup {

using api::HasRevoked;
using api::HasToken;
using api::RowType;
using proto::Resource;

namespace {

bool HasTokens(const Resource& project) {
  return !project.project_settings().tokens().empty() || !project.project_settings().suspended_tokens().empty();
}

// Returns `project` with only the valid tokens that were created after `epoch`.
Resource SelectTokensAfter(Epoch epoch, Resource project) {
  auto& tokens = *project.mutable_project_settings()->mutable_tokens();
  const auto is_older = [&](const api::Token& token) { return token.creation_epoch() <= epoch; };
  tokens.erase(std::remove_if(tokens.begin(), tokens.end(), is_older), tokens.end());
  return project;
}

// Either cluster's version of a project may descend from the other's, or neither. So this is symmetric.
// Returns whether it has deleted a token.
bool MergeForeignTokens(const Resource& live, Resource& project) {
  proto::ProjectResource merged;
  bool has_deleted_token = false;
  const auto add_tokens = [&](const auto& tokens, const Resource& other, bool skips_shared, auto& output) {
    for (const api::Token& token : tokens) {
      if (HasRevoked(other, token)) {
        has_deleted_token = true;
      } else if (!skips_shared || !HasToken(other, token.id())) {
        *output.Add() = token;
      }
    }
  };
  proto::ProjectResource& settings = *project.mutable_project_settings();
  add_tokens(settings.tokens(), live, false, *merged.mutable_tokens());
  add_tokens(settings.suspended_tokens(), live, false, *merged.mutable_suspended_tokens());
  add_tokens(live.project_settings().tokens(), project, true, *merged.mutable_tokens());
  add_tokens(live.project_settings().suspended_tokens(), project, true, *merged.mutable_suspended_tokens());
  settings.mutable_tokens()->Swap(merged.mutable_tokens());
  settings.mutable_suspended_tokens()->Swap(merged.mutable_suspended_tokens());
  if (GetEditEpoch(live) > GetEditEpoch(project)) project.set_kept_edit_epoch(GetEditEpoch(live));
  api::MergeRevocations(live.project_settings(), settings);
  // A later merge compares it with the creation times of tokens from before 0.3.0.
  project.set_updated_at(std::max(live.updated_at(), project.updated_at()));
  return has_deleted_token;
}

}  // namespace

void RestoredTokens::ReadLiveTokens(const api::Catalog& catalog, std::optional<Epoch> recovery_epoch) {
  recovery_epoch_ = recovery_epoch;
  live_epoch_ = catalog.GetHeadEpoch();
  next_live_number_ = ReadSingleRow<proto::CatalogCounter>(catalog, RowType::kCounter).next_number();
  // After a restore the history is the backup's, which may be older or newer than the projects that it removed.
  const auto add_if_newest = [&](const Resource& resource) {
    const auto known = live_projects_.find(resource.id());
    if (known == live_projects_.end() || GetEditEpoch(resource) >= GetEditEpoch(known->second)) AddProject(resource);
  };
  const api::Caller caller{api::kOperatorTenant};
  VisitRows(catalog, RowType::kHistory, [&](std::string_view key, std::string_view value) {
    if (catalog.FindResource(caller, api::RetainedKey::Decode(key).project)) return;
    const auto entry = api::ParseRow<proto::HistoryEntry>(value);
    for (const proto::ResourceChange& change : entry.changes()) {
      if (!change.has_after()) add_if_newest(change.before());
    }
  });
  VisitRows(catalog, RowType::kRemovedProject,
            [&](std::string_view, std::string_view value) { add_if_newest(api::ParseRow<Resource>(value)); });
  VisitRows(catalog, RowType::kResource,
            [&](std::string_view, std::string_view value) { AddProject(api::ParseRow<Resource>(value)); });
}

void RestoredTokens::ReadLaterProjects(const std::vector<Resource>& projects) {
  knows_every_edit_ = true;
  for (const Resource& project : projects) AddProject(project);
}

void RestoredTokens::AddProject(const Resource& resource) {
  if (resource.has_project_settings()) live_projects_[resource.id()] = resource;
}

void RestoredTokens::UpdateProject(Resource& project) {
  const bool had_tokens = HasTokens(project);
  Resource current;
  if (const auto live = live_projects_.extract(project.id())) {
    if (is_foreign_backup_) {
      // A restore's epoch exceeds its backup's, so in every cluster a revocation's epoch exceeds the creation's.
      current = SelectTokensAfter(GetEditEpoch(project), live.mapped());
      if (MergeForeignTokens(live.mapped(), project)) ids_with_deleted_tokens_.push_back(project.id());
    } else {
      current = live.mapped();
      AdoptLiveTokens(live.mapped(), project);
    }
  } else if (live_epoch_ == 0) {
    current = project;  // ReadLaterProjects has every edit since the backup, or was not called.
  } else if (!is_foreign_backup_ && !recovery_epoch_ && project.number() < next_live_number_) {
    // The project was deleted, and that history has expired.
    project.mutable_project_settings()->clear_tokens();
    project.mutable_project_settings()->clear_suspended_tokens();
    project.mutable_project_settings()->set_revocation_floor(live_epoch_);
    project.set_kept_edit_epoch(live_epoch_);
  }
  if (had_tokens && !HasTokens(project)) ids_without_tokens_.push_back(project.id());
  if (SuspendTokens(current, project)) ids_with_unverified_tokens_.push_back(project.id());
}

void RestoredTokens::AdoptLiveTokens(const Resource& live, Resource& project) const {
  const Epoch edit_epoch = GetEditEpoch(live);
  if (recovery_epoch_ && edit_epoch <= *recovery_epoch_) return;
  if (edit_epoch > GetEditEpoch(project)) project.set_kept_edit_epoch(edit_epoch);
  const auto was_revoked_before_backup = [&](const api::Token& token) {
    return recovery_epoch_ && token.creation_epoch() <= *recovery_epoch_ && HasRevoked(project, token);
  };
  proto::ProjectResource& settings = *project.mutable_project_settings();
  proto::ProjectResource kept;
  for (const api::Token& token : live.project_settings().tokens()) {
    if (!was_revoked_before_backup(token)) *kept.add_tokens() = token;
  }
  for (const api::Token& token : live.project_settings().suspended_tokens()) {
    if (!was_revoked_before_backup(token)) *kept.add_suspended_tokens() = token;
  }
  // A rotation since the recovery also covers the tokens that the older backup lacked.
  const Epoch rotation_epoch =
      std::max(live.project_settings().rotation_epoch(), live.project_settings().unrecorded_revocation_epoch());
  if (recovery_epoch_ && rotation_epoch <= *recovery_epoch_) {
    for (const auto* tokens : {&settings.tokens(), &settings.suspended_tokens()}) {
      for (const api::Token& token : *tokens) {
        if (!HasToken(live, token.id()) && !api::IsRevocationKnown(live, token)) *kept.add_suspended_tokens() = token;
      }
    }
  }
  settings.mutable_tokens()->Swap(kept.mutable_tokens());
  settings.mutable_suspended_tokens()->Swap(kept.mutable_suspended_tokens());
  api::MergeRevocations(live.project_settings(), settings);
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
  return has_unverified_tokens;
}

void RestoredTokens::SaveRemovedProjects(api::Catalog& catalog) {
  uint64_t index = 0;
  for (auto& [id, project] : live_projects_) {
    // The other cluster may have imported the project, at its last restore or before, and revoked its tokens.
    const Epoch import_epoch = is_foreign_backup_ ? GetGeneration(backup_epoch_) << kGenerationShift : 0;
    SuspendTokens(import_epoch == 0 ? Resource(project) : SelectTokensAfter(import_epoch, project), project);
    catalog.LoadRow(api::MakeKey(RowType::kRemovedProject, index++), project.SerializeAsString());
  }
}

void RestoredTokens::AddNotes(Notes& notes) const {
  AddListNote(notes, "Projects that return without their tokens", ids_without_tokens_);
  AddListNote(notes, "Projects that lose the tokens that one cluster lacks after a later revocation",
              ids_with_deleted_tokens_);
  AddListNote(notes,
              keeps_tokens_
                  ? "Projects whose revoked tokens may be valid again; run `epochwall token rotate` for them"
                  : "Projects whose tokens are suspended, because nothing shows whether they were revoked; run "
                    "`epochwall token create` for them, or repeat the restore with --keep-tokens",
              ids_with_unverified_tokens_);
}

}  // namespace epochwall::backup

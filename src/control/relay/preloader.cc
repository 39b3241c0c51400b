#include "control/relay/preloader.h"

#include <algorithm>

#include "protocol/replication/messages.h"

namespace epochwall::relay {
namespace {

// A large update waits for at most one piece.
constexpr size_t kPieceBytes = 250'000;

size_t GetItemCount(const policy::Store& store, ScopeId id) {
  const policy::Scope* const scope = store.FindScope(id);
  // A shared group has no ports. It must arrive in the same update as the rules that name it.
  return scope == nullptr || scope->ports().empty() ? 0 : scope->GetItemCount();
}

}  // namespace

std::vector<ScopeId> Preloader::SelectPendingScopes(const policy::Store& store, const std::vector<ScopeId>& held_scopes,
                                                    const std::vector<ScopeId>& required_scopes) const {
  std::vector<ScopeId> pending;
  // A switch that names no scope may still serve outdated ones, which one update must replace.
  if (min_item_count_ == 0 || held_scopes.empty()) return pending;
  size_t included_count = 0;
  for (const ScopeId scope : required_scopes) {
    if (std::ranges::binary_search(held_scopes, scope) || FindBuiltEpoch(scope)) continue;
    const size_t item_count = GetItemCount(store, scope);
    if (included_count + item_count < min_item_count_) {
      included_count += item_count;
    } else {
      pending.push_back(scope);
    }
  }
  return pending;
}

void Preloader::SetPendingScopes(std::vector<ScopeId> scopes) {
  pending_scopes_ = std::move(scopes);
  if (transfer_ && !std::ranges::binary_search(pending_scopes_, transfer_->scope)) transfer_.reset();
}

absl::Cord Preloader::BuildPiece(replication::PolicyHistory& policy) {
  const bool is_first = !transfer_;
  if (is_first) {
    const ScopeId scope =
        std::ranges::min(pending_scopes_, {}, [&](ScopeId id) { return GetItemCount(policy.store(), id); });
    if (!policy.CacheSnapshots({&scope, 1})) return {};
    transfer_ = {scope, policy.store().applied_epoch(), *policy.FindSnapshot(scope)};
    ++last_id_;
  }
  absl::Cord& unsent = transfer_->unsent;
  proto::ControlMessage message;
  proto::PreloadPiece& piece = *message.mutable_preload_piece();
  piece.set_preload_id(last_id_);
  absl::CopyCordToString(unsent.Subcord(0, kPieceBytes), piece.mutable_data());
  unsent.RemovePrefix(piece.data().size());
  piece.set_is_first(is_first);
  piece.set_is_last(unsent.empty());
  return replication::SerializeToCord(message);
}

bool Preloader::HandleReport(const proto::SwitchReport& report) {
  return transfer_ && transfer_->unsent.empty() && report.preload_id() == last_id_ &&
         !std::exchange(transfer_->is_built, true);
}

std::optional<Epoch> Preloader::FindBuiltEpoch(ScopeId scope) const {
  if (!transfer_ || !transfer_->is_built || transfer_->scope != scope) return std::nullopt;
  return transfer_->epoch;
}

}  // namespace epochwall::relay

#include "control/relay/preloader.h"

#include <algorithm>
#include <ranges>

#include "protocol/replication/messages.h"

namespace epochwall::relay {
namespace {

// A large update waits for at most one piece.
constexpr size_t kPieceBytes = 250'000;
// Edits during the last piece go into the installing update, which later epochs wait for. So that piece is short.
constexpr size_t kMaxLastPieceBytes = size_t{16} << 10;
// Ends a preload whose scope is edited as fast as the link carries it.
constexpr size_t kMaxExtensionCount = 8;
// About the mean in a snapshot.
constexpr size_t kBytesPerItem = 16;

size_t GetItemCount(const policy::Store& store, ScopeId id) {
  const policy::Scope* const scope = store.FindScope(id);
  return scope == nullptr ? 0 : scope->GetItemCount();
}

// `groups` is sorted.
bool NamesAnyGroup(const policy::Store& store, ScopeId tenant, const std::vector<ScopeId>& groups) {
  return std::ranges::any_of(store.ListSharedGroups(tenant),
                             [&](ScopeId group) { return std::ranges::binary_search(groups, group); });
}

}  // namespace

Preloader::Preloader(const proto::Subscription& subscription)
    : min_item_count_(subscription.min_preload_item_count()),
      min_lag_size_(subscription.min_lag_bytes() == 0 ? SIZE_MAX : subscription.min_lag_bytes()) {
  for (const proto::LaggingTenant& tenant : subscription.lagging_tenants()) {
    lagging_tenants_[TenantId{tenant.scope()}] = tenant.max_epoch();
  }
}

Preloader::Selection Preloader::SelectPendingScopes(const replication::PolicyHistory& policy,
                                                    const std::vector<ScopeId>& held_scopes,
                                                    const std::vector<ScopeId>& required_scopes,
                                                    OverlapCache& overlaps) const {
  // A switch that names no scope may still serve outdated ones, which one update must replace.
  if (min_item_count_ == 0 || held_scopes.empty()) return {};
  const policy::Store& store = policy.store();
  const auto is_loaded = [&](ScopeId scope) {
    return std::ranges::binary_search(held_scopes, scope) || FindBuiltEpoch(scope);
  };
  std::vector<ScopeId> omitted_scopes;
  size_t included_count = 0;
  for (const ScopeId scope : required_scopes) {
    if (is_loaded(scope)) continue;
    const size_t item_count = GetItemCount(store, scope);
    if (included_count + item_count < min_item_count_) {
      included_count += item_count;
    } else {
      omitted_scopes.push_back(scope);
    }
  }
  std::map<ScopeId, std::vector<TenantId>> tenants_by_group;
  for (const ScopeId scope : required_scopes) {
    if (!is_loaded(scope)) continue;
    for (const ScopeId group : store.ListSharedGroups(scope)) {
      if (std::ranges::binary_search(omitted_scopes, group)) tenants_by_group[group].push_back(scope);
    }
  }
  std::erase_if(omitted_scopes, [&](ScopeId scope) { return tenants_by_group.contains(scope); });
  Selection selection;
  selection.partial_groups = overlaps.BuildPartialGroups(policy, tenants_by_group);
  for (const auto& [group, group_overlaps] : selection.partial_groups) omitted_scopes.push_back(group);
  std::ranges::sort(omitted_scopes);
  std::ranges::copy_if(required_scopes, std::back_inserter(selection.pending_scopes), [&](ScopeId scope) {
    return std::ranges::binary_search(omitted_scopes, scope) ||
           (!is_loaded(scope) && NamesAnyGroup(store, scope, omitted_scopes));
  });
  return selection;
}

void Preloader::SetPendingScopes(std::vector<ScopeId> scopes) {
  pending_scopes_ = std::move(scopes);
  std::erase_if(transfers_, [&](const auto& entry) {
    return !std::ranges::binary_search(pending_scopes_, entry.first) && !lagging_tenants_.contains(entry.first);
  });
}

void Preloader::SetLaggingTenants(LaggingTenants tenants) {
  for (const auto& [tenant, epoch] : lagging_tenants_) {
    if (const auto kept = tenants.find(tenant); kept == tenants.end() || kept->second != epoch)
      transfers_.erase(tenant);
  }
  lagging_tenants_ = std::move(tenants);
}

// A tenant does not begin to lag behind the build of a new one, which may take seconds.
bool Preloader::IsWorthLagging(const policy::Store& store, ScopeId scope, const absl::Cord* deltas) const {
  const auto is_building = [&](const auto& entry) {
    return entry.second.base_epoch == 0 && entry.second.unsent.empty();
  };
  return (deltas != nullptr ? deltas->size() : kBytesPerItem * GetItemCount(store, scope)) >= min_lag_size_ &&
         (lagging_tenants_.contains(scope) || std::ranges::none_of(transfers_, is_building));
}

// The switch builds and installs one scope at a time.
bool Preloader::HasWork() const {
  return !IsIdle() && std::ranges::none_of(transfers_, [](const auto& entry) { return entry.second.unsent.empty(); });
}

// A tenant follows its shared groups, which the update that installs it would otherwise have to carry.
ScopeId Preloader::SelectNextScope(const replication::PolicyHistory& policy) const {
  const policy::Store& store = policy.store();
  std::vector<std::tuple<bool, size_t, ScopeId>> ranks;
  ranks.reserve(pending_scopes_.size() + lagging_tenants_.size());
  for (const ScopeId scope : pending_scopes_) {
    ranks.emplace_back(NamesAnyGroup(store, scope, pending_scopes_), kBytesPerItem * GetItemCount(store, scope), scope);
  }
  for (const auto& [tenant, epoch] : lagging_tenants_) {
    absl::Cord deltas;
    const auto transfer = transfers_.find(tenant);
    const size_t size = transfer != transfers_.end()                 ? transfer->second.unsent.size()
                        : policy.AppendDeltas(tenant, epoch, deltas) ? deltas.size()
                                                                     : kBytesPerItem * GetItemCount(store, tenant);
    ranks.emplace_back(false, size, tenant);
  }
  return std::get<ScopeId>(std::ranges::min(ranks));
}

bool Preloader::StartTransfer(replication::PolicyHistory& policy, ScopeId scope) {
  Transfer transfer{.id = last_id_ + 1, .epoch = policy.store().applied_epoch()};
  const auto lagging = lagging_tenants_.find(scope);
  if (lagging != lagging_tenants_.end() && policy.AppendDeltas(scope, lagging->second, transfer.unsent)) {
    transfer.base_epoch = lagging->second;
    // If later edits are large too, the update that installs these leaves the tenant lagging.
    transfer.extension_count = kMaxExtensionCount;
  } else {
    if (!policy.CacheSnapshots({&scope, 1})) return false;
    transfer.unsent = *policy.FindSnapshot(scope);
  }
  ++last_id_;
  transfers_[scope] = std::move(transfer);
  return true;
}

void Preloader::ExtendTransfer(const replication::PolicyHistory& policy, ScopeId scope, Transfer& transfer) {
  if (transfer.extension_count == kMaxExtensionCount || !policy.store().HasScope(scope)) return;
  absl::Cord deltas;
  if (!policy.AppendDeltas(scope, transfer.epoch, deltas) || deltas.size() <= kMaxLastPieceBytes) return;
  transfer.unsent.Append(std::move(deltas));
  transfer.epoch = policy.store().applied_epoch();
  ++transfer.extension_count;
}

absl::Cord Preloader::BuildPiece(replication::PolicyHistory& policy) {
  const ScopeId scope = SelectNextScope(policy);
  const bool is_first = !transfers_.contains(scope);
  if (is_first && !StartTransfer(policy, scope)) return {};
  absl::Cord& unsent = transfers_.at(scope).unsent;
  if (unsent.size() <= kMaxLastPieceBytes) ExtendTransfer(policy, scope, transfers_.at(scope));
  const size_t byte_count = unsent.size() - (unsent.size() > kMaxLastPieceBytes ? 1 : 0);
  proto::ControlMessage message;
  proto::PreloadPiece& piece = *message.mutable_preload_piece();
  piece.set_preload_id(GetPreloadId(scope));
  for (const auto& [other_scope, transfer] : transfers_) {
    if (other_scope != scope) piece.add_suspended_ids(transfer.id);
  }
  absl::CopyCordToString(unsent.Subcord(0, std::min(byte_count, kPieceBytes)), piece.mutable_data());
  unsent.RemovePrefix(piece.data().size());
  piece.set_is_first(is_first);
  piece.set_scope(ToNumber(scope));
  piece.set_base_epoch(transfers_.at(scope).base_epoch);
  piece.set_is_last(unsent.empty());
  return replication::SerializeToCord(message);
}

bool Preloader::HandleReport(const proto::SwitchReport& report) {
  for (auto& [scope, transfer] : transfers_) {
    if (transfer.id == report.preload_id() && transfer.unsent.empty()) return !std::exchange(transfer.is_built, true);
  }
  return false;
}

std::optional<Epoch> Preloader::FindBuiltEpoch(ScopeId scope) const {
  const auto found = transfers_.find(scope);
  if (found == transfers_.end() || !found->second.is_built) return std::nullopt;
  return found->second.epoch;
}

}  // namespace epochwall::relay

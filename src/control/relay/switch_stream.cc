#include "control/relay/switch_stream.h"

#include <algorithm>
#include <ranges>

#include "control/relay/lagging_tenants.h"
#include "control/relay/pending_deltas.h"
#include "protocol/replication/messages.h"
#include "protocol/replication/preload.h"

namespace epochwall::relay {
namespace {

// Bounds what a slow switch has to buffer.
constexpr size_t kWindowBytes = size_t{1} << 20;

}  // namespace

SwitchStream::SwitchStream(const proto::Subscription& subscription, OverlapCache& overlaps)
    : sent_epoch_(subscription.position().epoch()),
      preloader_(subscription),
      overlaps_(overlaps),
      host_id_(subscription.host_id()),
      min_deferring_port_count_(subscription.min_deferring_port_count()),
      start_position_(replication::DecodePosition(subscription.position())) {
  for (const uint64_t scope : subscription.scopes()) scopes_.push_back(ScopeId{scope});
  std::ranges::sort(scopes_);
  if (subscription.pending_deltas().epoch() == sent_epoch_) pending_deltas_ = subscription.pending_deltas();
}

bool SwitchStream::CanSend(const replication::Replica& replica) const {
  if (replica.IsComparingGenerations() && GetGeneration(sent_epoch_) < GetGeneration(replica.head().epoch))
    return false;
  if (has_started_) return !awaited_epoch_;
  return !replica.LacksPosition(start_position_) || !ListTenantsBehind(replica).empty() ||
         (pending_deltas_.scopes_size() > 0 &&
          !ListLoadableScopes(replica.GetPolicy(), pending_deltas_, ListScopes(replica)).empty());
}

// A restore may have abandoned the end of the relay's generation.
std::vector<TenantId> SwitchStream::ListTenantsBehind(const replication::Replica& replica) const {
  std::vector<TenantId> tenants;
  const Epoch head_epoch = replica.head().epoch;
  if (head_epoch >= sent_epoch_ || GetGeneration(head_epoch) != GetGeneration(sent_epoch_)) return tenants;
  for (const auto& [tenant, epoch] : preloader_.lagging_tenants()) {
    if (epoch < head_epoch && std::ranges::binary_search(ListScopes(replica), tenant) &&
        replica.GetPolicy().FindDeltaSize(tenant, epoch)) {
      tenants.push_back(tenant);
    }
  }
  return tenants;
}

absl::Cord SwitchStream::BuildLagUpdate(const replication::Replica& replica) {
  absl::Cord message;
  Preloader::LaggingTenants lagging_tenants = preloader_.lagging_tenants();
  for (const TenantId tenant : ListTenantsBehind(replica)) {
    replica.GetPolicy().AppendDeltas(tenant, std::exchange(lagging_tenants.at(tenant), replica.head().epoch), message);
    AppendMaxEpoch(tenant, replica.head().epoch, message);
  }
  preloader_.SetLaggingTenants(std::move(lagging_tenants));
  return message;
}

// No later epoch can wait behind this update while the relay lags, so it needs no preload.
std::optional<absl::Cord> SwitchStream::BuildLoadingUpdate(const replication::Replica& replica,
                                                           std::vector<ScopeId>& missing_scopes) {
  const std::vector<ScopeId> loaded_scopes =
      ListLoadableScopes(replica.GetPolicy(), pending_deltas_, ListScopes(replica));
  absl::Cord message;
  if (!AppendLoadableScopes(replica.GetPolicy(), loaded_scopes, pending_deltas_, message, missing_scopes))
    return std::nullopt;
  message.Append(BuildLagUpdate(replica));
  if (loaded_scopes.empty() && message.empty()) return message;
  std::vector<ScopeId> held_scopes;
  std::ranges::set_union(scopes_, loaded_scopes, std::back_inserter(held_scopes));
  scopes_ = std::move(held_scopes);

  proto::ControlMessage trailer;
  proto::PolicyUpdate& update = *trailer.mutable_update();
  *update.mutable_position() = replication::EncodePosition(start_position_);
  update.set_base_epoch(sent_epoch_);
  if (!loaded_scopes.empty()) {
    for (const ScopeId scope : scopes_) update.mutable_scope_list()->add_scopes(ToNumber(scope));
    *update.mutable_scope_list()->mutable_pending_scopes() = pending_deltas_.scopes();
  }
  if (pending_deltas_.scopes_size() > 0) {
    *update.mutable_pending_deltas() = pending_deltas_;
    update.mutable_pending_deltas()->clear_deltas();
    update.mutable_pending_deltas()->set_continues_previous(true);
  }
  update.set_needs_report(true);
  update.set_snapshot_epoch(replica.head().epoch);
  message.Append(replication::SerializeToCord(trailer));
  return message;
}

std::optional<absl::Cord> SwitchStream::BuildUpdate(const replication::Replica& replica, Epoch committed_epoch,
                                                    const replication::LinkBudget& budget, bool sends_watermark,
                                                    std::vector<ScopeId>& missing_scopes) {
  if (!has_started_ && replica.LacksPosition(start_position_)) return BuildLoadingUpdate(replica, missing_scopes);
  if (!has_started_ && !replica.IncludesPosition(start_position_)) preloader_.DiscardResumePoint();
  std::vector<ScopeId> listed_scopes;
  Preloader::Selection selection;
  std::vector<ScopeId>& pending_scopes = selection.pending_scopes;
  // A held tenant's new rule may name a pending shared group, and its new port may overlap a partial one.
  if (!preloader_.pending_scopes().empty()) InvalidateScopes();
  // A shared group's large edit would hold up later epochs, so the group counts as new, and may become partial.
  const auto is_reloaded = [&](ScopeId scope) {
    return preloader_.IsWorthReloading(replica.GetPolicy(), scope, sent_epoch_, budget);
  };
  if (std::ranges::any_of(scopes_, is_reloaded)) InvalidateScopes();
  if (!has_current_scopes_) {
    listed_scopes = ListScopes(replica);
    std::vector<ScopeId> kept_scopes = scopes_;
    std::erase_if(kept_scopes, is_reloaded);
    selection = preloader_.SelectPendingScopes(replica.GetPolicy(), kept_scopes, listed_scopes, overlaps_);
    std::erase_if(listed_scopes, [&](ScopeId scope) { return std::ranges::binary_search(pending_scopes, scope); });
  }
  const bool has_new_scopes = !has_current_scopes_ && (!has_started_ || listed_scopes != scopes_ ||
                                                       pending_scopes != preloader_.pending_scopes() ||
                                                       selection.partial_groups != partial_groups_);
  proto::PolicyUpdate update;
  absl::Cord message;
  Preloader::LaggingTenants lagging_tenants;
  if (!AppendScopes(replica, has_new_scopes ? listed_scopes : scopes_, budget, message, update, lagging_tenants,
                    missing_scopes))
    return std::nullopt;
  // A controller may be waiting for an epoch that one of them lacked.
  if (!std::ranges::includes(lagging_tenants, preloader_.lagging_tenants())) needs_report_ = true;
  preloader_.SetLaggingTenants(std::move(lagging_tenants));
  if (!has_current_scopes_ && !has_new_scopes) IndexScopes(replica);
  const bool has_watermark = sends_watermark && sent_epoch_ < replica.head().epoch;
  if (message.empty() && !has_new_scopes && !has_watermark && !needs_report_) return message;

  *update.mutable_position() = replication::EncodePosition(replica.head());
  update.set_base_epoch(sent_epoch_);
  if (has_new_scopes) {
    AppendPartialGroups(selection.partial_groups, message);
    const std::vector<ScopeId> previous_scopes = ListHeldScopes();
    scopes_ = std::move(listed_scopes);
    IndexScopes(replica);
    partial_groups_ = std::move(selection.partial_groups);
    const std::vector<ScopeId> held_scopes = ListHeldScopes();
    replication::AddRemovals(previous_scopes, held_scopes, update);
    for (const ScopeId scope : held_scopes) update.mutable_scope_list()->add_scopes(ToNumber(scope));
    for (const ScopeId scope : pending_scopes) update.mutable_scope_list()->add_pending_scopes(ToNumber(scope));
    // A controller may be waiting for an earlier epoch of a tenant that was pending.
    if (!std::ranges::includes(pending_scopes, preloader_.pending_scopes())) needs_report_ = true;
    preloader_.SetPendingScopes(std::move(pending_scopes));
  }
  if (preloader_.IsIdle()) preloader_.DiscardResumePoint();  // The switch discards its bytes.
  AddPendingDeltas(replica, committed_epoch, budget, message);
  update.set_needs_report(RecordUpdate(replica.head().epoch, message.size()));
  has_started_ = true;
  proto::ControlMessage trailer;
  *trailer.mutable_update() = std::move(update);
  message.Append(replication::SerializeToCord(trailer));
  return message;
}

std::vector<ScopeId> SwitchStream::ListHeldScopes() const {
  std::vector<ScopeId> scopes;
  std::ranges::merge(scopes_, std::views::keys(partial_groups_), std::back_inserter(scopes));
  return scopes;
}

void SwitchStream::AppendPartialGroups(const PartialGroups& groups, absl::Cord& message) const {
  for (const auto& [group, overlaps] : groups) {
    const auto held = partial_groups_.find(group);
    if (held == partial_groups_.end() || held->second != overlaps) AppendPartialSnapshot(group, overlaps, message);
  }
}

void SwitchStream::AddPendingDeltas(const replication::Replica& replica, Epoch committed_epoch,
                                    const replication::LinkBudget& budget, absl::Cord& message) {
  const proto::PendingDeltas previous = std::exchange(pending_deltas_, {});
  if (preloader_.pending_scopes().size() == partial_groups_.size()) return;  // No port waits for those.
  const policy::Host* const host = replica.store().FindHostById(host_id_);
  // A switch that has just moved here may be in a partition, in which it needs these most, and its link is unmeasured.
  const size_t max_byte_count = has_started_ ? budget.max_inline_size : SIZE_MAX;
  pending_deltas_ = AppendPendingDeltas(replica.GetPolicy(), host->number, preloader_.pending_scopes(), committed_epoch,
                                        previous, max_byte_count, message)
                        .value_or(proto::PendingDeltas());
}

SwitchStream::Listing SwitchStream::ListDeltas(const replication::Replica& replica, bool sends_watermark,
                                               absl::FunctionRef<replication::LinkBudget()> get_budget,
                                               DeltaUpdate& update) {
  if (!has_current_scopes_ || !preloader_.IsIdle()) return Listing::kNeedsBuildUpdate;
  const replication::PolicyHistory& policy = replica.GetPolicy();
  update.scopes.clear();
  update.byte_count = 0;
  for (size_t index = 0; index < scopes_.size(); ++index) {
    if (!policy.MayHaveChangedAfter(scope_indexes_[index], sent_epoch_)) continue;
    const std::optional<size_t> size = policy.FindDeltaSize(scopes_[index], sent_epoch_);
    if (!size) return Listing::kNeedsBuildUpdate;
    if (*size > 0) update.scopes.push_back(scopes_[index]);
    update.byte_count += *size;
  }
  const size_t max_size = std::min(replication::kFragmentBytes, preloader_.min_lag_size() - 1);
  if (update.byte_count > std::min(max_size, replication::kMinUpdateBudgetBytes)) {
    const replication::LinkBudget budget = get_budget();
    if (update.byte_count > std::max(std::min(max_size, budget.free_size), budget.backlog_size))
      return Listing::kNeedsBuildUpdate;
  }
  if (update.scopes.empty() && !sends_watermark && !needs_report_) return Listing::kNothingToSend;
  update.base_epoch = sent_epoch_;
  update.needs_report = RecordUpdate(replica.head().epoch, update.byte_count);
  return Listing::kListed;
}

void SwitchStream::IndexScopes(const replication::Replica& replica) {
  scope_indexes_.clear();
  for (const ScopeId scope : scopes_) scope_indexes_.push_back(replica.GetPolicy().FindScopeIndex(scope));
  has_current_scopes_ = true;
}

void SwitchStream::SkipToHead(const replication::Replica& replica) {
  sent_epoch_ = replica.head().epoch;
  has_started_ = true;
  if (!has_current_scopes_) {
    scopes_ = ListScopes(replica);
    IndexScopes(replica);
  }
  unreported_byte_count_ = 0;
}

bool SwitchStream::RecordUpdate(Epoch epoch, size_t byte_count) {
  sent_epoch_ = epoch;
  unreported_byte_count_ += byte_count;
  const bool is_window_full = unreported_byte_count_ >= kWindowBytes;
  if (is_window_full) awaited_epoch_ = sent_epoch_;
  return std::exchange(needs_report_, sent_epoch_ < watched_epoch_) || is_window_full;
}

void SwitchStream::WatchEpoch(Epoch epoch) {
  watched_epoch_ = std::max(watched_epoch_, epoch);
  needs_report_ = true;
}

bool SwitchStream::HandleReport(const proto::SwitchReport& report) {
  const Epoch applied_epoch = report.applied_epoch();
  if (awaited_epoch_ && applied_epoch >= *awaited_epoch_) {
    awaited_epoch_.reset();
    unreported_byte_count_ = 0;
  }
  const bool is_watched = watched_epoch_ != 0;
  if (applied_epoch >= watched_epoch_ && report.pending_scopes().empty()) watched_epoch_ = 0;
  return is_watched;
}

std::vector<ScopeId> SwitchStream::ListScopes(const replication::Replica& replica) const {
  const policy::Host* host = replica.store().FindHostById(host_id_);
  std::vector<ScopeId> scopes;
  if (host != nullptr) scopes = replica.store().ListScopesOfHost(host->number);
  scopes.insert(scopes.begin(), ScopeId::kCluster);
  return scopes;
}

std::vector<ScopeChange> SwitchStream::ListChanges(const replication::Replica& replica,
                                                   const std::vector<ScopeId>& scopes) const {
  const replication::PolicyHistory& policy = replica.GetPolicy();
  // Otherwise the switch may be from a history that etcd has lost.
  const bool is_verified = has_started_ || replica.IncludesPosition(start_position_);
  std::vector<ScopeChange> changes;
  for (const ScopeId scope : scopes) {
    const bool is_held = is_verified && (&scopes == &scopes_ || std::ranges::binary_search(scopes_, scope));
    const auto lag = preloader_.lagging_tenants().find(scope);
    const bool was_lagging = lag != preloader_.lagging_tenants().end();
    const Epoch held_epoch = was_lagging ? lag->second : sent_epoch_;
    if (is_held && !was_lagging && !policy.HasChangedAfter(scope, held_epoch)) continue;
    const std::optional<Epoch> built_epoch = preloader_.FindBuiltEpoch(scope);
    const Epoch base_epoch = built_epoch.value_or(held_epoch);
    const std::optional<size_t> delta_size =
        is_held || built_epoch ? policy.FindDeltaSize(scope, base_epoch) : std::nullopt;
    const bool has_deltas = delta_size && (built_epoch || !IsSnapshotSmaller(policy.store(), scope, *delta_size));
    changes.push_back({.scope = scope,
                       .base_epoch = base_epoch,
                       .byte_count = has_deltas ? *delta_size : EstimateSnapshotSize(policy.store(), scope),
                       .has_deltas = has_deltas,
                       .is_held = is_held});
  }
  return changes;
}

bool SwitchStream::AppendScopes(const replication::Replica& replica, const std::vector<ScopeId>& scopes,
                                const replication::LinkBudget& budget, absl::Cord& message,
                                proto::PolicyUpdate& trailer, Preloader::LaggingTenants& lagging_tenants,
                                std::vector<ScopeId>& missing_scopes) const {
  const replication::PolicyHistory& policy = replica.GetPolicy();
  const std::vector<ScopeChange> changes = ListChanges(replica, scopes);
  lagging_tenants = preloader_.SelectLaggingTenants(changes, budget, [&](const ScopeChange& change) {
    const policy::Host* const host = change.is_held ? policy.store().FindHostById(host_id_) : nullptr;
    return host != nullptr && CanTenantLag(policy, host->number, change.scope, change.base_epoch, scopes_);
  });
  for (const ScopeChange& change : changes) {
    const ScopeId scope = change.scope;
    const bool lags = lagging_tenants.contains(scope);
    const bool was_lagging = preloader_.lagging_tenants().contains(scope);
    const bool is_built = preloader_.FindBuiltEpoch(scope).has_value();
    if (is_built && (lags || change.has_deltas)) trailer.set_preload_id(preloader_.GetPreloadId(scope));
    if (lags) {
      if (!was_lagging || is_built) AppendMaxEpoch(scope, change.base_epoch, message);
      continue;
    }
    if (change.has_deltas) {
      policy.AppendDeltas(scope, change.base_epoch, message);
    } else if (const absl::Cord* snapshot = policy.FindSnapshot(scope)) {
      message.Append(*snapshot);
    } else {
      missing_scopes.push_back(scope);
    }
    if (was_lagging) AppendMaxEpoch(scope, 0, message);
  }
  return missing_scopes.empty();
}

}  // namespace epochwall::relay

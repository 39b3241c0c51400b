#include "control/relay/preloader.h"

#include <algorithm>
#include <ranges>

#include "protocol/replication/messages.h"

namespace epochwall::relay {
namespace {

// While another transfer runs, a tenant's deltas of up to this many times `min_lag_size` go into an update.
constexpr size_t kMaxInlineLagFactor = 4;
// Edits during the last piece go into the installing update, which later epochs wait for. So that piece is short.
constexpr size_t kMaxLastPieceBytes = size_t{16} << 10;
// Ends a preload whose scope is edited as fast as the link carries it.
constexpr size_t kMaxExtensionCount = 8;
// About the mean in a snapshot.
constexpr size_t kBytesPerItem = 16;
constexpr size_t kExtraBytesPerPortItem = 32;
// Smaller deltas are cheaper than an export, and than the revalidation of all of a tenant's connections.
constexpr size_t kMinReplacedDeltaBytes = replication::kFragmentBytes;
// A rule takes over twice the mean, so a snapshot replaces only deltas that are this many times its estimate.
constexpr size_t kMinSnapshotGain = 2;
// A shared group's snapshot, with 7 bytes for each IPv4 member, may be about 14 times the deltas that it replaces.
constexpr size_t kMaxReloadedMembersPerDeltaByte = 2;
constexpr size_t kMinResumePointDistance = size_t{64} << 10;
const policy::ExportCursor kEndCursor{policy::ExportCursor::Section::kEnd};

using SliceStart = replication::PolicyHistory::SliceStart;

policy::ExportCursor DecodeCursor(const proto::ResumePoint& point) {
  return {
      static_cast<policy::ExportCursor::Section>(std::min(point.section(), static_cast<uint32_t>(kEndCursor.section))),
      point.number(), IpPrefix::Decode(point.member()).value_or(IpPrefix())};
}

void EncodeResumePoint(const SliceStart& start, proto::ResumePoint& point) {
  point.set_byte_count(start.offset);
  point.set_epoch(start.epoch);
  point.set_section(static_cast<uint32_t>(start.cursor.section));
  point.set_number(start.cursor.number);
  point.set_member(start.cursor.member.Encode());
}

size_t GetItemCount(const policy::Store& store, ScopeId id) {
  const policy::Scope* const scope = store.FindScope(id);
  return scope == nullptr ? 0 : scope->GetItemCount();
}

bool IsSharedGroup(const policy::Store& store, ScopeId id) {
  const policy::Scope* const scope = store.FindScope(id);
  return scope != nullptr && scope->port_item_count() == 0 && scope->GetSharedAddresses() != nullptr;
}

// Nothing if the snapshot should replace the deltas of `scope` after `epoch`.
std::optional<size_t> FindUsefulDeltaSize(const replication::PolicyHistory& policy, ScopeId scope, Epoch epoch) {
  const std::optional<size_t> size = policy.FindDeltaSize(scope, epoch);
  return size && !IsSnapshotSmaller(policy.store(), scope, *size) ? size : std::nullopt;
}

// `groups` is sorted.
bool NamesAnyGroup(const policy::Store& store, ScopeId tenant, const std::vector<ScopeId>& groups) {
  return std::ranges::any_of(store.ListSharedGroups(tenant),
                             [&](ScopeId group) { return std::ranges::binary_search(groups, group); });
}

}  // namespace

size_t EstimateSnapshotSize(const policy::Store& store, ScopeId id) {
  const policy::Scope* const scope = store.FindScope(id);
  if (scope == nullptr) return 0;
  return kBytesPerItem * scope->GetItemCount() + kExtraBytesPerPortItem * scope->port_item_count();
}

bool IsSnapshotSmaller(const policy::Store& store, ScopeId scope, size_t delta_size) {
  return delta_size >= kMinReplacedDeltaBytes && store.FindScope(scope) != nullptr &&
         kMinSnapshotGain * EstimateSnapshotSize(store, scope) < delta_size;
}

Preloader::Preloader(const proto::Subscription& subscription)
    : min_item_count_(subscription.min_preload_item_count()),
      min_lag_size_(subscription.min_lag_bytes() == 0 ? SIZE_MAX : subscription.min_lag_bytes()) {
  for (const proto::LaggingTenant& tenant : subscription.lagging_tenants()) {
    lagging_tenants_[TenantId{tenant.scope()}] = tenant.max_epoch();
  }
  if (subscription.has_resume_point()) resume_point_ = subscription.resume_point();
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

bool Preloader::HasWaitingTenant() const {
  return !std::ranges::all_of(std::views::keys(lagging_tenants_), [&](TenantId id) { return transfers_.contains(id); });
}

Preloader::LaggingTenants Preloader::SelectLaggingTenants(const std::vector<ScopeChange>& changes,
                                                          const replication::LinkBudget& budget,
                                                          absl::FunctionRef<bool(const ScopeChange&)> can_lag) const {
  size_t total_size = 0;
  for (const ScopeChange& change : changes) total_size += change.byte_count;
  if (min_lag_size_ == SIZE_MAX || (total_size < min_lag_size_ && total_size <= budget.free_size)) return {};
  if (total_size <= budget.backlog_size) return {};
  size_t free_size = budget.free_size;
  std::vector<const ScopeChange*> candidates;
  for (const ScopeChange& change : changes) {
    if (can_lag(change)) {
      candidates.push_back(&change);
    } else {
      free_size -= std::min(free_size, change.byte_count);
    }
  }
  free_size = std::max(free_size, replication::kMinUpdateBudgetBytes);
  std::ranges::stable_sort(candidates, {}, &ScopeChange::byte_count);

  const auto running_transfers = std::views::values(transfers_);
  const bool is_building = std::ranges::any_of(
      running_transfers, [](const Transfer& transfer) { return transfer.base_epoch == 0 && transfer.unsent.empty(); });
  bool has_transfer = !std::ranges::all_of(running_transfers, &Transfer::is_built);
  LaggingTenants tenants;
  for (const ScopeChange* const change : candidates) {
    const size_t size = change->byte_count;
    // Building a large edit inside an update delays the other tenants. But transfers take a round trip each.
    const bool is_small = size < min_lag_size_ || (has_transfer && size <= kMaxInlineLagFactor * min_lag_size_);
    // An update would repeat what the tenant's own transfer has sent, unless a small snapshot has replaced that.
    const auto transfer = transfers_.find(change->scope);
    const bool skips_transfer = transfer == transfers_.end() || transfer->second.is_built
                                    ? is_small
                                    : size < min_lag_size_ && size <= transfer->second.unsent.size();
    // A transfer would wait for the build of a new tenant, which may take seconds.
    const bool passes_build =
        is_building && !lagging_tenants_.contains(change->scope) && size <= budget.max_inline_size;
    if ((size <= free_size && skips_transfer) || passes_build) {
      free_size -= std::min(free_size, size);
    } else {
      tenants[change->scope] = change->base_epoch;
      has_transfer = true;
    }
  }
  return tenants;
}

bool Preloader::IsWorthReloading(const replication::PolicyHistory& policy, ScopeId scope, Epoch epoch,
                                 const replication::LinkBudget& budget) const {
  const size_t delta_size = policy.FindDeltaSize(scope, epoch).value_or(SIZE_MAX);
  if (min_item_count_ == 0 || min_lag_size_ == SIZE_MAX) return false;
  if (delta_size < min_lag_size_ && delta_size <= budget.max_inline_size) return false;
  return IsSharedGroup(policy.store(), scope) &&
         GetItemCount(policy.store(), scope) / kMaxReloadedMembersPerDeltaByte <= delta_size;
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
    const auto transfer = transfers_.find(tenant);
    const size_t size = transfer != transfers_.end()
                            ? transfer->second.unsent.size()
                            : FindUsefulDeltaSize(policy, tenant, epoch).value_or(EstimateSnapshotSize(store, tenant));
    ranks.emplace_back(false, size, tenant);
  }
  return std::get<ScopeId>(std::ranges::min(ranks));
}

bool Preloader::StartTransfer(replication::PolicyHistory& policy, ScopeId scope) {
  Transfer transfer{.id = last_id_ + 1, .epoch = policy.store().applied_epoch()};
  const auto lagging = lagging_tenants_.find(scope);
  const Epoch held_epoch = lagging == lagging_tenants_.end() ? 0 : lagging->second;
  const bool has_deltas = held_epoch != 0 && FindUsefulDeltaSize(policy, scope, held_epoch);
  const bool may_resume = resume_point_ && ScopeId{resume_point_->scope()} == scope &&
                          (resume_point_->base_epoch() == 0 || resume_point_->base_epoch() == held_epoch);
  const bool needs_snapshot = may_resume ? resume_point_->base_epoch() == 0 || !has_deltas : !has_deltas;
  if (needs_snapshot && !policy.CacheSnapshots({&scope, 1})) return false;
  if (!may_resume || !ResumeTransfer(policy, *std::exchange(resume_point_, std::nullopt), transfer)) {
    if (has_deltas) {
      transfer.base_epoch = held_epoch;
      AppendDeltas(policy, scope, held_epoch, transfer.epoch, kEndCursor, transfer);
    } else {
      AppendSnapshot(policy, scope, 0, 0, transfer);
    }
  }
  // If later edits are large too, the update that installs these deltas leaves the tenant lagging.
  if (transfer.base_epoch != 0) transfer.extension_count = kMaxExtensionCount;
  ++last_id_;
  transfers_[scope] = std::move(transfer);
  return true;
}

// Every change assigns or deletes by key. So it does no harm that the cached snapshot repeats some of the switch's
// items, even from an earlier epoch: its deltas follow.
bool Preloader::ResumeTransfer(const replication::PolicyHistory& policy, const proto::ResumePoint& point,
                               Transfer& transfer) {
  const ScopeId scope{point.scope()};
  if (point.epoch() > transfer.epoch || !policy.FindDeltaSize(scope, point.epoch())) return false;
  const policy::ExportCursor cursor = DecodeCursor(point);
  SliceStart start{.epoch = transfer.epoch, .cursor = cursor};
  if (cursor.section != kEndCursor.section) {
    if (point.base_epoch() != 0) return false;
    const std::vector<SliceStart>& starts = policy.GetSliceStarts(scope);
    const auto next = std::ranges::partition_point(starts, [&](const SliceStart& each) {
      return std::tie(each.cursor.section, each.cursor.number, each.cursor.member) <=
             std::tie(cursor.section, cursor.number, cursor.member);
    });
    if (next == starts.begin()) return false;
    start = *std::prev(next);
  }
  transfer.base_epoch = point.base_epoch();
  transfer.sent_byte_count = point.byte_count();
  AppendDeltas(policy, scope, point.epoch(), start.epoch, cursor, transfer);
  if (cursor.section != kEndCursor.section) AppendSnapshot(policy, scope, start.offset, point.epoch(), transfer);
  return true;
}

bool Preloader::AppendDeltas(const replication::PolicyHistory& policy, ScopeId scope, Epoch after, Epoch last,
                             const policy::ExportCursor& cursor, Transfer& transfer) {
  std::vector<const replication::PolicyHistory::Delta*> deltas;
  if (!policy.AppendDeltas(scope, after, deltas)) return false;
  size_t next_offset = 0;
  for (Epoch epoch = after; const replication::PolicyHistory::Delta* delta : deltas) {
    if (delta->epoch > last) break;
    const size_t offset = transfer.sent_byte_count + transfer.unsent.size();
    if (std::exchange(epoch, delta->epoch) < delta->epoch && offset >= next_offset) {
      if (next_offset > 0) transfer.resume_points.push_back({offset, delta->epoch - 1, cursor});
      next_offset = offset + kMinResumePointDistance;
    }
    transfer.unsent.Append(delta->message);
  }
  return true;
}

// The bytes before a resume point must have nothing later than its epoch, so none is before `min_epoch`.
void Preloader::AppendSnapshot(const replication::PolicyHistory& policy, ScopeId scope, size_t offset, Epoch min_epoch,
                               Transfer& transfer) {
  const size_t first_offset = transfer.sent_byte_count + transfer.unsent.size();
  for (const SliceStart& start : policy.GetSliceStarts(scope)) {
    if (start.offset > offset && start.epoch >= min_epoch)
      transfer.resume_points.push_back({first_offset + start.offset - offset, start.epoch, start.cursor});
  }
  const absl::Cord& snapshot = *policy.FindSnapshot(scope);
  transfer.unsent.Append(snapshot.Subcord(offset, snapshot.size() - offset));
}

void Preloader::ExtendTransfer(const replication::PolicyHistory& policy, ScopeId scope, Transfer& transfer) {
  if (transfer.extension_count == kMaxExtensionCount || !policy.store().HasScope(scope)) return;
  if (policy.FindDeltaSize(scope, transfer.epoch).value_or(0) <= kMaxLastPieceBytes) return;
  const Epoch head_epoch = policy.store().applied_epoch();
  AppendDeltas(policy, scope, std::exchange(transfer.epoch, head_epoch), head_epoch, kEndCursor, transfer);
  ++transfer.extension_count;
}

absl::Cord Preloader::BuildPiece(replication::PolicyHistory& policy, size_t window_size) {
  const ScopeId scope = SelectNextScope(policy);
  const bool is_first = !transfers_.contains(scope);
  if (is_first && !StartTransfer(policy, scope)) return {};
  absl::Cord& unsent = transfers_.at(scope).unsent;
  if (unsent.size() <= kMaxLastPieceBytes) ExtendTransfer(policy, scope, transfers_.at(scope));
  const size_t byte_count = unsent.size() - (unsent.size() > kMaxLastPieceBytes ? 1 : 0);
  proto::PreloadPiece piece;
  piece.set_preload_id(GetPreloadId(scope));
  for (const auto& [other_scope, transfer] : transfers_) {
    if (other_scope != scope) piece.add_suspended_ids(transfer.id);
  }
  const absl::Cord data =
      replication::TakeLeadingChunks(unsent, std::min(byte_count, std::max(window_size, kMaxLastPieceBytes)));
  piece.set_is_first(is_first);
  piece.set_scope(ToNumber(scope));
  Transfer& transfer = transfers_.at(scope);
  piece.set_base_epoch(transfer.base_epoch);
  if (is_first) piece.set_kept_byte_count(transfer.sent_byte_count);
  transfer.sent_byte_count += data.size();
  for (auto& points = transfer.resume_points; !points.empty() && points.front().offset <= transfer.sent_byte_count;
       points.pop_front()) {
    EncodeResumePoint(points.front(), *piece.mutable_resume_point());
  }
  piece.set_is_last(unsent.empty());
  return replication::SerializeWithField(
      proto::ControlMessage(), proto::ControlMessage::kPreloadPieceFieldNumber,
      replication::SerializeWithField(piece, proto::PreloadPiece::kDataFieldNumber, data));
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

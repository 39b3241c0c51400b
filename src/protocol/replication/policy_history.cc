#include "protocol/replication/policy_history.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "protocol/policy/partial_parse.h"
#include "protocol/replication/messages.h"

namespace epochwall::replication {
namespace {

// Exporting this much takes about a millisecond.
constexpr size_t kSnapshotSliceBytes = size_t{64} << 10;
// A cached snapshot is evicted once the deltas appended to it pass half of its size plus this.
constexpr size_t kSnapshotSlackBytes = 4096;
// The size of the largest record, so that in practice only an abandoned export is evicted before its last slice.
constexpr size_t kUnfinishedSlackBytes = size_t{8} << 20;
// For estimating the size of a snapshot.
constexpr size_t kSnapshotBytesPerItem = 24;
constexpr size_t kMinSnapshotBytes = 1024;
constexpr size_t kClusterSnapshotBytes = size_t{512} << 10;
// A snapshot comes with the deltas of this many epochs. The switches of a relay that has restarted lack far fewer.
constexpr Epoch kExportedEpochCount = 16'384;

// A ControlMessage whose update has only `delta`.
absl::Cord EncodeAsMessage(const proto::ScopeDelta& delta) {
  const size_t size = policy::GetEncodedSize(delta);
  std::string delta_header;
  policy::AppendFieldHeader(proto::PolicyUpdate::kDeltasFieldNumber, size, delta_header);
  std::string message;
  policy::AppendFieldHeader(proto::ControlMessage::kUpdateFieldNumber, delta_header.size() + size, message);
  message.reserve(message.size() + delta_header.size() + size);
  policy::AppendDeltaField(proto::PolicyUpdate::kDeltasFieldNumber, delta, message);
  return CopyToCord(message);
}

// Searches from the end in doubling steps, since most switches lack only the last deltas.
auto FindFirstDeltaAfter(const std::deque<PolicyHistory::Delta>& deltas, Epoch epoch) {
  ptrdiff_t count = 1;
  while (count < std::ssize(deltas) && deltas.end()[-count - 1].epoch > epoch) count *= 2;
  return std::ranges::upper_bound(deltas.end() - std::min(count, std::ssize(deltas)), deltas.end(), epoch, {},
                                  &PolicyHistory::Delta::epoch);
}

}  // namespace

PolicyHistory::PolicyHistory(Epoch epoch, const policy::Deltas& snapshots)
    : loaded_epoch_(epoch), first_epoch_(epoch), lag_base_epoch_(epoch), forgotten_epoch_(epoch) {
  store_.Apply(epoch, snapshots);
  for (const ScopeId scope : store_.ListScopes()) SetLastChange(scope, epoch);
}

policy::CommitResult PolicyHistory::Append(Epoch epoch, const policy::Deltas& deltas, StagedDeltas* staged) {
  policy::PreparedUpdate update = store_.Prepare(deltas);
  if (staged != nullptr) store_.MergeParts(*std::exchange(staged->update, nullptr), *update);
  absl::InlinedVector<std::pair<ScopeId, std::vector<ScopeId>>, 2> old_references;
  const auto note_references = [&](ScopeId scope) {
    old_references.emplace_back(scope, store_.ListSharedGroups(scope));
  };
  if (staged != nullptr) std::ranges::for_each(std::views::keys(staged->messages), note_references);
  for (const proto::ScopeDelta& delta : deltas) {
    const ScopeId scope{delta.scope()};
    if (!delta.is_placement()) note_references(scope);
    // A switch may still hold the content of a deleted scope with this number.
    if (!scope_indexes_.contains(scope)) GetHistory(scope).complete_after = forgotten_epoch_;
  }
  policy::CommitResult result = store_.Commit(epoch, std::move(update));
  for (const auto& [scope, groups] : old_references) {
    if (groups != store_.ListSharedGroups(scope)) GetHistory(scope).last_reference_epoch = epoch;
  }
  Entry& entry = entries_.emplace_back(Entry{epoch});
  RecordSubscriptions(result, entry);
  if (staged != nullptr) {
    for (const auto& [scope, message] : staged->messages) {
      AddDelta(epoch, scope, message);
      entry.scopes.push_back(scope);
      entry.enforced_scopes.push_back(scope);
    }
  }
  for (const proto::ScopeDelta& delta : deltas) {
    // A switch of release 0.4.0 preloads only a SNAPSHOT that INCREMENTAL deltas follow.
    if (delta.kind() != proto::ScopeDelta::INCREMENTAL) GetHistory(ScopeId{delta.scope()}).snapshot.reset();
    AddDelta(epoch, ScopeId{delta.scope()}, EncodeAsMessage(delta));
    entry.scopes.push_back(ScopeId{delta.scope()});
    if (!delta.is_placement()) entry.enforced_scopes.push_back(entry.scopes.back());
  }
  std::ranges::sort(entry.enforced_scopes);
  entry.enforced_scopes.erase(std::ranges::unique(entry.enforced_scopes).begin(), entry.enforced_scopes.end());
  return result;
}

void PolicyHistory::StagePart(const policy::Deltas& deltas, StagedDeltas& staged) const {
  const bool is_first = staged.part_count++ == 0;
  if (is_first) {
    staged.history_identity = identity_;
    staged.base_epoch = store_.applied_epoch();
  }
  for (const proto::ScopeDelta& delta : deltas) staged.messages[ScopeId{delta.scope()}].Append(EncodeAsMessage(delta));
  staged.update = is_first || CanAppend(staged, {}) ? store_.PreparePart(deltas, staged.update) : nullptr;
}

bool PolicyHistory::CanAppend(const StagedDeltas& staged, const policy::Deltas& deltas) const {
  const auto is_unchanged = [&](const auto& entry) {
    return store_.HasScope(entry.first) && !HasChangedAfter(entry.first, staged.base_epoch);
  };
  const auto is_staged = [&](const proto::ScopeDelta& delta) {
    return staged.messages.contains(ScopeId{delta.scope()});
  };
  return staged.update != nullptr && staged.history_identity.lock() == identity_ &&
         std::ranges::all_of(staged.messages, is_unchanged) && std::ranges::none_of(deltas, is_staged);
}

void PolicyHistory::TrimThrough(Epoch epoch, bool keeps_old_deltas) {
  for (; !entries_.empty() && entries_.front().epoch <= epoch; entries_.pop_front()) {
    const Epoch trimmed_epoch = entries_.front().epoch;
    for (const ScopeId scope : entries_.front().scopes) {
      const auto found = histories_.find(scope);
      if (found == histories_.end()) continue;  // The entry names it twice.
      ScopeHistory& history = found->second;
      const size_t max_size = keeps_old_deltas ? GetMaxOldDeltaSize(scope) : 0;
      for (auto& deltas = history.deltas; !deltas.empty() && deltas.front().epoch <= trimmed_epoch &&
                                          history.end_offset - deltas.front().offset > max_size;
           deltas.pop_front()) {
        history.complete_after = deltas.front().epoch;
        history.joined_deltas.RemovePrefix(deltas.front().message.size());
      }
      if (!history.deltas.empty() || store_.HasScope(scope) || !GetHostsOfScope(scope).empty()) continue;
      histories_.erase(scope);
      scope_indexes_.erase(scope);
      forgotten_epoch_ = trimmed_epoch;
    }
  }
}

size_t PolicyHistory::GetMaxOldDeltaSize(ScopeId scope) const {
  if (scope == ScopeId::kCluster) return kClusterSnapshotBytes;
  const policy::Scope* const tenant = store_.FindScope(scope);
  if (tenant != nullptr) return kMinSnapshotBytes + kSnapshotBytesPerItem * tenant->GetItemCount();
  return store_.HasScope(scope) ? kMinSnapshotBytes : 0;
}

void PolicyHistory::ExportHistory(proto::SnapshotHistory& history) const {
  history.set_base_epoch(first_epoch_);
  const Epoch min_epoch = store_.applied_epoch() - std::min(store_.applied_epoch(), kExportedEpochCount);
  history.set_lag_base_epoch(std::max({min_epoch, lag_base_epoch_, first_epoch_}));
  std::map<std::pair<HostNumber, TenantId>, Epoch> port_changes;  // For a reproducible order.
  for (const auto& [key, epoch] : last_port_changes_) {
    if (epoch > history.lag_base_epoch()) port_changes[key] = epoch;
  }
  for (const auto& [key, epoch] : port_changes) {
    proto::SnapshotHistory::PortChange& change = *history.add_port_changes();
    change.set_host(ToNumber(key.first));
    change.set_tenant(ToNumber(key.second));
    change.set_epoch(epoch);
  }
  for (const ScopeId scope : store_.ListScopes()) {
    if (!HasChangedAfter(scope, first_epoch_)) continue;
    const ScopeHistory& own = histories_.at(scope);
    const size_t max_size = GetMaxOldDeltaSize(scope) + kSnapshotSliceBytes;
    auto delta = std::ranges::partition_point(own.deltas, [&](const Delta& each) {
      return each.epoch <= min_epoch || own.end_offset - each.offset > max_size;
    });
    proto::SnapshotHistory::Scope& exported = *history.add_scopes();
    exported.set_scope(ToNumber(scope));
    exported.set_last_reference_epoch(own.last_reference_epoch);
    exported.set_complete_after(delta == own.deltas.begin() ? own.complete_after : std::prev(delta)->epoch);
    for (; delta != own.deltas.end(); ++delta) {
      exported.add_epochs(delta->epoch);
      absl::CopyCordToString(delta->message, exported.add_deltas());
    }
  }
}

void PolicyHistory::ImportHistory(const proto::SnapshotHistory& history) {
  first_epoch_ = std::min(history.base_epoch(), loaded_epoch_);
  std::fill(last_changes_.begin() + 1, last_changes_.end(), first_epoch_);
  if (history.has_lag_base_epoch()) lag_base_epoch_ = std::min(history.lag_base_epoch(), loaded_epoch_);
  for (const proto::SnapshotHistory::PortChange& change : history.port_changes())
    last_port_changes_[{HostNumber{change.host()}, TenantId{change.tenant()}}] = change.epoch();
  for (const proto::SnapshotHistory::Scope& imported : history.scopes()) {
    const ScopeId scope{imported.scope()};
    if (imported.epochs_size() != imported.deltas_size() || !std::ranges::is_sorted(imported.epochs())) {
      throw policy::InvalidDelta("the history's epochs are not ascending, or not one for each delta");
    }
    GetHistory(scope).complete_after = imported.complete_after();
    GetHistory(scope).last_reference_epoch = imported.last_reference_epoch();
    SetLastChange(scope, imported.complete_after());
    for (int index = 0; index < imported.deltas_size(); ++index) {
      AddDelta(imported.epochs(index), scope, absl::Cord(imported.deltas(index)));
    }
  }
}

void PolicyHistory::SetUnchangedSince(ScopeId scope, Epoch epoch) {
  GetHistory(scope).complete_after = epoch;
  SetLastChange(scope, epoch);
}

std::vector<HostNumber> PolicyHistory::ListAffectedHosts(Epoch epoch) const {
  const Entry* const entry = FindEntry(epoch);
  if (entry == nullptr) return ListAllHosts();
  const auto is_enforced = [&](const policy::Subscription& subscription) {
    return std::ranges::binary_search(entry->enforced_scopes, subscription.scope);
  };
  // The first later change of a subscription shows whether it existed at `epoch`.
  std::map<policy::Subscription, bool> existed;
  for (const Entry& later : entries_ | std::views::drop(epoch - entries_.front().epoch + 1)) {
    for (const policy::Subscription& added : later.added_subscriptions) {
      if (is_enforced(added)) existed.emplace(added, false);
    }
    for (const policy::Subscription& removed : later.removed_subscriptions) {
      if (is_enforced(removed)) existed.emplace(removed, true);
    }
  }
  for (const policy::Subscription& removed : entry->removed_subscriptions) {
    if (is_enforced(removed)) existed[removed] = true;
  }
  std::vector<HostNumber> hosts;
  for (const ScopeId scope : entry->enforced_scopes) {
    for (const HostNumber host : ListHostsOfScope(scope)) {
      if (!existed.contains({host, scope})) hosts.push_back(host);
    }
  }
  for (const auto& [subscription, did_exist] : existed) {
    if (did_exist) hosts.push_back(subscription.host);
  }
  std::ranges::sort(hosts);
  hosts.erase(std::ranges::unique(hosts).begin(), hosts.end());
  return hosts;
}

Epoch PolicyHistory::GetLastChangeEpoch(ScopeId scope, Epoch epoch) const {
  const auto history = histories_.find(scope);
  if (history == histories_.end()) return GetBaseEpoch();
  const std::deque<Delta>& deltas = history->second.deltas;
  const auto next = std::ranges::upper_bound(deltas, epoch, {}, &Delta::epoch);
  return next == deltas.begin() ? GetBaseEpoch() : std::max(GetBaseEpoch(), std::prev(next)->epoch);
}

std::vector<std::pair<Epoch, HostNumber>> PolicyHistory::ListRemovals(ScopeId scope, Epoch after, Epoch before) const {
  std::vector<std::pair<Epoch, HostNumber>> removals;
  const auto history = histories_.find(scope);
  if (history == histories_.end()) return removals;
  const std::deque<Delta>& deltas = history->second.deltas;
  for (auto delta = std::ranges::upper_bound(deltas, std::max(after, GetBaseEpoch()), {}, &Delta::epoch);
       delta != deltas.end() && delta->epoch < before; ++delta) {
    for (const policy::Subscription& removed : FindEntry(delta->epoch)->removed_subscriptions) {
      if (removed.scope == scope) removals.emplace_back(delta->epoch, removed.host);
    }
  }
  return removals;
}

bool PolicyHistory::ChangesScope(Epoch epoch, ScopeId scope) const {
  const Entry* const entry = FindEntry(epoch);
  return entry == nullptr || std::ranges::count(entry->scopes, scope) > 0;
}

const PolicyHistory::Entry* PolicyHistory::FindEntry(Epoch epoch) const {
  if (entries_.empty() || epoch < entries_.front().epoch || epoch > entries_.back().epoch) return nullptr;
  return &entries_[epoch - entries_.front().epoch];
}

std::vector<HostNumber> PolicyHistory::ListAllHosts() const {
  std::vector<HostNumber> hosts;
  for (const policy::Host* host : store_.ListHosts()) hosts.push_back(host->number);
  return hosts;
}

std::vector<HostNumber> PolicyHistory::ListHostsDeletedAfter(Epoch epoch) const {
  std::vector<HostNumber> hosts;
  for (auto entry = entries_.rbegin(); entry != entries_.rend() && entry->epoch > epoch; ++entry) {
    for (const policy::Subscription& removed : entry->removed_subscriptions) {
      if (removed.scope == ScopeId::kCluster) hosts.push_back(removed.host);
    }
  }
  return hosts;
}

std::vector<HostNumber> PolicyHistory::ListHostsOfScope(ScopeId scope) const {
  return scope == ScopeId::kCluster ? ListAllHosts() : store_.ListHostsOfScope(scope);
}

const std::vector<HostNumber>& PolicyHistory::GetHostsOfScope(ScopeId scope) {
  std::optional<std::vector<HostNumber>>& hosts = GetHistory(scope).hosts;
  if (!hosts) hosts = ListHostsOfScope(scope);
  return *hosts;
}

bool PolicyHistory::AppendDeltas(ScopeId scope, Epoch epoch, absl::Cord& message) const {
  const std::optional<size_t> size = FindDeltaSize(scope, epoch);
  if (size.value_or(0) == 0) return size.has_value();
  const absl::Cord& joined = histories_.at(scope).joined_deltas;
  message.Append(joined.Subcord(joined.size() - *size, *size));
  return true;
}

bool PolicyHistory::AppendDeltas(ScopeId scope, Epoch epoch, std::vector<const Delta*>& deltas) const {
  const std::optional<size_t> size = FindDeltaSize(scope, epoch);
  if (size.value_or(0) == 0) return size.has_value();
  const std::deque<Delta>& kept = histories_.at(scope).deltas;
  for (auto delta = FindFirstDeltaAfter(kept, epoch); delta != kept.end(); ++delta) deltas.push_back(&*delta);
  return true;
}

std::optional<size_t> PolicyHistory::FindDeltaSize(ScopeId scope, Epoch epoch) const {
  if (!HasChangedAfter(scope, epoch)) return 0;
  const auto found = histories_.find(scope);
  if (found == histories_.end() || epoch < found->second.complete_after) return std::nullopt;
  return found->second.end_offset - FindFirstDeltaAfter(found->second.deltas, epoch)->offset;
}

const absl::Cord* PolicyHistory::FindSnapshot(ScopeId scope) const {
  const auto found = histories_.find(scope);
  if (found == histories_.end()) return nullptr;
  const std::optional<Snapshot>& snapshot = found->second.snapshot;
  return snapshot && snapshot->IsComplete() ? &snapshot->message : nullptr;
}

size_t PolicyHistory::CacheNextSnapshots(std::span<const ScopeId> scopes) {
  size_t byte_count = 0;
  for (size_t index = 0; index < scopes.size(); ++index) {
    const ScopeId scope = scopes[index];
    std::optional<Snapshot>& cached = GetHistory(scope).snapshot;
    if (cached && cached->IsComplete()) continue;
    if (byte_count >= kSnapshotSliceBytes) return index;
    Snapshot& snapshot = cached ? *cached : cached.emplace(Snapshot{});
    if (snapshot.cursor.section != policy::ExportCursor::Section::kStart)
      snapshot.slice_starts.push_back({snapshot.message.size(), store_.applied_epoch(), snapshot.cursor});
    const absl::Cord slice =
        EncodeAsMessage(store_.ExportSlice(scope, snapshot.cursor, kSnapshotSliceBytes - byte_count));
    snapshot.message.Append(slice);
    const size_t size = snapshot.message.size();
    snapshot.byte_limit = size + size / 2 + (snapshot.IsComplete() ? kSnapshotSlackBytes : kUnfinishedSlackBytes);
    if (!snapshot.IsComplete()) return index;
    byte_count += slice.size();
  }
  return scopes.size();
}

PolicyHistory::ScopeHistory& PolicyHistory::GetHistory(ScopeId scope) {
  const auto [position, is_new] = histories_.try_emplace(scope);
  if (is_new) position->second.complete_after = first_epoch_;
  return position->second;
}

void PolicyHistory::AddDelta(Epoch epoch, ScopeId scope, absl::Cord message) {
  ScopeHistory& history = GetHistory(scope);
  SetLastChange(scope, epoch);
  const absl::Cord& bytes = history.deltas.emplace_back(Delta{epoch, std::move(message), history.end_offset}).message;
  history.end_offset += bytes.size();
  history.joined_deltas.Append(bytes);
  if (!history.snapshot) return;
  history.snapshot->message.Append(bytes);
  if (history.snapshot->message.size() > history.snapshot->byte_limit) history.snapshot.reset();
}

Epoch PolicyHistory::FindSubscriptionEpoch(const policy::Subscription& subscription, Epoch min_epoch) const {
  for (const Entry& entry : entries_ | std::views::drop(min_epoch - GetBaseEpoch())) {
    if (std::ranges::count(entry.added_subscriptions, subscription) > 0) return entry.epoch;
    if (std::ranges::count(entry.removed_subscriptions, subscription) > 0) break;
  }
  return min_epoch;
}

Epoch PolicyHistory::GetLastRemovalEpoch(HostNumber host) const {
  const auto found = last_removals_.find(host);
  return found == last_removals_.end() ? loaded_epoch_ : found->second;
}

Epoch PolicyHistory::GetLastPortChangeEpoch(const policy::Subscription& subscription) const {
  const auto found = last_port_changes_.find({subscription.host, subscription.scope});
  return found == last_port_changes_.end() ? lag_base_epoch_ : found->second;
}

Epoch PolicyHistory::GetLastReferenceEpoch(TenantId tenant) const {
  const auto found = histories_.find(tenant);
  return found == histories_.end() ? lag_base_epoch_ : std::max(lag_base_epoch_, found->second.last_reference_epoch);
}

PolicyHistory::ScopeIndex PolicyHistory::FindScopeIndex(ScopeId scope) const {
  const auto found = scope_indexes_.find(scope);
  return found == scope_indexes_.end() ? ScopeIndex::kUnknown : found->second;
}

Epoch PolicyHistory::GetLastChange(ScopeId scope) const {
  const ScopeIndex index = FindScopeIndex(scope);
  return index == ScopeIndex::kUnknown ? forgotten_epoch_ : last_changes_[ToNumber(index)];
}

void PolicyHistory::SetLastChange(ScopeId scope, Epoch epoch) {
  const auto [entry, is_new] = scope_indexes_.try_emplace(scope, static_cast<ScopeIndex>(last_changes_.size()));
  if (is_new) last_changes_.emplace_back();
  last_changes_[ToNumber(entry->second)] = epoch;
}

void PolicyHistory::RecordSubscriptions(const policy::CommitResult& result, Entry& entry) {
  for (const policy::PortChange& change : result.port_changes) {
    for (const HostNumber host : {change.old_host, change.new_host}) {
      if (host != HostNumber{}) last_port_changes_[{host, change.tenant}] = entry.epoch;
    }
  }
  for (const policy::Subscription& removed : result.removed_subscriptions) {
    last_removals_[removed.host] = entry.epoch;
    last_port_changes_.erase({removed.host, removed.scope});
  }
  // The erased epoch may be after that of a switch which still holds the tenant.
  for (const policy::Subscription& added : result.added_subscriptions) {
    if (store_.FindScope(added.scope) != nullptr) last_port_changes_[{added.host, added.scope}] = entry.epoch;
  }
  entry.added_subscriptions = result.added_subscriptions;
  entry.removed_subscriptions = result.removed_subscriptions;
  for (const policy::HostChange& change : result.host_changes) {
    if (change.is_defined == change.was_defined) continue;
    (change.is_defined ? entry.added_subscriptions : entry.removed_subscriptions)
        .push_back({change.host, ScopeId::kCluster});
  }
  for (const auto* subscriptions : {&entry.added_subscriptions, &entry.removed_subscriptions}) {
    for (const policy::Subscription& subscription : *subscriptions) GetHistory(subscription.scope).hosts.reset();
  }
}

}  // namespace epochwall::replication

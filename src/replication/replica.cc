#include "replication/replica.h"

#include <algorithm>

#include "replication/messages.h"

namespace epochwall::replication {
namespace {

// Exporting this much takes about a millisecond.
constexpr size_t kSnapshotSliceBytes = size_t{64} << 10;
// A cached snapshot is evicted once the deltas appended to it pass half of its size plus this.
constexpr size_t kSnapshotSlackBytes = 4096;
// The size of the largest record, so that in practice only an abandoned export is evicted before its last slice.
constexpr size_t kUnfinishedSlackBytes = size_t{8} << 20;

proto::ControlMessage WrapDelta(proto::ScopeDelta delta) {
  proto::ControlMessage message;
  *message.mutable_update()->add_deltas() = std::move(delta);
  return message;
}

}  // namespace

Replica::Replica(std::vector<proto::Relay> configured_relays, LogLimits limits)
    : configured_relays_(std::move(configured_relays)), limits_(limits) {
  UpdateRelays();
}

void Replica::Load(Position position, const policy::Deltas& snapshots) {
  policy::Store store(policy::Store::Role::kDistribute);
  store.Apply(position.epoch, snapshots);
  store_ = std::move(store);
  loaded_epoch_ = relay_set_epoch_ = position.epoch;
  base_ = std::move(position);
  log_.clear();
  log_byte_count_ = 0;
  histories_.clear();
  last_changes_.clear();
  UpdateRelays();
}

policy::CommitResult Replica::Append(const SealedRecord& record) {
  const Epoch epoch = record.position.epoch;
  policy::CommitResult result = store_.Apply(epoch, record.record.deltas());
  InvalidateHostLists(result);
  if (result.relay_set_changed) {
    relay_set_epoch_ = epoch;
    UpdateRelays();
  }

  Entry& entry = log_.emplace_back(Entry{record.position, record.bytes});
  for (const proto::ScopeDelta& delta : record.record.deltas()) {
    AddDelta(epoch, delta);
    entry.scopes.push_back(ScopeId{delta.scope()});
    entry.affected_hosts.push_back(GetHostsOfScope(entry.scopes.back()));
  }
  if (!result.removed_subscriptions.empty()) {
    std::vector<HostNumber> former_hosts;
    former_hosts.reserve(result.removed_subscriptions.size());
    for (const policy::Subscription& removed : result.removed_subscriptions) former_hosts.push_back(removed.host);
    entry.affected_hosts.push_back(std::make_shared<const std::vector<HostNumber>>(std::move(former_hosts)));
  }
  log_byte_count_ += record.bytes.size();
  TrimLog();
  return result;
}

Replica::Comparison Replica::Compare(const Position& position) const {
  if (position.epoch > head().epoch) return Comparison::kAhead;
  if (position.epoch < base_.epoch) return Comparison::kOlderThanLog;
  const Position& own = position.epoch == base_.epoch ? base_ : log_[position.epoch - base_.epoch - 1].position;
  return own == position ? Comparison::kMatches : Comparison::kDiverged;
}

void Replica::ReadRecords(Epoch epoch, size_t byte_limit, proto::LogAnswer& answer) const {
  size_t byte_count = 0;
  for (size_t index = epoch - base_.epoch; index < log_.size() && byte_count < byte_limit; ++index) {
    answer.add_records(log_[index].bytes);
    byte_count += log_[index].bytes.size();
  }
}

std::vector<HostNumber> Replica::ListAffectedHosts(Epoch epoch) const {
  if (epoch <= base_.epoch || epoch > head().epoch) return ListAllHosts();
  std::vector<HostNumber> hosts;
  for (const HostList& list : log_[epoch - base_.epoch - 1].affected_hosts) {
    hosts.insert(hosts.end(), list->begin(), list->end());
  }
  std::ranges::sort(hosts);
  hosts.erase(std::ranges::unique(hosts).begin(), hosts.end());
  return hosts;
}

std::vector<HostNumber> Replica::ListAllHosts() const {
  std::vector<HostNumber> hosts;
  for (const policy::Host* host : store_.ListHosts()) hosts.push_back(host->number);
  return hosts;
}

const Replica::HostList& Replica::GetHostsOfScope(ScopeId scope) {
  HostList& hosts = GetHistory(scope).hosts;
  if (hosts == nullptr) {
    hosts = std::make_shared<const std::vector<HostNumber>>(
        scope == ScopeId::kCluster ? ListAllHosts() : store_.ListHostsOfScope(scope));
  }
  return hosts;
}

bool Replica::AppendDeltas(ScopeId scope, Epoch epoch, absl::Cord& message) const {
  const auto last_change = last_changes_.find(scope);
  if (last_change == last_changes_.end()) return epoch >= loaded_epoch_;
  if (last_change->second <= epoch) return true;
  const ScopeHistory& history = histories_.at(scope);
  if (epoch < history.complete_after) return false;
  auto first = history.deltas.end();
  while (first != history.deltas.begin() && std::prev(first)->first > epoch) --first;
  for (; first != history.deltas.end(); ++first) message.Append(first->second);
  return true;
}

const absl::Cord* Replica::FindSnapshot(ScopeId scope) const {
  const auto found = histories_.find(scope);
  if (found == histories_.end()) return nullptr;
  const std::optional<Snapshot>& snapshot = found->second.snapshot;
  return snapshot && snapshot->IsComplete() ? &snapshot->message : nullptr;
}

bool Replica::CacheSnapshots(std::span<const ScopeId> scopes) {
  size_t byte_count = 0;
  for (const ScopeId scope : scopes) {
    std::optional<Snapshot>& cached = GetHistory(scope).snapshot;
    if (cached && cached->IsComplete()) continue;
    if (byte_count >= kSnapshotSliceBytes) return false;
    Snapshot& snapshot = cached ? *cached : cached.emplace(Snapshot{});
    const absl::Cord slice =
        SerializeToCord(WrapDelta(store_.ExportSlice(scope, snapshot.cursor, kSnapshotSliceBytes - byte_count)));
    snapshot.message.Append(slice);
    const size_t size = snapshot.message.size();
    snapshot.byte_limit = size + size / 2 + (snapshot.IsComplete() ? kSnapshotSlackBytes : kUnfinishedSlackBytes);
    if (!snapshot.IsComplete()) return false;
    byte_count += slice.size();
  }
  return true;
}

Replica::ScopeHistory& Replica::GetHistory(ScopeId scope) {
  const auto [position, is_new] = histories_.try_emplace(scope);
  if (is_new) position->second.complete_after = loaded_epoch_;
  return position->second;
}

void Replica::AddDelta(Epoch epoch, const proto::ScopeDelta& delta) {
  ScopeHistory& history = GetHistory(ScopeId{delta.scope()});
  last_changes_[ScopeId{delta.scope()}] = epoch;
  const std::string& bytes = history.deltas.emplace_back(epoch, WrapDelta(delta).SerializeAsString()).second;
  if (!history.snapshot) return;
  history.snapshot->message.Append(bytes);
  if (history.snapshot->message.size() > history.snapshot->byte_limit) history.snapshot.reset();
}

void Replica::InvalidateHostLists(const policy::CommitResult& result) {
  for (const auto* subscriptions : {&result.added_subscriptions, &result.removed_subscriptions}) {
    for (const policy::Subscription& subscription : *subscriptions) GetHistory(subscription.scope).hosts = nullptr;
  }
  if (result.hosts_changed) GetHistory(ScopeId::kCluster).hosts = nullptr;
}

void Replica::UpdateRelays() {
  const std::optional<proto::RelaySet>& relay_set = store_.GetRelaySet();
  relays_ = configured_relays_;
  if (relay_set) relays_.assign(relay_set->relays().begin(), relay_set->relays().end());
  std::ranges::sort(relays_, {}, [](const proto::Relay& relay) -> const std::string& { return relay.name(); });
}

void Replica::TrimLog() {
  while (log_.size() > limits_.record_count || (log_.size() > 1 && log_byte_count_ > limits_.byte_count)) {
    Entry& oldest = log_.front();
    for (const ScopeId scope : oldest.scopes) {
      ScopeHistory& history = histories_.at(scope);
      history.deltas.pop_front();
      history.complete_after = oldest.position.epoch;
      const bool is_deleted = scope != ScopeId::kCluster && store_.FindScope(scope) == nullptr;
      if (is_deleted && history.deltas.empty() && GetHostsOfScope(scope)->empty()) {
        histories_.erase(scope);
        last_changes_.erase(scope);
      }
    }
    log_byte_count_ -= oldest.bytes.size();
    base_ = std::move(oldest.position);
    log_.pop_front();
  }
}

}  // namespace epochwall::replication

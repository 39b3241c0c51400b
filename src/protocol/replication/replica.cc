#include "protocol/replication/replica.h"

#include <algorithm>
#include <utility>

namespace epochwall::replication {
namespace {

// Applying fewer records takes less time than waking the worker.
constexpr size_t kMinWorkerRecordCount = 8;
// 16 MiB, and 11 minutes at 3,000 edits/s.
constexpr size_t kMaxOldFingerprintCount = size_t{1} << 21;

uint64_t GetFingerprint(std::string_view hash) {
  uint64_t fingerprint = 0;
  for (const char byte : hash.substr(0, sizeof fingerprint))
    fingerprint = fingerprint << 8 | static_cast<uint8_t>(byte);
  return fingerprint;
}

// The last of `fingerprints` is that of `last_epoch`.
bool HasFingerprint(const auto& fingerprints, Epoch last_epoch, const Position& position) {
  const Epoch age = last_epoch - position.epoch;
  return std::cmp_less(age, fingerprints.size()) &&
         *(fingerprints.end() - 1 - static_cast<ptrdiff_t>(age)) == GetFingerprint(position.hash);
}

// Such a record may change the relay set, which the caller needs at once.
bool ChangesClusterScope(const SealedRecord& sealed) {
  return std::ranges::any_of(sealed.record.deltas(), [](const proto::ScopeDelta& delta) {
    return ScopeId{delta.scope()} == ScopeId::kCluster;
  });
}

}  // namespace

Replica::Replica(std::vector<proto::Relay> configured_relays, LogLimits limits, Worker* worker)
    : configured_relays_(std::move(configured_relays)), limits_(limits), worker_(worker) {
  UpdateRelays();
}

void Replica::Load(Position position, const policy::Deltas& snapshots, const proto::SnapshotHistory& history) {
  PolicyHistory loaded(position.epoch, snapshots);
  // The switches that this replica has served need snapshots unless its head is a part of that history.
  const bool uses_history = HasFingerprint(history.fingerprints(), position.epoch, position) &&
                            (head().epoch == 0 || HasFingerprint(history.fingerprints(), position.epoch, head()));
  if (uses_history) loaded.ImportHistory(history);
  comparer_.reset();
  compared_fingerprints_.clear();
  // A switch of release 0.4.0 would not revalidate the connections of a tenant that it keeps.
  if (limits_.keeps_old_deltas && GetGeneration(position.epoch) > GetGeneration(head().epoch) &&
      std::min(store().GetClusterVersion(), loaded.store().GetClusterVersion()) >= policy::kClusterVersion) {
    StartComparison(position.epoch);
  }
  GetPolicy() = std::move(loaded);
  old_fingerprints_.clear();
  if (uses_history) old_fingerprints_.assign(history.fingerprints().begin(), history.fingerprints().end() - 1);
  relay_set_epoch_ = position.epoch;
  base_ = std::move(position);
  log_.clear();
  log_byte_count_ = 0;
  UpdateRelays();
}

void Replica::StartComparison(Epoch loaded_epoch) {
  compared_epoch_ = head().epoch;
  compared_fingerprints_ = std::move(old_fingerprints_);
  compared_fingerprints_.push_back(GetFingerprint(base_.hash));
  for (const Entry& entry : log_) compared_fingerprints_.push_back(GetFingerprint(entry.position.hash));
  comparer_.emplace(std::move(GetPolicy()), loaded_epoch);
}

void Replica::ContinueComparison() {
  if (!comparer_->CompareNextSlice(GetPolicy())) comparer_.reset();
}

policy::CommitResult Replica::Append(const SealedRecord& record) {
  PolicyHistory& policy = GetPolicy();
  policy::CommitResult result = ApplyDeltas(record);
  if (result.relay_set_changed) {
    relay_set_epoch_ = record.position.epoch;
    UpdateRelays();
  }
  AddEntry(record, record.bytes);
  policy.TrimThrough(base_.epoch, limits_.keeps_old_deltas);
  return result;
}

void Replica::AppendBatch(std::vector<SealedRecord> records) {
  const bool is_small =
      records.size() < kMinWorkerRecordCount &&
      std::ranges::all_of(records, [](const SealedRecord& record) { return record.prefix == nullptr; });
  if (worker_ == nullptr || (is_small && worker_->IsIdle()) || std::ranges::any_of(records, ChangesClusterScope)) {
    for (const SealedRecord& record : records) Append(record);
    return;
  }
  for (SealedRecord& record : records) AddEntry(record, std::move(record.bytes));
  worker_->Post([this, records = std::move(records), base_epoch = base_.epoch]() mutable {
    // Taken from the closure, so that they are also freed on the worker's thread.
    for (const SealedRecord& record : std::exchange(records, {})) {
      ApplyDeltas(record);
    }
    policy_.TrimThrough(base_epoch, limits_.keeps_old_deltas);
  });
}

void Replica::StagePart(const PartReference& part) {
  auto stage = [this, bytes = part.prefix->parts[part.index], staged = part.prefix->staged_deltas] {
    proto::LogRecord fields;
    if (MergeWithoutRows(*bytes, fields)) policy_.StagePart(fields.deltas(), *staged);
  };
  worker_ == nullptr ? stage() : worker_->Post(std::move(stage));
}

policy::CommitResult Replica::ApplyDeltas(const SealedRecord& record) {
  const Epoch epoch = record.position.epoch;
  if (record.prefix == nullptr) return policy_.Append(epoch, record.record.deltas());
  StagedDeltas& staged = *record.prefix->staged_deltas;
  if (staged.part_count == record.prefix->parts.size() && policy_.CanAppend(staged, record.record.deltas())) {
    return policy_.Append(epoch, record.record.deltas(), &staged);
  }
  proto::LogRecord whole;
  if (!MergeWithoutRows(JoinParts(record.prefix->parts, {}), whole)) throw policy::InvalidDelta("a part is malformed");
  whole.mutable_deltas()->MergeFrom(record.record.deltas());
  return policy_.Append(epoch, whole.deltas());
}

PolicyHistory& Replica::GetPolicy() {
  if (worker_ != nullptr) worker_->WaitUntilIdle();
  return policy_;
}

const PolicyHistory& Replica::GetPolicy() const {
  if (worker_ != nullptr) worker_->WaitUntilIdle();
  return policy_;
}

const Position* Replica::FindPosition(Epoch epoch) const {
  if (epoch < base_.epoch) return nullptr;
  return epoch == base_.epoch ? &base_ : &log_[epoch - base_.epoch - 1].position;
}

std::optional<std::string_view> Replica::FindRecordSuffix(Epoch epoch) const {
  if (epoch <= base_.epoch) return std::nullopt;
  if (epoch > head().epoch) return std::string_view();
  return log_[epoch - base_.epoch - 1].bytes;
}

Replica::Comparison Replica::Compare(const Position& position) const {
  if (position.epoch > head().epoch) return Comparison::kAhead;
  const Position* const own = FindPosition(position.epoch);
  if (own == nullptr) return Comparison::kOlderThanLog;
  return *own == position ? Comparison::kMatches : Comparison::kDiverged;
}

bool Replica::LacksPosition(const Position& position) const {
  const Comparison comparison = Compare(position);
  return comparison == Comparison::kAhead || comparison == Comparison::kDiverged;
}

bool Replica::IncludesPosition(const Position& position) const {
  if (position.epoch >= base_.epoch) return Compare(position) == Comparison::kMatches;
  return HasFingerprint(old_fingerprints_, base_.epoch - 1, position) ||
         HasFingerprint(compared_fingerprints_, compared_epoch_, position);
}

void Replica::ExportHistory(proto::SnapshotHistory& history) const {
  GetPolicy().ExportHistory(history);
  history.mutable_fingerprints()->Reserve(static_cast<int>(old_fingerprints_.size() + 1 + log_.size()));
  history.mutable_fingerprints()->Add(old_fingerprints_.begin(), old_fingerprints_.end());
  history.add_fingerprints(GetFingerprint(base_.hash));
  for (const Entry& entry : log_) history.add_fingerprints(GetFingerprint(entry.position.hash));
}

void Replica::ReadRecords(Epoch epoch, size_t byte_limit, proto::LogAnswer& answer) const {
  size_t byte_count = 0;
  for (size_t index = epoch - base_.epoch; index < log_.size() && byte_count < byte_limit; ++index) {
    answer.add_records(JoinParts(log_[index].parts, log_[index].bytes));
    byte_count += log_[index].byte_count;
  }
}

void Replica::AddEntry(const SealedRecord& record, std::string bytes) {
  Entry entry{record.position, std::move(bytes)};
  if (record.prefix != nullptr) entry.parts = record.prefix->parts;
  entry.byte_count = entry.bytes.size();
  for (const auto& part : entry.parts) entry.byte_count += part->size();
  log_byte_count_ += entry.byte_count;
  log_.push_back(std::move(entry));
  while (log_.size() > limits_.record_count || (log_.size() > 1 && log_byte_count_ > limits_.byte_count)) {
    log_byte_count_ -= log_.front().byte_count;
    old_fingerprints_.push_back(GetFingerprint(base_.hash));
    while (old_fingerprints_.size() > kMaxOldFingerprintCount) old_fingerprints_.pop_front();
    base_ = std::move(log_.front().position);
    log_.pop_front();
  }
}

void Replica::UpdateRelays() {
  const std::optional<proto::RelaySet>& relay_set = store().GetRelaySet();
  relays_ = configured_relays_;
  if (relay_set) relays_.assign(relay_set->relays().begin(), relay_set->relays().end());
  std::ranges::sort(relays_, {}, [](const proto::Relay& relay) -> const std::string& { return relay.name(); });
}

}  // namespace epochwall::replication

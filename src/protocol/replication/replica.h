// The whole policy at the head of the log, with its recent past. Relays and controllers each hold one in memory.
//
// The past is indexed twice. By epoch, it has the sealed records, to fill another replica's gap. By scope,
// PolicyHistory has their deltas.
//
// A controller reads the policy only for queries and snapshots, so it has a Worker apply large batches of records
// meanwhile. Every access to the policy first waits for that, so the Worker changes no result.
#pragma once

#include <deque>
#include <vector>

#include "proto/control.pb.h"
#include "protocol/replication/generation_comparer.h"
#include "protocol/replication/policy_history.h"
#include "protocol/replication/record.h"
#include "protocol/replication/worker.h"

namespace epochwall::replication {

// Whichever is reached first. The default holds 3.6 minutes at 300 edits/s and 6 s at 10,000.
struct LogLimits {
  size_t record_count = 65536;
  size_t byte_count = size_t{128} << 20;
  bool keeps_old_deltas = true;  // For switches that are older than the log.
};

class Replica {
 public:
  enum class Comparison { kMatches, kDiverged, kAhead, kOlderThanLog };

  // `configured_relays` is the relay set while the policy has none. `worker` may be null, and must be stopped before
  // this is destroyed.
  explicit Replica(std::vector<proto::Relay> configured_relays, LogLimits limits = {}, Worker* worker = nullptr);

  // These two throw policy::InvalidDelta, and then change nothing. `record` must follow the head.
  void Load(Position position, const policy::Deltas& snapshots, const proto::SnapshotHistory& history = {});
  policy::CommitResult Append(const SealedRecord& record);
  // For records that are known to be valid: policy::InvalidDelta may come from a later call, and is fatal.
  void AppendBatch(std::vector<SealedRecord> records);
  // Does the work for a part of a future record. Call it for each part of a prefix in order, or for none.
  void StagePart(const PartReference& part);
  // With LogLimits::keeps_old_deltas, a Load that raises the generation starts a GenerationComparer.
  bool IsComparingGenerations() const { return comparer_.has_value(); }
  void ContinueComparison();

  const Position& head() const { return log_.empty() ? base_ : log_.back().position; }
  // The reference must not be used after the next AppendBatch.
  PolicyHistory& GetPolicy();
  const PolicyHistory& GetPolicy() const;
  const policy::Store& store() const { return GetPolicy().store(); }
  // Sorted by name.
  const std::vector<proto::Relay>& relays() const { return relays_; }
  // No change of the relay set is later than this.
  Epoch relay_set_epoch() const { return relay_set_epoch_; }
  size_t GetMajorityCount() const { return relays_.size() / 2 + 1; }
  size_t log_byte_count() const { return log_byte_count_; }

  // Returns null if `epoch` is older than the log. It must not be above the head.
  const Position* FindPosition(Epoch epoch) const;
  // The record's fields that follow its parts. Nothing if `epoch` is older than the log, and empty above the head.
  std::optional<std::string_view> FindRecordSuffix(Epoch epoch) const;
  Comparison Compare(const Position& position) const;
  // Whether `position` is ahead or diverged.
  bool LacksPosition(const Position& position) const;
  // Like kMatches, but it also knows a fingerprint of many epochs that are older than the log.
  bool IncludesPosition(const Position& position) const;
  // For the receiver of a snapshot at the head.
  void ExportHistory(proto::SnapshotHistory& history) const;
  // Adds the records after `epoch`, which must match, up to about `byte_limit`.
  void ReadRecords(Epoch epoch, size_t byte_limit, proto::LogAnswer& answer) const;

 private:
  struct Entry {
    Position position;
    std::string bytes;
    RecordPrefix::Parts parts;  // They precede `bytes`.
    size_t byte_count = 0;
  };

  policy::CommitResult ApplyDeltas(const SealedRecord& record);
  void AddEntry(const SealedRecord& record, std::string bytes);
  void UpdateRelays();
  void StartComparison(Epoch loaded_epoch);

  std::vector<proto::Relay> configured_relays_;
  LogLimits limits_;
  Worker* worker_;
  PolicyHistory policy_{0, {}};  // Belongs to `worker_` while that has a task.
  std::vector<proto::Relay> relays_;
  Epoch relay_set_epoch_ = 0;
  Position base_;                          // What the first entry follows.
  std::deque<uint64_t> old_fingerprints_;  // Of the epochs before `base_`.
  std::deque<Entry> log_;
  size_t log_byte_count_ = 0;
  std::optional<GenerationComparer> comparer_;
  std::deque<uint64_t> compared_fingerprints_;  // Of the previous generation's epochs, up to `compared_epoch_`.
  Epoch compared_epoch_ = 0;
};

}  // namespace epochwall::replication

#include "control/sequencer/history_loader.h"

#include <algorithm>
#include <deque>

namespace epochwall::sequencer {
namespace {

// The results share a connection and a thread with those of the writes.
constexpr uint64_t kTargetReadBytes = 1 << 20;
constexpr size_t kRowsPerPoll = 256;
constexpr Duration kFailedReadDelay = 50ms;
constexpr Duration kFailedAttemptDelay = 500ms;

// The rows never change, so the log entries after `policy` are left to the replica, which has applied them or will.
proto::Checkpoint EndAtPolicyCheckpoint(proto::Checkpoint full, const proto::Checkpoint& policy) {
  full.set_end_entry_index(std::max(full.first_entry_index(), policy.end_entry_index()));
  full.set_hash(policy.hash());
  return full;
}

}  // namespace

struct HistoryLoader::Attempt {
  explicit Attempt(const CatalogReplica& replica)
      : load_count(replica.load_count()),
        head(replica.head().fields),
        loader(
            EndAtPolicyCheckpoint(head.checkpoint(), replica.loaded_checkpoint()), CheckpointKind::kFull,
            [this](std::string_view key, std::string value) { rows.push_back({std::string(key), std::move(value)}); },
            api::IsImmutableRow) {}

  void ConsumeValues(const std::vector<KeyValue>& values) try {
    if (!loader.HasReadAll()) loader.ConsumeValues(values);
    uint64_t byte_count = 1;
    for (const KeyValue& value : values) byte_count += value.value.size();
    keys_per_read =
        std::clamp<uint64_t>(values.size() * kTargetReadBytes / byte_count, 1, CheckpointLoader::kKeysPerRead);
    is_verified = loader.HasReadAll();
    if (is_verified) loader.Finish();
  } catch (const StoreError& failure) {
    error = failure.what();
  }

  const uint64_t load_count;
  const proto::StoreHead head;
  // While this is set, a read or a task is outstanding, and only the task may use the members that follow.
  bool is_busy = false;
  CheckpointLoader loader;
  uint64_t keys_per_read = 1;
  std::deque<KeyValue> rows;
  bool is_verified = false;
  std::string error;
};

Instant HistoryLoader::Poll(Instant now) {
  if (attempt_ && attempt_->is_busy) return Instant::max();
  if (attempt_ && (!replica_.IsLoaded() || attempt_->load_count != replica_.load_count())) EndAttempt();
  if (!replica_.IsLoaded() || replica_.catalog().IsHistoryLoaded()) {
    problem_.clear();
    return Instant::max();
  }
  if (attempt_ && !attempt_->error.empty()) {
    problem_ = "the history cannot be loaded: " + attempt_->error;
    store_.AvoidLastReadMember();
    retry_time_ = now + kFailedAttemptDelay;
    EndAttempt();
  }
  if (now < retry_time_) return retry_time_;
  if (!attempt_) attempt_ = std::make_shared<Attempt>(replica_);
  if (attempt_->is_verified) {
    InsertRows();
    return now;
  }
  StartRead();
  return Instant::max();
}

void HistoryLoader::StartRead() {
  attempt_->is_busy = true;
  store_.Read(attempt_->loader.GetNextRange(attempt_->keys_per_read),
              std::bind_front(&HistoryLoader::HandleRead, this));
}

void HistoryLoader::HandleRead(Instant now, StoreReadResult result) {
  proto::StoreHead head;
  if (!result.is_ok || !head.ParseFromString(result.head) || head.sequence() < attempt_->head.sequence()) {
    attempt_->is_busy = false;
    retry_time_ = now + kFailedReadDelay;
    return;
  }
  // The keys of a replaced checkpoint are deleted soon. The replica has the new head by the next attempt.
  if (head.checkpoint().end_chunk_index() != attempt_->head.checkpoint().end_chunk_index()) {
    retry_time_ = now + kFailedReadDelay;
    return EndAttempt();
  }
  executor_.Run([attempt = attempt_, values = std::move(result.values)] { attempt->ConsumeValues(values); },
                [this](Instant, Duration) { attempt_->is_busy = false; });
}

// From the back, so that each row is its project's oldest so far.
void HistoryLoader::InsertRows() {
  std::deque<KeyValue>& rows = attempt_->rows;
  for (size_t count = 0; count < kRowsPerPoll && !rows.empty(); ++count, rows.pop_back()) {
    replica_.catalog().LoadHistoryRow(rows.back().key, std::move(rows.back().value));
  }
  if (!rows.empty()) return;
  replica_.catalog().FinishLoadingHistory();
  EndAttempt();
}

void HistoryLoader::EndAttempt() {
  executor_.Run([attempt = std::exchange(attempt_, nullptr)] {}, nullptr);  // It may hold a gigabyte.
}

}  // namespace epochwall::sequencer

// What a catalog that started from a policy checkpoint knows about the history and idempotency rows that it still
// lacks. Meanwhile no write expires a row, and a request that may need a missing one waits.
#pragma once

#include <exception>
#include <tuple>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "control/api/store/row_keys.h"

namespace epochwall::api {

struct HistoryNotLoaded : std::exception {};

class DeferredHistory {
 public:
  explicit DeferredHistory(Epoch last_epoch) : last_epoch_(last_epoch) {}

  // Takes a kIdempotencyTags row.
  void AddTags(std::string_view key, std::string_view value) {
    for (size_t offset = 0; offset < value.size(); offset += sizeof(uint64_t)) {
      tags_.emplace(ReadNumber(key, 1), ReadNumber(value, offset));
    }
  }
  // A replayed record has deleted the row, and so all of the project's older ones under the same retention policy.
  void NoteExpiry(const RetainedKey& key) { expired_epochs_[GetQueueId(key)] = key.epoch; }

  bool MayHaveTag(uint64_t project, uint64_t tag) const { return tags_.contains({project, tag}); }
  bool MayHaveEpoch(Epoch epoch) const { return epoch <= last_epoch_; }
  bool MayHaveRow(const RetainedKey& key) const {
    const auto expired = expired_epochs_.find(GetQueueId(key));
    return MayHaveEpoch(key.epoch) && (expired == expired_epochs_.end() || key.epoch > expired->second);
  }

 private:
  using QueueId = std::tuple<RowType, bool, uint64_t>;
  static QueueId GetQueueId(const RetainedKey& key) { return {key.type, key.IsGeneratedKey(), key.project}; }

  Epoch last_epoch_;
  absl::flat_hash_set<std::pair<uint64_t, uint64_t>> tags_;  // With their projects.
  absl::flat_hash_map<QueueId, Epoch> expired_epochs_;
};

}  // namespace epochwall::api

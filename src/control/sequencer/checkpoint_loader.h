// Reads the rows of a checkpoint: first the log entries written during its scan, then the rows that they left alone.
#pragma once

#include "absl/container/btree_map.h"
#include "control/sequencer/store_format.h"

namespace epochwall::sequencer {

class CheckpointLoader {
 public:
  static constexpr uint64_t kKeysPerRead = 128;
  // Gets the chunks' rows in key order, and then the log entries' rows in key order.
  using RowSink = std::function<void(std::string_view key, std::string value)>;
  using RowFilter = bool (*)(std::string_view key);

  CheckpointLoader(proto::Checkpoint checkpoint, CheckpointKind kind, RowSink sink, RowFilter filter = nullptr);

  bool HasReadAll() const { return !IsReadingLog() && next_chunk_index_ == checkpoint_.end_chunk_index(); }
  KeyRange GetNextRange(uint64_t max_key_count = kKeysPerRead) const {
    return FindRange(0, max_key_count).value_or(kCheckpointChunks.GetRange(next_chunk_index_, next_chunk_index_));
  }
  // The range of the read that follows `read_count` others, unless the log entries or the chunks end before it.
  std::optional<KeyRange> FindRange(size_t read_count, uint64_t keys_per_read = kKeysPerRead) const;
  // `values` are the next keys. This and Finish throw StoreError.
  void ConsumeValues(const std::vector<KeyValue>& values);
  void Finish();
  // Has the parts of the records that follow the checkpoint.
  replication::PrefixCollector TakePrefixes() { return std::move(prefixes_); }

  const proto::Checkpoint& checkpoint() const { return checkpoint_; }

 private:
  bool IsReadingLog() const { return next_entry_index_ < checkpoint_.end_entry_index(); }
  bool IsSelected(std::string_view key) const { return filter_ == nullptr || filter_(key); }
  void ConsumeEntry(const KeyValue& entry);
  void ConsumeChunk(const KeyValue& chunk);

  proto::Checkpoint checkpoint_;
  KeySeries chunk_keys_;
  RowSink sink_;
  RowFilter filter_;
  uint64_t next_entry_index_;
  uint64_t next_chunk_index_;
  std::optional<replication::Position> position_;
  absl::btree_map<std::string, std::optional<std::string>> changed_rows_;
  replication::PrefixCollector prefixes_;
  proto::RowChange unfinished_row_;
  std::string chunk_digest_;
};

}  // namespace epochwall::sequencer

// Builds a catalog from a checkpoint: first the log entries written during its scan, then the rows that they left
// alone.
#pragma once

#include "absl/container/btree_map.h"
#include "control/api/catalog.h"
#include "control/sequencer/store_format.h"

namespace epochwall::sequencer {

class CheckpointLoader {
 public:
  CheckpointLoader(proto::Checkpoint checkpoint, api::CatalogOptions options);

  bool HasReadAll() const { return next_chunk_index_ == checkpoint_.end_chunk_index(); }
  KeyRange GetNextRange() const {
    return FindRange(0).value_or(kCheckpointChunks.GetRange(next_chunk_index_, next_chunk_index_));
  }
  // The range of the read that follows `read_count` others, unless the log entries or the chunks end before it.
  std::optional<KeyRange> FindRange(size_t read_count) const;
  // `values` are the contents of GetNextRange(). This and Finish throw StoreError.
  void ConsumeValues(const std::vector<KeyValue>& values);
  api::Catalog Finish();
  // Has the parts of the records that follow the checkpoint.
  replication::PrefixCollector TakePrefixes() { return std::move(prefixes_); }

  const proto::Checkpoint& checkpoint() const { return checkpoint_; }

 private:
  bool IsReadingLog() const { return next_entry_index_ < checkpoint_.end_entry_index(); }
  void ConsumeEntry(const KeyValue& entry);
  void ConsumeChunk(const KeyValue& chunk);

  proto::Checkpoint checkpoint_;
  api::Catalog catalog_;
  uint64_t next_entry_index_;
  uint64_t next_chunk_index_;
  std::optional<replication::Position> position_;
  absl::btree_map<std::string, std::optional<std::string>> changed_rows_;
  replication::PrefixCollector prefixes_;
  proto::RowChange unfinished_row_;
  std::string chunk_digest_;
};

}  // namespace epochwall::sequencer

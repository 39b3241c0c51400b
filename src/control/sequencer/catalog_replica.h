// The catalog, kept up to date with the store by range reads.
//
// Reads may be stale, so a head older than the newest one seen is ignored, unless a write returned it: then the store
// itself went back in time. In that case, after a restore, and when the next log entry has been trimmed, the replica
// starts again from the store's checkpoint.
#pragma once

#include <optional>

#include "control/sequencer/checkpoint_loader.h"
#include "control/sequencer/record_applier.h"

namespace epochwall::sequencer {

class CatalogReplica {
 public:
  struct Progress {
    bool has_loaded_checkpoint = false;
    std::vector<ParsedLogEntry> entries;
  };

  // With `defers_history`, it starts from a policy checkpoint if there is one, and the owner must run a HistoryLoader.
  CatalogReplica(std::string cluster_id, api::CatalogOptions catalog_options, bool defers_history = false);

  KeyRange GetNextRange() const;
  // What GetNextRange() will return after `read_count` successful reads, if all of those keys exist already.
  std::optional<KeyRange> FindLaterRange(size_t read_count) const;
  // `result` answers a read of GetNextRange(), with no other call in between.
  // With `defers_rows`, the catalog is current only once ApplyRows() has returned false, and after a checkpoint
  // the caller must call its BuildIndexes().
  Progress ConsumeRead(StoreReadResult result, bool defers_rows = false);
  // Does a bounded amount of work, and returns HasDeferredRows().
  bool ApplyRows();
  bool HasDeferredRows() const { return !applier_.empty(); }
  // `head_bytes` were returned by a write.
  void ConsumeCurrentHead(std::string head_bytes);
  // The owner has written `head` on top of head(), with `records`, which it may have executed in the catalog already.
  // Their parsed form need not have the rows. `batch` has the parts of later records in that write.
  void ConsumeOwnWrite(Head head, const std::vector<replication::SealedRecord>& records,
                       const replication::PartBatch& batch);

  bool IsLoaded() const { return is_loaded_; }
  bool IsCaughtUp() const { return is_loaded_ && next_entry_index_ == head_.fields.end_entry_index(); }
  uint64_t GetUnreadEntryCount() const { return head_.fields.end_entry_index() - next_entry_index_; }
  // Why the store could not be read at the last attempt, or an empty string.
  const std::string& problem() const { return problem_; }
  // Rises whenever the catalog is replaced.
  uint64_t load_count() const { return load_count_; }
  const proto::Checkpoint& loaded_checkpoint() const { return loaded_checkpoint_; }
  const Head& head() const { return head_; }
  const replication::Position& position() const { return position_; }
  api::Catalog& catalog() { return catalog_; }
  const api::Catalog& catalog() const { return catalog_; }

 private:
  void AdoptHead(Head head);
  void CheckPosition() const;
  void StartLoading();
  void LoadCheckpoint(const std::vector<KeyValue>& values, Progress& progress);
  void ApplyEntries(const std::vector<KeyValue>& entries, Progress& progress);
  void Unload();
  api::CatalogOptions MakeCatalogOptions();

  std::string cluster_id_;
  api::CatalogOptions catalog_options_;
  bool defers_history_;
  api::Catalog catalog_;
  std::unique_ptr<api::Catalog> next_catalog_;  // Gets the rows of `loader_`.
  std::optional<CheckpointLoader> loader_;
  replication::PrefixCollector prefixes_;
  RecordApplier applier_;
  bool is_loaded_ = false;
  uint64_t load_count_ = 0;
  proto::Checkpoint loaded_checkpoint_;
  Head head_;
  uint64_t next_entry_index_ = 0;
  replication::Position position_;
  std::string problem_;
};

}  // namespace epochwall::sequencer

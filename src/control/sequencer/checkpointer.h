// Keeps the store's size proportional to the catalog's, with work that rides on the active controller's writes.
//
// Once the log has grown by the size of the last checkpoint, each write also carries one chunk of a new one. When that
// is complete, each write deletes a few of the keys that it made obsolete. No single write is large, the cost is at
// most one more byte per byte of log, and all progress is in the head, so a successor continues where it stopped.
//
// Policy checkpoints are written in the same way, and independently. They bound what a controller reads before its
// first edit: journal/checkpoints.md.
#pragma once

#include "control/sequencer/store_format.h"

namespace epochwall::sequencer {

struct CheckpointOptions {
  size_t min_log_bytes = size_t{8} << 20;
  size_t min_chunk_bytes = size_t{4} << 10;  // At 16 KiB, a checkpoint added 5 ms to the edits' p99.
  // Lets standbys and loaders finish with the keys that a new checkpoint makes obsolete.
  Duration trim_delay = 5s;
};

class Checkpointer {
 public:
  explicit Checkpointer(const CheckpointOptions& options) : options_(options) {}

  // Adds a step to `write` and to `head`, which already describes the write's `log_byte_count` bytes of records.
  // `may_begin` allows a first chunk.
  void AddStep(Instant now, const api::Catalog& catalog, size_t log_byte_count, bool may_begin, proto::StoreHead& head,
               StoreWrite& write);
  // Whether the next step would write a first chunk.
  bool IsReadyToBegin(const api::Catalog& catalog, const proto::StoreHead& head) const;

 private:
  bool IsReadyToBegin(const api::Catalog& catalog, const proto::StoreHead& head, CheckpointKind kind) const;

  CheckpointOptions options_;
  Instant trim_start_ = Instant::min();  // A successor trims at once, or frequent takeovers would prevent it.
};

}  // namespace epochwall::sequencer

// The keys and values that the controllers keep in the store. See proto/store.proto and docs/storage.md.
#pragma once

#include <stdexcept>
#include <string>
#include <vector>

#include "control/api/catalog.h"
#include "control/sequencer/store_layout.h"
#include "proto/store.pb.h"
#include "protocol/replication/record.h"

namespace epochwall::sequencer {

// The store's contents are damaged, foreign, or changed while they were read.
struct StoreError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Throws StoreError unless `value` has the key of `index`.
void CheckKey(const KeySeries& series, const KeyValue& value, uint64_t index);

// See StoreHead.checkpoint and PolicyCheckpoints.
enum class CheckpointKind { kFull, kPolicy };

inline const KeySeries& GetChunkKeys(CheckpointKind kind) {
  return kind == CheckpointKind::kFull ? kCheckpointChunks : kPolicyChunks;
}

// The head with its exact bytes, which the next write must name.
struct Head {
  // Empty `bytes` are the head of an empty store. Throws StoreError.
  static Head Parse(std::string bytes, const std::string& cluster_id);
  // With `has_outdated_controller`, keeps the version in `fields`, but at least kCompatibleStoreFormatVersion.
  static Head Serialize(proto::StoreHead fields, bool has_outdated_controller = false);

  replication::Position GetPosition() const { return {fields.epoch(), fields.hash()}; }

  proto::StoreHead fields;
  std::string bytes;
};

struct ParsedLogEntry {
  std::vector<replication::SealedRecord> records;
  std::vector<replication::PartReference> parts;  // Of later records.
};

// `prefixes` has seen the preceding entries. Throws StoreError, also unless the records form a hash chain that follows
// `previous`, if that is known.
ParsedLogEntry ParseLogEntry(const KeyValue& entry, std::optional<replication::Position> previous,
                             replication::PrefixCollector& prefixes);

// Copies about `max_bytes` of rows, from `next_key` on. Sets `next_key` for the next call; empty after the last row.
// With `value_offset`, which goes with `next_key`, a chunk may begin and end inside a large row.
// `first_logged_epoch` is that of proto::Checkpoint.
proto::CheckpointChunk ScanChunk(const api::Catalog& catalog, std::string& next_key, size_t max_bytes,
                                 size_t* value_offset = nullptr, CheckpointKind kind = CheckpointKind::kFull,
                                 Epoch first_logged_epoch = 0);
// Adds `chunk` to the end of `checkpoint`, and returns what to store.
KeyValue AppendChunk(proto::Checkpoint& checkpoint, const proto::CheckpointChunk& chunk,
                     CheckpointKind kind = CheckpointKind::kFull);
std::string ExtendChunkDigest(const std::string& digest, const std::string& chunk_bytes);

}  // namespace epochwall::sequencer

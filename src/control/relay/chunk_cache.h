// Lets the common bytes of many switches' large messages cross the link to their leaf once.
//
// Large updates, snapshots, preloads and queries are sent to each switch at its own pace, and the same bytes lie at
// different offsets in them. But the messages are Cords, which share those bytes in chunks of 4 KiB, so the relay
// sends a chunk that the leaf already has as an ID. See journal/relay-overload.md.
#pragma once

#include <deque>
#include <optional>
#include <string>
#include <string_view>

#include "absl/container/btree_map.h"
#include "absl/container/btree_set.h"
#include "absl/container/flat_hash_map.h"
#include "absl/strings/cord.h"
#include "proto/control.pb.h"

namespace epochwall::relay {

// The relay's end, one for all leaves. It evicts the oldest chunks first.
class ChunkEncoder {
 public:
  using ChunkIds = absl::btree_set<uint64_t>;

  // The default holds the snapshot of a million IPv6 addresses, which is 19 MB.
  explicit ChunkEncoder(size_t max_byte_count = size_t{32} << 20) : max_byte_count_(max_byte_count) {}

  // Updates `sent_ids`, which are the chunks that the receiving leaf holds.
  proto::ChunkedMessage EncodeMessage(const absl::Cord& message, ChunkIds& sent_ids);

 private:
  // Returns the ID of `data`, which probably follows the chunk `previous_id`, and caches it if it is new.
  uint64_t FindOrAddChunk(std::string_view data, uint64_t previous_id);

  size_t max_byte_count_;
  size_t byte_count_ = 0;
  uint64_t first_id_ = 1;
  std::deque<std::string> chunks_;                       // By ID, from `first_id_`.
  absl::flat_hash_map<std::string_view, uint64_t> ids_;  // The keys point into `chunks_`.
};

// The leaf's end of one link. It must get every message of that link, in order.
class ChunkDecoder {
 public:
  // Returns nothing if `encoded` names a chunk that the link has not carried.
  std::optional<std::string> DecodeMessage(const proto::ChunkedMessage& encoded);

 private:
  absl::btree_map<uint64_t, std::string> chunks_;
};

}  // namespace epochwall::relay

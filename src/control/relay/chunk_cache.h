// Lets the common bytes of many switches' large messages cross the link to their leaf once.
//
// Large updates, snapshots, preloads and queries are sent to each switch at its own pace, and the same bytes lie at
// different offsets in them. The relay therefore cuts their fragments into chunks at boundaries that depend only on the
// content, and sends a chunk that the leaf already has as an ID.
#pragma once

#include <deque>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/container/btree_map.h"
#include "absl/container/btree_set.h"
#include "absl/container/flat_hash_map.h"
#include "proto/control.pb.h"

namespace epochwall::relay {

// The relay's end, one for all leaves. It evicts the oldest chunks first.
class ChunkEncoder {
 public:
  using ChunkIds = absl::btree_set<uint64_t>;

  // The default holds the snapshot of a million IPv6 addresses, which is 19 MB.
  explicit ChunkEncoder(size_t max_byte_count = size_t{32} << 20) : max_byte_count_(max_byte_count) {}

  // Updates `sent_ids`, which are the chunks that the receiving leaf holds.
  proto::ChunkedMessage EncodeMessage(std::string_view message, ChunkIds& sent_ids);

 private:
  struct Chunk {
    std::string_view data;
    uint64_t id = 0;  // 0 unless it is cached.
  };

  std::vector<Chunk> SplitMessage(std::string_view message) const;
  uint64_t AddChunk(std::string_view data);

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

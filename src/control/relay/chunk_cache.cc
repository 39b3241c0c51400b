#include "control/relay/chunk_cache.h"

namespace epochwall::relay {
namespace {

// A Cord copies smaller pieces, so such a chunk is mostly one switch's own.
constexpr size_t kMinCachedChunkBytes = 512;

}  // namespace

proto::ChunkedMessage ChunkEncoder::EncodeMessage(const absl::Cord& message, ChunkIds& sent_ids) {
  for (; byte_count_ > max_byte_count_; chunks_.pop_front(), ++first_id_) {
    byte_count_ -= chunks_.front().size();
    ids_.erase(chunks_.front());
  }
  sent_ids.erase(sent_ids.begin(), sent_ids.lower_bound(first_id_));
  proto::ChunkedMessage encoded;
  encoded.set_first_cached_id(first_id_);
  for (uint64_t id = 0; const absl::string_view chunk : message.Chunks()) {
    id = chunk.size() < kMinCachedChunkBytes ? 0 : FindOrAddChunk({chunk.data(), chunk.size()}, id);
    encoded.add_ids(id);
    if (id == 0 || sent_ids.insert(id).second) encoded.add_new_chunks(chunk.data(), chunk.size());
  }
  return encoded;
}

uint64_t ChunkEncoder::FindOrAddChunk(std::string_view data, uint64_t previous_id) {
  // Comparing is faster than hashing and then comparing.
  const size_t next_index = previous_id + 1 - first_id_;
  if (next_index < chunks_.size() && chunks_[next_index] == data) return previous_id + 1;
  if (const auto found = ids_.find(data); found != ids_.end()) return found->second;
  const uint64_t id = first_id_ + chunks_.size();
  ids_.emplace(chunks_.emplace_back(data), id);
  byte_count_ += data.size();
  return id;
}

std::optional<std::string> ChunkDecoder::DecodeMessage(const proto::ChunkedMessage& encoded) {
  chunks_.erase(chunks_.begin(), chunks_.lower_bound(encoded.first_cached_id()));
  std::string message;
  auto new_chunk = encoded.new_chunks().begin();
  for (const uint64_t id : encoded.ids()) {
    if (const auto found = chunks_.find(id); found != chunks_.end()) {
      message += found->second;
      continue;
    }
    if (new_chunk == encoded.new_chunks().end()) return std::nullopt;
    if (id != 0) chunks_[id] = *new_chunk;
    message += *new_chunk++;
  }
  return message;
}

}  // namespace epochwall::relay

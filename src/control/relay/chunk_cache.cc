#include "control/relay/chunk_cache.h"

#include <algorithm>
#include <cstring>

namespace epochwall::relay {
namespace {

constexpr size_t kMinChunkBytes = 256;
constexpr int kBoundaryBitCount = 10;  // A chunk averages 1.25 KiB.

// A chunk ends where the hash of the next 8 bytes starts with kBoundaryBitCount ones.
size_t FindChunkEnd(std::string_view bytes) {
  constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  for (size_t offset = kMinChunkBytes; offset + sizeof(uint64_t) <= bytes.size(); ++offset) {
    uint64_t word = 0;
    std::memcpy(&word, bytes.data() + offset, sizeof word);
    if (~(word * kMultiplier) >> (64 - kBoundaryBitCount) == 0) return offset;
  }
  return bytes.size();
}

}  // namespace

proto::ChunkedMessage ChunkEncoder::EncodeMessage(std::string_view message, ChunkIds& sent_ids) {
  for (; byte_count_ > max_byte_count_; chunks_.pop_front(), ++first_id_) {
    byte_count_ -= chunks_.front().size();
    ids_.erase(chunks_.front());
  }
  sent_ids.erase(sent_ids.begin(), sent_ids.lower_bound(first_id_));
  proto::ChunkedMessage encoded;
  encoded.set_first_cached_id(first_id_);
  const std::vector<Chunk> chunks = SplitMessage(message);
  const bool is_mostly_new = 2 * std::ranges::count(chunks, uint64_t{0}, &Chunk::id) > std::ssize(chunks);
  for (const Chunk& chunk : chunks) {
    // The ends of a shifted copy differ for each switch, and would evict what the switches have in common.
    const bool is_reusable = is_mostly_new || (&chunk != &chunks.front() && &chunk != &chunks.back());
    const uint64_t id = chunk.id == 0 && is_reusable ? AddChunk(chunk.data) : chunk.id;
    encoded.add_ids(id);
    if (id == 0 || sent_ids.insert(id).second) encoded.add_new_chunks(chunk.data.data(), chunk.data.size());
  }
  return encoded;
}

std::vector<ChunkEncoder::Chunk> ChunkEncoder::SplitMessage(std::string_view message) const {
  std::vector<Chunk> chunks;
  for (uint64_t id = 0; !message.empty(); message.remove_prefix(chunks.back().data.size())) {
    // A copy usually continues as the original did, and comparing is much faster than searching for a boundary.
    const size_t next_index = id + 1 - first_id_;
    if (id != 0 && next_index < chunks_.size() && message.starts_with(chunks_[next_index])) {
      chunks.push_back({chunks_[next_index], ++id});
      continue;
    }
    const std::string_view data = message.substr(0, FindChunkEnd(message));
    const auto found = ids_.find(data);
    id = found == ids_.end() ? 0 : found->second;
    chunks.push_back({data, id});
  }
  return chunks;
}

uint64_t ChunkEncoder::AddChunk(std::string_view data) {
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

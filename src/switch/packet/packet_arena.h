// Memory for outgoing packets, released all at once after each flush.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "common/prefetch_list.h"

namespace epochwall::packet {

// Never moves what it has handed out, and stops allocating once it has reached the usual batch size.
class PacketArena {
 public:
  static constexpr size_t kChunkBytes = size_t{256} << 10;

  // `size` is at most kChunkBytes.
  uint8_t* Allocate(size_t size) {
    if (size > static_cast<size_t>(end_ - next_)) [[unlikely]]
      OpenNextChunk();
    uint8_t* result = next_;
    next_ += size;
    return result;
  }

  void Reset() {
    if (chunks_.size() > kRetainedChunkCount) chunks_.resize(kRetainedChunkCount);
    used_chunk_count_ = 0;
    next_ = end_ = nullptr;
  }

  size_t GetUsedByteCount() const { return used_chunk_count_ * kChunkBytes - (end_ - next_); }
  void ListHotMemory(PrefetchList& list) const {
    if (chunks_.empty()) return;
    list.AddBuffers(chunks_);
    list.AddBytes(chunks_.front().get(), 2 * PrefetchList::kLineSize);
  }

 private:
  static constexpr size_t kRetainedChunkCount = 16;

  void OpenNextChunk() {
    if (used_chunk_count_ == chunks_.size()) chunks_.push_back(std::make_unique_for_overwrite<uint8_t[]>(kChunkBytes));
    next_ = chunks_[used_chunk_count_++].get();
    end_ = next_ + kChunkBytes;
  }

  std::vector<std::unique_ptr<uint8_t[]>> chunks_;
  size_t used_chunk_count_ = 0;
  uint8_t* next_ = nullptr;
  uint8_t* end_ = nullptr;
};

}  // namespace epochwall::packet

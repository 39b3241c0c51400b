// The memory that outlives a switch process: a shared-memory segment, or its stand-in for tests and the simulator.
//
// An empty Storage is an absent table. Any other holds exactly what the previous process last wrote.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

namespace epochwall::conntrack {

class Storage {
 public:
  // Offsets and sizes are multiples of this.
  static constexpr size_t kPageSize = 8 << 10;

  virtual ~Storage() = default;

  // Ends with the highest page that was ever allocated. The address never changes and is 16-byte aligned.
  virtual std::span<uint8_t> GetBytes() = 0;
  virtual size_t GetMaxSize() const = 0;
  // Backs the range with zeroed memory, even if it is already allocated, and extends GetBytes() to include it. Returns
  // false, with no effect, if there is no room.
  virtual bool Allocate(size_t offset, size_t size) = 0;
  // Whether data that is less important than the table may take `size` more bytes.
  virtual bool HasSpareRoom(size_t /*size*/) const { return true; }
  // Returns the range's memory to the system. A page that is not allocated must be neither read nor written.
  virtual void Release(size_t offset, size_t size) = 0;
};

// To restart a switch with its table, pass a copy of `GetBytes()` as `content`.
class MemoryStorage final : public Storage {
 public:
  explicit MemoryStorage(size_t max_byte_count = 16 << 20, std::span<const uint8_t> content = {}) {
    bytes_.reserve(max_byte_count);
    bytes_.insert(bytes_.end(), content.begin(), content.end());
  }
  MemoryStorage(const MemoryStorage&) = delete;
  MemoryStorage& operator=(const MemoryStorage&) = delete;

  std::span<uint8_t> GetBytes() override { return bytes_; }
  size_t GetMaxSize() const override { return bytes_.capacity(); }
  bool Allocate(size_t offset, size_t size) override {
    if (offset + size > bytes_.capacity()) return false;
    if (offset + size > bytes_.size()) bytes_.resize(offset + size, kPoisonByte);
    std::ranges::fill(GetBytes().subspan(offset, size), 0);
    return true;
  }
  void Release(size_t offset, size_t size) override {
    std::ranges::fill(GetBytes().subspan(offset, size), kPoisonByte);
  }

 private:
  // Fills unallocated pages, so that a test which reads one fails.
  static constexpr uint8_t kPoisonByte = 0xdb;

  std::vector<uint8_t> bytes_;
};

}  // namespace epochwall::conntrack

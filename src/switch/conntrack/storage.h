// The memory that outlives a switch process: a mapped state file, or its stand-in for tests and the simulator.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace epochwall::conntrack {

class Storage {
 public:
  virtual ~Storage() = default;

  // The current content, which may be empty, corrupt or foreign. The address never changes and is 16-byte aligned.
  virtual std::span<uint8_t> GetBytes() = 0;
  // Extends the content with zeros to `byte_count`, in steps of 64 KiB. Returns false if there is no room.
  virtual bool Grow(size_t byte_count) = 0;
};

// Copy `GetBytes()` to save an old file, and pass the copy as `content` to bring it back.
class MemoryStorage final : public Storage {
 public:
  explicit MemoryStorage(size_t max_byte_count = 16 << 20, std::span<const uint8_t> content = {}) {
    bytes_.reserve(max_byte_count);
    bytes_.insert(bytes_.end(), content.begin(), content.end());
  }
  MemoryStorage(const MemoryStorage&) = delete;
  MemoryStorage& operator=(const MemoryStorage&) = delete;

  std::span<uint8_t> GetBytes() override { return bytes_; }
  bool Grow(size_t byte_count) override {
    if (byte_count > bytes_.capacity()) return false;
    if (byte_count > bytes_.size()) bytes_.resize(byte_count);
    return true;
  }

 private:
  std::vector<uint8_t> bytes_;
};

}  // namespace epochwall::conntrack

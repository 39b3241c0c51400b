// The connection table's memory: a file in /dev/shm that outlives the process. A start finds it current or empty.
//
// A host has one segment, named after its identity, so no second table of it can exist and become stale. state_dir has
// only a random token, which the segment's header repeats. A start keeps the contents only if the two match, so
// emptying state_dir wipes the switch. The header also names the token's file. That tells a copied state_dir, which is
// a wipe, from a moved one, and lets any switch remove the segments of deleted clusters.
//
// Pages are allocated before they are used, because a store to a page for which tmpfs has no room raises SIGBUS. If
// that or anything else fails, the segment and the token are deleted and the table grows in private memory.
// See journal/shared-segment.md.
#pragma once

#include <atomic>
#include <filesystem>

#include "common/clock.h"
#include "common/files.h"
#include "switch/conntrack/storage.h"

namespace epochwall::vswitch {

class SharedSegment final : public conntrack::Storage {
 public:
  // Throws if another process has the segment at `path`, or if a segment is unusable and cannot be invalidated.
  // `shared_file`, if open, is the locked segment of a running switch. Nothing is then checked or written, and only
  // GetMapping may be called until that switch has stopped writing and RefreshSize has been called.
  SharedSegment(std::filesystem::path path, const std::filesystem::path& token_path, size_t max_size,
                FileDescriptor shared_file = FileDescriptor());
  SharedSegment(const SharedSegment&) = delete;
  ~SharedSegment() override;

  // Removes the segments in `directory` that have had neither a process nor a token since a scan at least `interval`
  // ago. The delay spares a state_dir that was moved, or that is in another mount namespace, while its switch restarts.
  // Does nothing within `interval` of the previous scan by any process.
  static void RemoveOrphans(const std::filesystem::path& directory, Duration interval);

  std::span<uint8_t> GetBytes() override { return {mapping_ + kHeaderSize, size_}; }
  size_t GetMaxSize() const override { return max_size_; }
  bool Allocate(size_t offset, size_t size) override;
  void Release(size_t offset, size_t size) override;

  // GetBytes at its maximum size.
  std::span<uint8_t> GetMapping() const { return {mapping_ + kHeaderSize, max_size_}; }
  void RefreshSize();
  const FileDescriptor& file() const { return file_; }
  // False once the table is in private memory.
  bool IsPersistent() const { return file_.is_open() && !has_abandoned_file_; }

 private:
  static constexpr size_t kHeaderSize = kPageSize;

  void LockFile();
  void CheckToken();
  void MapMemory();
  void Invalidate(std::string_view reason) const;

  std::filesystem::path path_;
  std::filesystem::path token_path_;
  FileDescriptor file_;
  std::atomic<bool> has_abandoned_file_ = false;  // It is deleted, but still mapped.
  size_t size_ = 0;
  size_t max_size_;
  uint8_t* mapping_ = nullptr;
};

}  // namespace epochwall::vswitch

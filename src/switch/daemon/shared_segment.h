// The connection table's memory: a file in /dev/shm that outlives the process. A start finds it current or empty.
//
// A host has one segment, named after its identity, so no second table of it can exist and become stale. state_dir has
// only a random token, which the segment's header repeats. A start keeps the contents only if the two match, so
// emptying state_dir wipes the switch. The header also names the token's file. That tells a copied state_dir, which is
// a wipe, from a moved one. No switch removes another's segment: a state_dir that seems deleted may have been moved,
// or be in another mount namespace.
//
// Pages are allocated before they are used, because a store to a page for which tmpfs has no room raises SIGBUS. A
// reserve of them follows the file's end, so another program that fills the file system does not end the table at once.
// If that is used up or anything else fails, the segment and the token are deleted and the table grows in private
// memory until Recreate succeeds. See journal/shared-segment.md.
//
// A thread allocates and maps the next pages of a large table, which takes longer than filling them.
#pragma once

#include <atomic>
#include <filesystem>
#include <future>

#include "absl/functional/function_ref.h"
#include "common/clock.h"
#include "common/files.h"
#include "switch/conntrack/storage.h"

namespace epochwall::vswitch {

class SharedSegment final : public conntrack::Storage {
 public:
  using PageFilter = absl::FunctionRef<bool(size_t)>;

  // Throws if another process has the segment at `path`, or if a segment is unusable and cannot be invalidated.
  // `shared_file`, if open, is the locked segment of a running switch. Nothing is then checked or written, and only
  // GetMapping may be called until that switch has stopped writing and RefreshSize has been called.
  SharedSegment(std::filesystem::path path, const std::filesystem::path& token_path, size_t max_size,
                FileDescriptor shared_file = FileDescriptor());
  SharedSegment(const SharedSegment&) = delete;
  ~SharedSegment() override;

  std::span<uint8_t> GetBytes() override { return {mapping_ + kHeaderSize, size_}; }
  size_t GetMaxSize() const override { return max_size_; }
  bool Allocate(size_t offset, size_t size) override;
  // True if half of the file system stays free, or if it has `size` free bytes for each segment.
  bool HasSpareRoom(size_t size) const override;
  void Release(size_t offset, size_t size) override;

  // GetBytes at its maximum size.
  std::span<uint8_t> GetMapping() const { return {mapping_ + kHeaderSize, max_size_}; }
  void RefreshSize();
  // Does nothing if the file system, which `segment_count` switches share, has no room. Other threads may call Allocate
  // meanwhile.
  void RefillReserve(size_t segment_count);
  const FileDescriptor& file() const { return file_; }
  // False once the table is in private memory.
  bool IsPersistent() const { return file_.is_open() && !has_abandoned_file_; }
  // Whether the next start would find this table. False also if the file was unlinked, as by systemd's RemoveIPC.
  bool IsLinked() const;
  // Moves the table to a new file at the segment's path, without changing its address. Returns false if that is not
  // possible yet. `is_allocated` takes a page's index. No other thread may write to the table meanwhile.
  bool Recreate(PageFilter is_allocated);

 private:
  static constexpr size_t kHeaderSize = kPageSize;

  FileDescriptor LockFile(Duration timeout) const;
  void CheckToken();
  bool IsTruncated() const;
  void StartPreparation();
  void PreparePages(size_t start, size_t end);
  void FinishPreparation();
  // Maps private memory if `file` is not open.
  uint8_t* MapMemory(const FileDescriptor& file) const;
  void MovePages(FileDescriptor file, PageFilter is_allocated);
  void Invalidate(std::string_view reason) const;

  std::filesystem::path path_;
  std::filesystem::path token_path_;
  FileDescriptor file_;
  std::atomic<bool> has_abandoned_file_ = false;  // It is deleted, but still mapped.
  size_t private_mapping_count_ = 0;              // An upper bound on those that split the abandoned file's mapping.
  std::atomic<size_t> size_ = 0;
  std::atomic<size_t> reserve_end_ = 0;   // The pages from `size_` to this offset are allocated.
  std::atomic<size_t> prepared_end_ = 0;  // The file has the pages from `size_` to this offset.
  size_t next_preparation_size_ = 0;
  std::future<void> preparation_;
  std::atomic<size_t> segment_count_ = 1;
  size_t max_size_;
  uint8_t* mapping_ = nullptr;
};

}  // namespace epochwall::vswitch

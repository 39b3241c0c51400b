// Divides a Storage into tagged pages, and returns the memory of those that are freed.
//
// Each group of 2,048 pages starts with a page of their tags, so attaching never reads a free page. Page 1 is the
// header.
#pragma once

#include <array>
#include <cstdint>
#include <mutex>
#include <string_view>
#include <vector>

#include "absl/functional/function_ref.h"
#include "common/adaptive_mutex.h"
#include "common/clock.h"
#include "common/ids.h"
#include "common/relaxed.h"
#include "switch/conntrack/storage.h"

namespace epochwall::conntrack {

using PageNumber = uint32_t;

class PageStore {
 public:
  static constexpr size_t kPageSize = Storage::kPageSize;
  static constexpr uint32_t kFreeTag = 0;
  static constexpr uint32_t kRuleHitTag = UINT32_MAX - 9;
  static constexpr uint32_t kUsageTag = UINT32_MAX - 8;
  static constexpr uint32_t kAnnouncementTag = UINT32_MAX - 7;
  static constexpr uint32_t kCounterTag = UINT32_MAX - 6;
  static constexpr uint32_t kDeletionTag = UINT32_MAX - 5;
  static constexpr uint32_t kPortRowTag = UINT32_MAX - 4;
  static constexpr uint32_t kUpdateLogTag = UINT32_MAX - 3;
  static constexpr uint32_t kLocationTag = UINT32_MAX - 2;
  static constexpr uint32_t kPlacementTag = UINT32_MAX - 1;
  static constexpr uint32_t kPeerCounterTag = UINT32_MAX;  // All other tags are the Table's.

  // What a switch must remember besides its partitions.
  struct Progress {
    Relaxed<uint32_t> clock;    // Seconds during which entries aged.
    Epoch start_epoch = 0;      // Bounds every epoch that was committed before this table existed. 0 until known.
    Epoch placement_epoch = 0;  // The partitions' roles may be as new as this, so an older policy must not change them.
    Relaxed<Epoch> committed_epoch;
    Relaxed<Epoch> max_applied_epoch;        // Of any process. A successor may start from an older policy.
    std::array<uint32_t, 2> moving_slots{};  // The source and the destination of an entry that is being moved.
    // For readers of the peer counters.
    int64_t creation_unix_ns = 0;
    uint64_t start_count = 0;
    uint64_t tunnel_overflow_count = 0;
    Epoch last_update_epoch = 0;  // Of any process's last update that was not a watermark.
    // Until this `clock`, a port may lack the pin of a datagram flow of release 0.3.0. See pipeline/pin_recovery.h.
    Relaxed<uint32_t> entry_loss_expiry;
    Relaxed<uint32_t> upgrade_window_end;  // On `clock`. See upgrade_window.h.
    Relaxed<uint32_t> cluster_version;     // 0 unless a process has known one with an encrypted tunnel.
    // Of the lagging tenants and their epochs after that update. 0 if none lagged, or a process had had later ones.
    uint64_t lag_digest = 0;
    Relaxed<Instant> activity_time;  // When a process last ran, within a millisecond. 0 if none has recorded it.
  };

  // Keeps the content if it was written for `identity`, and discards it otherwise. Throws std::runtime_error if
  // `storage` has no room for the header.
  PageStore(Storage& storage, std::string_view identity);

  // Runs `convert_entries` if the content has the previous format. A kill meanwhile discards the content, as a wipe
  // does.
  void UpgradeFormat(absl::FunctionRef<void()> convert_entries);

  // These two are thread-safe.
  // Returns a zeroed page, or 0 if the storage has no room.
  PageNumber AllocatePage(uint32_t tag);
  void FreePage(PageNumber page);

  uint8_t* GetPage(PageNumber page) const { return base_ + page * kPageSize; }
  uint32_t GetTag(PageNumber page) const { return IsReserved(page) ? kFreeTag : *LocateTag(page); }
  uint32_t* LocateTag(PageNumber page) const {
    return reinterpret_cast<uint32_t*>(GetPage(page - page % kGroupSize)) + page % kGroupSize;
  }
  bool IsAllocated(PageNumber page) const {
    return page < page_count() && (IsReserved(page) || GetTag(page) != kFreeTag);
  }
  PageNumber page_count() const { return header_->page_count; }
  size_t GetMaxPageCount() const { return storage_.GetMaxSize() / kPageSize; }
  bool HasSpareRoom(size_t byte_count) const { return storage_.HasSpareRoom(byte_count); }
  Progress& progress() const { return header_->progress; }
  // The storage was not empty, but foreign or of another format version.
  bool was_discarded() const { return was_discarded_; }

 private:
  static constexpr PageNumber kGroupSize = kPageSize / sizeof(uint32_t);

  struct Header {
    std::array<char, 8> magic;
    uint32_t version;
    PageNumber page_count;
    std::array<char, 32> identity_digest;
    Progress progress;
  };

  static bool IsReserved(PageNumber page) { return page == 1 || page % kGroupSize == 0; }
  bool AllocateZeroed(PageNumber page) { return storage_.Allocate(page * kPageSize, kPageSize); }

  Storage& storage_;
  uint8_t* base_ = nullptr;
  Header* header_ = nullptr;
  bool was_discarded_ = false;
  AdaptiveMutex mutex_;
  std::vector<PageNumber> free_pages_;
};

}  // namespace epochwall::conntrack

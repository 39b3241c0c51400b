// The sequence numbers that this process has accepted from each sender's session.
//
// A session's datagrams take different paths, queues and workers, so one may be millions of numbers late. A window is
// therefore bounded by time and not by size: it has a bit for every number from the newest that was seen kMaxDelay
// ago. Its pages are shared with the workers, which set bits atomically and take the lock only to change pages.
#pragma once

#include <array>
#include <atomic>
#include <map>
#include <memory>
#include <mutex>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "common/clock.h"
#include "common/prefetch_list.h"

namespace epochwall::packet {

// Names one key of one sending worker.
struct SessionName {
  uint32_t outer_address = 0;
  uint64_t id_and_port = 0;     // The datagram's session ID and its sender's UDP port.
  uint32_t sequence_range = 0;  // If nonzero, names a part of the session that has a window of its own.

  bool operator==(const SessionName&) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const SessionName& name) {
    return Hash::combine(std::move(hash), name.id_and_port + name.outer_address + name.sequence_range);
  }
};

class ReplayWindows {
 public:
  static constexpr Duration kPeriod = 10s;
  static constexpr Duration kMaxDelay = 30s;
  // Beyond this many, the windows that have been unused for longest are forgotten.
  static constexpr size_t kMaxIdleWindowCount = 32768;

  class Page {
   public:
    static constexpr uint32_t kBitCount = 2048;

    // Returns false if `sequence` was added before.
    bool AddSequence(uint32_t sequence) {
      const uint64_t bit = uint64_t{1} << sequence % 64;
      return (words_[sequence % kBitCount / 64].fetch_or(bit, std::memory_order_relaxed) & bit) == 0;
    }
    void PrefetchSequence(uint32_t sequence) const { PrefetchLine(&words_[sequence % kBitCount / 64]); }

   private:
    std::array<std::atomic<uint64_t>, kBitCount / 64> words_{};
  };

  // Returns null if the page has left the window. A window is idle while nobody else owns any of its pages.
  std::shared_ptr<Page> FindOrAddPage(const SessionName& session, uint32_t page_index);
  // A pause of any length counts as one kPeriod, so the datagrams that were queued during it stay in their windows.
  void AdvanceTime(Instant now);

 private:
  struct DatedPage {
    std::shared_ptr<Page> page;
    uint64_t creation_period = 0;
  };
  struct Window {
    std::map<uint32_t, DatedPage> pages;
    uint32_t min_page_index = 0;
    uint64_t use_period = 0;
  };

  void EraseOldPages(Window& window) const;
  void EvictIdleWindows();

  std::mutex mutex_;
  absl::flat_hash_map<SessionName, Window> windows_;
  absl::flat_hash_set<SessionName> multi_page_sessions_;  // A session that has ended must lose its old pages too.
  size_t eviction_size_ = 2 * kMaxIdleWindowCount;
  uint64_t period_ = 0;
  Instant period_end_{};
};

}  // namespace epochwall::packet

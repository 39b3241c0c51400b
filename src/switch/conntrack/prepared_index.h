// The indexes of a table that another process is still writing, built so that its successor can attach at once.
//
// What Update reads from a page that is changing may be wrong. The writer reports those pages once it has stopped, and
// a last Update corrects them.
#pragma once

#include <string_view>

#include "switch/conntrack/table.h"

namespace epochwall::conntrack {

class PreparedIndex {
 public:
  explicit PreparedIndex(uint64_t seed, size_t shard_count = 1) : hasher_(seed), indexes_(shard_count) {}

  // Never writes to `bytes`, which are a Storage's. `unchanged_pages` is from Table::ListUnchangedPages, and tracking
  // began before the first call. Throws std::runtime_error unless `bytes` have a PageStore for `identity`.
  void Update(std::span<uint8_t> bytes, std::string_view identity, std::string_view unchanged_pages = {});

 private:
  friend class Table;

  struct Page {
    uint32_t tag = PageStore::kFreeTag;
    Index* index = nullptr;  // Null if no partition owns the page.
    std::array<uint64_t, 2> free_slots{UINT64_MAX, UINT64_MAX};
    Usage usage;
    std::vector<uint64_t> hashes;  // Under which each used slot is in `index`.
  };

  // Removes the page from its index if `content` is null.
  void UpdatePage(PageNumber number, const uint8_t* content);

  Hasher hasher_;
  std::vector<ShardIndexes> indexes_;
  std::deque<Page> pages_;
};

}  // namespace epochwall::conntrack

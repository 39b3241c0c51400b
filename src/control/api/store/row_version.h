// The tables as they would be without the changes that some sets of before-images record. A temporary object, for use
// under the database's mutex.
#pragma once

#include <vector>

#include "absl/container/inlined_vector.h"
#include "control/api/store/before_images.h"

namespace epochwall::api {

class RowVersion {
 public:
  explicit RowVersion(const RowTables& tables) : tables_(tables) {}

  void HideChanges(const BeforeImages& images) {
    if (!images.rows().empty()) hidden_.push_back(&images);
  }

  // True if the tables have this version's value of `key`.
  bool IsCurrent(std::string_view key) const { return FindImage(key) == nullptr; }
  const std::string* Find(std::string_view key) const;
  // Stops at the first key that does not start with `prefix`.
  void VisitRowsFrom(std::string_view first_key, RowVisitor visit, std::string_view prefix = {}) const;
  // Returns the oldest or newest of the project's history rows from epoch `first` up to, but not including, `end`.
  // The value is null if there is none.
  std::pair<RetainedKey, const std::string*> FindHistoryRow(uint64_t project, Epoch first, Epoch end,
                                                            bool is_newest) const;
  int64_t GetCount(const ResourceIndex::Counter& counter) const;
  // Appends the numbers of a bounded count of entries from `first` to `last`. Returns the entry to continue from, or
  // nothing if that was all.
  std::optional<IndexEntry> ReadIndex(Index index, const IndexEntry& first, const IndexEntry& last,
                                      std::vector<uint64_t>& numbers) const;

 private:
  const BeforeImages::RowImage* FindImage(std::string_view key) const;

  const RowTables& tables_;
  absl::InlinedVector<const BeforeImages*, 8> hidden_;
};

}  // namespace epochwall::api

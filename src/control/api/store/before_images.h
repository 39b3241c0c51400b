// The values that rows had before they first changed, with their index entries and counts. Reading these in place of
// the tables' values hides the changes: those of an uncommitted write, or all since a snapshot was opened.
#pragma once

#include <memory>

#include "control/api/store/row_tables.h"

namespace epochwall::api {

// Where several sets have an image of one row, the lowest `sequence` is the oldest value.
template <typename Value>
struct BeforeImage {
  uint64_t sequence = 0;
  Value value;
};

class BeforeImages {
 public:
  using RowImage = BeforeImage<std::shared_ptr<const std::string>>;  // Null: there was no row.
  using RowImages = absl::btree_map<std::string, RowImage, std::less<>>;

  // Call this before `tables` apply `update`, which replaces `image`.
  void Record(const RowTables& tables, const RowUpdate& update, const RowImage& image) {
    const bool is_first_change = rows_.try_emplace(std::string(update.key), image).second;
    if (is_first_change && update.before) index_.Replace(nullptr, &*update.before);
    for (const std::optional<Resource>* resource : {&update.before, &update.after}) {
      if (!*resource) continue;
      for (const auto& [counter, amount] : ResourceIndex::ListUsage(**resource)) {
        const BeforeImage<int64_t> count{image.sequence, tables.GetIndex().GetCount(counter)};
        counts_.try_emplace(counter, count);
      }
    }
  }

  const RowImages& rows() const { return rows_; }
  const auto& counts() const { return counts_; }
  const ResourceIndex& index() const { return index_; }

 private:
  RowImages rows_;
  absl::flat_hash_map<ResourceIndex::Counter, BeforeImage<int64_t>> counts_;
  ResourceIndex index_;
};

}  // namespace epochwall::api

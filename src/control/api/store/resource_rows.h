// The resource rows. An edit reads and rewrites a few by number, which a hash table serves with one cache miss each.
// Only a create or a delete touches the ordered set, which exists for checkpoints and snapshots.
#pragma once

#include <string>

#include "absl/container/btree_set.h"
#include "control/api/store/row_keys.h"
#include "control/api/store/sharded_map.h"

namespace epochwall::api {

class ResourceRows {
 public:
  // Returns the previous value.
  RowValue Set(uint64_t number, RowValue value);
  // Returns null if there is no such row. The pointer is valid until the next Set().
  const std::string* Find(uint64_t number) const { return values_.Find(number); }
  std::string* Find(uint64_t number) { return values_.Find(number); }
  // Visits the rows in key order, from `first_key` on. Returns false if `visit` did.
  bool VisitFrom(std::string_view first_key, RowVisitor visit) const;
  size_t GetRowCount() const { return numbers_.size(); }

 private:
  ShardedMap<uint64_t, std::string> values_;
  absl::btree_set<uint64_t> numbers_;
};

}  // namespace epochwall::api

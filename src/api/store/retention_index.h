// Sizes and ages of one type of expiring rows, derived from their keys.
#pragma once

#include <cstdint>
#include <optional>
#include <tuple>
#include <utility>
#include <vector>

#include "absl/container/btree_set.h"
#include "absl/container/flat_hash_map.h"
#include "api/store/row_keys.h"

namespace epochwall::api {

class RetentionIndex {
 public:
  void Add(const RetainedKey& key, size_t value_bytes);
  void Remove(const RetainedKey& key, size_t value_bytes);

  int64_t GetTotalBytes() const { return total_bytes_; }
  int64_t GetProjectBytes(uint64_t project) const;
  // These return a project's number, or 0 if there are no rows.
  uint64_t FindLargestProject() const { return by_size_.empty() ? 0 : by_size_.rbegin()->second; }
  uint64_t FindOldestProject() const { return by_age_.empty() ? 0 : by_age_.begin()->second; }
  std::vector<Epoch> ListEpochsByTag(uint64_t project, uint64_t tag) const;

 private:
  void AddBytes(uint64_t project, int64_t byte_count);

  int64_t total_bytes_ = 0;
  absl::flat_hash_map<uint64_t, int64_t> project_bytes_;
  absl::btree_set<std::pair<int64_t, uint64_t>> by_size_;
  absl::btree_set<std::pair<Epoch, uint64_t>> by_age_;
  absl::btree_set<std::tuple<uint64_t, uint64_t, Epoch>> by_tag_;
};

}  // namespace epochwall::api

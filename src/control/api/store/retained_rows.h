// One type of expiring rows, as a queue for each project. Almost every change appends a project's newest row or
// removes its oldest, which takes no search among the hundreds of thousands that a burst leaves.
#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <ranges>
#include <string>
#include <utility>

#include "absl/container/btree_map.h"
#include "absl/container/btree_set.h"
#include "absl/container/flat_hash_map.h"
#include "control/api/store/row_keys.h"

namespace epochwall::api {

struct RetainedRow {
  RetainedKey key;
  std::string value;
};

// A project has at most one row for each epoch, and one idempotency result for each tag.
class RetainedRows {
 public:
  using Queue = std::deque<RetainedRow>;  // By epoch.

  // Returns the previous value.
  RowValue Set(const RetainedKey& key, RowValue value);

  // These return null if there is no such row.
  const RetainedRow* Find(uint64_t project, Epoch epoch) const;
  const RetainedRow* FindOldest(uint64_t project) const;
  const RetainedRow* FindByTag(uint64_t project, uint64_t tag) const;
  // Returns the project's rows from `first` up to, but not including, `end`.
  std::ranges::subrange<Queue::const_iterator> FindRange(uint64_t project, Epoch first, Epoch end) const;
  // Visits the rows in key order, from `first_key` on. Returns false if `visit` did.
  bool VisitFrom(std::string_view first_key, RowVisitor visit) const { return VisitFrom(first_key, visit, {}); }
  // The same for the union with `other`.
  bool VisitFrom(std::string_view first_key, RowVisitor visit, const RetainedRows& other) const;
  // The same for kIdempotencyTags rows, each of which lists the tags of a project's rows from its epoch on.
  void VisitTagsFrom(std::string_view first_key, RowVisitor visit, const RetainedRows& other) const;

  size_t GetRowCount() const { return row_count_; }
  int64_t GetTotalBytes() const { return total_bytes_; }
  int64_t GetProjectBytes(uint64_t project) const { return GetProject(project).byte_count; }
  // These return a project's number, or 0 if there are no rows.
  uint64_t FindLargestProject(absl::FunctionRef<bool(uint64_t project)> is_candidate) const;
  uint64_t FindOldestProject() const { return by_age_.empty() ? 0 : by_age_.begin()->second; }

 private:
  class MergeCursor;
  struct Project {
    Queue rows;
    absl::flat_hash_map<uint64_t, Epoch> epochs_by_tag;  // Only of idempotency results.
    int64_t byte_count = 0;
  };

  // Returns an empty project if `project` has no rows.
  const Project& GetProject(uint64_t project) const;
  void Insert(Project& project, RetainedRow row);
  RowValue Remove(Project& project, Epoch epoch);
  void AddBytes(uint64_t number, Project& project, int64_t byte_count);

  absl::btree_map<uint64_t, std::unique_ptr<Project>> projects_;
  size_t row_count_ = 0;
  int64_t total_bytes_ = 0;
  absl::btree_set<std::pair<int64_t, uint64_t>> by_size_;
  absl::btree_set<std::pair<Epoch, uint64_t>> by_age_;  // The oldest row of each project.
};

}  // namespace epochwall::api

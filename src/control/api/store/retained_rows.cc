#include "control/api/store/retained_rows.h"

#include <algorithm>
#include <numeric>

namespace epochwall::api {
namespace {

int64_t ComputeBytes(const RetainedRow& row) {
  constexpr int64_t kOverheadBytes = 128;  // Approximates the key and bookkeeping, in memory and in etcd.
  return kOverheadBytes + static_cast<int64_t>(row.value.size());
}

// Returns the first row at or after `epoch`.
template <typename Queue>
auto FindPosition(Queue& rows, Epoch epoch) {
  if (rows.empty() || epoch > rows.back().key.epoch) return rows.end();
  if (epoch == rows.back().key.epoch) return rows.end() - 1;
  if (epoch <= rows.front().key.epoch) return rows.begin();
  return std::ranges::lower_bound(rows, epoch, {}, [](const RetainedRow& row) { return row.key.epoch; });
}

}  // namespace

RowValue RetainedRows::Set(const RetainedKey& key, RowValue value) {
  const auto entry = projects_.try_emplace(key.project).first;
  if (entry->second == nullptr) entry->second = std::make_unique<Project>();
  Project& project = *entry->second;
  const bool changes_oldest = project.rows.empty() || key.epoch <= project.rows.front().key.epoch;
  if (changes_oldest && !project.rows.empty()) by_age_.erase({project.rows.front().key.epoch, key.project});
  RowValue previous = Remove(project, key.epoch);
  if (value) Insert(project, {key, std::move(*value)});
  if (project.rows.empty()) {
    projects_.erase(entry);
  } else if (changes_oldest) {
    by_age_.emplace(project.rows.front().key.epoch, key.project);
  }
  return previous;
}

void RetainedRows::Insert(Project& project, RetainedRow row) {
  ++row_count_;
  AddBytes(row.key.project, project, ComputeBytes(row));
  if (row.key.type == RowType::kIdempotency) project.epochs_by_tag[row.key.tag] = row.key.epoch;
  const auto position = FindPosition(project.rows, row.key.epoch);
  project.rows.insert(position, std::move(row));
}

RowValue RetainedRows::Remove(Project& project, Epoch epoch) {
  const auto row = FindPosition(project.rows, epoch);
  if (row == project.rows.end() || row->key.epoch != epoch) return std::nullopt;
  --row_count_;
  AddBytes(row->key.project, project, -ComputeBytes(*row));
  project.epochs_by_tag.erase(row->key.tag);
  RowValue value = std::move(row->value);
  project.rows.erase(row);
  return value;
}

void RetainedRows::AddBytes(uint64_t number, Project& project, int64_t byte_count) {
  total_bytes_ += byte_count;
  by_size_.erase({project.byte_count, number});
  project.byte_count += byte_count;
  if (project.byte_count != 0) by_size_.emplace(project.byte_count, number);
}

const RetainedRows::Project& RetainedRows::GetProject(uint64_t project) const {
  static const Project kEmptyProject;
  const auto entry = projects_.find(project);
  return entry == projects_.end() ? kEmptyProject : *entry->second;
}

const RetainedRow* RetainedRows::Find(uint64_t project, Epoch epoch) const {
  const Queue& rows = GetProject(project).rows;
  const auto row = FindPosition(rows, epoch);
  return row != rows.end() && row->key.epoch == epoch ? &*row : nullptr;
}

const RetainedRow* RetainedRows::FindOldest(uint64_t project) const {
  const Queue& rows = GetProject(project).rows;
  return rows.empty() ? nullptr : &rows.front();
}

std::ranges::subrange<RetainedRows::Queue::const_iterator> RetainedRows::FindRange(uint64_t project, Epoch first,
                                                                                   Epoch end) const {
  const Queue& rows = GetProject(project).rows;
  return {FindPosition(rows, first), FindPosition(rows, std::max(first, end))};
}

uint64_t RetainedRows::FindLargestProject(absl::FunctionRef<bool(uint64_t project)> is_candidate) const {
  const auto largest =
      std::find_if(by_size_.rbegin(), by_size_.rend(), [&](const auto& entry) { return is_candidate(entry.second); });
  return largest == by_size_.rend() ? 0 : largest->second;
}

const RetainedRow* RetainedRows::FindByTag(uint64_t project, uint64_t tag) const {
  const auto& epochs = GetProject(project).epochs_by_tag;
  const auto entry = epochs.find(tag);
  return entry == epochs.end() ? nullptr : Find(project, entry->second);
}

// Iterates over the union of two sets of rows, by project and epoch.
class RetainedRows::MergeCursor {
 public:
  using Predicate = absl::FunctionRef<bool(const RetainedRow&)>;

  // Starts at the first row for which `is_before` is false.
  MergeCursor(const RetainedRows& left, const RetainedRows& right, Predicate is_before)
      : current_(left, is_before), other_(right, is_before) {
    SelectLowerRow();
  }

  // Returns null at the end.
  const RetainedRow* GetRow() const { return current_.IsAtEnd() ? nullptr : &*current_.row; }
  void AdvanceRow() {
    ++current_.row;
    if (current_.row == current_.entry->second->rows.end()) {
      ++current_.entry;
      if (!current_.IsAtEnd()) current_.row = current_.entry->second->rows.begin();
    }
    SelectLowerRow();
  }

 private:
  struct Position {
    Position(const RetainedRows& rows, Predicate is_before) : end(rows.projects_.end()) {
      // Bisects the projects' numbers, since advancing a B-tree's iterator by n takes n steps.
      uint64_t low = 0;
      for (uint64_t high = rows.projects_.empty() ? 0 : rows.projects_.rbegin()->first + 1; low < high;) {
        const uint64_t middle = std::midpoint(low, high);
        const auto project = rows.projects_.lower_bound(middle);
        if (is_before(project->second->rows.back())) {
          low = project->first + 1;
        } else {
          high = middle;
        }
      }
      entry = rows.projects_.lower_bound(low);
      if (!IsAtEnd()) row = std::ranges::partition_point(entry->second->rows, is_before);
    }
    bool IsAtEnd() const { return entry == end; }
    std::pair<uint64_t, Epoch> GetSortKey() const { return {entry->first, row->key.epoch}; }

    decltype(projects_)::const_iterator entry;
    decltype(projects_)::const_iterator end;
    Queue::const_iterator row;
  };

  void SelectLowerRow() {
    if (other_.IsAtEnd()) return;
    if (current_.IsAtEnd() || other_.GetSortKey() < current_.GetSortKey()) std::swap(current_, other_);
  }

  Position current_;
  Position other_;
};

bool RetainedRows::VisitFrom(std::string_view first_key, RowVisitor visit, const RetainedRows& other) const {
  const auto is_before = [&](const RetainedRow& row) { return row.key.Encode() < first_key; };
  for (MergeCursor cursor(*this, other, is_before); const RetainedRow* row = cursor.GetRow(); cursor.AdvanceRow()) {
    if (!visit(row->key.Encode(), row->value)) return false;
  }
  return true;
}

void RetainedRows::VisitTagsFrom(std::string_view first_key, RowVisitor visit, const RetainedRows& other) const {
  constexpr size_t kMaxValueBytes = 2048;
  const bool resumes = GetRowType(first_key) == RowType::kIdempotencyTags;
  const uint64_t first_project = resumes ? ReadNumber(first_key, 1) : 0;
  const Epoch first_epoch = resumes ? ReadNumber(first_key, kNumberedKeyBytes) : 0;
  MergeCursor cursor(*this, other, [&](const RetainedRow& row) {
    return std::pair(row.key.project, row.key.epoch) < std::pair(first_project, first_epoch);
  });
  for (const RetainedRow* row = cursor.GetRow(); row != nullptr;) {
    const RetainedKey& first = row->key;
    std::string tags;
    for (; row != nullptr && row->key.project == first.project && tags.size() < kMaxValueBytes; row = cursor.GetRow()) {
      AppendNumber(tags, row->key.tag);
      cursor.AdvanceRow();
    }
    if (!visit(MakeKey(RowType::kIdempotencyTags, first.project, first.epoch), tags)) return;
  }
}

}  // namespace epochwall::api

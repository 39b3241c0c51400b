#include "control/api/store/retained_rows.h"

#include <algorithm>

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

bool RetainedRows::VisitFrom(std::string_view first_key, RowVisitor visit) const {
  const auto is_before = [&](const RetainedRow& row) { return row.key.Encode() < first_key; };
  auto entry =
      std::ranges::partition_point(projects_, [&](const auto& other) { return is_before(other.second->rows.back()); });
  for (bool is_first = true; entry != projects_.end(); ++entry, is_first = false) {
    const Queue& rows = entry->second->rows;
    for (auto row = is_first ? std::ranges::partition_point(rows, is_before) : rows.begin(); row != rows.end(); ++row) {
      if (!visit(row->key.Encode(), row->value)) return false;
    }
  }
  return true;
}

void RetainedRows::VisitTagsFrom(std::string_view first_key, RowVisitor visit) const {
  constexpr size_t kMaxValueBytes = 2048;
  const bool resumes = GetRowType(first_key) == RowType::kIdempotencyTags;
  const uint64_t first_project = resumes ? ReadNumber(first_key, 1) : 0;
  const Epoch first_epoch = resumes ? ReadNumber(first_key, kNumberedKeyBytes) : 0;
  for (auto entry = projects_.lower_bound(first_project); entry != projects_.end(); ++entry) {
    const Queue& rows = entry->second->rows;
    for (auto row = FindPosition(rows, entry->first == first_project ? first_epoch : 0); row != rows.end();) {
      const std::string key = MakeKey(RowType::kIdempotencyTags, entry->first, row->key.epoch);
      std::string tags;
      for (; row != rows.end() && tags.size() < kMaxValueBytes; ++row) AppendNumber(tags, row->key.tag);
      if (!visit(key, tags)) return;
    }
  }
}

}  // namespace epochwall::api

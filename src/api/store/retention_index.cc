#include "api/store/retention_index.h"

namespace epochwall::api {
namespace {

// Approximates a row's key and bookkeeping, in memory and in etcd.
constexpr int64_t kRowOverheadBytes = 128;

}  // namespace

void RetentionIndex::Add(const RetainedKey& key, size_t value_bytes) {
  AddBytes(key.project, kRowOverheadBytes + static_cast<int64_t>(value_bytes));
  by_age_.emplace(key.epoch, key.project);
  if (key.type == RowType::kIdempotency) by_tag_.emplace(key.project, key.tag, key.epoch);
}

void RetentionIndex::Remove(const RetainedKey& key, size_t value_bytes) {
  AddBytes(key.project, -kRowOverheadBytes - static_cast<int64_t>(value_bytes));
  by_age_.erase({key.epoch, key.project});
  by_tag_.erase({key.project, key.tag, key.epoch});
}

int64_t RetentionIndex::GetProjectBytes(uint64_t project) const {
  const auto entry = project_bytes_.find(project);
  return entry == project_bytes_.end() ? 0 : entry->second;
}

std::vector<Epoch> RetentionIndex::ListEpochsByTag(uint64_t project, uint64_t tag) const {
  std::vector<Epoch> epochs;
  for (auto entry = by_tag_.lower_bound({project, tag, 0});
       entry != by_tag_.end() && std::get<0>(*entry) == project && std::get<1>(*entry) == tag; ++entry) {
    epochs.push_back(std::get<2>(*entry));
  }
  return epochs;
}

void RetentionIndex::AddBytes(uint64_t project, int64_t byte_count) {
  total_bytes_ += byte_count;
  const auto entry = project_bytes_.try_emplace(project).first;
  by_size_.erase({entry->second, project});
  entry->second += byte_count;
  if (entry->second == 0) {
    project_bytes_.erase(entry);
  } else {
    by_size_.emplace(entry->second, project);
  }
}

}  // namespace epochwall::api

#include "control/api/store/resource_rows.h"

#include <algorithm>
#include <utility>

#include "absl/container/inlined_vector.h"

namespace epochwall::api {

RowValue ResourceRows::Set(uint64_t number, RowValue value) {
  auto& shard = values_.GetShard(number);
  const auto row = shard.find(number);
  if (row == shard.end()) {
    if (value) {
      shard.emplace(number, std::move(*value));
      numbers_.insert(numbers_.end(), number);  // The hint is right for a create.
    }
    return std::nullopt;
  }
  if (value) return std::exchange(row->second, std::move(*value));
  numbers_.erase(number);
  return std::move(shard.extract(row).mapped());
}

bool ResourceRows::VisitFrom(std::string_view first_key, RowVisitor visit) const {
  const std::optional<uint64_t> first_number = GetFirstNumber(RowType::kResource, first_key);
  if (!first_number) return true;
  // Each row takes three dependent cache misses, which overlap only among the rows of a batch.
  constexpr size_t kBatchSize = 16;
  for (auto next = numbers_.lower_bound(*first_number); next != numbers_.end();) {
    absl::InlinedVector<std::pair<uint64_t, const std::string*>, kBatchSize> batch;
    for (; next != numbers_.end() && batch.size() < kBatchSize; ++next) {
      values_.GetShard(*next).prefetch(*next);
      batch.emplace_back(*next, nullptr);
    }
    for (auto& [number, value] : batch) value = Find(number);
    for (const auto& [number, value] : batch) __builtin_prefetch(value->data());
    for (const auto& [number, value] : batch) {
      const std::string key = MakeKey(RowType::kResource, number);
      if (key >= first_key && !visit(key, *value)) return false;
    }
  }
  return true;
}

}  // namespace epochwall::api

#include "control/api/store/resource_rows.h"

#include <algorithm>
#include <utility>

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
  return !first_number || std::all_of(numbers_.lower_bound(*first_number), numbers_.end(), [&](uint64_t number) {
    const std::string key = MakeKey(RowType::kResource, number);
    return key < first_key || visit(key, *Find(number));
  });
}

}  // namespace epochwall::api

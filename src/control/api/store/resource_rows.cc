#include "control/api/store/resource_rows.h"

#include <algorithm>
#include <utility>

namespace epochwall::api {

RowValue ResourceRows::Set(uint64_t number, RowValue value) {
  const auto row = values_.find(number);
  if (row == values_.end()) {
    if (value) {
      values_.emplace(number, std::move(*value));
      numbers_.insert(numbers_.end(), number);  // The hint is right for a create.
    }
    return std::nullopt;
  }
  if (value) return std::exchange(row->second, std::move(*value));
  numbers_.erase(number);
  return std::move(values_.extract(row).mapped());
}

const std::string* ResourceRows::Find(uint64_t number) const {
  const auto row = values_.find(number);
  return row == values_.end() ? nullptr : &row->second;
}

bool ResourceRows::VisitFrom(std::string_view first_key, RowVisitor visit) const {
  const std::optional<uint64_t> first_number = GetFirstNumber(RowType::kResource, first_key);
  return !first_number || std::all_of(numbers_.lower_bound(*first_number), numbers_.end(), [&](uint64_t number) {
    const std::string key = MakeKey(RowType::kResource, number);
    return key < first_key || visit(key, values_.at(number));
  });
}

}  // namespace epochwall::api

#include "control/api/store/placement_rows.h"

#include "control/api/store/row_store.h"
#include "protocol/policy/placement_encoding.h"

namespace epochwall::api {
namespace {

std::vector<policy::Listing> ParseListings(RowType type, const std::string& value) {
  if (type == RowType::kHostPlacement) return ParseHostPlacementRow(&value).holders;
  if (type == RowType::kPortPlacement) return ParsePortPlacementRow(&value).value().exceptions;
  return {};
}

}  // namespace

policy::HostPlacement ParseHostPlacementRow(const std::string* value) {
  return value ? policy::DecodeHostPlacement(ParseRow<proto::HostPlacement>(*value)) : policy::HostPlacement{};
}

std::optional<policy::PlacementRecord> ParsePortPlacementRow(const std::string* value) {
  if (value == nullptr) return std::nullopt;
  return policy::DecodePlacementRecord(ParseRow<proto::PlacementRecord>(*value));
}

RowValue PlacementRows::Set(std::string_view key, RowValue value) {
  const Key decoded{GetRowType(key), ReadNumber(key, 1)};
  RowValue previous;
  if (auto row = values_.extract(decoded)) {
    previous = std::move(row.mapped());
    for (const policy::Listing& listing : ParseListings(decoded.first, *previous)) {
      by_holder_.erase({listing.host, decoded});
    }
  }
  if (value) {
    for (const policy::Listing& listing : ParseListings(decoded.first, *value)) {
      by_holder_.emplace(listing.host, decoded);
    }
    values_.emplace(decoded, std::move(*value));
  }
  return previous;
}

const std::string* PlacementRows::Find(const Key& key) const {
  const auto row = values_.find(key);
  return row == values_.end() ? nullptr : &row->second;
}

bool PlacementRows::VisitFrom(std::string_view first_key, RowVisitor visit) const {
  for (const RowType type : {RowType::kHostPlacement, RowType::kPortPlacement, RowType::kPendingDelisting}) {
    const std::optional<uint64_t> first_number = GetFirstNumber(type, first_key);
    if (!first_number) continue;
    for (auto row = values_.lower_bound({type, *first_number}); row != values_.end() && row->first.first == type;
         ++row) {
      if (!visit(MakeKey(type, row->first.second), row->second)) return false;
    }
  }
  return true;
}

std::vector<uint64_t> PlacementRows::ListNumbers(RowType type) const {
  std::vector<uint64_t> numbers;
  for (auto row = values_.lower_bound({type, 0}); row != values_.end() && row->first.first == type; ++row) {
    numbers.push_back(row->first.second);
  }
  return numbers;
}

std::vector<PlacementRows::Key> PlacementRows::ListRowsOfHolder(HostNumber holder) const {
  std::vector<Key> keys;
  for (auto entry = by_holder_.lower_bound({holder, {}}); entry != by_holder_.end() && entry->first == holder;
       ++entry) {
    keys.push_back(entry->second);
  }
  return keys;
}

}  // namespace epochwall::api

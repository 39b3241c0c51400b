// The placement rows, decoded and indexed by holder. They are apart from resources because switches change them all the
// time, which must advance no revision and enter no history.
#pragma once

#include <vector>

#include "absl/container/btree_map.h"
#include "absl/container/btree_set.h"
#include "control/api/store/row_keys.h"
#include "protocol/policy/placement.h"

namespace epochwall::api {

// An absent row gives an empty result.
policy::HostPlacement ParseHostPlacementRow(const std::string* value);
std::optional<policy::PlacementRecord> ParsePortPlacementRow(const std::string* value);

class PlacementRows {
 public:
  using Key = std::pair<RowType, uint64_t>;

  // As in ResourceRows.
  RowValue Set(std::string_view key, RowValue value);
  const std::string* Find(const Key& key) const;
  bool VisitFrom(std::string_view first_key, RowVisitor visit) const;
  size_t GetRowCount() const { return values_.size(); }

  policy::HostPlacement GetHostPlacement(HostNumber host) const {
    return ParseHostPlacementRow(Find({RowType::kHostPlacement, ToNumber(host)}));
  }
  std::optional<policy::PlacementRecord> FindRecord(PortId port) const {
    return ParsePortPlacementRow(Find({RowType::kPortPlacement, ToNumber(port)}));
  }
  std::vector<uint64_t> ListNumbers(RowType type) const;
  // The rows that list `holder`.
  std::vector<Key> ListRowsOfHolder(HostNumber holder) const;

 private:
  absl::btree_map<Key, std::string> values_;
  absl::btree_set<std::pair<HostNumber, Key>> by_holder_;
};

}  // namespace epochwall::api

// The newest value of every row, and everything that is derived from them.
// Not thread-safe: requests reach it through a RowStore.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <tuple>

#include "absl/container/btree_map.h"
#include "absl/container/btree_set.h"
#include "absl/container/flat_hash_map.h"
#include "control/api/store/deferred_history.h"
#include "control/api/store/placement_rows.h"
#include "control/api/store/resource_index.h"
#include "control/api/store/resource_rows.h"
#include "control/api/store/retained_rows.h"
#include "control/api/store/row_keys.h"

namespace epochwall::api {

using Rows = absl::btree_map<std::string, std::string, std::less<>>;

// Throws std::runtime_error if `bytes` is corrupt.
template <typename Message>
Message ParseRow(std::string_view bytes) {
  Message message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())))
    throw std::runtime_error("a catalog row is not a " + message.GetTypeName());
  return message;
}

struct RowUpdate {
  RowUpdate(std::string_view row_key, RowValue new_value);

  std::string_view key;
  RowValue value;
  // The parsed values of a resource row. RowTables::ReadOldResource() sets `before`.
  std::optional<Resource> before;
  std::optional<Resource> after;
};

class RowTables {
 public:
  void ReadOldResource(RowUpdate& update) const;
  // Returns the previous value.
  RowValue Apply(RowUpdate& update);
  // Lets `patch` change fields that no index covers, in place, if the resource exists.
  void PatchResource(uint64_t number, absl::FunctionRef<void(std::string&)> patch);

  // Adds a resource that is new. Its indexes and parsed project are missing until BuildIndexes() and FinishIndexes().
  void LoadResource(uint64_t number, std::string value);
  bool LacksIndexes() const { return lacks_indexes_; }
  // May run on any thread, while another reads rows.
  void BuildIndexes();
  void FinishIndexes() { lacks_indexes_ = false; }

  // Pointers and references are valid until the next Apply().
  const std::string* Find(std::string_view key) const;
  std::shared_ptr<const Resource> GetProject(uint64_t number) const { return projects_.at(number); }
  const Rows& GetMemberPages(uint64_t group) const;
  // Returns FormatPage() of `page`, the current value of `key`.
  const std::string& GetPageText(std::string_view key, std::string_view page);
  const RetainedRows& GetRetainedRows(RowType type, bool are_generated_keys = false) const {
    if (are_generated_keys) return generated_keys_;
    return type == RowType::kHistory ? history_ : idempotency_;
  }
  const PlacementRows& GetPlacements() const { return placements_; }
  const ResourceIndex& GetIndex() const {
    if (lacks_indexes_) throw std::logic_error("the catalog's indexes are not built yet");
    return index_;
  }
  // Each project whose kReservedIds rows have `fingerprint`, with the epoch of the newest such row.
  std::vector<std::pair<uint64_t, Epoch>> ListReservations(uint64_t fingerprint) const;
  size_t GetRowCount() const;
  // Visits rows of every type, in key order.
  void VisitRowsFrom(std::string_view first_key, RowVisitor visit) const;
  // Absent once every row is loaded.
  std::optional<DeferredHistory>& deferred_history() { return deferred_history_; }

 private:
  RowValue SetResource(RowUpdate& update);
  RowValue SetMemberPage(std::string_view key, RowValue value);
  RowValue SetReservedIds(std::string_view key, RowValue value);
  bool VisitMemberPagesFrom(std::string_view first_key, RowVisitor visit) const;

  // One container for each numerous type, so that no edit compares keys among all rows.
  ResourceRows resources_;
  PlacementRows placements_;
  absl::btree_map<uint64_t, Rows> member_pages_;  // By group.
  Rows other_rows_;
  RetainedRows history_;
  RetainedRows idempotency_;
  RetainedRows generated_keys_;  // The idempotency rows for which RetainedKey::IsGeneratedKey() holds.
  std::optional<DeferredHistory> deferred_history_;
  bool lacks_indexes_ = false;
  ResourceIndex index_;
  absl::btree_set<std::tuple<uint64_t, uint64_t, Epoch>> reservations_;  // Fingerprint, project, epoch.
  // Each request reads its project several times.
  absl::flat_hash_map<uint64_t, std::shared_ptr<const Resource>> projects_;
  // Neutron answers add_addresses with the whole group, so the JSON text of each member page is cached by key.
  ShardedMap<std::string, std::string> page_texts_;
};

}  // namespace epochwall::api

// The rows, and everything that is derived from them. Set() is the only way to change either.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/container/btree_map.h"
#include "absl/container/flat_hash_map.h"
#include "absl/container/node_hash_map.h"
#include "absl/functional/function_ref.h"
#include "control/api/store/placement_rows.h"
#include "control/api/store/resource_index.h"
#include "control/api/store/resource_rows.h"
#include "control/api/store/retained_rows.h"
#include "control/api/store/row_keys.h"

namespace epochwall::api {

using Rows = absl::btree_map<std::string, std::string, std::less<>>;

struct UndoEntry {
  std::string key;
  RowValue value;  // Before the change.
};
using UndoLog = std::vector<UndoEntry>;

// Throws std::runtime_error if `bytes` is corrupt.
template <typename Message>
Message ParseRow(std::string_view bytes) {
  Message message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())))
    throw std::runtime_error("a catalog row is not a " + message.GetTypeName());
  return message;
}

class RowStore {
 public:
  // Returns the previous value.
  RowValue Set(std::string_view key, RowValue value);
  void Undo(UndoLog log);

  const ResourceRows& GetResourceRows() const { return resources_; }
  const PlacementRows& GetPlacements() const { return placements_; }
  const Rows& GetMemberPages(uint64_t group) const;
  const RetainedRows& GetRetainedRows(RowType type) const {
    return type == RowType::kHistory ? history_ : idempotency_;
  }
  size_t GetRowCount() const;
  // Visits rows of every type, in key order.
  void VisitRowsFrom(std::string_view first_key, RowVisitor visit) const;
  const std::string* Find(std::string_view key) const;

  std::optional<Resource> FindResource(uint64_t number) const;
  std::optional<Resource> FindResource(ResourceKind kind, std::string_view id) const;
  // `number` comes from an index or a reference, so the resource exists.
  Resource GetResource(uint64_t number) const { return FindResource(number).value(); }
  // The same without parsing. The reference is valid until the next Set().
  const Resource& GetProject(uint64_t number) const { return projects_.at(number); }
  // Returns the first resource in Index::kUniqueKey under `key` that `matches`.
  std::optional<Resource> FindByUniqueKey(uint64_t owner, std::string_view key,
                                          absl::FunctionRef<bool(const Resource&)> matches) const;
  std::vector<IpPrefix> ListMembers(uint64_t group) const;
  // Appends `"PREFIX","PREFIX"`.
  void AppendMembersJson(uint64_t group, std::string& output) const;

  const ResourceIndex& GetIndex() const { return index_; }
  // The bytes parsed and written so far, which rate limits use as a measure of work.
  uint64_t GetAccessedBytes() const { return accessed_bytes_; }
  void CountRead(size_t byte_count) const { accessed_bytes_ += byte_count; }

 private:
  RowValue SetResource(uint64_t number, RowValue value);
  RowValue SetMemberPage(std::string_view key, RowValue value);
  bool VisitMemberPagesFrom(std::string_view first_key, RowVisitor visit) const;

  // One container for each numerous type, so that no edit compares keys among all rows.
  ResourceRows resources_;
  PlacementRows placements_;
  absl::btree_map<uint64_t, Rows> member_pages_;  // By group.
  Rows other_rows_;
  RetainedRows history_;
  RetainedRows idempotency_;
  ResourceIndex index_;
  absl::node_hash_map<uint64_t, Resource> projects_;  // Each request reads its project several times.
  // Neutron answers add_addresses with the whole group, so the JSON text of each member page is cached by key.
  mutable absl::flat_hash_map<std::string, std::string> page_texts_;
  mutable uint64_t accessed_bytes_ = 0;
};

}  // namespace epochwall::api

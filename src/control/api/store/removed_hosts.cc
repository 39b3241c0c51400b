#include "control/api/store/removed_hosts.h"

#include "common/crypto.h"

namespace epochwall::api {
namespace {

void VisitRowsWithPrefix(const RowStore& store, std::string_view prefix,
                         absl::FunctionRef<void(std::string_view key, std::string_view value)> visit) {
  store.VisitRowsFrom(prefix, [&](std::string_view key, std::string_view value) {
    if (key.starts_with(prefix)) visit(key, value);
    return key.starts_with(prefix);
  });
}

void DeleteRowsWithPrefix(Edit& edit, std::string_view prefix) {
  std::vector<std::string> keys;
  VisitRowsWithPrefix(edit.GetStore(), prefix, [&](std::string_view key, std::string_view) { keys.emplace_back(key); });
  for (std::string& key : keys) edit.SetRow(std::move(key), std::nullopt);
}

}  // namespace

std::string MakeShareKey(uint64_t project, ShareKind kind, const std::string& host_id, int64_t counting_since_unix_ns,
                         size_t index) {
  return MakeKey(RowType::kRemovedHostShare, project, static_cast<uint64_t>(kind), ComputeFingerprint(host_id),
                 counting_since_unix_ns, index);
}

void ReadHostShares(const RowStore& store, uint64_t project, ShareKind kind, std::vector<std::string>& values) {
  VisitRowsWithPrefix(store, MakeKey(RowType::kRemovedHostShare, project, static_cast<uint64_t>(kind)),
                      [&](std::string_view, std::string_view value) { values.emplace_back(value); });
}

void StoreHostShares(Edit& edit, std::span<const ShareRow> rows) {
  for (const auto& [key, value] : rows) {
    const uint64_t project = ReadNumber(key, 1);
    if (project != 0 && !edit.GetStore().Contains(MakeKey(RowType::kResource, project))) continue;
    const size_t index_offset = key.size() - sizeof(uint64_t);
    if (ReadNumber(key, index_offset) == 0) DeleteRowsWithPrefix(edit, std::string_view(key).substr(0, index_offset));
    edit.SetRow(key, value);
  }
}

void DeleteHostShares(Edit& edit, uint64_t project) {
  DeleteRowsWithPrefix(edit, MakeKey(RowType::kRemovedHostShare, project));
}

}  // namespace epochwall::api

#include "control/api/store/cluster_version_row.h"

#include <fmt/format.h>

#include "control/api/request/api_error.h"

namespace epochwall::api {

uint32_t ReadClusterVersion(const RowStore& store) {
  const RowValue value = store.Find(MakeKey(RowType::kClusterVersion));
  return value ? static_cast<uint32_t>(ReadNumber(*value)) : policy::kPreviousClusterVersion;
}

std::string EncodeClusterVersion(uint32_t version) {
  std::string value;
  AppendNumber(value, version);
  return value;
}

void WriteClusterVersion(Edit& edit, uint32_t version) {
  edit.SetRow(MakeKey(RowType::kClusterVersion), EncodeClusterVersion(version));
}

void RequireFinishedUpgrade(const View& view, std::string_view feature) {
  if (ReadClusterVersion(view.GetStore()) >= policy::kClusterVersion4) return;
  throw ApiError(409, "UpgradeInProgress",
                 fmt::format("{} cannot be used until every node of the cluster has been upgraded.", feature));
}

}  // namespace epochwall::api

#include "control/api/store/reserved_ids.h"

#include "common/crypto.h"

namespace epochwall::api {
namespace {

// The keys are uniformly distributed, so checking this many with each new row bounds the share of expired ones.
constexpr size_t kCheckedRowCount = 8;

std::string MakeReservationKey(const std::string& id) { return MakeKey(RowType::kReservedId) + ComputeSha256(id); }

// The deletion is the operator's first epoch after the one in `value`.
bool HasExpired(const RowStore& store, std::string_view value) {
  const RowValue floor = store.Find(MakeKey(RowType::kHistoryFloor, ToNumber(kOperatorTenant)));
  return floor && ReadNumber(*floor) > ReadNumber(value);
}

}  // namespace

void ReserveIdIfShared(Edit& edit, const Resource& resource) {
  if (!resource.address_group().shared()) return;
  std::string new_key = MakeReservationKey(resource.id());
  std::vector<std::pair<std::string, std::string>> rows;
  edit.GetStore().VisitRowsFrom(new_key, [&](std::string_view key, std::string_view value) {
    if (GetRowType(key) != RowType::kReservedId) return false;
    rows.emplace_back(key, value);
    return rows.size() < kCheckedRowCount;
  });
  for (auto& [key, value] : rows) {
    if (HasExpired(edit.GetStore(), value)) edit.SetRow(std::move(key), std::nullopt);
  }
  // The operator's project may have changed between the start of the edit and its lock.
  const auto newest_row =
      edit.GetStore().FindHistoryRow(ToNumber(kOperatorTenant), edit.GetHeadEpoch() + 1, INT64_MAX, /*is_newest=*/true);
  std::string value;
  AppendNumber(value, newest_row ? newest_row->key.epoch : edit.GetHeadEpoch());
  edit.SetRow(std::move(new_key), std::move(value));
}

bool IsIdReserved(const RowStore& store, ResourceKind kind, const std::string& id) {
  if (kind != Resource::kAddressGroup) return false;
  const RowValue value = store.Find(MakeReservationKey(id));
  return value && !HasExpired(store, *value);
}

}  // namespace epochwall::api

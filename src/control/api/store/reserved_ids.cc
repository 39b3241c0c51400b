#include "control/api/store/reserved_ids.h"

#include <fmt/format.h>

#include "common/crypto.h"
#include "control/api/store/device_names.h"

namespace epochwall::api {
namespace {

uint64_t ComputeIdFingerprint(ResourceKind kind, const std::string& id) {
  return ComputeFingerprint(fmt::format("{}/{}", static_cast<int>(kind), id));
}

}  // namespace

std::map<uint64_t, std::string> EncodeReservedIds(std::span<const proto::ResourceChange> changes) {
  std::map<uint64_t, std::string> values;
  for (const proto::ResourceChange& change : changes) {
    const Resource& resource = change.before();
    if (HasDeviceName(resource) && !HasDeviceName(change.after()))
      AppendNumber(values[resource.project().number()], ComputeDeviceNameFingerprint(resource));
    if (change.has_after() || !IsRestorable(resource.kind_case())) continue;
    AppendNumber(values[resource.project().number()], ComputeIdFingerprint(resource.kind_case(), resource.id()));
  }
  return values;
}

void ReleaseReservedIds(Edit& edit, uint64_t project, Epoch epoch) {
  const std::string last_key = MakeKey(RowType::kReservedIds, project, epoch);
  std::vector<std::string> keys;
  edit.GetStore().VisitRowsFrom(MakeKey(RowType::kReservedIds, project), [&](std::string_view key, std::string_view) {
    if (key <= last_key) keys.emplace_back(key);
    return key < last_key;
  });
  for (std::string& key : keys) edit.SetRow(std::move(key), std::nullopt);
}

bool IsIdReserved(const RowStore& store, uint64_t project, ResourceKind kind, const std::string& id) {
  return IsRestorable(kind) && IsFingerprintReserved(store, project, ComputeIdFingerprint(kind, id));
}

bool IsFingerprintReserved(const RowStore& store, uint64_t project, uint64_t fingerprint) {
  return std::ranges::any_of(store.ListReservations(fingerprint), [&](const auto& reservation) {
    const auto& [owner, epoch] = reservation;
    if (owner == project || !store.Contains(MakeKey(RowType::kResource, owner))) return false;
    // A controller of version 0.2.0 expires history and leaves these rows.
    const RowValue floor = store.Find(MakeKey(RowType::kHistoryFloor, owner));
    return !floor || ReadNumber(*floor) < epoch;
  });
}

}  // namespace epochwall::api

#include "control/api/resources/quarantine.h"

#include <fmt/format.h>

#include "control/api/request/api_error.h"
#include "control/api/resources/public_addresses.h"
#include "control/api/store/allocation_keys.h"

namespace epochwall::api {
namespace {

std::string MakeQuarantineKey(const IpAddress& address) { return MakeKey(RowType::kQuarantine) + address.Encode(); }

std::string EncodeValue(const Quarantine& quarantine) {
  std::string value;
  for (const uint64_t number : {quarantine.project, quarantine.release_number}) AppendNumber(value, number);
  return value;
}

bool IsQuarantinedFor(const RowStore& store, const IpAddress& address, uint64_t project) {
  const RowValue value = store.Find(MakeQuarantineKey(address));
  return value && ReadNumber(*value) != project;
}

[[noreturn]] void ThrowQuarantined(std::string_view cause) {
  throw ApiError(409, "IpAddressQuarantined",
                 fmt::format("{}; repeat the request in {} s.", cause, ToSeconds(kQuarantineDuration)));
}

}  // namespace

std::pair<std::string, std::string> MakeQuarantineRow(const Quarantine& quarantine) {
  return {MakeQuarantineKey(quarantine.address), EncodeValue(quarantine)};
}

void StartQuarantine(Edit& edit, const IpAddress& address, uint64_t project) {
  auto [key, value] = MakeQuarantineRow({address, project, edit.AllocateNumber()});
  edit.SetRow(std::move(key), std::move(value));
}

void EndQuarantine(Edit& edit, const Quarantine& quarantine) {
  const auto [key, value] = MakeQuarantineRow(quarantine);
  if (edit.GetStore().Find(key) != value) return;
  edit.SetRow(key, std::nullopt);
  const uint64_t project = quarantine.address.low;
  if (project != 0 && quarantine.address == MakeRestoreKey(project)) ResumeAssignments(edit, project);
}

std::optional<IpAddress> FindUnquarantinedAddress(const View& view, uint64_t network, IpAddress first,
                                                  const IpAddress& last, uint64_t project) {
  while (first <= last) {
    const std::optional<IpAddress> address = view.GetIndex().FindFreeAddress(network, first, last);
    if (!address || !IsQuarantinedFor(view.GetStore(), *address, project)) return address;
    first = OffsetAddress(*address, 1);
  }
  return std::nullopt;
}

void RefuseIfQuarantined(const RowStore& store, const IpAddress& address, uint64_t project, std::string_view name) {
  if (IsQuarantinedFor(store, address, project))
    ThrowQuarantined(fmt::format("Another project has just released {}", name));
}

void RefuseAllocationAfterRestore(const RowStore& store) {
  if (IsInRestoreQuarantine(store, 0))
    ThrowQuarantined("A backup has just been restored, so any public address may have been another project's");
}

bool IsInRestoreQuarantine(const RowStore& store, uint64_t project) {
  return store.Contains(MakeQuarantineKey(MakeRestoreKey(project)));
}

std::vector<Quarantine> ListQuarantines(const RowStore& store) {
  std::vector<Quarantine> quarantines;
  store.VisitRowsFrom(MakeKey(RowType::kQuarantine), [&](std::string_view key, std::string_view value) {
    if (GetRowType(key) != RowType::kQuarantine) return false;
    quarantines.push_back(
        {IpAddress::Decode(key.substr(1)).value(), ReadNumber(value), ReadNumber(value, sizeof(uint64_t))});
    return true;
  });
  return quarantines;
}

}  // namespace epochwall::api

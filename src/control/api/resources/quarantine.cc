#include "control/api/resources/quarantine.h"

#include <fmt/format.h>

#include "control/api/request/api_error.h"
#include "control/api/store/allocation_keys.h"

namespace epochwall::api {
namespace {

std::string MakeQuarantineKey(const IpAddress& address) { return MakeKey(RowType::kQuarantine) + address.Encode(); }

std::string MakePendingRowKey(uint64_t project) { return MakeQuarantineKey(MakePendingKey(project)); }

std::string EncodeValue(const Quarantine& quarantine) {
  std::string value;
  for (const uint64_t number : {quarantine.project, quarantine.release_number}) AppendNumber(value, number);
  return value;
}

bool IsQuarantinedFor(const RowStore& store, const IpAddress& address, uint64_t project) {
  const RowValue value = store.Find(MakeQuarantineKey(address));
  return value && ReadNumber(*value) != project;
}

bool TryLockAddress(const RowStore& store, const IpAddress& address) {
  try {
    LockAddress(store, address);
  } catch (const LockConflict&) {
    return false;
  }
  return true;
}

[[noreturn]] void ThrowQuarantined(std::string_view cause) {
  throw ApiError(409, "IpAddressQuarantined",
                 fmt::format("{}; repeat the request in {} s.", cause, ToSeconds(kQuarantineDuration)));
}

}  // namespace

std::pair<std::string, std::string> MakeQuarantineRow(const Quarantine& quarantine) {
  return {MakeQuarantineKey(quarantine.address), EncodeValue(quarantine)};
}

void LockAddress(const RowStore& store, const IpAddress& address) {
  store.Lock(absl::HashOf(MakeQuarantineKey(address)));
}

void LockPool(const RowStore& store, uint64_t pool, bool is_exclusive) {
  store.Lock(absl::HashOf(kAddressPoolLock, pool), is_exclusive);
}

void StartQuarantine(Edit& edit, const IpAddress& address, uint64_t project) {
  LockAddress(edit.GetStore(), address);
  auto [key, value] = MakeQuarantineRow({address, project, edit.AllocateNumber()});
  edit.SetRow(std::move(key), std::move(value));
}

void EndQuarantine(Edit& edit, const Quarantine& quarantine,
                   absl::FunctionRef<bool(std::string_view)> is_being_written) {
  const auto [key, value] = MakeQuarantineRow(quarantine);
  if (edit.GetStore().Find(key) != value || is_being_written(key)) return;
  const uint64_t project = quarantine.address.low;
  if (project != 0 && (quarantine.address == MakeRestoreKey(project) || quarantine.address == MakeRetryKey(project))) {
    // A step in progress would overwrite the row.
    if (FindPendingAssignments(edit.GetStore(), project) || is_being_written(MakePendingRowKey(project))) return;
    SetPendingAssignments(edit, {project});
  }
  edit.SetRow(key, std::nullopt);
}

void SetPendingAssignments(Edit& edit, const PendingAssignments& pending) {
  edit.SetRow(MakePendingRowKey(pending.project), EncodeValue({.release_number = pending.next_number}));
}

void ClearPendingAssignments(Edit& edit, uint64_t project) { edit.SetRow(MakePendingRowKey(project), std::nullopt); }

// A repetition must not restart the time.
void RetryAssignmentsLater(Edit& edit, uint64_t project) {
  if (!edit.GetStore().Contains(MakeQuarantineKey(MakeRetryKey(project))))
    StartQuarantine(edit, MakeRetryKey(project), 0);
}

std::optional<PendingAssignments> FindPendingAssignments(const RowStore& store, uint64_t project) {
  const RowValue value = store.Find(MakePendingRowKey(project));
  return value ? std::optional(PendingAssignments{project, ReadNumber(*value, sizeof(uint64_t))}) : std::nullopt;
}

std::vector<PendingAssignments> ListPendingAssignments(const RowStore& store, size_t max_count) {
  std::vector<PendingAssignments> projects;
  const std::string last_key = MakePendingRowKey(UINT64_MAX);
  store.VisitRowsFrom(MakePendingRowKey(0), [&](std::string_view key, std::string_view value) {
    if (key > last_key) return false;
    projects.push_back({IpAddress::Decode(key.substr(1)).value().low, ReadNumber(value, sizeof(uint64_t))});
    return projects.size() < max_count;
  });
  return projects;
}

std::optional<IpAddress> FindUnquarantinedAddress(const View& view, uint64_t network, IpAddress first,
                                                  const IpAddress& last, uint64_t project) {
  const RowStore& store = view.GetStore();
  while (first <= last) {
    const std::optional<IpAddress> address = view.GetIndex().FindFreeAddress(network, first, last);
    if (!address) break;
    // Another write may have allocated or released it before the lock.
    if (!IsQuarantinedFor(store, *address, project) && TryLockAddress(store, *address) &&
        view.GetIndex().FindAddressOwner(network, *address) == 0 && !IsQuarantinedFor(store, *address, project))
      return address;
    first = OffsetAddress(*address, 1);
  }
  return std::nullopt;
}

void RefuseIfQuarantined(const RowStore& store, const IpAddress& address, uint64_t project, std::string_view name) {
  if (IsQuarantinedFor(store, address, project))
    ThrowQuarantined(fmt::format("Another project has just released {}", name));
}

void RefuseIfTooManyQuarantined(const RowStore& store, const IpAddress& address, uint64_t project, int64_t max_count) {
  if (store.Contains(MakeQuarantineKey(address))) return;
  const std::string end_key = MakeKey(RowType::kQuarantine) + '\xff';  // Only IPv4 addresses precede it.
  int64_t count = 0;
  store.VisitRowsFrom(MakeKey(RowType::kQuarantine), [&](std::string_view key, std::string_view value) {
    if (key >= end_key) return false;
    count += ReadNumber(value) == project ? 1 : 0;
    return true;
  });
  if (count >= max_count) ThrowQuarantined(fmt::format("The project has just released {} other addresses", count));
}

void RefuseAllocationAfterRestore(const RowStore& store) {
  if (IsInRestoreQuarantine(store, 0))
    ThrowQuarantined("A backup has just been restored, so any public address may have been another project's");
}

bool IsInRestoreQuarantine(const RowStore& store, uint64_t project) {
  return store.Contains(MakeQuarantineKey(MakeRestoreKey(project)));
}

std::vector<Quarantine> ListQuarantines(const RowStore& store, const std::optional<IpAddress>& previous,
                                        size_t max_count) {
  std::vector<Quarantine> quarantines;
  const std::string first_key = previous ? MakeQuarantineKey(*previous) + '\0' : MakeKey(RowType::kQuarantine);
  store.VisitRowsFrom(first_key, [&](std::string_view key, std::string_view value) {
    if (GetRowType(key) != RowType::kQuarantine) return false;
    const IpAddress address = IpAddress::Decode(key.substr(1)).value();
    if (address != MakePendingKey(address.low))
      quarantines.push_back({address, ReadNumber(value), ReadNumber(value, sizeof(uint64_t))});
    return quarantines.size() < max_count;
  });
  return quarantines;
}

}  // namespace epochwall::api

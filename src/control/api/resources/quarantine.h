// A released public address stays with its project for a while, so that no other project gets its late packets.
//
// A row marks it. The active controller deletes the row (sequencer/quarantine_timer.h), so no stored time is compared.
//
// After a restore, any address may just have been another project's. One row (MakeRestoreKey) then stops all
// allocations, and one for each project keeps its assignments from becoming active.
//
// The rows of pending assignments (assignment_updates.h) have the same type, so release 0.4.0 accepts them.
#pragma once

#include "common/clock.h"
#include "control/api/store/edit.h"

namespace epochwall::api {

// From the commit of the release. It covers TCP's 120 s, a lease, and a gateway's queue.
inline constexpr Duration kQuarantineDuration = 180s;

struct Quarantine {
  auto operator<=>(const Quarantine&) const = default;

  IpAddress address;
  uint64_t project = 0;         // It may take the address again at once. 0 if none may.
  uint64_t release_number = 0;  // Tells two releases of one address apart.
};

std::pair<std::string, std::string> MakeQuarantineRow(const Quarantine& quarantine);
// A write that allocates or releases an address holds its lock, so that projects need not wait for each other.
void LockAddress(const RowStore& store, const IpAddress& address);
// `pool` is the number of an external subnet or a subnet pool. Writes that have allocated from it share this lock, so
// the exclusive one waits for those alone.
void LockPool(const RowStore& store, uint64_t pool, bool is_exclusive);
void StartQuarantine(Edit& edit, const IpAddress& address, uint64_t project);
// Does nothing if the address has been released again since. It takes no lock, and so postpones the end while
// `is_being_written` holds for the key of a row that it needs.
void EndQuarantine(Edit& edit, const Quarantine& quarantine,
                   absl::FunctionRef<bool(std::string_view)> is_being_written);
// Those after the address `previous`, in the order of the encoded addresses.
std::vector<Quarantine> ListQuarantines(const RowStore& store, const std::optional<IpAddress>& previous = std::nullopt,
                                        size_t max_count = SIZE_MAX);

// A project whose resources from `next_number` on may have outdated assignments.
struct PendingAssignments {
  bool operator==(const PendingAssignments&) const = default;

  uint64_t project = 0;
  uint64_t next_number = 0;
};

// These three need the project's lock. The last makes it pending after kQuarantineDuration.
void SetPendingAssignments(Edit& edit, const PendingAssignments& pending);
void ClearPendingAssignments(Edit& edit, uint64_t project);
void RetryAssignmentsLater(Edit& edit, uint64_t project);
std::optional<PendingAssignments> FindPendingAssignments(const RowStore& store, uint64_t project);
std::vector<PendingAssignments> ListPendingAssignments(const RowStore& store, size_t max_count);

// As IndexReader::FindFreeAddress, for `project`. It locks the address, and skips those of writes in progress. They may
// be undone, so call LockPool and search again before reporting that none is left.
std::optional<IpAddress> FindUnquarantinedAddress(const View& view, uint64_t network, IpAddress first,
                                                  const IpAddress& last, uint64_t project);
// These three throw a 409. `name` is the address as the request has it.
void RefuseIfQuarantined(const RowStore& store, const IpAddress& address, uint64_t project, std::string_view name);
// Unless `project` takes `address` back, it must have fewer than `max_count` IPv4 addresses in quarantine.
void RefuseIfTooManyQuarantined(const RowStore& store, const IpAddress& address, uint64_t project, int64_t max_count);
void RefuseAllocationAfterRestore(const RowStore& store);
bool IsInRestoreQuarantine(const RowStore& store, uint64_t project);

}  // namespace epochwall::api

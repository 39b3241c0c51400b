// The IDs of deleted security groups, rules, address groups and logs. Another project that took one would keep its
// owner from rolling the deletion back. Each epoch's deletions share one row, which expires with the epoch's history
// row. It also has the device names that ports have released (device_names.h).
#pragma once

#include <map>
#include <span>

#include "control/api/store/edit.h"

namespace epochwall::api {

// Whether a rollback restores resources of this kind.
inline bool IsRestorable(ResourceKind kind) {
  return kind == Resource::kSecurityGroup || kind == Resource::kRule || kind == Resource::kAddressGroup ||
         kind == Resource::kLog;
}

// Returns the value of the kReservedIds row for each project in which `changes` delete such a resource or release a
// name.
std::map<uint64_t, std::string> EncodeReservedIds(std::span<const proto::ResourceChange> changes);
// Deletes the rows of `project` up to and including `epoch`.
void ReleaseReservedIds(Edit& edit, uint64_t project, Epoch epoch);
// True while the history of another project than `project` can restore a resource with this ID.
bool IsIdReserved(const RowStore& store, uint64_t project, ResourceKind kind, const std::string& id);
// The same for any item of such a row.
bool IsFingerprintReserved(const RowStore& store, uint64_t project, uint64_t fingerprint);

}  // namespace epochwall::api

// Lets a relay that lacks a switch's epoch send it the scopes that it was preloading.
//
// A switch applies uncommitted epochs, and a partition may then leave it with relays that have only the committed ones.
// So updates that leave scopes pending carry their uncommitted deltas, each once, and the switch keeps them. A scope's
// snapshot at the relay's head, followed by the later of those deltas, is the scope at the switch's epoch.
#pragma once

#include <optional>
#include <vector>

#include "proto/control.pb.h"
#include "protocol/replication/policy_history.h"

namespace epochwall::relay {

// Bounds the deltas of epochs at which the host did not need their scope, such as those that create a large tenant.
inline constexpr size_t kMaxEarlyDeltaBytes = size_t{16} << 10;

// Returns what follows `previous`, which the switch has, or nothing if no epoch is uncommitted. It is appended
// to the ControlMessage `message`, and the result has only the entries that mark omitted deltas. The later deltas that
// exceed `max_byte_count` are omitted too.
std::optional<proto::PendingDeltas> AppendPendingDeltas(const replication::PolicyHistory& policy, HostNumber host,
                                                        const std::vector<ScopeId>& pending_scopes,
                                                        Epoch committed_epoch, const proto::PendingDeltas& previous,
                                                        size_t max_byte_count, absl::Cord& message);

// Sorted. Those of `pending`.scopes that `policy` can complete, and that a host with `host_scopes` may read.
std::vector<ScopeId> ListLoadableScopes(const replication::PolicyHistory& policy, const proto::PendingDeltas& pending,
                                        const std::vector<ScopeId>& host_scopes);

// Appends snapshots of `scopes` to `message`, and removes them from `pending`. If snapshots must be cached first,
// returns false, changes nothing, and lists them in `missing_scopes`.
bool AppendLoadableScopes(const replication::PolicyHistory& policy, const std::vector<ScopeId>& scopes,
                          proto::PendingDeltas& pending, absl::Cord& message, std::vector<ScopeId>& missing_scopes);

}  // namespace epochwall::relay

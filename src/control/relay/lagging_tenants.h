// When a switch may keep one tenant at an earlier epoch than its other scopes.
//
// A large edit inside an update would hold up every later epoch, and on a slow link let the leases of all tenants
// lapse. So the updates leave it out and set the tenant's `max_epoch`, while its deltas are preloaded. The switch
// computes that tenant's verdicts, stamps and gates at `max_epoch`, exactly as if the whole switch had stopped there.
// That needs everything else that those depend on to be the same at both epochs. See journal/lagging-tenants.md.
#pragma once

#include <span>

#include "protocol/replication/policy_history.h"

namespace epochwall::relay {

// Whether `host` can hold `tenant` as of `epoch` beside its other scopes as of the head. `whole_scopes` are sorted.
bool CanTenantLag(const replication::PolicyHistory& policy, HostNumber host, TenantId tenant, Epoch epoch,
                  std::span<const ScopeId> whole_scopes);

// Appends a delta that sets the tenant's `max_epoch`. 0 ends its lag.
void AppendMaxEpoch(TenantId tenant, Epoch epoch, absl::Cord& message);

}  // namespace epochwall::relay

// Lets a member without data catch up in a child process, which can be started again if it exits or loses its leader.
//
// A joining etcd takes its ID from the first peer that answers, and exits if that peer's membership is out of date.
// Its own is, until it has replayed the log. So a learner must not stay half-way while others try to join.
#pragma once

#include <optional>

#include "common/tls_context.h"
#include "control/etcd/client.h"
#include "control/etcd/member.h"

namespace epochwall::etcd {

// Returns whether the member has caught up; the child has ended either way. A voter has no `learner_id`.
bool CatchUp(EventLoop& loop, TlsContext& tls, Client& client, const Member& member, const InitialCluster& cluster,
             std::optional<uint64_t> learner_id);

}  // namespace epochwall::etcd

// Decides how a member starts, so that an empty or old disk catches up before it votes.
//
//   disk                   the others have a quorum     they do not
//   the member's own       start                        start once a majority is present (as after a power loss)
//   a copy, or outdated    rejoin as a learner          wait, or complete a quorum: see quorum_repair.h
//   empty                  rejoin as a learner          the same, or form a new cluster: see bootstrap.h
//
// A member whose last start failed also rejoins as a learner, once the others have a quorum. While a member waits,
// it gives the reason on its monitoring address.
#pragma once

#include "control/etcd/member.h"

namespace epochwall::etcd {

// Blocks until etcd may start. May change the cluster's membership and delete the member's data.
InitialCluster PrepareStartup(const Member& member, bool is_new_cluster_forced);

}  // namespace epochwall::etcd

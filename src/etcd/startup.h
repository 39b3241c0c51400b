// Decides how a member starts, so that an empty or old disk catches up before it votes.
//
//   disk                   the others have a quorum     they do not
//   the member's own       start                        start (so a power loss of every member recovers)
//   a copy, or outdated    rejoin as a learner          wait; start if no quorum of trusted disks exists
//   empty                  rejoin as a learner          wait, unless the bootstrap marker exists
#pragma once

#include "etcd/member.h"

namespace epochwall::etcd {

// Blocks until etcd may start. May change the cluster's membership and delete the member's data.
InitialCluster PrepareStartup(const Member& member);

}  // namespace epochwall::etcd

// The companion process of a running member: promotes it from learner, advances its disk stamp, and refuses writes
// before its disk fills, since etcd exits when a write to its log fails. It ends a member whose data
// differs from the majority's, or is of an earlier cluster; that member rejoins as a learner at its next start.
#pragma once

#include "control/etcd/member.h"
#include "control/etcd/restart.h"

namespace epochwall::etcd {

[[noreturn]] void RunMaintenance(const Member& member, const Arguments& arguments);

}  // namespace epochwall::etcd

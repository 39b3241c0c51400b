// Makes a member a cluster of one, for ETCD_FORCE_NEW_CLUSTER.
//
// Its log may lack acknowledged edits, whose epochs and port numbers must not be issued again. So etcd first runs on a
// client port that no other node knows, until the log's head records the loss: see control/sequencer/history_loss.h.
#pragma once

#include "common/event_loop.h"
#include "control/etcd/member.h"

namespace epochwall::etcd {

// If so, the member may be a cluster of one already, and ForceNewCluster must run again.
bool IsForcedStartUnfinished(const Member& member);
// Afterwards the member starts as an existing one. Throws std::runtime_error if etcd exits or refuses the write.
void ForceNewCluster(EventLoop& loop, const Member& member);

}  // namespace epochwall::etcd

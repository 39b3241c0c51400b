// Lets edits pass tenants' packets in the scheduler and in the network's queues. See journal/edits-before-packets.md.
#pragma once

#include "common/files.h"

namespace epochwall {

// For etcd, a controller or a relay, before it starts threads. This is a weight, so no other process can starve.
// Does nothing if the process was started with a nice value, or lacks both CAP_SYS_NICE and RLIMIT_NICE.
void RaiseProcessPriority();
// Undoes that for the calling thread, whose work is on no edit's path.
void ResetThreadPriority();

// Sets or clears the DSCP and the queueing priority of control traffic.
void SetSocketPriority(const FileDescriptor& socket, bool is_high);

}  // namespace epochwall

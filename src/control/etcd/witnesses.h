// Proves that nothing was lost with a majority of etcd's disks.
//
// The remaining member may lack recent records, and cannot know. But a majority of the relays held every acknowledged
// epoch, and some relay held every epoch that a switch has seen. If every relay still votes, which it cannot after a
// restart without an etcd quorum, and all have the same head, then each has all of those epochs, and the controller
// copies them back before it writes. The controllers must answer too, so that none holds a record to send later.
#pragma once

#include <string>

#include "common/event_loop.h"
#include "control/etcd/member.h"

namespace epochwall::etcd {

// Returns why there is no such proof, or an empty string. Call it only while etcd has no quorum.
std::string CheckWitnesses(EventLoop& loop, const Member& member);
// For a message only: the monitoring ports are not authenticated.
bool IsRemovedAccordingToControllers(EventLoop& loop, const Member& member);

}  // namespace epochwall::etcd

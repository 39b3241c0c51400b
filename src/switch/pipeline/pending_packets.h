// Moves held packets and the state of fragmented datagrams to a switch's successor.
#pragma once

#include "proto/handover.pb.h"
#include "switch/pipeline/core.h"

namespace epochwall::datapath {

void ExportPendingPackets(Core& core, proto::PendingPackets& packets);
// Passes each held packet to `replay`. Timeouts start again.
void ImportPendingPackets(Core& core, const proto::PendingPackets& packets, HoldQueue::Visitor replay);

}  // namespace epochwall::datapath

// Moves held packets and the state of fragmented datagrams to a switch's successor.
#pragma once

#include "proto/handover.pb.h"
#include "switch/pipeline/dispatcher.h"

namespace epochwall::datapath {

void ExportPendingPackets(Dispatcher& dispatcher, proto::PendingPackets& packets);
// Passes each held packet to `replay`. It keeps its timeout, unless it is from release 0.4.0.
void ImportPendingPackets(Dispatcher& dispatcher, const proto::PendingPackets& packets);

}  // namespace epochwall::datapath

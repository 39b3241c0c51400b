// Keeps a denied datagram flow's entry while the other end's switch is unreachable, because that VM may still be
// sending.
#pragma once

#include "switch/pipeline/peer_outages.h"
#include "switch/pipeline/tracker.h"

namespace epochwall::datapath {

// For each of the sweeper's visits to a connection of any protocol but TCP.
void RetainDeniedFlow(Context& context, Tracker& tracker, const PeerOutages& outages, LocalPort& port, Slot slot);

}  // namespace epochwall::datapath

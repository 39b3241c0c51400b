// Proves which of the packets that had to arrive were lost between two switches, and not in one.
//
// On each path, from one host to another, the sender's count of packets that its kernel accepted, less the receiver's
// count of packets that it read, is the loss in the tunnel. The VMs know what did not arrive. Some of that did not have
// to, and is assumed to have been lost in the tunnel, so that it cannot stand in for a packet that a switch dropped. A
// path's loss is proved if the rest of the tunnel's loss covers all of it. See journal/loss-accounting.md.
#pragma once

#include "bench/runner/run_record.h"

namespace epochwall::bench {

// Returns an entry for each path that lost an allowed packet. `record` must have the hosts' findings.
PathLosses AccountForLosses(const RunRecord& record);

}  // namespace epochwall::bench

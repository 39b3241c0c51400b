// Judges the VMs' Record against the API clients' History and the fleet's outages.
//
//   P1    A flow's first packet is delivered only if both switches heard from a relay since 2 s before it started.
//   P2    Every packet of an established, always-allowed flow is delivered while both switches run, reach each other,
//         and at least one is connected to a working relay.
//   P3    A delivered packet's flow is allowed by a version that was not superseded, by acknowledgement, 2 s earlier.
//   P4    A packet reaches only its own tenant, and a VM inherits no connection from its address's previous owner.
//   live  Any other flow that has been allowed for 2 s works while both switches are connected.
#pragma once

#include "editor.h"
#include "record.h"

namespace epochwall::simulator {

// Reports violations to the world. Returns the number of packets that had to be delivered.
size_t CheckPromises(Fleet& fleet, const Editor& editor, const Record& record);

}  // namespace epochwall::simulator

// Losses that only the I/O layer sees: socket overflows, failed sends and missing devices.
#pragma once

#include "switch/pipeline/core.h"

namespace epochwall::datapath {

// As the Datapath's methods of these names.
void RecordIoDrop(Core& core, const IoDrop& drop);
std::vector<PortId> ListPortsWithoutDevice(Core& core, Instant now);

}  // namespace epochwall::datapath

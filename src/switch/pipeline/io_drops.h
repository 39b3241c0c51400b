// Losses that only the I/O layer sees: socket overflows, failed sends and missing devices.
#pragma once

#include "switch/pipeline/host_services.h"

namespace epochwall::datapath {

// As the Datapath's methods of these names.
void RecordIoDrop(HostServices& host, const IoDrop& drop);
std::vector<PortId> ListPortsWithoutDevice(HostServices& host, Instant now);

}  // namespace epochwall::datapath

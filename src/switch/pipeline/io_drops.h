// Losses that only the I/O layer sees: socket overflows, failed sends and missing devices.
#pragma once

#include "switch/pipeline/host_services.h"

namespace epochwall::datapath {

// As the Datapath's methods of these names.
IoDropSample DescribeIoDrop(Worker& worker, const IoDrop& drop);
void RecordIoDrop(HostServices& host, IoDropSample sample);
std::vector<PortId> ListPortsWithoutDevice(HostServices& host, Instant now);

}  // namespace epochwall::datapath

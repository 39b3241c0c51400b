// Serves the TAP devices that Nova creates. A device's name has the start of its port's ID, and this machine's switches
// resolve it from their policy, so a VM can start while no controller answers.
#pragma once

#include "cli/attach/ethernet_device.h"
#include "cli/cluster/cluster_directory.h"
#include "common/ids.h"

namespace epochwall::attach {

// A port, and the switch that is to serve its device.
struct PortLocation {
  PortId port{};
  uint64_t fingerprint = 0;
  Endpoint tunnel_address;
  Epoch epoch = 0;
};

// Asks this machine's switches, or only that of `host_id`, for a port that is bound or migrating to their hosts.
std::optional<PortLocation> FindPortByDeviceName(const cluster::ClusterDirectory& directory, const std::string& host_id,
                                                 const std::string& device_name);
// Returns once the switch has accepted the device, and leaves its holder in the background. Throws CommandError.
void ServeEthernetDevice(EthernetDevice& device, const PortLocation& location,
                         const std::filesystem::path& cluster_directory);
[[noreturn]] void AdoptDevices(const cluster::ClusterDirectory& directory, const std::string& host_id);

}  // namespace epochwall::attach

// Serves the TAP devices that Nova creates. A device's name has the start of its port's ID, and this machine's switches
// resolve it from their policy, so a VM can start while no controller answers.
//
// Such a device is filtered before it exists. Its alias records the fingerprint of its first port, or that several
// ports had its name, and it is never given to another port. Each scan compares it with what the switches have: if its
// port lacks a device, its holder is asked to exit, and a new one serves the port's current number and switch.
#pragma once

#include "cli/attach/ethernet_device.h"
#include "cli/attach/port_query.h"
#include "cli/cluster/cluster_directory.h"

namespace epochwall::attach {

// Returns once the switch has accepted the device, and leaves its holder in the background. Throws CommandError.
void ServeEthernetDevice(EthernetDevice& device, const PortLocation& location,
                         const std::filesystem::path& cluster_directory, uint64_t attach_time);
// For this machine's switches, or only that of `host_id`.
[[noreturn]] void AdoptDevices(const cluster::ClusterDirectory& directory, const std::string& host_id);

}  // namespace epochwall::attach

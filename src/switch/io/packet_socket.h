// The queues of an Ethernet device are packet sockets with PACKET_VNET_HDR, which read and write as a TAP queue does.
// A hypervisor has the TAP device's own queues open, so the switch uses the device's other side.
#pragma once

#include "common/files.h"

namespace epochwall::vswitch {

bool IsPacketSocket(const FileDescriptor& descriptor);
// Of the device that the socket is bound to. Empty if it has been deleted.
std::string GetBoundDeviceName(const FileDescriptor& socket);
// Whether that device is up, and a hypervisor has it open or its veth peer is up.
bool HasCarrier(const FileDescriptor& socket);

}  // namespace epochwall::vswitch

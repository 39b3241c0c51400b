// The XDP program that gives tenants' tunnel datagrams to an AF_XDP socket, and all other frames to the kernel.
#pragma once

#include "common/files.h"
#include "common/ip_address.h"

namespace epochwall::vswitch {

// `xdp_socket` is bound to the interface's queue 0. The program is detached when the result is closed, so the UDP
// sockets receive everything again if the process dies.
FileDescriptor AttachXdpProgram(int interface_index, Endpoint tunnel_address, int xdp_socket);

}  // namespace epochwall::vswitch

// Options of the sockets on which a host receives packets.
#pragma once

#include <cstdint>

#include "common/files.h"

namespace epochwall::host {

bool SetSocketOption(const FileDescriptor& socket, int level, int name, int value);
// Without CAP_NET_ADMIN, net.core.rmem_max limits the size.
void EnlargeReceiveBuffer(const FileDescriptor& socket, int size = 32 << 20);
// Returns the number of datagrams that the kernel dropped because the receive buffer was full.
uint64_t ReadDropCount(const FileDescriptor& socket);

}  // namespace epochwall::host

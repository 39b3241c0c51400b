#include "bench/host/socket_options.h"

#include <linux/sock_diag.h>
#include <sys/socket.h>

#include <array>

namespace epochwall::host {

bool SetSocketOption(const FileDescriptor& socket, int level, int name, int value) {
  return setsockopt(socket.get(), level, name, &value, sizeof(value)) == 0;
}

void EnlargeReceiveBuffer(const FileDescriptor& socket, int size) {
  if (!SetSocketOption(socket, SOL_SOCKET, SO_RCVBUFFORCE, size)) SetSocketOption(socket, SOL_SOCKET, SO_RCVBUF, size);
}

uint64_t ReadDropCount(const FileDescriptor& socket) {
  std::array<uint32_t, SK_MEMINFO_VARS> values{};
  socklen_t length = sizeof(values);
  if (getsockopt(socket.get(), SOL_SOCKET, SO_MEMINFO, values.data(), &length) != 0)
    ThrowSystemError("read SO_MEMINFO");
  return values[SK_MEMINFO_DROPS];
}

}  // namespace epochwall::host

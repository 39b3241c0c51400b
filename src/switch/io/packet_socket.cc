#include "switch/io/packet_socket.h"

#include <linux/if_packet.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

namespace epochwall::vswitch {

bool IsPacketSocket(const FileDescriptor& descriptor) {
  int has_header = 0;
  socklen_t size = sizeof has_header;
  return getsockopt(descriptor.get(), SOL_PACKET, PACKET_VNET_HDR, &has_header, &size) == 0 && has_header != 0;
}

std::string GetBoundDeviceName(const FileDescriptor& socket) {
  sockaddr_ll address{};
  socklen_t size = sizeof address;
  if (getsockname(socket.get(), reinterpret_cast<sockaddr*>(&address), &size) != 0) return {};
  ifreq request{};
  request.ifr_ifindex = address.sll_ifindex;
  return ioctl(socket.get(), SIOCGIFNAME, &request) == 0 ? request.ifr_name : "";
}

// Unlike the ethtool request, this one takes no lock that a change of another device could hold for long.
bool HasCarrier(const FileDescriptor& socket) {
  ifreq request{};
  GetBoundDeviceName(socket).copy(request.ifr_name, IFNAMSIZ - 1);
  return request.ifr_name[0] != 0 && ioctl(socket.get(), SIOCGIFFLAGS, &request) == 0 &&
         (request.ifr_flags & IFF_RUNNING) != 0;
}

}  // namespace epochwall::vswitch

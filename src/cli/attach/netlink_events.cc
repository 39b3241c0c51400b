#include "cli/attach/netlink_events.h"

#include <linux/netlink.h>
#include <sys/socket.h>

namespace epochwall::attach {

FileDescriptor SubscribeToEvents(int netlink_protocol, int group) {
  FileDescriptor events(socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, netlink_protocol));
  const sockaddr_nl address{.nl_family = AF_NETLINK, .nl_groups = 1U << (group - 1)};
  if (bind(events.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0)
    ThrowSystemError("subscribe to netlink events");
  return events;
}

bool DiscardEvents(const FileDescriptor& socket) {
  bool has_events = false;
  while (recv(socket.get(), nullptr, 0, 0) >= 0 || errno == ENOBUFS) has_events = true;
  return has_events;
}

}  // namespace epochwall::attach

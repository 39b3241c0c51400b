#include "cli/attach/foreign_sockets.h"

#include <linux/netlink.h>
#include <linux/rtnetlink.h>
#include <linux/sock_diag.h>
#include <linux/unix_diag.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <string>

#include "common/files.h"

namespace epochwall::attach {
namespace {

bool IsTrustedListener(nlmsghdr* message, const std::string& address) {
  auto* const description = static_cast<unix_diag_msg*>(NLMSG_DATA(message));
  bool has_address = false;
  bool is_trusted = false;
  auto size = static_cast<int>(NLMSG_PAYLOAD(message, sizeof *description));
  for (auto* field = reinterpret_cast<rtattr*>(description + 1); RTA_OK(field, size); field = RTA_NEXT(field, size)) {
    if (field->rta_type == UNIX_DIAG_NAME)
      has_address = std::string_view(static_cast<char*>(RTA_DATA(field)), RTA_PAYLOAD(field)) == address;
    if (field->rta_type != UNIX_DIAG_UID) continue;
    const uid_t user = *static_cast<uid_t*>(RTA_DATA(field));
    is_trusted = user == 0 || user == geteuid();
  }
  return description->udiag_type == SOCK_STREAM && has_address && is_trusted;
}

}  // namespace

bool IsForeignSocket(std::string_view name) {
  const FileDescriptor netlink(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  const struct {
    nlmsghdr header;
    unix_diag_req body;
  } request{{.nlmsg_len = sizeof request, .nlmsg_type = SOCK_DIAG_BY_FAMILY, .nlmsg_flags = NLM_F_REQUEST | NLM_F_DUMP},
            {.sdiag_family = AF_UNIX, .udiag_states = 1 << TCP_LISTEN, .udiag_show = UDIAG_SHOW_NAME | UDIAG_SHOW_UID}};
  if (send(netlink.get(), &request, sizeof request, 0) < 0) return false;
  const std::string address = '\0' + std::string(name);
  alignas(nlmsghdr) std::array<char, 32 << 10> buffer;
  for (ssize_t size = 0; (size = recv(netlink.get(), buffer.data(), buffer.size(), 0)) > 0;) {
    for (auto* each = reinterpret_cast<nlmsghdr*>(buffer.data()); NLMSG_OK(each, size); each = NLMSG_NEXT(each, size)) {
      if (each->nlmsg_type == NLMSG_DONE) return *static_cast<int*>(NLMSG_DATA(each)) == 0;
      if (each->nlmsg_type == NLMSG_ERROR || IsTrustedListener(each, address)) return false;
    }
  }
  return false;
}

}  // namespace epochwall::attach

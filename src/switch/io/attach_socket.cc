#include "switch/io/attach_socket.h"

#include <sys/socket.h>

#include <array>
#include <cstring>

#include "common/local_socket.h"

namespace epochwall::vswitch {
namespace {

std::string GetSocketName(Endpoint tunnel_address) { return "epochwall/attach/" + tunnel_address.ToString(); }

struct DescriptorControl {
  // Leaves room for exactly one descriptor, so the kernel closes any others that a peer sends.
  void AddTo(msghdr& header) {
    header.msg_control = bytes;
    header.msg_controllen = CMSG_LEN(sizeof(int));
  }

  alignas(cmsghdr) char bytes[CMSG_SPACE(sizeof(int))] = {};
};

}  // namespace

FileDescriptor ListenForAttachments(Endpoint tunnel_address) {
  FileDescriptor socket = ListenLocally(GetSocketName(tunnel_address), SOCK_SEQPACKET);
  if (!socket.is_open()) ThrowSystemError("listen for TUN devices at " + tunnel_address.ToString());
  return socket;
}

FileDescriptor ConnectForAttachment(Endpoint tunnel_address) {
  return ConnectLocally(GetSocketName(tunnel_address), SOCK_SEQPACKET);
}

std::optional<uid_t> GetPeerUser(const FileDescriptor& socket) {
  const std::optional<ucred> peer = GetPeerCredentials(socket);
  return peer ? std::optional(peer->uid) : std::nullopt;
}

bool SendAttachMessage(const FileDescriptor& socket, const google::protobuf::MessageLite& message,
                       const FileDescriptor* descriptor) {
  std::string bytes = message.SerializeAsString();
  iovec buffer{bytes.data(), bytes.size()};
  msghdr header{.msg_iov = &buffer, .msg_iovlen = 1};
  DescriptorControl control;
  if (descriptor != nullptr) {
    control.AddTo(header);
    cmsghdr* const rights = CMSG_FIRSTHDR(&header);
    *rights = {CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS};
    const int number = descriptor->get();
    std::memcpy(CMSG_DATA(rights), &number, sizeof number);
  }
  return sendmsg(socket.get(), &header, MSG_DONTWAIT | MSG_NOSIGNAL) > 0;
}

ReceiveResult ReceiveAttachMessage(const FileDescriptor& socket, google::protobuf::MessageLite& message,
                                   FileDescriptor* descriptor) {
  std::array<char, 1024> bytes{};
  iovec buffer{bytes.data(), bytes.size()};
  DescriptorControl control;
  msghdr header{.msg_iov = &buffer, .msg_iovlen = 1};
  control.AddTo(header);
  const ssize_t size = recvmsg(socket.get(), &header, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  if (size < 0) return errno == EAGAIN ? ReceiveResult::kWouldBlock : ReceiveResult::kClosed;
  int number = -1;
  if (const cmsghdr* rights = CMSG_FIRSTHDR(&header); rights != nullptr && rights->cmsg_type == SCM_RIGHTS) {
    std::memcpy(&number, CMSG_DATA(rights), sizeof number);
  }
  FileDescriptor received(number);
  if (descriptor != nullptr) *descriptor = std::move(received);
  const bool is_valid =
      size > 0 && (header.msg_flags & MSG_TRUNC) == 0 && message.ParseFromArray(bytes.data(), static_cast<int>(size));
  return is_valid ? ReceiveResult::kReceived : ReceiveResult::kClosed;
}

}  // namespace epochwall::vswitch

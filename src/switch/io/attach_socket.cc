#include "switch/io/attach_socket.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <array>
#include <cstring>

namespace epochwall::vswitch {
namespace {

struct SocketAddress {
  explicit SocketAddress(Endpoint tunnel_address) {
    const std::string name = "epochwall/attach/" + tunnel_address.ToString();
    length = offsetof(sockaddr_un, sun_path) + 1 + name.copy(&address.sun_path[1], name.size());
  }
  const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&address); }

  sockaddr_un address{AF_UNIX};
  socklen_t length;
};

struct DescriptorControl {
  // Leaves room for exactly one descriptor, so the kernel closes any others that a peer sends.
  void AddTo(msghdr& header) {
    header.msg_control = bytes;
    header.msg_controllen = CMSG_LEN(sizeof(int));
  }

  alignas(cmsghdr) char bytes[CMSG_SPACE(sizeof(int))] = {};
};

FileDescriptor OpenSocket() {
  FileDescriptor result(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!result.is_open()) ThrowSystemError("create a Unix socket");
  return result;
}

}  // namespace

FileDescriptor ListenForAttachments(Endpoint tunnel_address) {
  FileDescriptor socket = OpenSocket();
  const SocketAddress address(tunnel_address);
  if (bind(socket.get(), address.get(), address.length) != 0 || listen(socket.get(), SOMAXCONN) != 0) {
    ThrowSystemError("listen for TUN devices at " + tunnel_address.ToString());
  }
  return socket;
}

FileDescriptor ConnectForAttachment(Endpoint tunnel_address) {
  FileDescriptor socket = OpenSocket();
  const SocketAddress address(tunnel_address);
  return connect(socket.get(), address.get(), address.length) == 0 ? std::move(socket) : FileDescriptor();
}

std::optional<uid_t> GetPeerUser(const FileDescriptor& socket) {
  ucred credentials{};
  socklen_t length = sizeof credentials;
  if (getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &credentials, &length) != 0) return std::nullopt;
  return credentials.uid;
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

#include "switch/io/attach_socket.h"

#include <sys/socket.h>

#include <array>
#include <cstring>

#include "common/local_socket.h"

namespace epochwall::vswitch {
namespace {

std::string GetSocketName(Endpoint tunnel_address) { return "epochwall/attach/" + tunnel_address.ToString(); }

std::string GetNoticeSocketName(const std::string& cluster_id, PortId port) {
  return "epochwall/device/" + std::to_string(ToNumber(port)) + "/" + cluster_id;
}

struct DescriptorControl {
  // Leaves room for exactly `count` descriptors, so the kernel closes any others that a peer sends.
  void AddTo(msghdr& header, size_t count) {
    header.msg_control = bytes;
    header.msg_controllen = CMSG_LEN(count * sizeof(int));
  }

  alignas(cmsghdr) char bytes[CMSG_SPACE(kExternalQueueCount * sizeof(int))] = {};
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

FileDescriptor ListenForNotices(const std::string& cluster_id, PortId port) {
  return ListenLocally(GetNoticeSocketName(cluster_id, port), SOCK_SEQPACKET);
}

void SendNotice(const std::string& cluster_id, PortId port, const proto::TunNotice& notice) {
  const FileDescriptor socket = ConnectLocally(GetNoticeSocketName(cluster_id, port), SOCK_SEQPACKET);
  if (socket.is_open()) SendAttachMessage(socket, notice);
}

uint64_t ReadAttachTime() { return BootClock::now().time_since_epoch().count(); }

std::optional<uid_t> GetPeerUser(const FileDescriptor& socket) {
  const std::optional<ucred> peer = GetPeerCredentials(socket);
  return peer ? std::optional(peer->uid) : std::nullopt;
}

bool SendAttachMessage(const FileDescriptor& socket, const google::protobuf::MessageLite& message,
                       std::span<const FileDescriptor> descriptors) {
  std::string bytes = message.SerializeAsString();
  iovec buffer{bytes.data(), bytes.size()};
  msghdr header{.msg_iov = &buffer, .msg_iovlen = 1};
  DescriptorControl control;
  if (!descriptors.empty()) {
    control.AddTo(header, descriptors.size());
    cmsghdr* const rights = CMSG_FIRSTHDR(&header);
    *rights = {header.msg_controllen, SOL_SOCKET, SCM_RIGHTS};
    for (size_t index = 0; index < descriptors.size(); ++index) {
      const int number = descriptors[index].get();
      std::memcpy(CMSG_DATA(rights) + index * sizeof number, &number, sizeof number);
    }
  }
  return sendmsg(socket.get(), &header, MSG_DONTWAIT | MSG_NOSIGNAL) > 0;
}

ReceiveResult ReceiveAttachMessage(const FileDescriptor& socket, google::protobuf::MessageLite& message,
                                   std::vector<FileDescriptor>* descriptors) {
  std::array<char, 128 << 10> bytes;  // A heartbeat may have 6,000 prefixes.
  iovec buffer{bytes.data(), bytes.size()};
  DescriptorControl control;
  msghdr header{.msg_iov = &buffer, .msg_iovlen = 1};
  control.AddTo(header, kExternalQueueCount);
  ssize_t size = 0;
  do {  // If the peer closed with unread messages, one ECONNRESET precedes the messages that it had sent.
    size = recvmsg(socket.get(), &header, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  } while (size < 0 && errno == ECONNRESET);
  if (size < 0) return errno == EAGAIN ? ReceiveResult::kWouldBlock : ReceiveResult::kClosed;
  std::vector<FileDescriptor> received;
  TakeReceivedDescriptors(header, received);
  // At RLIMIT_NOFILE. A refusal would be final, whereas the peer repeats an unanswered offer.
  if ((header.msg_flags & MSG_CTRUNC) != 0 && received.size() < kExternalQueueCount) return ReceiveResult::kClosed;
  if (descriptors != nullptr) *descriptors = std::move(received);
  const bool is_valid =
      size > 0 && (header.msg_flags & MSG_TRUNC) == 0 && message.ParseFromArray(bytes.data(), static_cast<int>(size));
  return is_valid ? ReceiveResult::kReceived : ReceiveResult::kClosed;
}

}  // namespace epochwall::vswitch

#include "common/local_socket.h"

#include <poll.h>
#include <sys/un.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <span>

namespace epochwall {
namespace {

constexpr size_t kMaxDescriptorsPerCall = 253;  // The kernel's SCM_MAX_FD.

// One byte follows for each descriptor, because descriptors can only accompany data, and then the message.
struct MessageHeader {
  uint32_t byte_count;
  uint32_t descriptor_count;
};

struct SocketAddress {
  explicit SocketAddress(std::string_view name)
      : length(offsetof(sockaddr_un, sun_path) + 1 + name.copy(&address.sun_path[1], sizeof address.sun_path - 1)) {}
  const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&address); }

  sockaddr_un address{AF_UNIX};
  socklen_t length;
};

struct ControlBuffer {
  alignas(cmsghdr) char bytes[CMSG_SPACE(kMaxDescriptorsPerCall * sizeof(int))] = {};
};

FileDescriptor OpenSocket(int type) { return FileDescriptor(socket(AF_UNIX, type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)); }

bool WaitForEvent(const FileDescriptor& descriptor, int16_t event, Instant deadline) {
  pollfd request{descriptor.get(), event};
  int ready_count = 0;
  do {
    const Duration remaining = std::max(deadline - BootClock::now(), Duration::zero());
    const timespec timeout{remaining / 1s, (remaining % 1s).count()};
    ready_count = ppoll(&request, 1, deadline == Instant::max() ? nullptr : &timeout, nullptr);
  } while (ready_count < 0 && errno == EINTR);
  return ready_count > 0;
}

bool ReceiveExactly(const FileDescriptor& socket, std::span<char> bytes, std::vector<FileDescriptor>& descriptors,
                    Instant deadline) {
  while (!bytes.empty()) {
    iovec buffer{bytes.data(), bytes.size()};
    ControlBuffer control;
    msghdr header{nullptr, 0, &buffer, 1, control.bytes, sizeof control.bytes};
    const ssize_t size = recvmsg(socket.get(), &header, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
    if (size < 0 && errno == EAGAIN && WaitUntilReadable(socket, deadline)) continue;
    if (size <= 0) return false;
    bytes = bytes.subspan(size);
    TakeReceivedDescriptors(header, descriptors);
  }
  return true;
}

}  // namespace

FileDescriptor ListenLocally(std::string_view name, int type) {
  FileDescriptor socket = OpenSocket(type);
  const SocketAddress address(name);
  const bool is_listening =
      bind(socket.get(), address.get(), address.length) == 0 && listen(socket.get(), SOMAXCONN) == 0;
  return is_listening ? std::move(socket) : FileDescriptor();
}

FileDescriptor ConnectLocally(std::string_view name, int type) {
  FileDescriptor socket = OpenSocket(type);
  const SocketAddress address(name);
  return connect(socket.get(), address.get(), address.length) == 0 ? std::move(socket) : FileDescriptor();
}

FileDescriptor AcceptLocally(const FileDescriptor& listener) {
  return FileDescriptor(accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
}

std::optional<ucred> GetPeerCredentials(const FileDescriptor& socket) {
  ucred credentials{};
  socklen_t length = sizeof credentials;
  if (getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &credentials, &length) != 0) return std::nullopt;
  return credentials;
}

bool IsPeerOfSameUser(const FileDescriptor& socket) {
  const std::optional<ucred> peer = GetPeerCredentials(socket);
  return peer && peer->uid == geteuid();
}

bool WaitUntilReadable(const FileDescriptor& descriptor, Instant deadline) {
  return WaitForEvent(descriptor, POLLIN, deadline);
}

void TakeReceivedDescriptors(const msghdr& header, std::vector<FileDescriptor>& descriptors) {
  const cmsghdr* const rights = CMSG_FIRSTHDR(&header);
  if (rights == nullptr || rights->cmsg_type != SCM_RIGHTS) return;
  for (size_t offset = 0; CMSG_LEN(offset) < rights->cmsg_len; offset += sizeof(int)) {
    int number = -1;
    std::memcpy(&number, CMSG_DATA(rights) + offset, sizeof number);
    descriptors.emplace_back(number);
  }
}

bool SendLocalMessage(const FileDescriptor& socket, std::string_view bytes, const DescriptorList& descriptors,
                      Instant deadline) {
  std::span<const int> numbers = descriptors.numbers();
  const MessageHeader prefix{static_cast<uint32_t>(bytes.size()), static_cast<uint32_t>(numbers.size())};
  std::string frame(reinterpret_cast<const char*>(&prefix), sizeof prefix);
  frame.append(numbers.size(), '\0').append(bytes);
  for (std::span<char> remaining = frame; !remaining.empty();) {
    const std::span batch = numbers.first(std::min(numbers.size(), kMaxDescriptorsPerCall));
    iovec buffer{remaining.data(), batch.size() < numbers.size() ? 1 : remaining.size()};
    msghdr header{.msg_iov = &buffer, .msg_iovlen = 1};
    ControlBuffer control;
    if (!batch.empty()) {
      header.msg_control = control.bytes;
      header.msg_controllen = CMSG_SPACE(batch.size_bytes());
      cmsghdr* const rights = CMSG_FIRSTHDR(&header);
      *rights = {CMSG_LEN(batch.size_bytes()), SOL_SOCKET, SCM_RIGHTS};
      std::memcpy(CMSG_DATA(rights), batch.data(), batch.size_bytes());
    }
    const ssize_t size = sendmsg(socket.get(), &header, MSG_DONTWAIT | MSG_NOSIGNAL);
    if (size < 0 && errno == EAGAIN && WaitForEvent(socket, POLLOUT, deadline)) continue;
    if (size < 0) return false;
    remaining = remaining.subspan(size);
    numbers = numbers.subspan(batch.size());
  }
  return true;
}

std::optional<LocalMessage> ReceiveLocalMessage(const FileDescriptor& socket, Instant deadline) {
  LocalMessage message;
  MessageHeader prefix{};
  if (!ReceiveExactly(socket, {reinterpret_cast<char*>(&prefix), sizeof prefix}, message.descriptors, deadline)) {
    return std::nullopt;
  }
  message.bytes.resize(size_t{prefix.descriptor_count} + prefix.byte_count);
  if (!ReceiveExactly(socket, message.bytes, message.descriptors, deadline) ||
      message.descriptors.size() != prefix.descriptor_count) {
    return std::nullopt;
  }
  message.bytes.erase(0, prefix.descriptor_count);
  return message;
}

}  // namespace epochwall

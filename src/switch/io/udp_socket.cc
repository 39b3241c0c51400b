#include "switch/io/udp_socket.h"

#include <linux/sock_diag.h>
#include <netinet/udp.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <algorithm>
#include <numeric>

namespace epochwall::vswitch {
namespace {

// A limit, not an allocation. It holds the packets that arrive while the process is descheduled.
constexpr int kSocketBufferBytes = 16 << 20;
constexpr size_t kMaxMessageBytes = 65536;
// Large messages are read few at a time, so that they are still in the L2 cache when they are processed.
constexpr size_t kBytesPerReceive = 128 << 10;
// The odd number of cache lines keeps the buffers' first lines out of each other's cache sets.
constexpr size_t kBufferStride = kMaxMessageBytes + 5 * 64;
constexpr size_t kBufferSetSize = UdpReceiver::kMaxMessageCount * kBufferStride;

bool SetOption(const FileDescriptor& socket, int level, int name, int value) {
  return setsockopt(socket.get(), level, name, &value, sizeof value) == 0;
}

// The forcing option needs CAP_NET_ADMIN. The plain one is capped at net.core.rmem_max or wmem_max.
void SetBufferSize(const FileDescriptor& socket, int forcing_name, int plain_name, int size = kSocketBufferBytes) {
  if (!SetOption(socket, SOL_SOCKET, forcing_name, size)) SetOption(socket, SOL_SOCKET, plain_name, size);
}

std::array<uint32_t, SK_MEMINFO_VARS> GetMemoryInfo(const FileDescriptor& socket) {
  std::array<uint32_t, SK_MEMINFO_VARS> values{};
  socklen_t length = sizeof values;
  getsockopt(socket.get(), SOL_SOCKET, SO_MEMINFO, values.data(), &length);
  return values;
}

}  // namespace

FileDescriptor OpenUdpSocket(Endpoint address, SocketRole role) {
  FileDescriptor result(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!result.is_open()) ThrowSystemError("create a UDP socket");
  if (role == SocketRole::kGroupMember) SetOption(result, SOL_SOCKET, SO_REUSEPORT, 1);
  if (role == SocketRole::kSendOnly) {
    SetOption(result, SOL_SOCKET, SO_RCVBUF, 0);
  } else {
    LimitReceiveBuffer(result);
  }
  SetBufferSize(result, SO_SNDBUFFORCE, SO_SNDBUF);
  if (!SetOption(result, SOL_UDP, UDP_GRO, 1)) ThrowSystemError("enable UDP_GRO, which needs Linux 5.0");
  SetOption(result, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO);
  const sockaddr_in socket_address = address.ToSocketAddress();
  if (bind(result.get(), reinterpret_cast<const sockaddr*>(&socket_address), sizeof socket_address) != 0) {
    ThrowSystemError("bind UDP address " + address.ToString());
  }
  return result;
}

// The kernel assigns the lowest number that is free.
void CheckDescriptorReserve() {
  const FileDescriptor probe(eventfd(0, EFD_CLOEXEC));
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  if (!probe.is_open() || static_cast<rlim_t>(probe.get()) >= limit.rlim_cur / 2)
    throw std::system_error(EMFILE, std::generic_category(), "half of RLIMIT_NOFILE is in use");
}

void AllowFragmentation(const FileDescriptor& socket) {
  SetOption(socket, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_WANT);
}

void EnableEcnReports(const FileDescriptor& socket) { SetOption(socket, IPPROTO_IP, IP_RECVTOS, 1); }

void SetTimestampReports(const FileDescriptor& socket, bool is_enabled) {
  SetOption(socket, SOL_SOCKET, SO_TIMESTAMPNS, is_enabled ? 1 : 0);
}

void LimitReceiveBuffer(const FileDescriptor& socket, size_t max_size) {
  SetBufferSize(socket, SO_RCVBUFFORCE, SO_RCVBUF, static_cast<int>(std::min<size_t>(max_size, kSocketBufferBytes)));
}

// The kernel reports twice the size that was set.
size_t GetReceiveBufferSize(const FileDescriptor& socket) {
  int size = 0;
  socklen_t length = sizeof size;
  getsockopt(socket.get(), SOL_SOCKET, SO_RCVBUF, &size, &length);
  return size / 2;
}

Endpoint GetLocalEndpoint(const FileDescriptor& socket) {
  sockaddr_in address{};
  socklen_t length = sizeof address;
  if (getsockname(socket.get(), reinterpret_cast<sockaddr*>(&address), &length) != 0) ThrowSystemError("getsockname");
  return Endpoint::FromSocketAddress(address);
}

uint32_t GetReceiveDropCount(const FileDescriptor& socket) { return GetMemoryInfo(socket)[SK_MEMINFO_DROPS]; }

uint32_t GetReceiveQueueSize(const FileDescriptor& socket) { return GetMemoryInfo(socket)[SK_MEMINFO_RMEM_ALLOC]; }

double GetReceiveBufferUsage(const FileDescriptor& socket) {
  const auto values = GetMemoryInfo(socket);
  return static_cast<double>(values[SK_MEMINFO_RMEM_ALLOC]) / std::max(values[SK_MEMINFO_RCVBUF], 1U);
}

// Memory from malloc could be resident already, and could stay so after it is freed.
UdpReceiver::BufferSet::BufferSet()
    : data_(static_cast<uint8_t*>(
          mmap(nullptr, kBufferSetSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0))) {
  if (data_ == MAP_FAILED) throw std::bad_alloc();
  madvise(data_, kBufferSetSize, MADV_NOHUGEPAGE);
}

UdpReceiver::BufferSet::~BufferSet() { munmap(data_, kBufferSetSize); }

UdpReceiver::Buffers UdpReceiver::AllocateBuffers() { return std::make_shared<BufferSet>(); }

UdpReceiver::UdpReceiver(const Buffers& buffers) : buffers_(buffers) {
  for (size_t index = 0; index < kMaxMessageCount; ++index) {
    slots_[index].buffer = {buffers_->data() + index * kBufferStride, kMaxMessageBytes};
  }
}

size_t UdpReceiver::ReadControlData(mmsghdr& message) {
  int segment_size = 0;
  ecn_ = packet::Ecn::kNotEct;
  msghdr* const header = &message.msg_hdr;
  for (cmsghdr* control = CMSG_FIRSTHDR(header); control != nullptr; control = CMSG_NXTHDR(header, control)) {
    if (control->cmsg_level == SOL_UDP && control->cmsg_type == UDP_GRO) {
      std::memcpy(&segment_size, CMSG_DATA(control), sizeof segment_size);
    } else if (control->cmsg_level == IPPROTO_IP && control->cmsg_type == IP_TOS) {
      ecn_ = static_cast<packet::Ecn>(*CMSG_DATA(control) & packet::kEcnMask);
    } else if (control->cmsg_level == SOL_SOCKET && control->cmsg_type == SCM_TIMESTAMPNS) {
      timespec time{};
      std::memcpy(&time, CMSG_DATA(control), sizeof time);
      arrival_time_ = WallTime(std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec));
    }
  }
  return segment_size > 0 ? segment_size : message.msg_len;
}

size_t UdpReceiver::ReceiveMessages(const FileDescriptor& socket, size_t requested_count) {
  // The kernel overwrote the lengths in the headers that the previous call used.
  for (size_t index = 0; index < used_message_count_; ++index) {
    Slot& slot = slots_[index];
    messages_[index].msg_hdr = {&slot.source, sizeof slot.source, &slot.buffer, 1, slot.control, sizeof slot.control};
  }
  const int count = recvmmsg(socket.get(), messages_.data(), requested_count, MSG_DONTWAIT, nullptr);
  used_message_count_ = count > 0 ? count : 0;
  size_t byte_count = 0;
  for (size_t index = 0; index < used_message_count_; ++index) {
    byte_count += messages_[index].msg_len;
  }
  if (byte_count > 0) {
    message_limit_ = std::clamp<size_t>(kBytesPerReceive * used_message_count_ / byte_count, 2, kMaxMessageCount);
  }
  return used_message_count_;
}

}  // namespace epochwall::vswitch

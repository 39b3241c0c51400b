// The UDP sockets of the VM link and the tunnel, and batched receiving with GRO.
#pragma once

#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstring>
#include <memory>
#include <span>

#include "common/clock.h"
#include "common/files.h"
#include "common/ip_address.h"
#include "common/prefetch_list.h"
#include "switch/packet/ecn.h"

namespace epochwall::vswitch {

enum class SocketRole : uint8_t {
  kExclusive,
  kGroupMember,  // SO_REUSEPORT.
  kSendOnly,     // With the smallest receive buffer.
};

// Returns a non-blocking socket with GRO and large buffers. Throws if `address` cannot be bound.
FileDescriptor OpenUdpSocket(Endpoint address, SocketRole role = SocketRole::kExclusive);
// Throws if half of RLIMIT_NOFILE is in use. The switch needs its last descriptors for relays and devices.
void CheckDescriptorReserve();
// A socket starts by refusing datagrams above the path MTU with EMSGSIZE, which saves the kernel choosing IP IDs.
void AllowFragmentation(const FileDescriptor& socket);
// Lets a UdpReceiver report the ECN field of the socket's datagrams.
void EnableEcnReports(const FileDescriptor& socket);
// Lets a UdpReceiver report when messages arrived. One that was queued earlier gets the time of its read.
void SetTimestampReports(const FileDescriptor& socket, bool is_enabled);
// As large as OpenUdpSocket makes it, or `max_size`.
void LimitReceiveBuffer(const FileDescriptor& socket, size_t max_size = SIZE_MAX);
size_t GetReceiveBufferSize(const FileDescriptor& socket);
Endpoint GetLocalEndpoint(const FileDescriptor& socket);
// Datagrams, or whole GRO messages, that the kernel dropped because the receive buffer was full.
uint32_t GetReceiveDropCount(const FileDescriptor& socket);
// The kernel charges a message more than this besides its bytes: its sk_buff and skb_shared_info.
inline constexpr int64_t kMinMessageOverhead = 256;
// The part of the receive buffer that is in use, in bytes and as a fraction.
uint32_t GetReceiveQueueSize(const FileDescriptor& socket);
double GetReceiveBufferUsage(const FileDescriptor& socket);

// Reads one socket with recvmmsg, and adapts the number of messages per call to their size.
class UdpReceiver {
 public:
  static constexpr size_t kMaxMessageCount = 32;

  // Only pages that datagrams reach become resident. Receivers that share the buffers use less of the cache.
  class BufferSet {
   public:
    BufferSet();
    BufferSet(const BufferSet&) = delete;
    ~BufferSet();

    uint8_t* data() const { return data_; }

   private:
    uint8_t* data_;
  };
  using Buffers = std::shared_ptr<BufferSet>;
  static Buffers AllocateBuffers();

  explicit UdpReceiver(const Buffers& buffers = AllocateBuffers());
  UdpReceiver(const UdpReceiver&) = delete;

  // Calls visit(source, bytes) for each datagram, with GRO messages split. The bytes are valid until the next call
  // on the same buffers. Returns true if the socket may hold more.
  template <typename Visitor>
  bool Receive(const FileDescriptor& socket, Visitor&& visit, size_t max_message_count = kMaxMessageCount) {
    const size_t requested_count = std::min(message_limit_, max_message_count);
    const size_t message_count = ReceiveMessages(socket, requested_count);
    for (size_t index = 0; index < message_count; ++index) {
      const Endpoint source = Endpoint::FromSocketAddress(slots_[index].source);
      const size_t segment_size = ReadControlData(messages_[index]);
      std::span remaining(static_cast<uint8_t*>(slots_[index].buffer.iov_base), messages_[index].msg_len);
      for (; remaining.size() > segment_size; remaining = remaining.subspan(segment_size)) {
        visit(source, remaining.first(segment_size));
      }
      visit(source, remaining);
    }
    return message_count == requested_count;
  }

  // The limit adapts to the messages' size, so a receiver that reads several sockets keeps one for each.
  size_t message_limit() const { return message_limit_; }
  void SetMessageLimit(size_t limit) { message_limit_ = limit; }
  // Of the datagram that is being visited. GRO joins only datagrams that agree in it.
  packet::Ecn ecn() const { return ecn_; }
  // Of the last message that had a timestamp.
  WallTime arrival_time() const { return arrival_time_; }
  // Of the last call. A GRO message counts once.
  size_t message_count() const { return used_message_count_; }
  void ListHotMemory(PrefetchList& list) const {
    list.AddObjects(message_limit_, used_message_count_);
    for (const size_t index : {0, 1}) list.AddObjects(slots_[index], messages_[index]);
    list.AddBytes(buffers_->data(), 2 * PrefetchList::kLineSize);
  }

 private:
  struct Slot {
    iovec buffer;
    sockaddr_in source;
    alignas(cmsghdr) char control[2 * CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(timespec))];
  };

  // Sets `ecn_` and `arrival_time_`, and returns the segment size.
  size_t ReadControlData(mmsghdr& message);
  size_t ReceiveMessages(const FileDescriptor& socket, size_t requested_count);

  Buffers buffers_;
  packet::Ecn ecn_{};
  WallTime arrival_time_;
  std::array<Slot, kMaxMessageCount> slots_{};
  std::array<mmsghdr, kMaxMessageCount> messages_{};
  size_t message_limit_ = kMaxMessageCount;
  size_t used_message_count_ = kMaxMessageCount;
};

}  // namespace epochwall::vswitch

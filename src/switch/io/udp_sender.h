// Sends runs of equally sized datagrams as GSO messages, many messages to a system call.
#pragma once

#include <sys/socket.h>

#include <array>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>

#include "common/files.h"
#include "common/ip_address.h"
#include "common/prefetch_list.h"
#include "switch/io/delivery_guard.h"
#include "switch/io/send_counters.h"
#include "switch/packet/ecn.h"

namespace epochwall::vswitch {

class UdpSender {
 public:
  static constexpr size_t kMaxMessageBytes = 65507;
  // UDP_MAX_SEGMENTS of recent kernels. The sender falls back to the older limit when the kernel refuses this one.
  static constexpr size_t kMaxSegmentCount = 128;

  // Reports the result of one message, and covers the packets in the order in which they were added.
  using ResultHandler = std::function<void(SendResult result, size_t packet_count)>;

  // No datagram is padded beyond `max_segment_size`. `guard` may be null if no deadline is ever set.
  UdpSender(size_t max_segment_size, DeliveryGuard* guard, ResultHandler on_result);
  UdpSender(const UdpSender&) = delete;

  // Applies to everything that is sent from now on.
  void SetDeadline(Instant deadline) { deadline_ = deadline; }
  // For the messages that are added from now on. `socket` must stay valid until Flush.
  void SetSocket(const FileDescriptor& socket);
  // Adds one message, with the packets zero-padded to `segment_size`. They are not always copied, so they must stay
  // valid until Flush. Several must respect max_segment_size(), max_segment_count() and kMaxMessageBytes.
  void Add(Endpoint destination, std::span<const std::span<uint8_t>> packets, size_t segment_size,
           packet::Ecn ecn = {});
  void Flush();

  size_t max_segment_size() const { return max_segment_size_; }
  size_t max_segment_count() const { return max_segment_count_; }
  void ListHotMemory(PrefetchList& list) const {
    list.AddMembers(socket_, slots_.front());
    list.AddObjects(buffers_.front(), messages_.front());
  }

 private:
  static constexpr size_t kMaxMessageCount = 64;
  // Small enough to be still in the L2 cache when the kernel copies from it.
  static constexpr size_t kStagingBytes = size_t{128} << 10;

  struct Slot {
    sockaddr_in destination;
    alignas(cmsghdr) char control[CMSG_SPACE(sizeof(uint16_t)) + CMSG_SPACE(sizeof(int))];
    uint16_t segment_size;
    uint16_t segment_count;
    packet::Ecn ecn;
  };

  static msghdr MakeHeader(Slot& slot, iovec& buffer);
  iovec CopyToStaging(std::span<const std::span<uint8_t>> packets, size_t segment_size);
  // These two return as sendmmsg does. `buffers` are the iovecs of `messages`.
  int SendMessages(std::span<mmsghdr> messages, std::span<iovec> buffers);
  int SendOnSocket(const FileDescriptor& socket, std::span<mmsghdr> messages, std::span<iovec> buffers);
  void HandleFailure(size_t index, int error);
  // Returns true if the kernel accepted any.
  bool SendSegmentsSeparately(size_t index);

  const FileDescriptor* socket_ = nullptr;
  FileDescriptor overflow_socket_;
  size_t max_segment_size_;
  size_t max_segment_count_ = kMaxSegmentCount;
  DeliveryGuard* guard_;
  ResultHandler on_result_;
  Instant deadline_ = Instant::max();
  std::unique_ptr<uint8_t[]> staging_;
  size_t staged_byte_count_ = 0;
  size_t message_count_ = 0;
  std::array<Slot, kMaxMessageCount> slots_{};
  std::array<iovec, kMaxMessageCount> buffers_{};
  std::array<mmsghdr, kMaxMessageCount> messages_{};
};

}  // namespace epochwall::vswitch

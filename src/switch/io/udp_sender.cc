#include "switch/io/udp_sender.h"

#include <netinet/udp.h>

#include <algorithm>
#include <cerrno>
#include <cstring>

#include "switch/io/udp_socket.h"

namespace epochwall::vswitch {
namespace {

constexpr size_t kOldKernelMaxSegmentCount = 64;

// The kernel may deschedule a thread between the messages of one call, and the guard voids nothing before the call
// returns. With less time than this left, each message therefore gets a call of its own.
constexpr Duration kMinTimeLeftForBatch = 800ms;

template <typename Value>
void AppendControlData(msghdr& header, int level, int type, Value value) {
  auto* control = reinterpret_cast<cmsghdr*>(static_cast<char*>(header.msg_control) + header.msg_controllen);
  *control = {CMSG_LEN(sizeof value), level, type};
  std::memcpy(CMSG_DATA(control), &value, sizeof value);
  header.msg_controllen += CMSG_SPACE(sizeof value);
}

// True if each packet starts where the one before ends, and none needs padding, as in a TCP burst.
bool IsContiguous(std::span<const std::span<uint8_t>> packets, size_t segment_size) {
  const auto has_gap = [&](std::span<uint8_t> packet, std::span<uint8_t> next) {
    return packet.size() != segment_size || packet.data() + segment_size != next.data();
  };
  return std::ranges::adjacent_find(packets, has_gap) == packets.end();
}

}  // namespace

UdpSender::UdpSender(size_t max_segment_size, DeliveryGuard* guard, ResultHandler on_result)
    : max_segment_size_(max_segment_size),
      guard_(guard),
      on_result_(std::move(on_result)),
      staging_(std::make_unique_for_overwrite<uint8_t[]>(kStagingBytes)) {}

void UdpSender::SetSocket(const FileDescriptor& socket) {
  if (socket_ != &socket) Flush();
  socket_ = &socket;
}

msghdr UdpSender::MakeHeader(Slot& slot, iovec& buffer) {
  msghdr header{&slot.destination, sizeof slot.destination, &buffer, 1, slot.control, 0};
  if (slot.ecn != packet::Ecn::kNotEct) AppendControlData(header, IPPROTO_IP, IP_TOS, static_cast<int>(slot.ecn));
  return header;
}

void UdpSender::Add(Endpoint destination, std::span<const std::span<uint8_t>> packets, size_t segment_size,
                    packet::Ecn ecn) {
  if (message_count_ == kMaxMessageCount || staged_byte_count_ + packets.size() * segment_size > kStagingBytes) Flush();
  const size_t index = message_count_++;
  Slot& slot = slots_[index];
  slot.destination = destination.ToSocketAddress();
  slot.segment_size = segment_size;
  slot.segment_count = packets.size();
  slot.ecn = ecn;
  msghdr& header = messages_[index].msg_hdr;
  header = MakeHeader(slot, buffers_[index]);
  if (packets.size() == 1) {
    buffers_[index] = {packets[0].data(), packets[0].size()};
    return;
  }
  buffers_[index] = IsContiguous(packets, segment_size)
                        ? iovec{packets[0].data(), (packets.size() - 1) * segment_size + packets.back().size()}
                        : CopyToStaging(packets, segment_size);
  AppendControlData(header, SOL_UDP, UDP_SEGMENT, slot.segment_size);
}

// Padding is zeroed because the buffer last held other tenants' packets. The last segment needs none.
iovec UdpSender::CopyToStaging(std::span<const std::span<uint8_t>> packets, size_t segment_size) {
  uint8_t* const start = &staging_[staged_byte_count_];
  uint8_t* next = start;
  for (const std::span<uint8_t> packet : packets) {
    std::memcpy(next, packet.data(), packet.size());
    if (packet.size() < segment_size) std::memset(next + packet.size(), 0, segment_size - packet.size());
    next += segment_size;
  }
  const size_t size = (packets.size() - 1) * segment_size + packets.back().size();
  staged_byte_count_ += size;
  return {start, size};
}

int UdpSender::SendOnSocket(const FileDescriptor& socket, std::span<mmsghdr> messages, std::span<iovec> buffers) {
  int result = 0;
  const auto send = [&] {
    result = sendmmsg(socket.get(), messages.data(), messages.size(), MSG_DONTWAIT);
    if (result >= 0 || errno != EMSGSIZE) return;
    AllowFragmentation(socket);
    result = sendmmsg(socket.get(), messages.data(), messages.size(), MSG_DONTWAIT);
  };
  if (guard_ == nullptr) {
    send();
  } else {
    guard_->RunGuarded(buffers, deadline_, send);
  }
  return result;
}

// Datagrams for a peer that does not answer ARP count against the send buffer for seconds, so a few dead peers would
// block sending to all others. A new socket has an empty buffer, and the kernel limits what each neighbour holds.
int UdpSender::SendMessages(std::span<mmsghdr> messages, std::span<iovec> buffers) {
  const auto is_buffer_full = [](int result) { return result < 0 && errno == EAGAIN; };
  int result = SendOnSocket(*socket_, messages, buffers);
  if (is_buffer_full(result) && overflow_socket_.is_open()) result = SendOnSocket(overflow_socket_, messages, buffers);
  if (!is_buffer_full(result)) return result;
  try {
    overflow_socket_ = OpenUdpSocket({GetLocalEndpoint(*socket_).address, 0}, SocketRole::kSendOnly);
  } catch (const std::system_error&) {
    return -1;
  }
  return SendOnSocket(overflow_socket_, messages, buffers);
}

// After a partial send the kernel reports no error, so the next call starts with the refused message and gets it.
void UdpSender::Flush() {
  for (size_t index = 0; index < message_count_;) {
    size_t count = message_count_ - index;
    if (count > 1 && guard_ != nullptr && BootClock::now() + kMinTimeLeftForBatch > deadline_) count = 1;
    const int sent_count = SendMessages({&messages_[index], count}, {&buffers_[index], count});
    if (sent_count <= 0) {
      HandleFailure(index++, errno);
      continue;
    }
    for (const size_t end = index + sent_count; index < end; ++index) {
      on_result_(SendResult::kSent, slots_[index].segment_count);
    }
  }
  message_count_ = 0;
  staged_byte_count_ = 0;
}

// The kernel refuses a GSO message that has too many segments (EINVAL), whose segments exceed the route's MTU (EINVAL
// or EMSGSIZE), or whose route cannot offload checksums (EIO). Separate datagrams work in each case. A destination that
// refuses them too, such as a blackhole route (EINVAL), says nothing about the segment limit.
void UdpSender::HandleFailure(size_t index, int error) {
  const size_t segment_count = slots_[index].segment_count;
  if (segment_count == 1 || (error != EINVAL && error != EMSGSIZE && error != EIO)) {
    on_result_(ClassifyFailure(buffers_[index]), segment_count);
  } else if (SendSegmentsSeparately(index) && error == EINVAL && segment_count > kOldKernelMaxSegmentCount) {
    max_segment_count_ = kOldKernelMaxSegmentCount;
  }
}

bool UdpSender::SendSegmentsSeparately(size_t index) {
  Slot& slot = slots_[index];
  const iovec whole = buffers_[index];
  bool has_sent = false;
  for (size_t offset = 0; offset < whole.iov_len; offset += slot.segment_size) {
    iovec segment{whole.iov_base == nullptr ? nullptr : static_cast<uint8_t*>(whole.iov_base) + offset,
                  std::min<size_t>(slot.segment_size, whole.iov_len - offset)};
    mmsghdr message{MakeHeader(slot, segment)};
    if (SendMessages({&message, 1}, {&segment, 1}) == 1) {
      has_sent = true;
      on_result_(SendResult::kSent, 1);
    } else {
      on_result_(ClassifyFailure(segment), 1);
    }
  }
  return has_sent;
}

}  // namespace epochwall::vswitch

#include "switch/io/udp_sender.h"

#include <netinet/udp.h>

#include <cerrno>
#include <cstring>

namespace epochwall::vswitch {
namespace {

constexpr size_t kOldKernelMaxSegmentCount = 64;

void SetSegmentSize(msghdr& header, uint16_t segment_size) {
  cmsghdr* control = CMSG_FIRSTHDR(&header);
  *control = {CMSG_LEN(sizeof segment_size), SOL_UDP, UDP_SEGMENT};
  std::memcpy(CMSG_DATA(control), &segment_size, sizeof segment_size);
}

}  // namespace

UdpSender::UdpSender(const FileDescriptor& socket, size_t max_segment_size, DeliveryGuard* guard)
    : socket_(socket.get()),
      max_segment_size_(max_segment_size),
      guard_(guard),
      staging_(std::make_unique_for_overwrite<uint8_t[]>(kStagingBytes)) {}

void UdpSender::Add(Endpoint destination, std::span<const std::span<uint8_t>> packets, size_t segment_size) {
  if (message_count_ == kMaxMessageCount || staged_byte_count_ + packets.size() * segment_size > kStagingBytes) Flush();
  const size_t index = message_count_++;
  Slot& slot = slots_[index];
  slot.destination = destination.ToSocketAddress();
  slot.segment_size = segment_size;
  slot.segment_count = packets.size();
  msghdr& header = messages_[index].msg_hdr;
  header = {&slot.destination, sizeof slot.destination, &buffers_[index], 1};
  if (packets.size() == 1) {
    buffers_[index] = {packets[0].data(), packets[0].size()};
    return;
  }
  buffers_[index] = CopyToStaging(packets, segment_size);
  header.msg_control = slot.control;
  header.msg_controllen = sizeof slot.control;
  SetSegmentSize(header, slot.segment_size);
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

template <typename Send>
int UdpSender::SendGuarded(std::span<iovec> buffers, Send&& send) {
  if (guard_ == nullptr) return send();
  int result = 0;
  guard_->RunGuarded(buffers, deadline_, [&] { result = send(); });
  return result;
}

void UdpSender::Flush() {
  for (size_t index = 0; index < message_count_;) {
    const size_t remaining_count = message_count_ - index;
    const int sent_count = SendGuarded(std::span(buffers_).subspan(index, remaining_count), [&] {
      return sendmmsg(socket_, &messages_[index], remaining_count, MSG_DONTWAIT);
    });
    if (sent_count <= 0) {
      HandleFailure(index++, errno);
      continue;
    }
    counters_.message_count += sent_count;
    for (const size_t end = index + sent_count; index < end; ++index) {
      counters_.packet_count += slots_[index].segment_count;
    }
  }
  message_count_ = 0;
  staged_byte_count_ = 0;
}

// The kernel refuses a GSO message that has too many segments (EINVAL), whose segments exceed the route's MTU (EINVAL
// or EMSGSIZE), or whose route cannot offload checksums (EIO). Separate datagrams work in each case.
void UdpSender::HandleFailure(size_t index, int error) {
  const Slot& slot = slots_[index];
  if (buffers_[index].iov_base == nullptr) {
    counters_.voided_packet_count += slot.segment_count;
  } else if (slot.segment_count > 1 && (error == EINVAL || error == EMSGSIZE || error == EIO)) {
    if (error == EINVAL && slot.segment_count > kOldKernelMaxSegmentCount) {
      max_segment_count_ = kOldKernelMaxSegmentCount;
    }
    SendSegmentsSeparately(index);
  } else {
    counters_.failed_packet_count += slot.segment_count;
  }
}

void UdpSender::SendSegmentsSeparately(size_t index) {
  Slot& slot = slots_[index];
  const iovec whole = buffers_[index];
  for (size_t offset = 0; offset < whole.iov_len; offset += slot.segment_size) {
    iovec segment{static_cast<uint8_t*>(whole.iov_base) + offset,
                  std::min<size_t>(slot.segment_size, whole.iov_len - offset)};
    const msghdr header{&slot.destination, sizeof slot.destination, &segment, 1};
    const bool is_sent = SendGuarded({&segment, 1}, [&] { return sendmsg(socket_, &header, MSG_DONTWAIT); }) >= 0;
    ++(is_sent ? counters_.packet_count : counters_.failed_packet_count);
    counters_.message_count += is_sent;
  }
}

}  // namespace epochwall::vswitch

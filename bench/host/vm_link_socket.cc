#include "bench/host/vm_link_socket.h"

#include <netinet/udp.h>
#include <sys/socket.h>

#include <array>
#include <boost/endian/conversion.hpp>
#include <cstring>

#include "bench/host/socket_options.h"

namespace epochwall::host {
namespace {

constexpr size_t kPortNumberSize = 8;
constexpr size_t kMaxSegmentCount = 64;
constexpr size_t kMaxBatchSize = 65000;
constexpr size_t kReceiveBatchCount = 32;
constexpr size_t kDatagramBufferSize = 65536;

}  // namespace

VmLinkSocket::VmLinkSocket(Endpoint local, Endpoint remote)
    : socket_(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0)),
      remote_(remote.ToSocketAddress()),
      receive_buffers_(std::make_unique_for_overwrite<uint8_t[]>(kReceiveBatchCount * kDatagramBufferSize)) {
  const sockaddr_in address = local.ToSocketAddress();
  if (!socket_.is_open() || bind(socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
    ThrowSystemError("bind udp_address " + local.ToString());
  }
  if (!SetSocketOption(socket_, SOL_UDP, UDP_GRO, 1) || !SetSocketOption(socket_, SOL_SOCKET, SO_TIMESTAMPNS, 1)) {
    ThrowSystemError("enable UDP_GRO and SO_TIMESTAMPNS");
  }
  EnlargeReceiveBuffer(socket_);
}

bool VmLinkSocket::Queue(uint64_t port_number, const VmPacket& packet) {
  const size_t size = kPortNumberSize + GetPacketSize(packet);
  const bool is_full =
      batch_.size() == kMaxSegmentCount || (batch_.size() + 1) * std::max(segment_size_, size) > kMaxBatchSize;
  if (is_full) Flush();
  batch_.emplace_back(port_number, packet);
  segment_size_ = std::max(segment_size_, size);
  return is_full;
}

void VmLinkSocket::Flush() {
  if (batch_.empty()) return;
  send_buffer_.assign(batch_.size() * segment_size_, 0);
  for (uint8_t* segment = send_buffer_.data(); const auto& [port_number, packet] : batch_) {
    boost::endian::store_big_u64(segment, port_number);
    WritePacket(packet, segment + kPortNumberSize);
    segment += segment_size_;
  }
  SendBuffer(segment_size_);
  batch_.clear();
  segment_size_ = 0;
}

void VmLinkSocket::SendCopies(uint64_t port_number, const VmPacket& packet, size_t count) {
  const size_t size = kPortNumberSize + GetPacketSize(packet);
  send_buffer_.assign(count * size, 0);
  boost::endian::store_big_u64(send_buffer_.data(), port_number);
  WritePacket(packet, &send_buffer_[kPortNumberSize]);
  for (size_t index = 1; index < count; ++index) std::memcpy(&send_buffer_[index * size], send_buffer_.data(), size);
  SendBuffer(size);
}

void VmLinkSocket::SendBuffer(size_t segment_size) {
  iovec data{send_buffer_.data(), send_buffer_.size()};
  alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(sizeof(uint16_t))> control{};
  msghdr header{.msg_name = &remote_, .msg_namelen = sizeof(remote_), .msg_iov = &data, .msg_iovlen = 1};
  if (send_buffer_.size() > segment_size) {
    header.msg_control = control.data();
    header.msg_controllen = control.size();
    cmsghdr* option = CMSG_FIRSTHDR(&header);
    *option = {.cmsg_len = CMSG_LEN(sizeof(uint16_t)), .cmsg_level = SOL_UDP, .cmsg_type = UDP_SEGMENT};
    const auto size = static_cast<uint16_t>(segment_size);
    std::memcpy(CMSG_DATA(option), &size, sizeof(size));
  }
  if (sendmsg(socket_.get(), &header, 0) < 0) ++send_error_count_;
}

bool VmLinkSocket::Receive(absl::FunctionRef<void(std::span<const uint8_t>, Instant)> handle) {
  std::array<mmsghdr, kReceiveBatchCount> messages;
  std::array<iovec, kReceiveBatchCount> buffers;
  std::array<ControlBuffer, kReceiveBatchCount> controls;
  for (size_t index = 0; index < kReceiveBatchCount; ++index) {
    buffers[index] = {&receive_buffers_[index * kDatagramBufferSize], kDatagramBufferSize};
    messages[index].msg_hdr = {.msg_iov = &buffers[index],
                               .msg_iovlen = 1,
                               .msg_control = &controls[index],
                               .msg_controllen = sizeof(ControlBuffer)};
  }
  const int count = recvmmsg(socket_.get(), messages.data(), messages.size(), MSG_DONTWAIT, nullptr);
  if (count <= 0) return false;

  clock_.StartBatch();
  for (int index = 0; index < count; ++index) {
    msghdr& header = messages[index].msg_hdr;
    const Instant time = clock_.FindTimestamp(header).value_or(clock_.batch_time());
    std::span<const uint8_t> rest(static_cast<const uint8_t*>(buffers[index].iov_base), messages[index].msg_len);
    const size_t segment_size = FindControlValue<int>(header, SOL_UDP, UDP_GRO).value_or(kDatagramBufferSize);
    while (!rest.empty()) {
      const size_t size = std::min(segment_size, rest.size());
      handle(rest.first(size), time);
      rest = rest.subspan(size);
    }
  }
  return count == kReceiveBatchCount;
}

size_t VmLinkSocket::GetReceiveBufferSize() const {
  int size = 0;
  socklen_t length = sizeof(size);
  if (getsockopt(socket_.get(), SOL_SOCKET, SO_RCVBUF, &size, &length) != 0) ThrowSystemError("read SO_RCVBUF");
  return size;
}

uint64_t VmLinkSocket::GetDropCount() const { return ReadDropCount(socket_); }

}  // namespace epochwall::host

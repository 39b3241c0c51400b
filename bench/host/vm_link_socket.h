// A host's end of the VM link: batched sends with UDP GSO, batched receives with GRO and kernel timestamps.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "absl/functional/function_ref.h"
#include "bench/host/receive_clock.h"
#include "bench/host/vm_packet.h"
#include "common/clock.h"
#include "common/files.h"

namespace epochwall::host {

class VmLinkSocket {
 public:
  VmLinkSocket(Endpoint local, Endpoint remote);

  // A batch is padded to its largest packet: copying padding costs far less than another system call and another
  // wake-up of the switch. Returns true if the batch before `packet` was full and has been sent.
  bool Queue(uint64_t port_number, const VmPacket& packet);
  void Flush();
  // Sends `count` copies of `packet` as one batch, and serializes it only once. They must fit a batch.
  void SendCopies(uint64_t port_number, const VmPacket& packet, size_t count);
  // Passes waiting datagrams to `handle`, each with the time at which the kernel got it from the switch. That time is
  // right even if this process was not scheduled for a while. Returns true if more may be waiting.
  bool Receive(absl::FunctionRef<void(std::span<const uint8_t>, Instant)> handle);

  int descriptor() const { return socket_.get(); }
  size_t GetReceiveBufferSize() const;
  // Datagrams that the kernel dropped because this socket's receive buffer was full.
  uint64_t GetDropCount() const;
  uint64_t send_error_count() const { return send_error_count_; }

 private:
  void SendBuffer(size_t segment_size);

  FileDescriptor socket_;
  sockaddr_in remote_;
  std::vector<std::pair<uint64_t, VmPacket>> batch_;  // With their port numbers.
  size_t segment_size_ = 0;
  std::vector<uint8_t> send_buffer_;
  std::unique_ptr<uint8_t[]> receive_buffers_;
  ReceiveClock clock_;
  uint64_t send_error_count_ = 0;
};

}  // namespace epochwall::host

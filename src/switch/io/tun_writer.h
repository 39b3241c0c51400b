// Writes one worker's VM-link frames to the TUN devices of their ports.
#pragma once

#include "switch/io/delivery_guard.h"
#include "switch/io/send_listener.h"
#include "switch/io/tun_offload.h"
#include "switch/io/tun_ports.h"
#include "switch/packet/packet_arena.h"

namespace epochwall::vswitch {

class TunWriter {
 public:
  explicit TunWriter(const TunPorts& ports) : ports_(ports) {}

  // Returns `size` bytes for a VM-link frame.
  uint8_t* Reserve(size_t size, uint32_t flow_hash, uint32_t tag);
  // What has not been written at `deadline` is voided.
  void Flush(DeliveryGuard& guard, Instant deadline, SendListener& listener);

  bool IsFull() const { return output_arena_.GetUsedByteCount() >= kMaxBatchBytes; }

 private:
  static constexpr size_t kMaxBatchBytes = 128 << 10;

  // Writes what `builder_` holds. `device` may be null.
  SendResult WriteMessage(const FileDescriptor* device, DeliveryGuard& guard, Instant deadline);

  const TunPorts& ports_;
  packet::PacketArena output_arena_;
  std::vector<OutgoingPacket> output_frames_;
  std::vector<packet::ByteSpan> port_packets_;
  TunMessageBuilder builder_;
};

}  // namespace epochwall::vswitch

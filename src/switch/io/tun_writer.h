// Writes one worker's VM-link frames to the TUN devices of their ports.
#pragma once

#include "switch/io/delivery_guard.h"
#include "switch/io/send_listener.h"
#include "switch/io/tun_offload.h"
#include "switch/io/tun_ports.h"
#include "switch/packet/packet_arena.h"

namespace epochwall::vswitch {

// Shared by consecutive frames.
struct DeliveryGrant {
  bool operator==(const DeliveryGrant&) const = default;

  TenantId tenant{};
  lease::Lease lease;
  std::optional<datapath::DeliveryRecord> record;  // Except on a gateway, and if the switch has built the frame.
};

SendResult WriteTunMessage(const AttachedDevice& device, uint32_t flow_hash, std::span<iovec> buffers,
                           DeliveryGuard& guard, Instant deadline);

class TunWriter {
 public:
  explicit TunWriter(const TunPorts& ports) : ports_(ports) {}

  // Returns `size` bytes for a VM-link frame.
  uint8_t* Reserve(size_t size, uint32_t flow_hash, uint32_t tag);
  // What has not been written at `deadline` is voided. The frames' tags index `grants`. `listener` is not told of
  // the frames that go to SlowTunWriters.
  void Flush(DeliveryGuard& guard, Instant deadline, std::span<const DeliveryGrant> grants, uint64_t passed_barrier,
             SendListener& listener);
  void ForgetTenants() { detector_.ForgetTenants(); }

  bool IsFull() const { return output_arena_.GetUsedByteCount() >= kMaxBatchBytes; }

 private:
  static constexpr size_t kMaxBatchBytes = 128 << 10;

  // Copies what `builder_` has built from `frames`.
  SlowTunWriters::Message CopyMessage(std::shared_ptr<const AttachedDevice> device,
                                      std::span<const OutgoingPacket> frames, std::span<const DeliveryGrant> grants,
                                      uint64_t passed_barrier);

  const TunPorts& ports_;
  packet::PacketArena output_arena_;
  std::vector<OutgoingPacket> output_frames_;
  std::vector<packet::ByteSpan> port_packets_;
  TunMessageBuilder builder_;
  SlowWriteDetector detector_;
};

}  // namespace epochwall::vswitch

#include "switch/io/tun_writer.h"

#include "switch/packet/tunnel.h"

namespace epochwall::vswitch {
namespace {

PortId GetPort(const OutgoingPacket& frame) { return PortId{packet::Load<uint64_t>(frame.bytes.data())}; }

}  // namespace

uint8_t* TunWriter::Reserve(size_t size, uint32_t flow_hash, uint32_t tag) {
  uint8_t* const frame = output_arena_.Allocate(size);
  output_frames_.push_back({.bytes = {frame, size}, .flow_hash = flow_hash, .tag = tag});
  return frame;
}

void TunWriter::Flush(DeliveryGuard& guard, Instant deadline, SendListener& listener) {
  for (std::span frames(output_frames_); !frames.empty();) {
    const PortId port = GetPort(frames.front());
    const auto device = ports_.ShareDevice(port);
    port_packets_.clear();
    for (size_t index = 0; index < frames.size() && GetPort(frames[index]) == port; ++index) {
      port_packets_.push_back(frames[index].bytes.subspan(packet::kVmLinkHeaderSize));
    }
    for (std::span<const packet::ByteSpan> remaining = port_packets_; !remaining.empty();) {
      const size_t packet_count = builder_.Build(remaining);
      // Workers that write different flows then seldom share a descriptor's reference count and memory account.
      const FileDescriptor* const queue =
          device ? &device->queues[frames.front().flow_hash % device->queues.size()] : nullptr;
      if (const SendResult result = WriteMessage(queue, guard, deadline); result == SendResult::kSent) {
        listener.HandleSent(frames.front().tag, {}, packet_count);
      } else {
        for (const OutgoingPacket& frame : frames.first(packet_count)) listener.HandleUnsent(frame, result);
      }
      remaining = remaining.subspan(packet_count);
      frames = frames.subspan(packet_count);
    }
  }
  output_frames_.clear();
  output_arena_.Reset();
}

// The kernel refuses with EBADFD if the device was deleted, and with EIO if it is down.
SendResult TunWriter::WriteMessage(const FileDescriptor* device, DeliveryGuard& guard, Instant deadline) {
  if (device == nullptr) return SendResult::kNoDevice;
  const std::span<iovec> buffers = builder_.GetBuffers();
  int error = 0;
  guard.RunGuarded(buffers, deadline, [&] {
    if (writev(device->get(), buffers.data(), static_cast<int>(buffers.size())) < 0) error = errno;
  });
  if (error == 0) return SendResult::kSent;
  return error == EBADFD || error == EIO ? SendResult::kNoDevice : ClassifyFailure(buffers[0]);
}

}  // namespace epochwall::vswitch

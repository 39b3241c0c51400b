#include "switch/io/tun_writer.h"

#include "switch/packet/tunnel.h"

namespace epochwall::vswitch {
namespace {

// The port number and, for an Ethernet port, the Ethernet header.
packet::ByteSpan GetPrefix(const OutgoingPacket& frame) {
  const bool is_ethernet = (packet::Load<uint64_t>(frame.bytes.data()) & datapath::kEthernetFrameFlag) != 0;
  return frame.bytes.first(packet::kVmLinkHeaderSize + (is_ethernet ? packet::kEthernetHeaderSize : 0));
}

bool HasPrefix(const OutgoingPacket& frame, packet::ByteSpan prefix) {
  // Constant sizes let the compiler inline the comparisons.
  constexpr size_t kOffset = packet::kVmLinkHeaderSize;
  return std::memcmp(frame.bytes.data(), prefix.data(), kOffset) == 0 &&
         (prefix.size() == kOffset ||
          std::memcmp(&frame.bytes[kOffset], &prefix[kOffset], packet::kEthernetHeaderSize) == 0);
}

}  // namespace

uint8_t* TunWriter::Reserve(size_t size, uint32_t flow_hash, uint32_t tag) {
  uint8_t* const frame = output_arena_.Allocate(size);
  output_frames_.push_back({.bytes = {frame, size}, .flow_hash = flow_hash, .tag = tag});
  return frame;
}

void TunWriter::Flush(DeliveryGuard& guard, Instant deadline, std::span<const DeliveryGrant> grants,
                      uint64_t passed_barrier, SendListener& listener) {
  SlowTunWriters& slow_writers = ports_.slow_writers();
  for (std::span frames(output_frames_); !frames.empty();) {
    const packet::ByteSpan prefix = GetPrefix(frames.front());
    const packet::ByteSpan ethernet_header = prefix.subspan(packet::kVmLinkHeaderSize);
    auto device = ports_.ShareDevice(PortId{packet::Load<uint64_t>(prefix.data()) & ~datapath::kEthernetFrameFlag});
    if (device && device->is_ethernet == ethernet_header.empty()) device.reset();  // It has just replaced another kind.
    port_packets_.clear();
    for (size_t index = 0; index < frames.size() && HasPrefix(frames[index], prefix); ++index) {
      port_packets_.push_back(frames[index].bytes.subspan(prefix.size()));
    }
    for (std::span<const packet::ByteSpan> remaining = port_packets_; !remaining.empty();) {
      const std::span joined = frames.first(builder_.Build(remaining));
      if (!ethernet_header.empty()) builder_.InsertEthernetHeader(ethernet_header);
      remaining = remaining.subspan(joined.size());
      frames = frames.subspan(joined.size());
      const TenantId tenant = grants[joined.front().tag].tenant;
      SendResult result = SendResult::kNoDevice;
      // All tenants share the external device's stack, and a gateway's frames cannot be revalidated.
      if (device && device->port == datapath::kExternalPort) {
        result = WriteTunMessage(*device, joined.front().flow_hash, builder_.GetBuffers(), guard, deadline);
      } else if (device) {
        if (slow_writers.TryEnqueue(tenant, [&] { return CopyMessage(device, joined, grants, passed_barrier); }))
          continue;
        detector_.StartWrite();
        result = WriteTunMessage(*device, joined.front().flow_hash, builder_.GetBuffers(), guard, deadline);
        const Duration write_time = detector_.FinishWrite(tenant, joined.size());
        if (write_time != Duration::zero()) slow_writers.StartWriter(tenant, write_time);
      }
      if (result == SendResult::kSent) {
        listener.HandleSent(joined.front().tag, {}, joined.size());
      } else {
        for (const OutgoingPacket& frame : joined) listener.HandleUnsent(frame, result);
      }
    }
  }
  output_frames_.clear();
  output_arena_.Reset();
}

SlowTunWriters::Message TunWriter::CopyMessage(std::shared_ptr<const AttachedDevice> device,
                                               std::span<const OutgoingPacket> frames,
                                               std::span<const DeliveryGrant> grants, uint64_t passed_barrier) {
  const OutgoingPacket& first = frames.front();
  SlowTunWriters::Message message{.tenant = grants[first.tag].tenant,
                                  .device = std::move(device),
                                  .flow_hash = first.flow_hash,
                                  .first_frame = {first.bytes.begin(), first.bytes.end()},
                                  .packet_count = frames.size(),
                                  .lease_expiry = Instant::max(),
                                  .passed_barrier = passed_barrier};
  for (const OutgoingPacket& frame : frames) {
    const DeliveryGrant& grant = grants[frame.tag];
    message.lease_expiry = std::min(message.lease_expiry, grant.lease.expiry);
    if (grant.record && (message.records.empty() || message.records.back() != *grant.record))
      message.records.push_back(*grant.record);
  }
  for (const iovec& buffer : builder_.GetBuffers()) {
    const auto* const bytes = static_cast<const uint8_t*>(buffer.iov_base);
    message.bytes.insert(message.bytes.end(), bytes, bytes + buffer.iov_len);
  }
  return message;
}

// A TUN device refuses with EBADFD if it was deleted, and with EIO if it is down. A packet socket has two other errors.
SendResult WriteTunMessage(const AttachedDevice& device, uint32_t flow_hash, std::span<iovec> buffers,
                           DeliveryGuard& guard, Instant deadline) {
  // Workers that write different flows then seldom share a descriptor's reference count and memory account.
  const FileDescriptor& queue = device.queues[flow_hash % device.queues.size()];
  int error = 0;
  guard.RunGuarded(buffers, deadline, [&] {
    if (writev(queue.get(), buffers.data(), static_cast<int>(buffers.size())) < 0) error = errno;
  });
  if (error == 0) return SendResult::kSent;
  return error == EBADFD || error == EIO || error == ENXIO || error == ENETDOWN ? SendResult::kNoDevice
                                                                                : ClassifyFailure(buffers[0]);
}

}  // namespace epochwall::vswitch

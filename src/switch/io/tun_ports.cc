#include "switch/io/tun_ports.h"

#include <fcntl.h>
#include <poll.h>
#include <unistd.h>

#include "common/logging.h"
#include "switch/packet/ip_packet.h"

namespace epochwall::vswitch {
namespace {

constexpr size_t kMaxMessageSize = sizeof(OffloadHeader) + packet::kIpv6HeaderSize + 65535;
// One burst, or as many single packets.
constexpr size_t kFramesPerReceive = 32;
// A burst may have 8,000 segments.
constexpr size_t kMaxFramesPerReceive = 256;

PortId GetPort(const OutgoingPacket& frame) { return PortId{packet::Load<uint64_t>(frame.bytes.data())}; }

}  // namespace

void TunPorts::Attach(PortId port, FileDescriptor device) {
  Detach(port);
  read_buffer_.resize(kMaxMessageSize);
  fcntl(device.get(), F_SETFL, O_NONBLOCK);
  auto watcher = std::make_unique<ReadWatcher>(loop_, device.get(), [this, port] {
    devices_.at(port).watcher->Suspend();
    handlers_.on_readable(port);
  });
  devices_.emplace(port, Device{std::move(device), std::move(watcher)});
  handlers_.on_attach(port);
}

const FileDescriptor* TunPorts::FindDevice(PortId port) const {
  const auto device = devices_.find(port);
  return device != devices_.end() ? &device->second.descriptor : nullptr;
}

// A TUN device is writable only while it is up.
bool TunPorts::IsUp(PortId port) const {
  const auto device = devices_.find(port);
  if (device == devices_.end()) return false;
  pollfd request{device->second.descriptor.get(), POLLOUT};
  return poll(&request, 1, 0) == 1 && request.revents == POLLOUT;
}

bool TunPorts::Receive(PortId port, std::vector<datapath::Datagram>& frames) {
  if (ReadDevice(port, frames)) return true;
  emptied_ports_.push_back(port);
  return false;
}

void TunPorts::ResumeWatchers() {
  for (const PortId port : emptied_ports_) {
    if (const auto device = devices_.find(port); device != devices_.end()) device->second.watcher->Resume();
  }
  emptied_ports_.clear();
}

bool TunPorts::ReceivePending(std::vector<datapath::Datagram>& frames) {
  for (auto& [port, device] : devices_) {
    if (device.pending_packets.empty()) continue;
    TakePendingPackets(port, device, frames);
    return true;
  }
  return false;
}

uint8_t* TunPorts::AddFrame(PortId port, size_t packet_size, std::vector<datapath::Datagram>& frames) {
  const size_t size = packet::kVmLinkHeaderSize + packet_size;
  uint8_t* const frame = input_arena_.Allocate(size);
  packet::Store<uint64_t>(frame, ToNumber(port));
  frames.push_back({Endpoint{}, {frame, size}});
  return frame + packet::kVmLinkHeaderSize;
}

void TunPorts::TakePendingPackets(PortId port, Device& device, std::vector<datapath::Datagram>& frames) {
  input_arena_.Reset();
  for (auto& pending = device.pending_packets; !pending.empty() && frames.size() < kMaxFramesPerReceive;
       pending.pop_front()) {
    std::ranges::copy(pending.front(), AddFrame(port, pending.front().size(), frames));
  }
}

bool TunPorts::ReadDevice(PortId port, std::vector<datapath::Datagram>& frames) {
  const auto device = devices_.find(port);
  if (device == devices_.end()) return false;
  TakePendingPackets(port, device->second, frames);
  std::list<packet::Bytes>& pending = device->second.pending_packets;
  const auto reserve_packet = [&](size_t size) {
    return frames.size() < kMaxFramesPerReceive ? AddFrame(port, size, frames) : pending.emplace_back(size).data();
  };
  for (size_t read_count = 0; read_count < kFramesPerReceive && frames.size() < kFramesPerReceive; ++read_count) {
    const ssize_t size = read(device->second.descriptor.get(), read_buffer_.data(), read_buffer_.size());
    if (size < 0 && errno == EBADFD) {
      spdlog::warn("the TUN device of port {} was deleted", ToNumber(port));
      devices_.erase(device);
    }
    if (size <= 0) return false;
    if (!SplitTunMessage(std::span(read_buffer_).first(size), reserve_packet)) {
      handlers_.on_drop(port, datapath::DropReason::kMalformedPacket, 1);
    }
  }
  return true;
}

uint8_t* TunPorts::Reserve(size_t size, uint32_t tag) {
  uint8_t* const frame = output_arena_.Allocate(size);
  output_frames_.push_back({.bytes = {frame, size}, .tag = tag});
  return frame;
}

void TunPorts::Flush(DeliveryGuard& guard, Instant deadline, SendListener& listener) {
  for (std::span frames(output_frames_); !frames.empty();) {
    const PortId port = GetPort(frames.front());
    port_packets_.clear();
    for (size_t index = 0; index < frames.size() && GetPort(frames[index]) == port; ++index) {
      port_packets_.push_back(frames[index].bytes.subspan(packet::kVmLinkHeaderSize));
    }
    for (std::span<const packet::ByteSpan> remaining = port_packets_; !remaining.empty();) {
      const size_t packet_count = builder_.Build(remaining);
      if (const SendResult result = WriteMessage(port, guard, deadline); result == SendResult::kSent) {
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
SendResult TunPorts::WriteMessage(PortId port, DeliveryGuard& guard, Instant deadline) {
  const auto found = devices_.find(port);
  if (found == devices_.end()) return SendResult::kNoDevice;
  const Device& device = found->second;
  const std::span<iovec> buffers = builder_.GetBuffers();
  int error = 0;
  guard.RunGuarded(buffers, deadline, [&] {
    if (writev(device.descriptor.get(), buffers.data(), static_cast<int>(buffers.size())) < 0) error = errno;
  });
  if (error == 0) return SendResult::kSent;
  return error == EBADFD || error == EIO ? SendResult::kNoDevice : ClassifyFailure(buffers[0]);
}

}  // namespace epochwall::vswitch

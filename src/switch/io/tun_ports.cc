#include "switch/io/tun_ports.h"

#include <fcntl.h>
#include <unistd.h>

#include "common/logging.h"
#include "switch/packet/ip_packet.h"

namespace epochwall::vswitch {
namespace {

constexpr size_t kMaxMessageSize = sizeof(OffloadHeader) + packet::kIpv6HeaderSize + 65535;
// One burst, or as many single packets.
constexpr size_t kFramesPerReceive = 32;

PortId GetPort(packet::ByteSpan frame) { return PortId{packet::Load<uint64_t>(frame.data())}; }

}  // namespace

TunPorts::TunPorts(EventLoop& loop, DeliveryGuard& guard, std::function<void()> on_readable)
    : loop_(loop), guard_(guard), on_readable_(std::move(on_readable)) {}

void TunPorts::Attach(PortId port, FileDescriptor device) {
  Detach(port);
  read_buffer_.resize(kMaxMessageSize);
  fcntl(device.get(), F_SETFL, O_NONBLOCK);
  auto watcher = std::make_unique<ReadWatcher>(loop_, device.get(), [this, port] {
    devices_.at(port).watcher->Suspend();
    readable_ports_.push_back(port);
    on_readable_();
  });
  devices_.emplace(port, Device{std::move(device), std::move(watcher)});
}

void TunPorts::Receive(std::vector<datapath::Datagram>& frames) {
  const PortId port = readable_ports_.front();
  readable_ports_.pop_front();
  if (ReadDevice(port, frames)) {
    readable_ports_.push_back(port);
  } else {
    emptied_ports_.push_back(port);
  }
}

void TunPorts::ResumeWatchers() {
  for (const PortId port : emptied_ports_) {
    if (const auto device = devices_.find(port); device != devices_.end()) device->second.watcher->Resume();
  }
  emptied_ports_.clear();
}

bool TunPorts::ReadDevice(PortId port, std::vector<datapath::Datagram>& frames) {
  const auto device = devices_.find(port);
  if (device == devices_.end()) return false;
  input_arena_.Reset();
  const auto reserve_frame = [&](size_t packet_size) {
    const size_t size = packet::kVmLinkHeaderSize + packet_size;
    uint8_t* const frame = input_arena_.Allocate(size);
    packet::Store<uint64_t>(frame, ToNumber(port));
    frames.push_back({Endpoint{}, {frame, size}});
    return frame + packet::kVmLinkHeaderSize;
  };
  for (size_t read_count = 0; read_count < kFramesPerReceive && frames.size() < kFramesPerReceive; ++read_count) {
    const ssize_t size = read(device->second.descriptor.get(), read_buffer_.data(), read_buffer_.size());
    if (size < 0 && errno == EBADFD) {
      spdlog::warn("the TUN device of port {} was deleted", ToNumber(port));
      devices_.erase(device);
    }
    if (size <= 0) return false;
    if (!SplitTunMessage(std::span(read_buffer_).first(size), reserve_frame)) ++malformed_message_count_;
  }
  return true;
}

uint8_t* TunPorts::Reserve(size_t size, Instant deadline) {
  deadline_ = std::min(deadline_, deadline);
  uint8_t* const frame = output_arena_.Allocate(size);
  output_frames_.emplace_back(frame, size);
  return frame;
}

void TunPorts::Flush() {
  if (output_frames_.empty()) return;
  for (size_t index = 0; index < output_frames_.size();) {
    const PortId port = GetPort(output_frames_[index]);
    port_packets_.clear();
    for (; index < output_frames_.size() && GetPort(output_frames_[index]) == port; ++index) {
      port_packets_.push_back(output_frames_[index].subspan(packet::kVmLinkHeaderSize));
    }
    WritePackets(port);
  }
  output_frames_.clear();
  output_arena_.Reset();
  deadline_ = Instant::max();
}

void TunPorts::WritePackets(PortId port) {
  const auto device = devices_.find(port);
  if (device == devices_.end()) {
    counters_.failed_packet_count += port_packets_.size();
    return;
  }
  for (std::span<const packet::ByteSpan> remaining = port_packets_; !remaining.empty();) {
    const size_t packet_count = builder_.Build(remaining);
    remaining = remaining.subspan(packet_count);
    const std::span<iovec> buffers = builder_.GetBuffers();
    bool is_written = false;
    guard_.RunGuarded(buffers, deadline_, [&] {
      is_written = writev(device->second.descriptor.get(), buffers.data(), static_cast<int>(buffers.size())) > 0;
    });
    if (is_written) {
      counters_.packet_count += packet_count;
      ++counters_.message_count;
    } else {
      counters_.CountUnsent(buffers[0], packet_count);
    }
  }
}

}  // namespace epochwall::vswitch

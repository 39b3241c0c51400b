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

}  // namespace

void TunPorts::Attach(PortId port, FileDescriptor device) {
  Detach(port);
  read_buffer_.resize(kMaxMessageSize);
  fcntl(device.get(), F_SETFL, O_NONBLOCK);
  auto watcher = std::make_unique<ReadWatcher>(loop_, device.get(), [this, port] {
    devices_.at(port).watcher->Suspend();
    handlers_.on_readable(port);
  });
  {
    const std::lock_guard lock(mutex_);
    devices_.emplace(port, Device{std::make_shared<FileDescriptor>(std::move(device)), std::move(watcher)});
  }
  handlers_.on_attach(port);
}

void TunPorts::Detach(PortId port) {
  const std::lock_guard lock(mutex_);
  devices_.erase(port);
}

std::shared_ptr<const FileDescriptor> TunPorts::ShareDevice(PortId port) const {
  const std::lock_guard lock(mutex_);
  const auto device = devices_.find(port);
  return device != devices_.end() ? device->second.descriptor : nullptr;
}

const FileDescriptor* TunPorts::FindDevice(PortId port) const {
  const auto device = devices_.find(port);
  return device != devices_.end() ? device->second.descriptor.get() : nullptr;
}

// A TUN device is writable only while it is up.
bool TunPorts::IsUp(PortId port) const {
  const auto device = devices_.find(port);
  if (device == devices_.end()) return false;
  pollfd request{device->second.descriptor->get(), POLLOUT};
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
    const ssize_t size = read(device->second.descriptor->get(), read_buffer_.data(), read_buffer_.size());
    if (size < 0 && errno == EBADFD) {
      spdlog::warn("the TUN device of port {} was deleted", ToNumber(port));
      Detach(port);
    }
    if (size <= 0) return false;
    if (!SplitTunMessage(std::span(read_buffer_).first(size), reserve_packet)) {
      handlers_.on_drop(port, datapath::DropReason::kMalformedPacket, 1);
    }
  }
  return true;
}

}  // namespace epochwall::vswitch

#include "switch/io/packet_io.h"

#include "common/logging.h"
#include "packet/tunnel.h"

namespace epochwall::vswitch {
namespace {

// The VM link's frames are smaller still.
constexpr size_t kMaxSegmentSize = packet::kMaxTunnelDatagramSize;
// How long a pass may keep edits and the other sockets waiting, besides its sending.
constexpr Duration kMaxReceiveTime = 500us;
constexpr Duration kMaxPassExtension = 4ms;
constexpr size_t kMinReceiveBufferSize = 4 << 20;

}  // namespace

PacketIo::PacketIo(EventLoop& loop, Endpoint vm_link_address, Endpoint tunnel_address, PacketProcessor& processor)
    : loop_(loop),
      processor_(processor),
      vm_socket_(OpenUdpSocket(vm_link_address)),
      tunnel_socket_(OpenUdpSocket(tunnel_address)),
      vm_queue_(vm_socket_, kMaxSegmentSize, &guard_),
      tunnel_queue_(tunnel_socket_, kMaxSegmentSize, nullptr),
      tun_ports_(loop, guard_, [this](PortId port) { RunTunPass(port); }),
      vm_watcher_(loop, vm_socket_.get(), [this] { RunSocketPass(vm_socket_, &PacketProcessor::ProcessVmFrames); }),
      tunnel_watcher_(loop, tunnel_socket_.get(),
                      [this] { RunSocketPass(tunnel_socket_, &PacketProcessor::ProcessTunnelDatagrams); }) {
  if (const size_t size = GetReceiveBufferSize(tunnel_socket_); size < kMinReceiveBufferSize) {
    spdlog::warn("net.core.rmem_max is {}, so bursts will lose packets; expected at least {}", size,
                 kMinReceiveBufferSize);
  }
}

uint8_t* PacketIo::ReserveTunnel(Endpoint peer, size_t size, uint32_t flow_hash) {
  return tunnel_queue_.Reserve(peer, size, flow_hash);
}

uint8_t* PacketIo::ReserveVm(Endpoint udp_address, size_t size, uint32_t flow_hash, Instant deadline) {
  if (udp_address == Endpoint{}) return tun_ports_.Reserve(size, deadline);
  vm_queue_.LimitDeadline(deadline);
  return vm_queue_.Reserve(udp_address, size, flow_hash);
}

void PacketIo::Flush() {
  vm_queue_.Flush();
  tunnel_queue_.Flush();
  tun_ports_.Flush();
}

void PacketIo::RunSocketPass(const FileDescriptor& socket, ProcessMethod process) {
  const auto add_datagram = [this](Endpoint source, packet::ByteSpan bytes) { datagrams_.push_back({source, bytes}); };
  RunPass([&] { return receiver_.Receive(socket, add_datagram); }, process);
}

void PacketIo::RunTunPass(PortId port) {
  RunPass([&] { return tun_ports_.Receive(port, datagrams_); }, &PacketProcessor::ProcessVmFrames);
}

void PacketIo::RunPass(absl::FunctionRef<bool()> receive, ProcessMethod process) {
  Instant end_time = Instant::max();
  for (bool has_more = true; has_more;) {
    datagrams_.clear();
    has_more = receive();
    if (datagrams_.empty()) break;
    // Read after the packets, so that a pause cannot give them a time at which they had not arrived.
    const Instant now = BootClock::now();
    (processor_.*process)(now, datagrams_);
    end_time = std::min(end_time, now + kMaxReceiveTime + last_flush_duration_);
    if (now >= end_time) break;
    if (has_more && (vm_queue_.IsFull() || tunnel_queue_.IsFull() || tun_ports_.IsFull())) Flush();
  }
  // Sending to hundreds of peers takes milliseconds. The next pass gets as long, or its socket would starve.
  const Instant flush_time = BootClock::now();
  Flush();
  last_flush_duration_ = std::min(BootClock::now() - flush_time, kMaxPassExtension);
  processor_.FinishPass();
  if (busy_poll_time_ == Duration::zero()) return;
  if (!std::exchange(busy_poll_end_time_, BootClock::now() + busy_poll_time_)) KeepLoopBusy();
}

// While a handler is queued, the loop checks its descriptors without blocking.
void PacketIo::KeepLoopBusy() {
  if (BootClock::now() >= *busy_poll_end_time_) return busy_poll_end_time_.reset();
  loop_.Post([this] { KeepLoopBusy(); });
}

}  // namespace epochwall::vswitch

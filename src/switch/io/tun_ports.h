// Reads and writes the TUN devices of attached ports, as VM-link frames.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <vector>

#include "common/event_loop.h"
#include "common/files.h"
#include "common/ids.h"
#include "switch/io/delivery_guard.h"
#include "switch/io/packet_arena.h"
#include "switch/io/send_counters.h"
#include "switch/io/tun_offload.h"
#include "switch/pipeline/io.h"

namespace epochwall::vswitch {

class TunPorts {
 public:
  // After `on_readable`, the owner calls Receive until no device is readable, and then ResumeWatchers.
  TunPorts(EventLoop& loop, DeliveryGuard& guard, std::function<void()> on_readable);

  // `device` has IFF_NO_PI and IFF_VNET_HDR. It replaces the port's current device.
  void Attach(PortId port, FileDescriptor device);
  void Detach(PortId port) { devices_.erase(port); }

  bool HasReadableDevice() const { return !readable_ports_.empty(); }
  // Appends frames from the next readable device in turn. They are valid until the next call.
  void Receive(std::vector<datapath::Datagram>& frames);
  // Watches the devices again that Receive has emptied.
  void ResumeWatchers();
  // As datapath::Output::ReserveVm.
  uint8_t* Reserve(size_t size, Instant deadline);
  void Flush();

  bool IsFull() const { return output_arena_.GetUsedByteCount() >= kMaxBatchBytes; }
  const SendCounters& counters() const { return counters_; }
  uint64_t malformed_message_count() const { return malformed_message_count_; }

 private:
  static constexpr size_t kMaxBatchBytes = 128 << 10;

  struct Device {
    FileDescriptor descriptor;
    std::unique_ptr<ReadWatcher> watcher;
  };

  // Returns true if the device may hold more.
  bool ReadDevice(PortId port, std::vector<datapath::Datagram>& frames);
  void WritePackets(PortId port);

  EventLoop& loop_;
  DeliveryGuard& guard_;
  std::function<void()> on_readable_;
  std::map<PortId, Device> devices_;
  std::deque<PortId> readable_ports_;
  std::vector<PortId> emptied_ports_;
  std::vector<uint8_t> read_buffer_;
  PacketArena input_arena_;
  PacketArena output_arena_;
  std::vector<packet::ByteSpan> output_frames_;
  std::vector<packet::ByteSpan> port_packets_;
  Instant deadline_ = Instant::max();
  TunMessageBuilder builder_;
  SendCounters counters_;
  uint64_t malformed_message_count_ = 0;
};

}  // namespace epochwall::vswitch

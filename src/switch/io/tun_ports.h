// Holds and reads the TUN devices of attached ports, as VM-link frames.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <mutex>
#include <vector>

#include "common/event_loop.h"
#include "common/files.h"
#include "common/ids.h"
#include "switch/io/tun_offload.h"
#include "switch/packet/packet_arena.h"
#include "switch/pipeline/io.h"
#include "switch/pipeline/reports.h"

namespace epochwall::vswitch {

class TunPorts {
 public:
  struct Handlers {
    // The owner then calls Receive until the device is empty, and then ResumeWatchers.
    std::function<void(PortId port)> on_readable;
    // For messages from the VM that never became frames.
    std::function<void(PortId port, datapath::DropReason reason, uint64_t message_count)> on_drop;
    std::function<void(PortId port)> on_attach;
  };

  TunPorts(EventLoop& loop, Handlers handlers) : loop_(loop), handlers_(std::move(handlers)) {}

  // `device` has IFF_NO_PI and IFF_VNET_HDR. It replaces the port's current device.
  void Attach(PortId port, FileDescriptor device);
  void Detach(PortId port);

  const FileDescriptor* FindDevice(PortId port) const;
  // The only method that other threads than the loop's may call. Returns null without a device.
  std::shared_ptr<const FileDescriptor> ShareDevice(PortId port) const;
  // False if none is attached, or if it was deleted or is down.
  bool IsUp(PortId port) const;
  // The device's queue was full, and dropped `message_count` more messages from the VM.
  void ReportOverflow(PortId port, uint64_t message_count) const {
    handlers_.on_drop(port, datapath::DropReason::kReceiveOverflow, message_count);
  }

  // Appends frames, which are valid until the next call. Returns true if the device may hold more.
  bool Receive(PortId port, std::vector<datapath::Datagram>& frames);
  // As Receive, for any port, but only with frames that have already left their device. Returns false if none has.
  bool ReceivePending(std::vector<datapath::Datagram>& frames);
  // Watches the devices again that Receive has emptied.
  void ResumeWatchers();

 private:
  struct Device {
    std::shared_ptr<const FileDescriptor> descriptor;
    std::unique_ptr<ReadWatcher> watcher;
    std::list<packet::Bytes> pending_packets;  // The rest of a burst that had too many segments for one turn.
  };

  // Returns true if the device may hold more.
  bool ReadDevice(PortId port, std::vector<datapath::Datagram>& frames);
  void TakePendingPackets(PortId port, Device& device, std::vector<datapath::Datagram>& frames);
  // Returns the space for the packet.
  uint8_t* AddFrame(PortId port, size_t packet_size, std::vector<datapath::Datagram>& frames);

  EventLoop& loop_;
  Handlers handlers_;
  mutable std::mutex mutex_;  // For changing `devices_`, and for reading it on other threads.
  std::map<PortId, Device> devices_;
  std::vector<PortId> emptied_ports_;
  std::vector<uint8_t> read_buffer_;
  packet::PacketArena input_arena_;
};

}  // namespace epochwall::vswitch

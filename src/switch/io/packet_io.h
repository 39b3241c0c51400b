// The packet path around the datapath: receive, process, send.
//
// A pass reads its socket until it is empty and only then sends. An idle switch therefore forwards one packet at once,
// and a busy one finds a backlog, which it groups by destination: the batch grows with the load, with no timer.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "common/event_loop.h"
#include "datapath/io.h"
#include "switch/io/send_queue.h"
#include "switch/io/tun_ports.h"
#include "switch/io/udp_socket.h"

namespace epochwall::vswitch {

class PacketProcessor {
 public:
  virtual ~PacketProcessor() = default;

  virtual void ProcessVmFrames(Instant now, std::span<const datapath::Datagram> frames) = 0;
  virtual void ProcessTunnelDatagrams(Instant now, std::span<const datapath::Datagram> datagrams) = 0;
  // Called after a pass has sent its packets.
  virtual void FinishPass() = 0;
};

class PacketIo final : public datapath::Output {
 public:
  struct LinkCounters {
    SendCounters sent;
    uint64_t receive_drop_count = 0;
  };

  // Binds both sockets, which queue packets from now on. Processing starts when the loop runs.
  PacketIo(EventLoop& loop, Endpoint vm_link_address, Endpoint tunnel_address, PacketProcessor& processor);

  uint8_t* ReserveTunnel(Endpoint peer, size_t size, uint32_t flow_hash) override;
  uint8_t* ReserveVm(Endpoint udp_address, size_t size, uint32_t flow_hash, Instant deadline) override;
  // Keeps the loop from sleeping for `duration` after each pass.
  void SetBusyPollTime(Duration duration) { busy_poll_time_ = duration; }
  // Sends what was reserved outside a pass.
  void Flush();

  LinkCounters GetVmLinkCounters() const { return {vm_queue_.counters(), GetReceiveDropCount(vm_socket_)}; }
  LinkCounters GetTunnelCounters() const { return {tunnel_queue_.counters(), GetReceiveDropCount(tunnel_socket_)}; }
  LinkCounters GetTunCounters() const { return {tun_ports_.counters(), tun_ports_.malformed_message_count()}; }
  TunPorts& tun_ports() { return tun_ports_; }

 private:
  using ProcessMethod = void (PacketProcessor::*)(Instant, std::span<const datapath::Datagram>);

  void RunSocketPass(const FileDescriptor& socket, ProcessMethod process);
  void RunTunPass(PortId port);
  // `receive` fills `datagrams_`, and returns true if there may be more.
  void RunPass(absl::FunctionRef<bool()> receive, ProcessMethod process);
  void KeepLoopBusy();

  EventLoop& loop_;
  PacketProcessor& processor_;
  FileDescriptor vm_socket_;
  FileDescriptor tunnel_socket_;
  DeliveryGuard guard_;
  UdpReceiver receiver_;
  std::vector<datapath::Datagram> datagrams_;
  SendQueue vm_queue_;
  SendQueue tunnel_queue_;
  TunPorts tun_ports_;
  ReadWatcher vm_watcher_;
  ReadWatcher tunnel_watcher_;
  Duration last_flush_duration_{};
  Duration busy_poll_time_{};
  std::optional<Instant> busy_poll_end_time_;
};

}  // namespace epochwall::vswitch

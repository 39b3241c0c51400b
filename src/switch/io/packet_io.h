// The packet path around the datapath: receive, process, send.
//
// A readable socket or device only schedules a pass, which runs after the loop's other ready handlers. So a switch that
// was descheduled applies the edits that arrived meanwhile before it judges the packets that did. If that happens
// during a pass, the packets that it has read wait for another turn of the loop. See journal/slowest-host.md.
//
// A pass reads its sources in turn until they are empty and only then sends. An idle switch therefore forwards one
// packet at once, and a busy one finds a backlog, which it groups by destination: the batch grows with the load. A long
// pass yields to the loop, but keeps collecting tunnel datagrams, because a message to each of hundreds of peers takes
// milliseconds. Their stamps stay true whatever is applied meanwhile; frames for VMs never wait across an edit.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "common/event_loop.h"
#include "switch/io/send_queue.h"
#include "switch/io/tun_ports.h"
#include "switch/io/udp_socket.h"
#include "switch/io/wakeup_moderator.h"
#include "switch/pipeline/io.h"

namespace epochwall::vswitch {

class PacketProcessor {
 public:
  virtual ~PacketProcessor() = default;

  virtual void ProcessVmFrames(Instant now, std::span<const datapath::Datagram> frames) = 0;
  // Their `source` is zero: the authenticated header names the sender.
  virtual void ProcessTunnelDatagrams(Instant now, std::span<const datapath::Datagram> datagrams) = 0;
  // Called before a pass returns to the loop.
  virtual void FinishPass() = 0;
};

// The loop must not run once this is destroyed.
class PacketIo final : public datapath::Output {
 public:
  struct Options {
    Endpoint vm_link_address;
    Endpoint tunnel_address;
    Duration coalescing_interval = 200us;  // The WakeupModerator's.
    Duration busy_poll_time{};             // How long the loop does not sleep after a pass. It replaces coalescing.
  };
  struct LinkCounters {
    SendCounters sent;
    uint64_t receive_drop_count = 0;
  };

  // Binds both sockets, which queue packets from now on. Processing starts when the loop runs.
  PacketIo(EventLoop& loop, const Options& options, PacketProcessor& processor);

  uint8_t* ReserveTunnel(TenantId, Endpoint peer, size_t size, uint32_t flow_hash) override;
  uint8_t* ReserveVm(TenantId, Endpoint udp_address, size_t size, uint32_t flow_hash, lease::Lease lease) override;
  // Sends what was reserved outside a pass.
  void Flush();

  LinkCounters GetVmLinkCounters() const { return vm_link_.GetCounters(); }
  LinkCounters GetTunnelCounters() const { return tunnel_.GetCounters(); }
  LinkCounters GetTunCounters() const { return {tun_ports_.counters(), tun_ports_.malformed_message_count()}; }
  TunPorts& tun_ports() { return tun_ports_; }

 private:
  using ProcessMethod = void (PacketProcessor::*)(Instant, std::span<const datapath::Datagram>);

  struct Link {
    Link(Endpoint address, UdpReceiver::Buffers buffers, bool reports_source, DeliveryGuard* guard,
         ProcessMethod process);
    LinkCounters GetCounters() const { return {queue.counters(), GetReceiveDropCount(socket)}; }

    FileDescriptor socket;
    UdpReceiver receiver;
    SendQueue queue;
    ProcessMethod process;
    std::optional<ReadWatcher> watcher;  // Absent while the sockets are polled, and suspended while `is_readable`.
    bool is_readable = false;
  };

  std::array<Link*, 2> ListLinks() { return {&tunnel_, &vm_link_}; }
  bool HasReadableSource() const;
  void SchedulePass();
  void RunPass();
  void ReadEachSource();
  // Returns false if it has left `datagrams_` to the next pass, because an edit may be waiting.
  bool TryProcessDatagrams(ProcessMethod process);
  void FlushTunnel();
  void ScheduleNextPass(Instant start_time);
  void UpdateWatcher(Link& link);
  void KeepLoopBusy();

  EventLoop& loop_;
  PacketProcessor& processor_;
  DeliveryGuard guard_;
  UdpReceiver::Buffers receive_buffers_ = UdpReceiver::AllocateBuffers();
  Link vm_link_;
  Link tunnel_;
  TunPorts tun_ports_;
  std::vector<datapath::Datagram> datagrams_;
  bool is_pass_scheduled_ = false;
  Instant schedule_time_{};                   // A pass follows the handlers of whatever arrived before this.
  ProcessMethod deferred_process_ = nullptr;  // For `datagrams_`.
  int deferral_count_ = 0;
  size_t next_source_index_ = 0;  // In the current round: the links, then the TUN devices.
  Instant tunnel_flush_deadline_{};
  WakeupModerator moderator_;
  size_t message_count_ = 0;  // Since the moderator was last told.
  Timer poll_timer_;
  const Duration busy_poll_time_;
  std::optional<Instant> busy_poll_end_time_;
};

}  // namespace epochwall::vswitch

// The packet path around the datapath: receive, process, send.
//
// A readable socket or device only schedules a pass, which runs after the loop's other ready handlers. So a switch that
// was descheduled applies the edits that arrived meanwhile before it judges the packets that did. If that happens
// during a pass, the packets that it has read wait for another turn of the loop. See journal/slowest-host.md.
//
// A pass reads its sources, in the FairScheduler's order, until they are empty and only then sends. An idle switch
// therefore forwards one packet at once, and a busy one finds a backlog, which it groups by destination: the batch
// grows with the load. A long pass yields to the loop, but keeps collecting the tunnel datagrams of heavy tenants.
// Their stamps stay true whatever is applied meanwhile; frames for VMs never wait across an edit.
#pragma once

#include <array>
#include <deque>
#include <optional>
#include <vector>

#include "common/event_loop.h"
#include "switch/io/socket_group.h"
#include "switch/io/tunnel_output.h"
#include "switch/io/vm_output.h"
#include "switch/io/wakeup_moderator.h"

namespace epochwall::vswitch {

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
    size_t isolated_tenant_count = 0;
  };

  // Binds both addresses, which queue packets from now on. Processing starts when the loop runs.
  PacketIo(EventLoop& loop, const Options& options, PacketProcessor& processor)
      : PacketIo(loop, options, processor, {}, nullptr) {}
  // Unless `message` is null, continues with the sockets that another process exported in it.
  PacketIo(EventLoop& loop, const Options& options, PacketProcessor& processor, const proto::SwitchSockets& sockets,
           LocalMessage* message);

  uint8_t* ReserveTunnel(TenantId tenant, Endpoint peer, size_t size, uint32_t flow_hash) override;
  uint8_t* ReserveVm(TenantId tenant, Endpoint udp_address, size_t size, uint32_t flow_hash,
                     lease::Lease lease) override;
  void AddPort(TenantId tenant, NetworkId network, PortId port) override;
  void RemovePort(PortId port) override;
  datapath::DeviceState GetDeviceState(PortId port, Endpoint udp_address) override;
  Instant GetTunnelReadTime(Instant now) const override;
  // Sends what was reserved outside a pass, and does periodic work. Call it at least once a second.
  void Flush();
  // Processes and sends every packet that has been read, so that another process can continue.
  void Drain();
  void ExportSockets(proto::SwitchSockets& sockets, DescriptorList& descriptors) const;
  // Whether an export from before the last call is outdated.
  bool TakeExportChange();

  LinkCounters GetVmLinkCounters() const { return vm_link_.GetCounters(vm_output_.udp_counters()); }
  LinkCounters GetTunnelCounters() const { return tunnel_.GetCounters(tunnel_output_.counters()); }
  LinkCounters GetTunCounters() const { return {vm_output_.tun_counters(), tun_drop_count_}; }
  // The tunnel's sent packets, less peer messages.
  uint64_t GetForwardedPacketCount() const { return tunnel_output_.tenant_packet_count(); }
  TunPorts& tun_ports() { return tun_ports_; }

 private:
  struct Watch {
    std::optional<ReadWatcher> watcher;  // Absent while the socket is polled, and suspended while `is_readable`.
    bool is_readable = false;
    Instant empty_time{};  // When a read last emptied the socket.
    int remaining_poll_count = 0;
  };
  struct Link {
    LinkCounters GetCounters(const SendCounters& sent) const {
      return {sent, sockets.overflow_count(), sockets.GetIsolatedTenantCount()};
    }

    PacketSource::Link id;
    SocketGroup sockets;
    std::deque<Watch> watches;  // One for each socket.
  };
  struct Port {
    TenantId tenant{};
    NetworkId network{};
    bool was_attached = false;
  };

  std::array<Link*, 2> ListLinks() { return {&tunnel_, &vm_link_}; }
  Link& GetLink(PacketSource source) { return source.link == tunnel_.id ? tunnel_ : vm_link_; }
  Link OpenLink(PacketSource::Link id, Endpoint address, LinkLayout layout, const SocketGroup::QueueList& queues,
                LocalMessage* message);
  TunPorts::Handlers MakeTunHandlers();
  TenantId FindTenant(PortId port) const;
  bool HasInput() const { return deferred_turn_ || scheduler_.HasSource(); }
  void MarkReadable(Link& link, size_t queue_index);
  void SchedulePass();
  void RunPass();
  // These three take the current time and return it.
  Instant RunTurn(Instant now);
  Instant ProcessDatagrams(Instant start_time, const FairScheduler::Turn& turn);
  template <typename Send>
  Instant RunChargedSend(Instant start_time, Send send);
  void ReadSource(Instant now, const FairScheduler::Turn& turn);
  void ScheduleNextPass(Instant start_time);
  void UpdateWatchers(Link& link);
  void Maintain(Instant now);
  PrefetchList ListHotMemory();
  void KeepLoopBusy();

  EventLoop& loop_;
  PacketProcessor& processor_;
  FairScheduler scheduler_;
  UdpReceiver::Buffers receive_buffers_ = UdpReceiver::AllocateBuffers();
  Link vm_link_;
  Link tunnel_;
  TunPorts tun_ports_;
  VmOutput vm_output_;
  TunnelOutput tunnel_output_;
  absl::flat_hash_map<PortId, Port> ports_;
  uint64_t tun_drop_count_ = 0;
  // Reported by a device before the switch knew its port's tenant, as at a start.
  absl::flat_hash_map<PortId, uint64_t> early_overflow_counts_;
  std::vector<datapath::Datagram> datagrams_;
  DeferredTask pass_{loop_, [this] { RunPass(); }};
  Instant schedule_time_{};                           // A pass follows the handlers of whatever arrived before this.
  std::optional<FairScheduler::Turn> deferred_turn_;  // It has left `datagrams_` to the next pass.
  int deferral_count_ = 0;
  WakeupModerator moderator_;
  Timer poll_timer_;
  const Duration busy_poll_time_;
  std::optional<Instant> busy_poll_end_time_;
  Instant maintenance_time_{};
  Instant cleanup_time_{};
};

}  // namespace epochwall::vswitch

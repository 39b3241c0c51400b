// One thread's packet path around the datapath: receive, process, send.
//
// A readable socket or device only schedules a pass, which runs after the loop's other ready handlers. So a worker 0
// that was descheduled applies the edits that arrived meanwhile before it judges the packets that did. If that happens
// during a pass, the packets that it has read or judged wait for another turn of the loop. See journal/slowest-host.md.
//
// A pass reads its sources, in the FairScheduler's order, until they are empty and only then sends. An idle switch
// therefore forwards one packet at once, and a busy one finds a backlog, which it groups by destination: the batch
// grows with the load. A long pass yields to the loop, but keeps collecting the tunnel datagrams of heavy tenants.
// Their stamps stay true whatever is applied meanwhile; frames for VMs never wait beyond their pass.
//
// Each socket and each queue of a device has one reader, which keeps its flows in order.
#pragma once

#include "switch/io/busy_poller.h"
#include "switch/io/link_reader.h"
#include "switch/io/load_meter.h"
#include "switch/io/pause_detector.h"
#include "switch/io/tun_reader.h"
#include "switch/io/tunnel_output.h"
#include "switch/io/vm_output.h"
#include "switch/io/wakeup_moderator.h"
#include "switch/io/work_meter.h"

namespace epochwall::vswitch {

class IoWorker final : public datapath::Output {
 public:
  // What all workers of a switch use.
  struct Shared {
    const FileDescriptor& vm_link_socket;
    const FileDescriptor& tunnel_socket;
    TunPorts& tun_ports;
    SourceSockets& source_sockets;
    Duration coalescing_interval{};
    Duration batching_interval{};  // The least between passes while LoadMeter::has_high_rate.
    Duration busy_poll_time{};
    bool polls_adaptively = false;
    std::atomic<bool>& has_overflowed;  // Set when a socket has.
    ReceiveQueue::FloodHandler on_flood;
  };

  // `on_pass_end` may be empty.
  IoWorker(EventLoop& loop, size_t index, const Shared& shared, PacketProcessor& processor,
           std::function<void()> on_pass_end);

  uint8_t* ReserveTunnel(TenantId tenant, Endpoint peer, size_t size, uint32_t flow_hash) override;
  uint8_t* ReserveVm(TenantId tenant, Endpoint udp_address, size_t size, uint32_t flow_hash,
                     lease::Lease lease) override;
  uint8_t* ReserveDelivery(TenantId tenant, Endpoint udp_address, size_t size, uint32_t flow_hash, lease::Lease lease,
                           const datapath::DeliveryRecord& record) override {
    return vm_output_.ReserveDelivery(tenant, udp_address, size, flow_hash, lease, record);
  }
  void SendReserved() override;
  void RunBackgroundWork(absl::FunctionRef<void()> work) override { work_meter_.RunBackgroundWork(HasInput(), work); }
  bool HasReadVmFrames(PortId port, const datapath::PortQueueKeys& keys, Instant time) const override;
  bool HasReadTunnelPackets(TenantId tenant, Instant time) const override {
    return tunnel_reader_.HasReadUntil(ToNumber(tenant), tenant, time);
  }
  datapath::Pause GetLastPause(Instant now) const override { return pauses_.GetLastPause(now); }
  // Sends what was reserved outside a pass.
  Instant Flush();
  // Processes and sends what this worker has read.
  void Drain();
  void FreeIdleResources();
  void ListHotMemory(PrefetchList& list) const;

  bool HasUnprocessedInput() const { return !datagrams_.empty(); }
  LinkReader& GetReader(PacketSource::Link link) {
    return link == PacketSource::Link::kTunnel ? tunnel_reader_ : vm_link_reader_;
  }
  TunReader& tun_reader() { return tun_reader_; }
  VmOutput& vm_output() { return vm_output_; }
  const TunnelOutput& tunnel_output() const { return tunnel_output_; }

 private:
  LinkReader MakeReader(PacketSource::Link link, const Shared& shared);
  bool HasDeferredPackets() const { return deferred_turn_ || vm_output_.HasDeferredFrames(); }
  bool HasInput() const { return HasDeferredPackets() || scheduler_.HasSource(); }
  TunReader::Handlers MakeTunHandlers();
  // `source` is readable, and not yet added.
  void AddSource(TenantId account, PacketSource source);
  void StartPauseTimer();
  void ScheduleRevalidation(Duration delay);
  void SchedulePass();
  void RunPass();
  // For use in a pass.
  void FlushFrames();
  // These three take the current time and return it.
  Instant RunTurn(Instant now);
  Instant ProcessDatagrams(const WorkMeter::Reading& start, const FairScheduler::Turn& turn);
  template <typename Send>
  Instant RunChargedSend(Instant start_time, Send send);
  // Empties `datagrams_`.
  void CallProcessor(Instant now, bool is_tunnel);
  void ScheduleNextPass(Instant start_time, Instant now);

  EventLoop& loop_;
  const size_t index_;
  PacketProcessor& processor_;
  const TunPorts& tun_ports_;
  FairScheduler scheduler_;
  const UdpReceiver::Buffers receive_buffers_ = UdpReceiver::AllocateBuffers();
  LinkReader tunnel_reader_;
  LinkReader vm_link_reader_;
  VmOutput vm_output_;
  TunnelOutput tunnel_output_;
  std::vector<datapath::Datagram> datagrams_;
  DeferredTask pass_{loop_, [this] { RunPass(); }};
  const std::function<void()> on_pass_end_;
  bool is_in_pass_ = false;
  Instant schedule_time_{};                           // A pass follows the handlers of whatever arrived before this.
  std::optional<FairScheduler::Turn> deferred_turn_;  // It has left `datagrams_` to the next pass.
  int deferral_count_ = 0;
  int frame_deferral_count_ = 0;
  uint64_t last_tun_packet_count_ = 0;  // Written until the last idle period.
  size_t pass_datagram_count_ = 0;      // From sockets.
  const Duration batching_interval_;
  LoadMeter load_meter_;
  WorkMeter work_meter_;
  WakeupModerator moderator_;
  Timer poll_timer_;
  BusyPoller busy_poller_;
  TunReader tun_reader_;
  Timer revalidation_timer_{loop_};
  PauseDetector pauses_{BootClock::now()};
  Timer pause_timer_{loop_};
};

}  // namespace epochwall::vswitch

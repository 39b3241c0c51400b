// One thread's packet path around the datapath: receive, process, send.
//
// A readable socket or device only schedules a pass, which runs after the loop's other ready handlers. So a worker 0
// that was descheduled applies the edits that arrived meanwhile before it judges the packets that did. If that happens
// during a pass, the packets that it has read wait for another turn of the loop. See journal/slowest-host.md.
//
// A pass reads its sources, in the FairScheduler's order, until they are empty and only then sends. An idle switch
// therefore forwards one packet at once, and a busy one finds a backlog, which it groups by destination: the batch
// grows with the load. A long pass yields to the loop, but keeps collecting the tunnel datagrams of heavy tenants.
// Their stamps stay true whatever is applied meanwhile; frames for VMs never wait beyond their pass.
//
// With several workers, a socket's reader processes only small batches at once. It adds the others to their source's
// LaneQueue, which is a source for every worker that has no socket to read. See journal/switch-workers-io.md.
#pragma once

#include <map>

#include "switch/io/busy_poller.h"
#include "switch/io/lane_scheduler.h"
#include "switch/io/link_reader.h"
#include "switch/io/send_order.h"
#include "switch/io/tun_reader.h"
#include "switch/io/tunnel_output.h"
#include "switch/io/vm_output.h"
#include "switch/io/wakeup_moderator.h"

namespace epochwall::vswitch {

class IoWorker final : public datapath::Output {
 public:
  // What all workers of a switch use.
  struct Shared {
    SocketGroup& vm_link;
    SocketGroup& tunnel;
    TunPorts& tun_ports;
    SourceSockets& source_sockets;
    SendOrder send_order;
    LaneScheduler* lanes = nullptr;  // Null with one worker.
    Duration coalescing_interval{};
    Duration busy_poll_time{};
    bool polls_adaptively = false;
    // No unprocessed packet in a tunnel socket, or in the hands of its reader, arrived earlier.
    alignas(64) std::atomic<Instant> min_tunnel_arrival_time = Instant::max();
  };

  IoWorker(EventLoop& loop, size_t index, Shared& shared, PacketProcessor& processor);

  // Makes this worker the only reader of `link`.
  void StartReading(PacketSource::Link link);
  // Must follow the LaneScheduler's wake-up.
  void HandleWakeup();

  uint8_t* ReserveTunnel(TenantId tenant, Endpoint peer, size_t size, uint32_t flow_hash) override;
  uint8_t* ReserveVm(TenantId tenant, Endpoint udp_address, size_t size, uint32_t flow_hash,
                     lease::Lease lease) override;
  uint8_t* ReserveTun(TenantId tenant, size_t size, uint32_t flow_hash, lease::Lease lease,
                      const datapath::Admission& admission) override {
    return vm_output_.ReserveTun(tenant, size, flow_hash, lease, admission);
  }
  void RequestOrderedSend() override;
  bool HasOrderedSend() const override { return has_ordered_send_; }
  void FinishOrderedSend() override { FollowSendOrder(); }
  Instant GetTunnelReadTime(Instant now) const override;
  // Sends what was reserved outside a pass.
  Instant Flush();
  // Processes and sends what this worker has read or taken, and whatever waits in lanes that no other has claimed.
  void Drain();
  void FreeIdleResources();
  void ListHotMemory(PrefetchList& list) const;

  TunReader& tun_reader() { return tun_reader_; }
  VmOutput& vm_output() { return vm_output_; }
  const TunnelOutput& tunnel_output() const { return tunnel_output_; }

 private:
  // Of a socket that this worker reads.
  struct SourceState {
    LaneScheduler::QueuePointer queue;
    LaneScheduler::Barrier barrier;  // Precedes the next read.
  };
  // What a source's packets have left in the outputs. No other worker may send that source's later packets meanwhile.
  struct UnsentOutput {
    bool has_packets = false;
    uint64_t bulk_round = 0;  // The last in which any was collected.
  };
  // A LaneQueue as one of this worker's sources.
  struct LaneSource {
    LaneScheduler::QueuePointer queue;
    LaneQueue::Claim claim;
    UnsentOutput output;
    bool is_scheduled = false;
  };

  std::optional<LinkReader>& GetReader(PacketSource::Link link) { return readers_[static_cast<size_t>(link)]; }
  bool HasInput() const { return deferred_turn_ || scheduler_.HasSource(); }
  TunReader::Handlers MakeTunHandlers();
  // `source` is readable, and not yet added.
  void AddSource(TenantId account, PacketSource source);
  void SchedulePass();
  void RunPass();
  // These four take the current time and return it.
  Instant RunTurn(Instant now);
  Instant ProcessDatagrams(Instant start_time, const FairScheduler::Turn& turn);
  template <typename Send>
  Instant RunChargedSend(Instant start_time, Send send);
  Instant SendAllOutput(Instant now);
  void ReadSource(Instant now, const FairScheduler::Turn& turn);
  // Empties `datagrams_`.
  void CallProcessor(Instant now, bool is_tunnel);
  void PublishArrivalTime();
  void ScheduleNextPass(Instant start_time, Instant now);

  // io_worker_lanes.cc has these.
  SourceState& GetSourceState(PacketSource source);
  // As ReadSource, but leaves only a small batch in `datagrams_`.
  void ReadAndShare(Instant now, const FairScheduler::Turn& turn);
  // Must precede the sending of what a call to the datapath has reserved.
  void FollowSendOrder();
  void ScheduleReadyLanes();
  void ReadLanes(Instant now, const FairScheduler::Turn& turn);
  void RecordUnsentOutput(PacketSource source, bool includes_bulk);
  // The frames for VMs and the prompt queue must have been sent.
  void ReleaseSentLanes(Instant now);

  EventLoop& loop_;
  const size_t index_;
  Shared& shared_;
  LaneScheduler* const lanes_;
  PacketProcessor& processor_;
  FairScheduler scheduler_;
  std::array<std::optional<LinkReader>, 2> readers_;  // By PacketSource::Link.
  VmOutput vm_output_;
  TunnelOutput tunnel_output_;
  std::vector<datapath::Datagram> datagrams_;
  DeferredTask pass_{loop_, [this] { RunPass(); }};
  bool is_in_pass_ = false;
  bool has_ordered_send_ = false;                     // Unlike its ticket, this outlasts the other workers' timeout.
  Instant schedule_time_{};                           // A pass follows the handlers of whatever arrived before this.
  std::optional<FairScheduler::Turn> deferred_turn_;  // It has left `datagrams_` to the next pass.
  int deferral_count_ = 0;
  size_t readable_source_count_ = 0;    // Sockets in `scheduler_`.
  uint64_t last_tun_packet_count_ = 0;  // Written until the last idle period.
  WakeupModerator moderator_;
  Timer poll_timer_;
  BusyPoller busy_poller_;
  TunReader tun_reader_;

  std::map<PacketSource, SourceState> source_states_;
  std::vector<FairScheduler::Turn> blocked_turns_;  // Their sources wait for a barrier.
  std::unique_ptr<LaneQueue::Batch> next_batch_ = std::make_unique<LaneQueue::Batch>();
  UnsentOutput direct_output_;  // Of the batches that bypassed the lanes.
  std::vector<LaneSource> lane_sources_;
  std::vector<LaneScheduler::ReadyQueue> ready_queues_;
};

}  // namespace epochwall::vswitch

// A switch's sockets and devices, and the IoWorkers that serve them.
//
// Worker 0 runs on the caller's loop, the control thread. If there are others, each has a thread and its own sockets,
// and worker 0 reads only peer messages and datagrams without a queue. Except where stated, methods are for its thread.
#pragma once

#include <thread>

#include "switch/io/io_worker.h"
#include "switch/io/socket_group.h"

namespace epochwall::vswitch {

// Something besides the workers that delivers frames. Its methods are as in datapath::Output, with rising numbers.
class BarrierParticipant {
 public:
  virtual ~BarrierParticipant() = default;

  virtual void StartBarrier(uint64_t barrier, absl::FunctionRef<bool(TenantId)> is_affected) = 0;
  virtual bool HasPassedBarrier(uint64_t barrier) const = 0;
};

// The loop must not run once this is destroyed.
class PacketIo final : public datapath::Output {
 public:
  struct Options {
    Endpoint vm_link_address;
    Endpoint tunnel_address;
    // As in proto::SwitchConfig, whose defaults they have.
    std::optional<Duration> coalescing_interval;
    std::optional<Duration> busy_poll_time;
    bool is_gateway = false;  // It needs the arrival times of tunnel datagrams.
  };
  struct LinkCounters {
    SendCounters sent;
    uint64_t receive_drop_count = 0;
    size_t unqueued_sender_count = 0;
  };

  // Binds both addresses, which queue packets from now on. Processing starts when the loop runs.
  PacketIo(EventLoop& loop, const Options& options, PacketProcessor& processor)
      : PacketIo(loop, options, {&processor}, {}, nullptr) {}
  // Has a worker for each of `processors`. Unless `message` is null, continues with the sockets that another process
  // exported in it.
  PacketIo(EventLoop& loop, const Options& options, const std::vector<PacketProcessor*>& processors,
           const proto::SwitchSockets& sockets, LocalMessage* message);
  ~PacketIo() override { StopThreads(); }

  uint8_t* ReserveTunnel(TenantId tenant, Endpoint peer, size_t size, uint32_t flow_hash) override;
  uint8_t* ReserveVm(TenantId tenant, Endpoint udp_address, size_t size, uint32_t flow_hash,
                     lease::Lease lease) override;
  uint8_t* ReserveDelivery(TenantId tenant, Endpoint udp_address, size_t size, uint32_t flow_hash, lease::Lease lease,
                           const datapath::DeliveryRecord& record) override {
    return first_worker_->ReserveDelivery(tenant, udp_address, size, flow_hash, lease, record);
  }
  void SendReserved() override { first_worker_->SendReserved(); }
  void RunBackgroundWork(absl::FunctionRef<void()> work) override { first_worker_->RunBackgroundWork(work); }
  Output& GetWorkerOutput(size_t worker_index) override;
  void PutPort(PortId port, const datapath::PortQueueKeys& keys) override;
  void RemovePort(PortId port) override;
  datapath::DeviceState GetDeviceState(PortId port, Endpoint udp_address) override;
  uint64_t StartDeliveryBarrier() override;
  uint64_t StartTenantBarrier(absl::FunctionRef<bool(TenantId)> is_affected) override;
  bool HasPassedBarrier(uint64_t barrier) const override;
  Instant GetTunnelReadTime(Instant now) const override { return std::min(now, tunnel_.GetMinArrivalTime()); }
  bool HasReadVmFrames(PortId port, const datapath::PortQueueKeys& keys, Instant time) const override {
    return first_worker_->HasReadVmFrames(port, keys, time);
  }
  bool HasReadTunnelPackets(TenantId tenant, Instant time) const override {
    return first_worker_->HasReadTunnelPackets(tenant, time);
  }
  datapath::Pause GetLastPause(Instant now) const override { return first_worker_->GetLastPause(now); }
  void SetBarrierParticipant(BarrierParticipant& participant) { barrier_participant_ = &participant; }
  // Sends what was reserved outside a pass, and does periodic work. Call it at least once a second.
  void Flush();
  // Calls `on_suspended` on the loop once all other workers are suspended, as they stay until the loop runs again.
  // They and the loop continue to forward for as long as one is paused. A call replaces the previous one.
  void SuspendWorkers(std::function<void()> on_suspended);
  bool AreWorkersSuspended() const;
  // Processes and sends every packet that has been read, so that another process can continue. Until the loop runs
  // again, no worker reads another, and the backlogs of slow VMs are suspended.
  void Drain();
  // Must precede the destruction of what the processors use.
  void StopThreads();
  void ExportSockets(proto::SwitchSockets& sockets, DescriptorList& descriptors) const;
  // Whether an export from before the last call is outdated.
  bool TakeExportChange() { return has_export_changed_ && has_export_changed_.exchange(false); }
  // Makes the control thread call its processor's FinishPass. Any thread may call it, and it takes no lock.
  void WakeControlThread();
  // Each worker with a thread of its own runs a copy of `handler`, and then destroys it.
  void PostToThreads(const std::function<void()>& handler) {
    for (EventLoop& loop : thread_loops_) loop.Post(handler);
  }

  LinkCounters GetVmLinkCounters() const;
  LinkCounters GetTunnelCounters() const;
  LinkCounters GetTunCounters() const;
  // The tunnel's sent packets, less peer messages.
  uint64_t GetForwardedPacketCount() const;
  // The packets and peer messages that each worker has sent, on all links.
  std::vector<uint64_t> ListWorkerPacketCounts() const;
  uint64_t queue_move_count() const { return queue_move_count_; }
  ListenerProbe& listeners() { return first_worker_->vm_output().listeners(); }
  TunPorts& tun_ports() { return tun_ports_; }
  SourceSockets& source_sockets() { return source_sockets_; }

 private:
  struct Port : datapath::PortQueueKeys {
    bool was_attached = false;
  };

  // Of a worker's thread. Only that thread sets kSuspended.
  enum class ThreadState : uint8_t { kRunning, kSuspending, kSuspended, kExiting };

  EventLoop& GetLoop(size_t worker_index) { return worker_index == 0 ? loop_ : thread_loops_[worker_index - 1]; }
  SocketGroup OpenLink(PacketSource::Link link, const Options& options, const SocketGroup::QueueList& queues,
                       LocalMessage* message);
  TunPorts::Handlers MakeTunHandlers();
  void WatchWakeups();
  void UpdateReferences(PortId port, const Port& keys, void (SocketGroup::*update)(const SocketGroup::Reference&));
  void AssignQueues();
  void BalanceQueues(Instant now);
  void StartThreads();
  void RunThread(size_t worker_index);
  void SetThreadStates(ThreadState state);
  void ProbeWorkers(Duration suspension_timeout);
  bool TrySuspendThreads(Duration timeout);
  void Maintain(Instant now);

  IoWorker* first_worker_ = nullptr;
  EventLoop& loop_;
  const std::vector<PacketProcessor*> processors_;
  SocketGroup vm_link_;
  SocketGroup tunnel_;
  TunPorts tun_ports_;
  SourceSockets source_sockets_;
  std::atomic<bool> has_export_changed_ = false;
  std::atomic<bool> is_wakeup_pending_ = false;
  FileDescriptor wakeup_event_;
  std::optional<ReadWatcher> wakeup_watcher_;
  std::vector<EventLoop> thread_loops_;
  std::vector<std::unique_ptr<IoWorker>> workers_;
  std::vector<std::atomic<ThreadState>> thread_states_{thread_loops_.size()};
  std::vector<std::jthread> threads_;
  std::function<void()> on_suspended_;
  size_t unanswered_probe_count_ = 0;
  absl::flat_hash_map<PortId, Port> ports_;
  uint64_t last_barrier_ = 0;
  BarrierParticipant* barrier_participant_ = nullptr;
  uint64_t tun_overflow_count_ = 0;
  // Reported by a device before the switch knew its port's tenant, as at a start.
  absl::flat_hash_map<PortId, uint64_t> early_overflow_counts_;
  Instant last_balance_time_ = BootClock::now();
  uint64_t queue_move_count_ = 0;
  Instant maintenance_time_{};
  size_t maintenance_count_ = 0;
  Instant cleanup_time_{};
};

}  // namespace epochwall::vswitch

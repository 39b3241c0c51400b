// The real switch core as a simulated process, with its files in memory.
#pragma once

#include "control_nodes.h"
#include "proto/handover.pb.h"
#include "switch/conntrack/prepared_index.h"
#include "switch/core/switch_core.h"
#include "switch/pipeline/flow_log_queue.h"
#include "tunnel_tap.h"

namespace epochwall::simulator {

class SwitchNode;

struct VmFrame {
  Endpoint source;
  packet::Bytes bytes;
};

// Where a switch's packets go.
class Wire {
 public:
  virtual ~Wire() = default;

  virtual void ObserveInput(SwitchNode& node, packet::ByteSpan bytes, bool is_from_vm) = 0;
  virtual void SendToPeer(SwitchNode& source, Endpoint peer, const packet::Bytes& datagram) = 0;
  virtual void DeliverToVm(SwitchNode& source, packet::ByteSpan frame) = 0;
  // The same for a worker that pauses first. The result sends.
  virtual Action DeferSend(SwitchNode& source, Endpoint peer, const packet::Bytes& datagram) = 0;
  virtual Action DeferDelivery(SwitchNode& source, packet::ByteSpan frame) = 0;
};

class SwitchNode final : public Node,
                         private datapath::Output,
                         private vswitch::CacheFile,
                         private vswitch::Environment {
 public:
  // Every VM has this address, the hardest case for isolation.
  static constexpr Endpoint kVmAddress{0x7f000001, 9000};

  struct Step {
    uint64_t number = 0;
    RealTime time{};
  };

  SwitchNode(Deployment& deployment, size_t index, bool is_gateway = false);

  TunnelTap& tunnel_tap() const { return tunnel_tap_; }
  void Attach(Wire& wire) { wire_ = &wire; }
  // Called at the end of each step: when the process queues a packet for a VM, and before its packets leave.
  void SetStepObserver(Action observe) { observe_step_ = std::move(observe); }
  // The device outlives the process.
  void AttachEthernetDevice(PortId port);
  // At a gateway, the frame is from the outside.
  void ReceiveFromVm(VmFrame frame, size_t copy_count);
  // Call inside Execute.
  // `min_arrival_time` is by this node's clock.
  void ReceiveFromPeer(Endpoint source, packet::ByteSpan datagram, std::optional<Instant> min_arrival_time = {});
  // Pauses the process between its next delivery gate and the send.
  void PauseBeforeNextDelivery(std::function<Duration()> start_pause) { start_pause_ = std::move(start_pause); }

  // As `node restart`. The successor reads the table now, and takes over after `request_delay`, or once no worker or
  // cache write is pending. That is no outage, so it excuses nothing.
  void StartHandover(Duration request_delay);
  size_t handover_count() const { return handover_count_; }

  // Leases keep arriving, but an update that is built in the background is not applied.
  void StallPolicyBuilds(Duration duration);

  // The next three require a killed process. An old or missing token in state_dir destroys the table.
  void WipeTable() {
    table_bytes_.clear();
    wiped_at_ = world().now();
  }
  void RestoreOldPolicyCache() { ReplacePolicyCache(old_policy_cache_); }
  void TruncatePolicyCache(double kept_fraction);
  void SaveOldPolicyCache() { old_policy_cache_ = policy_cache_; }

  // One for each process so far, by its start time.
  const auto& flow_log_queues() const { return flow_log_queues_; }

  // The last time that the table was wiped, or the policy cache lost an update which a process had applied.
  RealTime GetStateLossTime() const { return std::max(wiped_at_, policy_lost_at_); }
  RealTime started_at() const { return started_at_; }
  RealTime wiped_at() const { return wiped_at_; }
  const datapath::Datapath& GetDatapath() const { return core_->datapath(); }
  uint64_t step_number() const { return step_number_; }
  // The number of the last step that may have handled a datagram from a peer.
  uint64_t last_tunnel_step() const { return last_tunnel_step_; }
  // During Wire::DeliverToVm: the step that queued the packet.
  const Step& delivered_step() const { return delivered_step_; }
  size_t index() const { return index_; }
  bool is_gateway() const { return is_gateway_; }
  std::string GetHostId() const { return is_gateway_ ? name() : fmt::format("host-{}", index_); }
  Endpoint GetTunnelAddress() const { return {static_cast<uint32_t>(0x7f010001 + index_), 6081}; }
  Epoch GetAppliedEpoch() const { return core_ ? core_->store().applied_epoch() : 0; }
  // The last time that any process of this switch heard from a relay.
  RealTime GetRelayContactTime() const;
  replication::LinkEndpoint* GetLinkEndpoint() override { return &*core_; }

 private:
  struct Delivery {
    packet::Bytes frame;
    Instant deadline;
    Step step;
  };

  struct Input {
    Endpoint source;
    packet::Bytes bytes;
    size_t copy_count = 1;
    datapath::CoarseInstant arrival_time = datapath::CoarseInstant::max();
  };

  struct Successor {
    explicit Successor(const vswitch::SwitchCore::Options& core_options)
        : options(core_options), index(options.datapath.seed, options.datapath.GetShardCount()) {}

    vswitch::SwitchCore::Options options;
    conntrack::PreparedIndex index;
    std::unique_ptr<vswitch::CachedPolicy> policy;
    proto::CoreState state;
  };

  vswitch::SwitchCore::Options MakeOptions();
  void ScheduleTakeover(Duration delay, const std::weak_ptr<Successor>& successor);
  // Calls `work` while a paused worker has the shards from `first_index` on.
  void RunWithStalledShards(size_t first_index, const Action& work);
  void HandOver();
  void CreateProcess() override;
  void DestroyProcess() override;
  Instant Poll() override;
  size_t ChooseWorker() const { return step_number_ % worker_count_; }
  void QueueInput(Input input, bool is_from_vm);
  void ProcessInputs(bool is_from_vm, size_t worker_index);
  void PauseWorker();
  void EndStep();
  void FlushDeliveries();
  void TraceDrops();
  void ReplacePolicyCache(std::string contents);

  uint8_t* ReserveTunnel(TenantId tenant, Endpoint peer, size_t size, uint32_t flow_hash) override;
  uint8_t* ReserveVm(TenantId tenant, Endpoint udp_address, size_t size, uint32_t flow_hash,
                     lease::Lease lease) override;
  std::string Read() override { return policy_cache_; }
  bool WriteAt(size_t offset, std::string_view bytes) override;
  bool Replace(std::string_view contents) override;
  WallTime GetWallTime() override { return ReadWallClock(); }
  void RunInBackground(vswitch::BackgroundQueue queue, std::function<void()> work,
                       std::function<void(Instant now)> finish) override;

  Deployment& deployment_;
  size_t index_;
  bool is_gateway_;
  mutable TunnelTap tunnel_tap_{kClusterId, GetTunnelAddress()};
  size_t worker_count_ = 1;
  Wire* wire_ = nullptr;
  Action observe_step_;
  uint64_t step_number_ = 0;
  uint64_t last_tunnel_step_ = 0;
  bool has_tunnel_input_ = false;  // Since the last Poll.
  Step delivered_step_;
  packet::Bytes table_bytes_;  // Current only while the process is down.
  std::set<PortId> ethernet_ports_;
  std::string policy_cache_;
  std::string old_policy_cache_;
  RealTime started_at_{};
  RealTime wiped_at_{};
  RealTime policy_lost_at_{};
  RealTime earlier_contact_time_ = RealTime::min();
  std::function<Duration()> start_pause_;
  uint64_t traced_drop_sequence_ = 0;
  std::multimap<RealTime, std::shared_ptr<datapath::FlowLogQueue>> flow_log_queues_;

  std::optional<conntrack::MemoryStorage> storage_;
  std::optional<Transport> transport_;
  std::optional<vswitch::SwitchCore> core_;
  std::map<vswitch::BackgroundQueue, RealTime> queue_end_times_;
  size_t pending_task_count_ = 0;
  size_t paused_worker_count_ = 0;
  std::shared_ptr<Successor> successor_;
  bool is_handing_over_ = false;
  size_t handover_count_ = 0;
  std::vector<std::pair<Endpoint, packet::Bytes>> datagrams_;
  std::vector<Delivery> deliveries_;
  std::array<std::vector<Input>, 2> inputs_;  // By is_from_vm.
};

}  // namespace epochwall::simulator

#include "switch_node.h"

#include "guest_link.h"
#include "history.h"

namespace epochwall::simulator {
namespace {

constexpr Duration kMaxWorkerPause = 3s;
constexpr uint32_t kMaxEntryCount = 1024;
constexpr size_t kMaxWorkerCount = 3;

}  // namespace

SwitchNode::SwitchNode(Deployment& deployment, size_t index, bool is_gateway)
    : Node(deployment.network.world(), {fmt::format("{}-{}", is_gateway ? "gateway" : "switch", index), "switch"}),
      deployment_(deployment),
      index_(index),
      is_gateway_(is_gateway) {}

vswitch::SwitchCore::Options SwitchNode::MakeOptions() {
  vswitch::SwitchCore::Options options{.datapath = {.cluster_id = kClusterId,
                                                    .host_id = GetHostId(),
                                                    .tunnel_address = GetTunnelAddress(),
                                                    .keys = {TunnelTap::kKey},
                                                    .seed = world().random().DrawNumber(),
                                                    .max_entries = kMaxEntryCount},
                                       .relays = deployment_.relays,
                                       .leaves = deployment_.leaves};
  options.datapath.is_gateway = is_gateway_;
  if (world().profile().has_flow_logs) options.datapath.flow_log_queue = std::make_shared<datapath::FlowLogQueue>();
  options.datapath.stall_timeout = 1us;  // Of real time, in which no other thread runs.
  // A restart may change the number of shards.
  options.datapath.worker_count = 1 + world().random().DrawNumber() % kMaxWorkerCount;
  if (deployment_.has_small_limits) {
    options.max_inline_update_size = 0;
    options.min_preload_item_count = options.min_lag_bytes = 1;
    options.datapath.min_deferring_port_count = 1;
  }
  return options;
}

void SwitchNode::CreateProcess() {
  const std::shared_ptr<Successor> successor = std::move(successor_);
  vswitch::SwitchCore::Options options = successor ? successor->options : MakeOptions();
  if (successor) options.datapath.prepared_index = &successor->index;
  if (options.datapath.flow_log_queue) flow_log_queues_.emplace(world().now(), options.datapath.flow_log_queue);
  worker_count_ = options.datapath.worker_count;
  storage_.emplace(datapath::Datapath::GetMaxStorageSize(kMaxEntryCount, /*partition_count=*/0), table_bytes_);
  transport_.emplace(deployment_.network, *this, deployment_.listeners);
  core_.emplace(ReadClock(), options, vswitch::SwitchCore::Dependencies{*storage_, *this, *this, *transport_, *this},
                successor ? std::move(successor->policy) : nullptr);
  for (const PortId port : ethernet_ports_) core_->datapath().SetEthernetDevice(port, /*is_attached=*/true);
  traced_drop_sequence_ = 0;
  if (successor) return core_->ImportState(ReadClock(), ReadClock(), successor->state);
  started_at_ = world().now();
}

void SwitchNode::DestroyProcess() {
  table_bytes_.assign(storage_->GetBytes().begin(), storage_->GetBytes().end());
  if (std::exchange(pending_task_count_, 0) > 0 && !is_handing_over_) policy_lost_at_ = world().now();
  // Queued preloads end with their process. An injected stall of the policy queue continues.
  queue_end_times_.erase(vswitch::BackgroundQueue::kPreload);
  queue_end_times_.erase(vswitch::BackgroundQueue::kLag);
  earlier_contact_time_ = GetRelayContactTime();
  core_.reset();
  transport_.reset();
  storage_.reset();
  paused_worker_count_ = 0;
  if (is_handing_over_) return;
  successor_.reset();
  datagrams_.clear();
  deliveries_.clear();
  inputs_ = {};
}

void SwitchNode::StallPolicyBuilds(Duration duration) {
  world().Trace("{} stalls policy builds for {:.3f} s", name(), ToSeconds(duration));
  RealTime& end_time = queue_end_times_[vswitch::BackgroundQueue::kPolicy];
  end_time = std::max(end_time, world().now() + duration);
}

void SwitchNode::TruncatePolicyCache(double kept_fraction) {
  ReplacePolicyCache(policy_cache_.substr(0, static_cast<size_t>(kept_fraction * policy_cache_.size())));
}

void SwitchNode::ReplacePolicyCache(std::string contents) {
  policy_cache_ = std::move(contents);
  policy_lost_at_ = world().now();
}

RealTime SwitchNode::GetRelayContactTime() const {
  return transport_ ? std::max(earlier_contact_time_, transport_->received_at()) : earlier_contact_time_;
}

void SwitchNode::AttachEthernetDevice(PortId port) {
  ethernet_ports_.insert(port);
  if (core_) core_->datapath().SetEthernetDevice(port, /*is_attached=*/true);
}

void SwitchNode::ReceiveFromVm(VmFrame frame, size_t copy_count) {
  Execute([this, frame = std::move(frame), copy_count, arrival_time = ReadClock()] {
    QueueInput(
        {frame.source, frame.bytes, copy_count, std::chrono::floor<datapath::CoarseInstant::duration>(arrival_time)},
        /*is_from_vm=*/true);
  });
}

void SwitchNode::ReceiveFromPeer(Endpoint source, packet::ByteSpan datagram, std::optional<Instant> min_arrival_time) {
  const auto time = std::chrono::floor<datapath::CoarseInstant::duration>(min_arrival_time.value_or(ReadClock()));
  QueueInput({source, {datagram.begin(), datagram.end()}, 1, time}, /*is_from_vm=*/false);
}

void SwitchNode::QueueInput(Input input, bool is_from_vm) {
  inputs_[is_from_vm].push_back(std::move(input));
  const Duration max_delay = world().profile().max_batch_delay;
  if (max_delay == Duration()) return ProcessInputs(is_from_vm, ChooseWorker());
  if (inputs_[is_from_vm].size() > 1) return;
  world().ScheduleAfter(world().random().DrawDuration(0s, max_delay), [this, process = incarnation(), is_from_vm] {
    Execute(process, [this, is_from_vm] { ProcessInputs(is_from_vm, ChooseWorker()); });
  });
}

void SwitchNode::ProcessInputs(bool is_from_vm, size_t worker_index) {
  std::vector<Input> inputs = std::exchange(inputs_[is_from_vm], {});
  std::vector<datapath::Datagram> batch;
  for (Input& input : inputs) {
    wire_->ObserveInput(*this, is_from_vm ? input.bytes : tunnel_tap_.ReceiveDatagram(input.source, input.bytes),
                        is_from_vm);
    batch.insert(batch.end(), input.copy_count,
                 {.source = input.source, .bytes = input.bytes, .min_arrival_time = input.arrival_time});
  }
  if (is_from_vm) return core_->ProcessVmFrames(ReadClock(), batch, worker_index);
  has_tunnel_input_ = true;
  core_->ProcessTunnelDatagrams(ReadClock(), batch, worker_index);
}

// A worker sends without a lock, so the tables and the policy go on changing meanwhile.
void SwitchNode::PauseWorker() {
  Random& random = world().random();
  const Duration pause = random.DrawDuration(0s, random.DrawChance(0.5) ? 100ms : kMaxWorkerPause);
  world().Trace("a worker of {} pauses for {:.3f} s", name(), ToSeconds(pause));
  ++paused_worker_count_;
  const auto schedule_send = [&](const Action& send, Instant deadline) {
    world().ScheduleAfter(pause, [this, process = incarnation(), send, deadline] {
      Execute(process, [this, send, deadline] {
        if (ReadClock() < deadline) send();
      });
    });
  };
  for (const auto& [peer, datagram] : std::exchange(datagrams_, {})) {
    schedule_send(wire_->DeferSend(*this, peer, datagram), Instant::max());
  }
  for (const Delivery& delivery : std::exchange(deliveries_, {})) {
    delivered_step_ = delivery.step;
    if (ReadClock() < delivery.deadline) schedule_send(wire_->DeferDelivery(*this, delivery.frame), delivery.deadline);
  }
  world().ScheduleAfter(pause, [this, process = incarnation()] {
    if (incarnation() == process) --paused_worker_count_;
  });
}

Instant SwitchNode::Poll() {
  const Instant deadline = core_->Poll(ReadClock());
  std::erase_if(deliveries_, [](const Delivery& delivery) { return IsAddressProbe(delivery.frame); });
  EndStep();
  has_tunnel_input_ = false;
  if (world().is_tracing()) TraceDrops();
  const double pause_probability = world().profile().worker_pause_probability;
  if (pause_probability > 0 && worker_count_ > 1 && (!datagrams_.empty() || !deliveries_.empty()) &&
      world().random().DrawChance(pause_probability)) {
    PauseWorker();
  }
  for (const auto& [peer, datagram] : std::exchange(datagrams_, {})) wire_->SendToPeer(*this, peer, datagram);
  if (start_pause_ && !deliveries_.empty()) {
    Pause(std::exchange(start_pause_, nullptr)());
  } else {
    FlushDeliveries();
  }
  return deadline;
}

void SwitchNode::EndStep() {
  ++step_number_;
  if (has_tunnel_input_) last_tunnel_step_ = step_number_;
  observe_step_();
}

// Stands for the daemon's timer, which voids a batch at its deadline.
void SwitchNode::FlushDeliveries() {
  for (const Delivery& delivery : std::exchange(deliveries_, {})) {
    delivered_step_ = delivery.step;
    if (ReadClock() < delivery.deadline) wire_->DeliverToVm(*this, delivery.frame);
  }
}

void SwitchNode::TraceDrops() {
  for (const datapath::DropSample& drop : core_->datapath().ListDrops({}, traced_drop_sequence_)) {
    traced_drop_sequence_ = drop.sequence;
    const packet::Tuple tuple = drop.tuple.value_or(packet::Tuple());
    world().Trace("{} drops port {} to port {}, protocol {} {}:{}->{}:{}, as {} at applied epoch {}", name(),
                  ToNumber(drop.source_port), ToNumber(drop.destination_port), tuple.protocol,
                  History::GetAddressIndex(tuple.source), tuple.ports.src_port,
                  History::GetAddressIndex(tuple.destination), tuple.ports.dst_port, GetDropReasonName(drop.reason),
                  GetAppliedEpoch());
  }
}

uint8_t* SwitchNode::ReserveTunnel(TenantId /*tenant*/, Endpoint peer, size_t size, uint32_t /*flow_hash*/) {
  return datagrams_.emplace_back(peer, packet::Bytes(size)).second.data();
}

uint8_t* SwitchNode::ReserveVm(TenantId /*tenant*/, Endpoint /*udp_address*/, size_t size, uint32_t /*flow_hash*/,
                               lease::Lease lease) {
  EndStep();
  return deliveries_.emplace_back(Delivery{packet::Bytes(size), lease.expiry, {step_number_, world().now()}})
      .frame.data();
}

bool SwitchNode::WriteAt(size_t offset, std::string_view bytes) {
  policy_cache_.resize(std::max(policy_cache_.size(), offset));
  policy_cache_.replace(offset, bytes.size(), bytes);
  return true;
}

bool SwitchNode::Replace(std::string_view contents) {
  policy_cache_ = contents;
  return true;
}

void SwitchNode::RunInBackground(vswitch::BackgroundQueue queue, std::function<void()> work,
                                 std::function<void(Instant now)> finish) {
  ++pending_task_count_;
  RealTime& end_time = queue_end_times_[queue];
  const bool is_group_preload = queue == vswitch::BackgroundQueue::kPreload &&
                                !core_->store().ListPartialGroups().empty() &&
                                core_->store().GetPortCount() == kTenantCount * kSlotCount;
  const Duration max_time = is_group_preload ? world().profile().max_group_preload_time : 10ms;
  end_time = std::max(end_time, world().now()) + world().random().DrawDuration(10us, max_time);
  world().ScheduleAt(end_time, [this, process = incarnation(), work = std::move(work), finish = std::move(finish)] {
    Execute(process, [this, work, finish] {
      --pending_task_count_;
      work();
      if (finish) finish(ReadClock());
    });
  });
}

}  // namespace epochwall::simulator

#include "switch_node.h"

namespace epochwall::simulator {
namespace {

constexpr uint32_t kMaxEntryCount = 1024;

}  // namespace

SwitchNode::SwitchNode(Deployment& deployment, size_t index)
    : Node(deployment.network.world(), {fmt::format("switch-{}", index), "switch"}),
      deployment_(deployment),
      index_(index) {}

void SwitchNode::CreateProcess() {
  vswitch::SwitchCore::Options options{.datapath = {.cluster_id = kClusterId,
                                                    .host_id = GetHostId(),
                                                    .tunnel_address = GetTunnelAddress(),
                                                    .keys = {kTunnelKey},
                                                    .seed = world().random().DrawNumber(),
                                                    .max_entries = kMaxEntryCount},
                                       .relays = deployment_.relays};
  if (world().profile().varies_backup_count && world().seed() % 4 == 0) options.datapath.large_fleet_host_count = 0;
  if (deployment_.has_small_limits) {
    options.max_inline_update_size = 0;
    options.min_preload_item_count = 1;
  }
  storage_.emplace(datapath::Datapath::GetMaxStorageSize(kMaxEntryCount), files_.state);
  transport_.emplace(deployment_.network, *this, deployment_.listeners);
  core_.emplace(ReadClock(), options, vswitch::SwitchCore::Dependencies{*storage_, *this, *this, *transport_, *this});
  traced_drop_sequence_ = 0;
  entry_tracer_.Reset();
}

void SwitchNode::DestroyProcess() {
  files_.state.assign(storage_->GetBytes().begin(), storage_->GetBytes().end());
  earlier_contact_time_ = GetRelayContactTime();
  core_.reset();
  transport_.reset();
  storage_.reset();
  datagrams_.clear();
  deliveries_.clear();
}

void SwitchNode::StallPolicyBuilds(Duration duration) {
  world().Trace("{} stalls policy builds for {:.3f} s", name(), ToSeconds(duration));
  RealTime& end_time = queue_end_times_[vswitch::BackgroundQueue::kPolicy];
  end_time = std::max(end_time, world().now() + duration);
}

void SwitchNode::SaveOldFiles() {
  old_files_ = files_;
  old_files_time_ = world().now();
  if (storage_) old_files_.state.assign(storage_->GetBytes().begin(), storage_->GetBytes().end());
}

RealTime SwitchNode::GetApplyTime(Epoch epoch) const {
  const auto found = apply_times_.lower_bound(epoch);
  return found != apply_times_.end() ? found->second : RealTime{};
}

RealTime SwitchNode::GetRelayContactTime() const {
  return transport_ ? std::max(earlier_contact_time_, transport_->received_at()) : earlier_contact_time_;
}

void SwitchNode::ReceiveFromVm(packet::Bytes frame) {
  Execute([this, frame = std::move(frame)] {
    const datapath::Datagram datagram{kVmAddress, frame};
    core_->ProcessVmFrames(ReadClock(), {&datagram, 1});
  });
}

void SwitchNode::ReceiveFromPeer(Endpoint source, packet::ByteSpan datagram) {
  const datapath::Datagram input{source, datagram};
  core_->ProcessTunnelDatagrams(ReadClock(), {&input, 1});
}

Instant SwitchNode::Poll() {
  const Instant deadline = core_->Poll(ReadClock());
  if (GetAppliedEpoch() > apply_times_.rbegin()->first) apply_times_[GetAppliedEpoch()] = world().now();
  if (world().is_tracing()) {
    TraceDrops();
    entry_tracer_.TraceChanges(world(), name(), core_->datapath().GetTable());
  }
  for (const auto& [peer, datagram] : std::exchange(datagrams_, {})) wire_->SendToPeer(*this, peer, datagram);
  if (start_pause_ && !deliveries_.empty()) {
    Pause(std::exchange(start_pause_, nullptr)());
  } else {
    FlushDeliveries();
  }
  return deadline;
}

// Stands for the daemon's timer, which voids a batch at its deadline.
void SwitchNode::FlushDeliveries() {
  for (const Delivery& delivery : std::exchange(deliveries_, {})) {
    if (ReadClock() < delivery.deadline) wire_->DeliverToVm(*this, delivery.frame);
  }
}

void SwitchNode::TraceDrops() {
  for (const datapath::DropSample& drop : core_->datapath().ListDrops({}, traced_drop_sequence_)) {
    traced_drop_sequence_ = drop.sequence;
    world().Trace("{} drops {}:{}->{}:{}: {} (applied epoch {})", name(), ToNumber(drop.source_port),
                  drop.tuple ? drop.tuple->ports.src_port : 0, ToNumber(drop.destination_port),
                  drop.tuple ? drop.tuple->ports.dst_port : 0, GetDropReasonName(drop.reason), GetAppliedEpoch());
  }
}

uint8_t* SwitchNode::ReserveTunnel(Endpoint peer, size_t size, uint32_t /*flow_hash*/) {
  return datagrams_.emplace_back(peer, packet::Bytes(size)).second.data();
}

uint8_t* SwitchNode::ReserveVm(Endpoint /*udp_address*/, size_t size, uint32_t /*flow_hash*/, Instant deadline) {
  return deliveries_.emplace_back(Delivery{packet::Bytes(size), deadline}).frame.data();
}

bool SwitchNode::WriteAt(size_t offset, std::string_view bytes) {
  files_.cache.resize(std::max(files_.cache.size(), offset));
  files_.cache.replace(offset, bytes.size(), bytes);
  return true;
}

bool SwitchNode::Replace(std::string_view contents) {
  files_.cache = contents;
  return true;
}

void SwitchNode::RunInBackground(vswitch::BackgroundQueue queue, std::function<void()> work,
                                 std::function<void(Instant now)> finish) {
  RealTime& end_time = queue_end_times_[queue];
  end_time = std::max(end_time, world().now()) + world().random().DrawDuration(10us, 10ms);
  world().ScheduleAt(end_time, [this, process = incarnation(), work = std::move(work), finish = std::move(finish)] {
    Execute(process, [this, work, finish] {
      work();
      if (finish) finish(ReadClock());
    });
  });
}

}  // namespace epochwall::simulator

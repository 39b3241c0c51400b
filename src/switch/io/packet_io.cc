#include "switch/io/packet_io.h"

#include "common/logging.h"
#include "switch/packet/tunnel.h"

namespace epochwall::vswitch {
namespace {

using datapath::DeviceState;
using datapath::DropReason;
using Link = PacketSource::Link;

constexpr size_t kMinReceiveBufferSize = 4 << 20;
constexpr Duration kDefaultCoalescingInterval = 200us;
constexpr Duration kMaintenanceInterval = 1s;
constexpr Duration kCleanupInterval = 60s;

constexpr LinkLayout kVmLinkLayout{.key_offset = packet::kVmLinkHeaderSize - kPortKeySize};
constexpr LinkLayout kTunnelLayout{
    .key_offset = packet::kVniOffset, .has_peer_messages = true, .key_size = kVniKeySize};

Duration GetCoalescingInterval(const PacketIo::Options& options, size_t worker_count) {
  if (options.busy_poll_time > 0us) return 0us;
  return options.coalescing_interval.value_or(worker_count == 1 ? kDefaultCoalescingInterval : 0us);
}

}  // namespace

PacketIo::PacketIo(EventLoop& loop, const Options& options, const std::vector<PacketProcessor*>& processors,
                   const proto::SwitchSockets& sockets, LocalMessage* message)
    : loop_(loop),
      processors_(processors),
      vm_link_(OpenLink(Link::kVmLink, options.vm_link_address, sockets.vm_link(), message)),
      tunnel_(OpenLink(Link::kTunnel, options.tunnel_address, sockets.tunnel(), message)),
      tun_ports_(MakeTunHandlers()),
      // Several source ports would divide a single worker's GSO batches. Lanes have divided them already.
      source_sockets_(options.tunnel_address.address, /*separates_flow_classes=*/processors.size() > 1),
      lanes_(MakeLaneScheduler()),
      shared_{vm_link_,
              tunnel_,
              tun_ports_,
              source_sockets_,
              SendOrder(processors.size()),
              lanes_.get(),
              GetCoalescingInterval(options, processors.size()),
              options.busy_poll_time.value_or(0us),
              processors.size() > 1 && !options.busy_poll_time},
      thread_loops_(processors.size() - 1) {
  for (size_t index = 0; index < processors.size(); ++index)
    workers_.push_back(std::make_unique<IoWorker>(GetLoop(index), index, shared_, *processors[index]));
  first_worker_ = workers_.front().get();
  for (const Link link : {Link::kTunnel, Link::kVmLink}) workers_[GetReaderIndex(link)]->StartReading(link);
  for (size_t index = workers_.size(); index-- > 0;) {
    // Every received byte passes the tunnel's reader, which has no time to spare once there are many workers.
    if (workers_.size() <= 4 || index != GetReaderIndex(Link::kTunnel))
      tun_ports_.AddReader(workers_[index]->tun_reader());
  }
  loop.Post([this] { StartThreads(); });
  const size_t size = GetReceiveBufferSize(tunnel_.GetSocket(kSharedQueueIndex));
  if (size < kMinReceiveBufferSize) {
    spdlog::warn("net.core.rmem_max is {}, so bursts will lose packets; expected at least {}", size,
                 kMinReceiveBufferSize);
  }
}

// From three workers on, no socket waits for the edits and queries of worker 0.
size_t PacketIo::GetReaderIndex(Link link) const { return (link == Link::kVmLink ? 1 : 2) % processors_.size(); }

SocketGroup PacketIo::OpenLink(Link link, Endpoint address, const SocketGroup::QueueList& queues,
                               LocalMessage* message) {
  const auto on_overflow = [this, link, first_thread = std::this_thread::get_id()](TenantId tenant,
                                                                                   uint64_t packet_count) {
    const size_t worker_index = std::this_thread::get_id() == first_thread ? 0 : GetReaderIndex(link);
    processors_[worker_index]->RecordIoDrop({.reason = DropReason::kReceiveOverflow,
                                             .tenant = tenant,
                                             .packet_count = packet_count,
                                             .is_tunnel = link == Link::kTunnel});
  };
  const LinkLayout layout = link == Link::kTunnel ? kTunnelLayout : kVmLinkLayout;
  const UdpReceiver::Buffers buffers = GetReaderIndex(link) == 0 ? receive_buffers_ : UdpReceiver::AllocateBuffers();
  if (message != nullptr) return {queues, *message, layout, buffers, on_overflow};
  return {address, layout, buffers, on_overflow};
}

std::unique_ptr<LaneScheduler> PacketIo::MakeLaneScheduler() {
  if (processors_.size() == 1) return nullptr;
  std::vector<size_t> wake_order;  // Worker 0 and the readers are last.
  for (size_t count = 1; count <= processors_.size(); ++count)
    wake_order.push_back((GetReaderIndex(Link::kTunnel) + count) % processors_.size());
  return std::make_unique<LaneScheduler>(std::move(wake_order), [this](size_t index) {
    GetLoop(index).Post([worker = workers_[index].get()] { worker->HandleWakeup(); });
  });
}

void PacketIo::StartThreads() {
  tun_ports_.slow_writers().SetProcessor(processors_.front());
  tun_ports_.slow_writers().ResumeWrites();
  for (size_t index = threads_.size() + 1; index < workers_.size(); ++index) {
    threads_.emplace_back([this, index] {
      pthread_setname_np(pthread_self(), fmt::format("worker-{}", index).c_str());
      workers_[index]->vm_output().MoveToCurrentThread();
      GetLoop(index).Run();
    });
  }
}

void PacketIo::StopThreads() {
  tun_ports_.slow_writers().SetProcessor(nullptr);
  for (size_t index = 0; index < threads_.size(); ++index) thread_loops_[index].Stop();
  threads_.clear();
}

TunPorts::Handlers PacketIo::MakeTunHandlers() {
  const auto on_overflow = [this](PortId port, uint64_t message_count) {
    const auto found = ports_.find(port);
    if (found == ports_.end()) {
      early_overflow_counts_[port] += message_count;
      return;
    }
    tun_overflow_count_ += message_count;
    processors_.front()->RecordIoDrop({.reason = DropReason::kReceiveOverflow,
                                       .tenant = found->second.tenant,
                                       .packet_count = message_count,
                                       .source_port = port});
  };
  const auto on_attach = [this](PortId port) {
    const auto found = ports_.find(port);
    if (found == ports_.end()) return;
    found->second.was_attached = true;
    tun_ports_.SetTenant(port, found->second.tenant);
  };
  return {on_overflow, on_attach};
}

uint8_t* PacketIo::ReserveTunnel(TenantId tenant, Endpoint peer, size_t size, uint32_t flow_hash) {
  return first_worker_->ReserveTunnel(tenant, peer, size, flow_hash);
}

uint8_t* PacketIo::ReserveVm(TenantId tenant, Endpoint udp_address, size_t size, uint32_t flow_hash,
                             lease::Lease lease) {
  return first_worker_->ReserveVm(tenant, udp_address, size, flow_hash, lease);
}

datapath::Output& PacketIo::GetWorkerOutput(size_t worker_index) {
  return worker_index == 0 ? static_cast<Output&>(*this) : *workers_[worker_index];
}

void PacketIo::AddPort(TenantId tenant, NetworkId network, PortId port) {
  RemovePort(port);
  ports_[port] = {tenant, network, tun_ports_.IsUp(port)};
  tun_ports_.SetTenant(port, tenant);
  tun_ports_.SetLocal(port, /*is_local=*/true);
  vm_link_.AddKey(ToNumber(port), tenant);
  tunnel_.AddKey(packet::GetVni(tenant), tenant);
  tunnel_.AddKey(packet::GetPreviousVni(network), tenant);
}

void PacketIo::RemovePort(PortId port) {
  const auto removed = ports_.extract(port);
  if (!removed) return;
  tun_ports_.SetLocal(port, /*is_local=*/false);
  vm_link_.RemoveKey(ToNumber(port));
  tunnel_.RemoveKey(packet::GetVni(removed.mapped().tenant));
  tunnel_.RemoveKey(packet::GetPreviousVni(removed.mapped().network));
}

DeviceState PacketIo::GetDeviceState(PortId port, Endpoint udp_address) {
  if (!ports_.contains(port)) return DeviceState::kAbsent;  // The datapath does not serve it yet.
  if (udp_address != Endpoint{}) {
    return first_worker_->vm_output().listeners().HasBoundSocket(udp_address) ? DeviceState::kPresent
                                                                              : DeviceState::kUnknown;
  }
  if (tun_ports_.IsUp(port)) return DeviceState::kPresent;
  return ports_.at(port).was_attached ? DeviceState::kLost : DeviceState::kAbsent;
}

uint64_t PacketIo::StartDeliveryBarrier() {
  return StartTenantBarrier([](TenantId) { return true; });
}

uint64_t PacketIo::StartTenantBarrier(absl::FunctionRef<bool(TenantId)> is_affected) {
  tun_ports_.slow_writers().StartBarrier(++last_barrier_, is_affected);
  for (const auto& worker : workers_) worker->vm_output().StartBarrier(last_barrier_);
  return last_barrier_;
}

bool PacketIo::HasPassedBarrier(uint64_t barrier) const {
  return std::ranges::all_of(workers_,
                             [&](const auto& worker) { return worker->vm_output().HasPassedBarrier(barrier); });
}

void PacketIo::Flush() {
  const Instant now = first_worker_->Flush();
  for (SocketGroup* link : {&tunnel_, &vm_link_}) link->UpdateSteering();
  if (now >= maintenance_time_) Maintain(now);
}

void PacketIo::Drain() {
  StopThreads();
  for (const auto& worker : workers_) {
    worker->vm_output().MoveToCurrentThread();
    worker->Drain();
  }
  Flush();
  first_worker_->Drain();
  tun_ports_.slow_writers().SuspendWrites();
  loop_.Post([this] { StartThreads(); });
}

void PacketIo::ExportSockets(proto::SwitchSockets& sockets, DescriptorList& descriptors) const {
  vm_link_.ExportQueues(*sockets.mutable_vm_link(), descriptors);
  tunnel_.ExportQueues(*sockets.mutable_tunnel(), descriptors);
}

bool PacketIo::TakeExportChange() {
  const bool has_vm_link_changed = vm_link_.TakeExportChange();
  return tunnel_.TakeExportChange() || has_vm_link_changed;
}

PacketIo::LinkCounters PacketIo::GetVmLinkCounters() const {
  LinkCounters total{{}, vm_link_.overflow_count(), vm_link_.GetIsolatedTenantCount()};
  for (const auto& worker : workers_) total.sent.Add(worker->vm_output().udp_counters());
  return total;
}

PacketIo::LinkCounters PacketIo::GetTunnelCounters() const {
  LinkCounters total{{}, tunnel_.overflow_count(), tunnel_.GetIsolatedTenantCount()};
  for (const auto& worker : workers_) total.sent.Add(worker->tunnel_output().counters());
  return total;
}

PacketIo::LinkCounters PacketIo::GetTunCounters() const {
  LinkCounters total{{}, tun_overflow_count_};
  for (const auto& worker : workers_) {
    total.sent.Add(worker->vm_output().tun_counters());
    total.receive_drop_count += worker->tun_reader().malformed_message_count();
  }
  return total;
}

uint64_t PacketIo::GetForwardedPacketCount() const {
  uint64_t count = 0;
  for (const auto& worker : workers_) count += worker->tunnel_output().tenant_packet_count();
  return count;
}

std::vector<uint64_t> PacketIo::ListWorkerPacketCounts() const {
  std::vector<uint64_t> counts(workers_.size());
  std::ranges::transform(workers_, counts.begin(), [](const auto& worker) {
    return worker->tunnel_output().counters().packet_count + worker->vm_output().udp_counters().packet_count +
           worker->vm_output().tun_counters().packet_count;
  });
  return counts;
}

void PacketIo::Maintain(Instant now) {
  maintenance_time_ = now + kMaintenanceInterval;
  for (SocketGroup* link : {&tunnel_, &vm_link_}) link->Maintain(now);
  for (const auto& [port, count] : std::exchange(early_overflow_counts_, {})) tun_ports_.ReportOverflow(port, count);
  tun_ports_.slow_writers().ExpireInheritedMessages(now);
  // A switch that has several cores keeps their caches.
  if (workers_.size() == 1) {
    PrefetchList list;
    list.AddVirtualTable(*this);
    first_worker_->ListHotMemory(list);
    loop_.SetWakeupPrefetch(std::move(list));
  }
  if (now < cleanup_time_) return;
  cleanup_time_ = now + kCleanupInterval;
  for (size_t index = 0; index < workers_.size(); ++index)
    GetLoop(index).Post([worker = workers_[index].get()] { worker->FreeIdleResources(); });
  if (lanes_) lanes_->FreeUnusedBatches();
}

}  // namespace epochwall::vswitch

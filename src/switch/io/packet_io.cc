#include "switch/io/packet_io.h"

#include <sys/eventfd.h>

#include "common/logging.h"
#include "switch/packet/tunnel.h"

namespace epochwall::vswitch {
namespace {

using datapath::DeviceState;
using datapath::DropReason;
using Link = PacketSource::Link;

constexpr size_t kMinReceiveBufferSize = 4 << 20;
constexpr Duration kDefaultCoalescingInterval = 200us;
constexpr Duration kBatchingInterval = 300us;
constexpr Duration kMaintenanceInterval = 1s;
constexpr size_t kMaintenancesPerPrefetchList = 5;
constexpr Duration kCleanupInterval = 60s;
constexpr Duration kBalanceInterval = 100ms;
// For workers that have just answered a probe. It doubles with each failure, so that a busy machine succeeds too.
constexpr Duration kMinSuspensionTimeout = 10ms;
constexpr Duration kMaxSuspensionTimeout = 320ms;
constexpr Duration kSuspensionPollInterval = 20us;

Duration GetCoalescingInterval(const PacketIo::Options& options, size_t worker_count) {
  if (options.busy_poll_time > 0us) return 0us;
  return options.coalescing_interval.value_or(worker_count == 1 ? kDefaultCoalescingInterval : 0us);
}

}  // namespace

PacketIo::PacketIo(EventLoop& loop, const Options& options, const std::vector<PacketProcessor*>& processors,
                   const proto::SwitchSockets& sockets, LocalMessage* message)
    : loop_(loop),
      processors_(processors),
      vm_link_(OpenLink(Link::kVmLink, options, sockets.vm_link(), message)),
      tunnel_(OpenLink(Link::kTunnel, options, sockets.tunnel(), message)),
      tun_ports_(MakeTunHandlers()),
      source_sockets_(options.tunnel_address.address),
      thread_loops_(processors.size() - 1) {
  const auto on_flood = [this](uint32_t queue_index, TenantId tenant) {
    loop_.Post([this, queue_index, tenant] {
      vm_link_.HandleFloodReport(queue_index, tenant);
      Flush();
    });
  };
  for (size_t index = 0; index < processors.size(); ++index) {
    const bool forwards = index > 0 || processors.size() == 1;
    const bool polls_adaptively = index > 0 && !options.busy_poll_time;
    const IoWorker::Shared shared{vm_link_.GetSocket(kDefaultQueueIndex),
                                  tunnel_.GetSocket(kDefaultQueueIndex),
                                  tun_ports_,
                                  source_sockets_,
                                  forwards ? GetCoalescingInterval(options, processors.size()) : 0us,
                                  polls_adaptively && !options.coalescing_interval ? kBatchingInterval : 0us,
                                  forwards ? options.busy_poll_time.value_or(0us) : 0us,
                                  polls_adaptively,
                                  has_export_changed_,
                                  on_flood};
    workers_.push_back(std::make_unique<IoWorker>(GetLoop(index), index, shared, *processors[index],
                                                  index == 0 ? [this] { AssignQueues(); } : std::function<void()>()));
    if (forwards) tun_ports_.AddReader(workers_.back()->tun_reader());
  }
  first_worker_ = workers_.front().get();
  WatchWakeups();
  AssignQueues();
  loop.Post([this] { StartThreads(); });
  const size_t size = GetReceiveBufferSize(tunnel_.GetSocket(kDefaultQueueIndex));
  if (size < kMinReceiveBufferSize) {
    spdlog::warn("net.core.rmem_max is {}, so bursts will lose packets; expected at least {}", size,
                 kMinReceiveBufferSize);
  }
}

SocketGroup PacketIo::OpenLink(Link link, const Options& options, const SocketGroup::QueueList& queues,
                               LocalMessage* message) {
  const bool is_tunnel = link == Link::kTunnel;
  const bool reports_arrival_times = is_tunnel && options.is_gateway;
  if (message != nullptr) return {queues, *message, is_tunnel, processors_.size(), reports_arrival_times};
  return {is_tunnel ? options.tunnel_address : options.vm_link_address, is_tunnel, processors_.size(),
          reports_arrival_times};
}

void PacketIo::WatchWakeups() {
  wakeup_event_ = FileDescriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!wakeup_event_.is_open()) ThrowSystemError("eventfd");
  wakeup_watcher_.emplace(loop_, wakeup_event_.get(), [this] {
    eventfd_t count = 0;
    eventfd_read(wakeup_event_.get(), &count);
    is_wakeup_pending_ = false;
    processors_.front()->FinishPass();
  });
}

void PacketIo::WakeControlThread() {
  if (!is_wakeup_pending_.exchange(true)) eventfd_write(wakeup_event_.get(), 1);
}

void PacketIo::AssignQueues() {
  for (const Link link : {Link::kTunnel, Link::kVmLink}) {
    SocketGroup& sockets = link == Link::kTunnel ? tunnel_ : vm_link_;
    if (!sockets.HasNewAssignments() || first_worker_->HasUnprocessedInput()) continue;
    first_worker_->SendReserved();
    std::vector<LinkReader::Assignment> assignments = sockets.TakeAssignments();
    first_worker_->GetReader(link).SetAssignment(assignments.front());
    for (size_t index = 1; index < workers_.size(); ++index) {
      GetLoop(index).Post([worker = workers_[index].get(), link, assignment = std::move(assignments[index])] {
        worker->GetReader(link).SetAssignment(assignment);
        // Workers that sent from one socket would contend for its reference count and its memory account.
        if (link == Link::kVmLink && !assignment.queues.empty())
          worker->vm_output().SetSocket(assignment.queues.front()->socket);
      });
    }
  }
}

void PacketIo::BalanceQueues(Instant now) {
  std::vector<QueueLoad> loads;
  for (SocketGroup* link : {&tunnel_, &vm_link_}) link->TakeLoads(loads);
  tun_ports_.TakeLoads(loads);
  const Duration interval = now - std::exchange(last_balance_time_, now);
  for (const QueueMove& move : PlanQueueMoves(std::move(loads), workers_.size(), interval)) {
    if (move.load.link == Link::kTun) {
      tun_ports_.MoveQueue(move);
      continue;
    }
    SocketGroup& sockets = move.load.link == Link::kTunnel ? tunnel_ : vm_link_;
    sockets.StartMove(move.load.queue_index);
    GetLoop(move.load.reader_index).Post([this, &sockets, move] {
      IoWorker& worker = *workers_[move.load.reader_index];
      worker.GetReader(move.load.link).ReleaseQueue(move.load.queue_index);
      worker.SendReserved();  // So that the next reader overtakes nothing.
      loop_.Post([this, &sockets, move] {
        sockets.FinishMove(move.load.queue_index, move.new_reader_index);
        ++queue_move_count_;
        AssignQueues();
      });
    });
  }
}

void PacketIo::StartThreads() {
  tun_ports_.slow_writers().SetProcessor(processors_.front());
  tun_ports_.slow_writers().ResumeWrites();
  SetThreadStates(ThreadState::kRunning);
  for (size_t index = threads_.size() + 1; index < workers_.size(); ++index)
    threads_.emplace_back([this, index] { RunThread(index); });
}

void PacketIo::RunThread(size_t worker_index) {
  pthread_setname_np(pthread_self(), fmt::format("worker-{}", worker_index).c_str());
  std::atomic<ThreadState>& state = thread_states_[worker_index - 1];
  while (state != ThreadState::kExiting) {
    workers_[worker_index]->vm_output().MoveToCurrentThread();
    GetLoop(worker_index).Run();
    if (ThreadState expected = ThreadState::kSuspending;
        state.compare_exchange_strong(expected, ThreadState::kSuspended))
      state.wait(ThreadState::kSuspended);
  }
}

void PacketIo::SetThreadStates(ThreadState state) {
  for (size_t index = 0; index < thread_states_.size(); ++index) {
    thread_states_[index] = state;
    thread_states_[index].notify_one();
    if (state != ThreadState::kRunning) thread_loops_[index].Stop();
  }
}

bool PacketIo::AreWorkersSuspended() const {
  return std::ranges::all_of(std::span(thread_states_).first(threads_.size()),
                             [](ThreadState state) { return state == ThreadState::kSuspended; });
}

void PacketIo::StopThreads() {
  tun_ports_.slow_writers().SetProcessor(nullptr);
  SetThreadStates(ThreadState::kExiting);
  threads_.clear();
}

void PacketIo::SuspendWorkers(std::function<void()> on_suspended) {
  if (AreWorkersSuspended()) return on_suspended();
  if (!std::exchange(on_suspended_, std::move(on_suspended))) ProbeWorkers(kMinSuspensionTimeout);
}

void PacketIo::ProbeWorkers(Duration suspension_timeout) {
  unanswered_probe_count_ = thread_loops_.size();
  const auto handle_answer = [this, suspension_timeout] {
    if (--unanswered_probe_count_ > 0) return;
    if (TrySuspendThreads(suspension_timeout)) return std::exchange(on_suspended_, nullptr)();
    ProbeWorkers(std::min(2 * suspension_timeout, kMaxSuspensionTimeout));
  };
  for (EventLoop& loop : thread_loops_) loop.Post([this, handle_answer] { loop_.Post(handle_answer); });
}

bool PacketIo::TrySuspendThreads(Duration timeout) {
  SetThreadStates(ThreadState::kSuspending);
  loop_.Post([this] { StartThreads(); });
  for (const Instant deadline = BootClock::now() + timeout; !AreWorkersSuspended();) {
    if (BootClock::now() >= deadline) return false;
    std::this_thread::sleep_for(kSuspensionPollInterval);
  }
  return true;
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

void PacketIo::UpdateReferences(PortId port, const Port& keys,
                                void (SocketGroup::*update)(const SocketGroup::Reference&)) {
  // A gateway has more tenants than queues, and its control thread must not be left with the rest.
  if (port == datapath::kExternalPort) return (tunnel_.*update)({/*owner=*/0, kAnyVni, kAnyVni, keys.tenant});
  const auto update_vni = [&](uint32_t vni) { (tunnel_.*update)({ToNumber(keys.tenant), vni, vni, keys.tenant}); };
  update_vni(packet::GetVni(keys.tenant));
  if (keys.previous_network != NetworkId{}) update_vni(packet::GetPreviousVni(keys.previous_network));
  if (const uint64_t source = GetSourceKey(keys.udp_address))
    (vm_link_.*update)({source, source, ToNumber(port), keys.tenant});
}

void PacketIo::PutPort(PortId port, const datapath::PortQueueKeys& keys) {
  RemovePort(port);
  UpdateReferences(port, ports_[port] = {keys, tun_ports_.IsUp(port)}, &SocketGroup::AddReference);
  tun_ports_.SetTenant(port, keys.tenant);
  tun_ports_.SetLocal(port, /*is_local=*/keys.udp_address == Endpoint{});
}

void PacketIo::RemovePort(PortId port) {
  const auto removed = ports_.extract(port);
  if (!removed) return;
  tun_ports_.SetLocal(port, /*is_local=*/false);
  UpdateReferences(port, removed.mapped(), &SocketGroup::RemoveReference);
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
  if (barrier_participant_ != nullptr) barrier_participant_->StartBarrier(last_barrier_, is_affected);
  return last_barrier_;
}

bool PacketIo::HasPassedBarrier(uint64_t barrier) const {
  if (barrier_participant_ != nullptr && !barrier_participant_->HasPassedBarrier(barrier)) return false;
  return std::ranges::all_of(workers_,
                             [&](const auto& worker) { return worker->vm_output().HasPassedBarrier(barrier); });
}

void PacketIo::Flush() {
  const Instant now = first_worker_->Flush();
  for (SocketGroup* link : {&tunnel_, &vm_link_}) {
    if (link->UpdateSteering(now)) has_export_changed_ = true;
  }
  AssignQueues();
  if (!threads_.empty() && now >= last_balance_time_ + kBalanceInterval) BalanceQueues(now);
  if (now >= maintenance_time_) Maintain(now);
}

void PacketIo::Drain() {
  if (!AreWorkersSuspended()) StopThreads();
  tun_ports_.slow_writers().SetProcessor(nullptr);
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

PacketIo::LinkCounters PacketIo::GetVmLinkCounters() const {
  LinkCounters total{{}, vm_link_.GetOverflowCount(), vm_link_.CountOwnersWithoutQueue()};
  for (const auto& worker : workers_) total.sent.Add(worker->vm_output().udp_counters());
  return total;
}

PacketIo::LinkCounters PacketIo::GetTunnelCounters() const {
  LinkCounters total{{}, tunnel_.GetOverflowCount(), tunnel_.CountOwnersWithoutQueue()};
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
  for (const auto& [port, count] : std::exchange(early_overflow_counts_, {})) tun_ports_.ReportOverflow(port, count);
  tun_ports_.slow_writers().ExpireInheritedMessages(now);
  // A switch that has several cores keeps their caches.
  if (workers_.size() == 1 && maintenance_count_++ % kMaintenancesPerPrefetchList == 0) {
    PrefetchList list;
    list.AddVirtualTable(*this);
    first_worker_->ListHotMemory(list);
    loop_.SetWakeupPrefetch(std::move(list));
  }
  if (now < cleanup_time_) return;
  cleanup_time_ = now + kCleanupInterval;
  for (size_t index = 0; index < workers_.size(); ++index)
    GetLoop(index).Post([worker = workers_[index].get()] { worker->FreeIdleResources(); });
}

}  // namespace epochwall::vswitch

#include "switch/io/packet_io.h"

#include "common/logging.h"
#include "switch/packet/tunnel.h"

namespace epochwall::vswitch {
namespace {

using datapath::DeviceState;
using datapath::DropReason;

// How long a pass may keep edits waiting, besides its sending.
constexpr Duration kMaxPassTime = 500us;
// Packets are judged this long after their pass was scheduled at most, unless they have been deferred too often
// already.
constexpr Duration kMaxPassDelay = 3ms;
constexpr int kMaxDeferralCount = 2;
constexpr size_t kMinReceiveBufferSize = 4 << 20;
// While the shared sockets are polled, any other is too, until it has been empty this often.
constexpr int kMaxEmptyPollCount = 16;
constexpr Duration kMaintenanceInterval = 1s;
constexpr Duration kCleanupInterval = 60s;

constexpr LinkLayout kVmLinkLayout{.key_offset = packet::kVmLinkHeaderSize - sizeof(uint32_t)};
constexpr LinkLayout kTunnelLayout{.key_offset = packet::kNetworkLowBitsOffset, .has_peer_messages = true};

}  // namespace

PacketIo::PacketIo(EventLoop& loop, const Options& options, PacketProcessor& processor,
                   const proto::SwitchSockets& sockets, LocalMessage* message)
    : loop_(loop),
      processor_(processor),
      vm_link_(
          OpenLink(PacketSource::Link::kVmLink, options.vm_link_address, kVmLinkLayout, sockets.vm_link(), message)),
      tunnel_(OpenLink(PacketSource::Link::kTunnel, options.tunnel_address, kTunnelLayout, sockets.tunnel(), message)),
      tun_ports_(loop, MakeTunHandlers()),
      vm_output_(vm_link_.sockets.GetSocket(kSharedQueueIndex), tun_ports_, scheduler_, processor),
      tunnel_output_(tunnel_.sockets.GetSocket(kSharedQueueIndex), scheduler_, processor),
      moderator_(options.busy_poll_time == Duration::zero() ? options.coalescing_interval : Duration::zero()),
      poll_timer_(loop),
      busy_poll_time_(options.busy_poll_time) {
  for (Link* link : ListLinks()) UpdateWatchers(*link);
  const size_t size = GetReceiveBufferSize(tunnel_.sockets.GetSocket(kSharedQueueIndex));
  if (size < kMinReceiveBufferSize) {
    spdlog::warn("net.core.rmem_max is {}, so bursts will lose packets; expected at least {}", size,
                 kMinReceiveBufferSize);
  }
}

PacketIo::Link PacketIo::OpenLink(PacketSource::Link id, Endpoint address, LinkLayout layout,
                                  const SocketGroup::QueueList& queues, LocalMessage* message) {
  const auto on_overflow = [this, id](TenantId tenant, uint64_t packet_count) {
    processor_.RecordIoDrop({.reason = DropReason::kReceiveOverflow,
                             .tenant = tenant,
                             .packet_count = packet_count,
                             .is_tunnel = id == PacketSource::Link::kTunnel});
  };
  return {id, message != nullptr ? SocketGroup(queues, *message, layout, receive_buffers_, on_overflow)
                                 : SocketGroup(address, layout, receive_buffers_, on_overflow)};
}

TunPorts::Handlers PacketIo::MakeTunHandlers() {
  const auto on_readable = [this](PortId port) {
    scheduler_.AddSource(FindTenant(port), {PacketSource::Link::kTun, ToNumber(port)});
    SchedulePass();
  };
  const auto on_drop = [this](PortId port, DropReason reason, uint64_t message_count) {
    if (reason == DropReason::kReceiveOverflow && !ports_.contains(port)) {
      early_overflow_counts_[port] += message_count;
      return;
    }
    tun_drop_count_ += message_count;
    processor_.RecordIoDrop(
        {.reason = reason, .tenant = FindTenant(port), .packet_count = message_count, .source_port = port});
  };
  const auto on_attach = [this](PortId port) {
    if (const auto found = ports_.find(port); found != ports_.end()) found->second.was_attached = true;
  };
  return {on_readable, on_drop, on_attach};
}

uint8_t* PacketIo::ReserveTunnel(TenantId tenant, Endpoint peer, size_t size, uint32_t flow_hash) {
  return tunnel_output_.Reserve(tenant, peer, size, flow_hash);
}

uint8_t* PacketIo::ReserveVm(TenantId tenant, Endpoint udp_address, size_t size, uint32_t flow_hash,
                             lease::Lease lease) {
  return vm_output_.Reserve(tenant, udp_address, size, flow_hash, lease);
}

void PacketIo::AddPort(TenantId tenant, NetworkId network, PortId port) {
  RemovePort(port);
  ports_[port] = {tenant, network, tun_ports_.IsUp(port)};
  vm_link_.sockets.AddKey(static_cast<uint32_t>(ToNumber(port)), tenant);
  tunnel_.sockets.AddKey(static_cast<uint32_t>(ToNumber(network)), tenant);
}

void PacketIo::RemovePort(PortId port) {
  const auto removed = ports_.extract(port);
  if (!removed) return;
  vm_link_.sockets.RemoveKey(static_cast<uint32_t>(ToNumber(port)));
  tunnel_.sockets.RemoveKey(static_cast<uint32_t>(ToNumber(removed.mapped().network)));
}

DeviceState PacketIo::GetDeviceState(PortId port, Endpoint udp_address) {
  if (udp_address != Endpoint{}) {
    return vm_output_.listeners().HasListener(udp_address) ? DeviceState::kPresent : DeviceState::kAbsent;
  }
  if (tun_ports_.IsUp(port)) return DeviceState::kPresent;
  return ports_.at(port).was_attached ? DeviceState::kLost : DeviceState::kAbsent;
}

Instant PacketIo::GetTunnelReadTime(Instant now) const {
  for (size_t index = 0; index < tunnel_.watches.size(); ++index) {
    const Watch& watch = tunnel_.watches[index];
    if (watch.is_readable && index != kPeerMessageQueueIndex) now = std::min(now, watch.empty_time);
  }
  return now;
}

TenantId PacketIo::FindTenant(PortId port) const {
  const auto found = ports_.find(port);
  return found != ports_.end() ? found->second.tenant : datapath::kUnknownTenant;
}

template <typename Send>
Instant PacketIo::RunChargedSend(Instant start_time, Send send) {
  send();
  const Instant now = BootClock::now();
  scheduler_.ChargeMessages(now, now - start_time);
  return now;
}

void PacketIo::Flush() {
  const Instant now = RunChargedSend(BootClock::now(), [&] {
    vm_output_.Flush();
    tunnel_output_.FlushPromptQueue();
  });
  for (Link* link : ListLinks()) link->sockets.UpdateSteering();
  if (now >= maintenance_time_) Maintain(now);
}

void PacketIo::Drain() {
  while (const auto turn = std::exchange(deferred_turn_, std::nullopt)) ProcessDatagrams(BootClock::now(), *turn);
  for (; tun_ports_.ReceivePending(datagrams_); datagrams_.clear())
    processor_.ProcessVmFrames(BootClock::now(), datagrams_);
  Flush();
  while (tunnel_output_.HasBulk()) RunChargedSend(BootClock::now(), [&] { tunnel_output_.SendBulkSlice(); });
  tunnel_output_.CloseSockets();
}

void PacketIo::ExportSockets(proto::SwitchSockets& sockets, DescriptorList& descriptors) const {
  vm_link_.sockets.ExportQueues(*sockets.mutable_vm_link(), descriptors);
  tunnel_.sockets.ExportQueues(*sockets.mutable_tunnel(), descriptors);
}

bool PacketIo::TakeExportChange() {
  const bool has_vm_link_changed = vm_link_.sockets.TakeExportChange();
  return tunnel_.sockets.TakeExportChange() || has_vm_link_changed;
}

void PacketIo::Maintain(Instant now) {
  maintenance_time_ = now + kMaintenanceInterval;
  for (Link* link : ListLinks()) link->sockets.Maintain(now);
  for (const auto& [port, count] : std::exchange(early_overflow_counts_, {})) tun_ports_.ReportOverflow(port, count);
  loop_.SetWakeupPrefetch(ListHotMemory());
  if (now < cleanup_time_) return;
  cleanup_time_ = now + kCleanupInterval;
  scheduler_.EraseIdleAccounts(now);
  tunnel_output_.CloseIdleSockets();
  vm_output_.ClearCaches();
}

// In the order of a pass.
PrefetchList PacketIo::ListHotMemory() {
  PrefetchList list;
  list.AddVirtualTable(*this);
  list.AddMembers(datagrams_, busy_poll_end_time_);
  scheduler_.ListHotMemory(list);
  for (const Link* link : ListLinks()) {
    const Watch& watch = link->watches[kSharedQueueIndex];
    if (watch.watcher) watch.watcher->ListHotMemory(list);
    list.AddObjects(watch, *link);
    link->sockets.ListHotMemory(list);
  }
  list.AddBuffers(datagrams_);
  processor_.ListHotMemory(list);
  vm_output_.ListHotMemory(list);
  tunnel_output_.ListHotMemory(list);
  return list;
}

void PacketIo::MarkReadable(Link& link, size_t queue_index) {
  if (std::exchange(link.watches[queue_index].is_readable, true)) return;
  scheduler_.AddSource(link.sockets.GetAccount(queue_index), {link.id, queue_index});
}

void PacketIo::SchedulePass() {
  if (pass_.Schedule()) schedule_time_ = BootClock::now();
}

void PacketIo::RunPass() {
  for (Link* link : ListLinks()) {
    for (size_t index = 0; index < link->watches.size(); ++index) {
      if (!link->watches[index].watcher) MarkReadable(*link, index);
    }
  }
  const Instant start_time = BootClock::now();
  Instant now = start_time;
  if (const auto turn = std::exchange(deferred_turn_, std::nullopt)) now = ProcessDatagrams(now, *turn);
  while (!deferred_turn_ && scheduler_.HasSource() && now < start_time + kMaxPassTime) now = RunTurn(now);
  RunChargedSend(now, [&] {
    vm_output_.Flush();
    tunnel_output_.FlushPromptQueue();
    if (HasInput() ? tunnel_output_.IsBulkDue(now) : tunnel_output_.HasBulk()) tunnel_output_.SendBulkSlice();
  });
  processor_.FinishPass();
  ScheduleNextPass(start_time);
  for (Link* link : ListLinks()) UpdateWatchers(*link);
  tun_ports_.ResumeWatchers();
}

Instant PacketIo::RunTurn(Instant now) {
  const FairScheduler::Turn turn = scheduler_.TakeTurn(now);
  if (turn.is_heavy && turn.account != kPeerMessageAccount) {
    if (tunnel_output_.IsBulkDue(now)) {
      scheduler_.AddSource(turn.account, turn.source, /*is_first=*/true);
      return RunChargedSend(now, [&] { tunnel_output_.SendBulkSlice(); });
    }
    if (turn.account != vm_output_.heavy_account()) {
      now = RunChargedSend(now, [&] { vm_output_.Flush(); });
      vm_output_.SetHeavyAccount(turn.account);
    }
  }
  ReadSource(now, turn);
  return ProcessDatagrams(now, turn);
}

void PacketIo::ReadSource(Instant now, const FairScheduler::Turn& turn) {
  const PacketSource source = turn.source;
  bool has_more = false;
  if (source.link == PacketSource::Link::kTun) {
    has_more = tun_ports_.Receive(PortId{source.index}, datagrams_);
  } else {
    Link& link = GetLink(source);
    Watch& watch = link.watches[source.index];
    has_more = watch.is_readable = link.sockets.Receive(now, source.index, datagrams_);
    if (!has_more) watch.empty_time = now;
    watch.remaining_poll_count = datagrams_.empty() ? std::max(watch.remaining_poll_count - 1, 0) : kMaxEmptyPollCount;
  }
  if (has_more) scheduler_.AddSource(turn.account, source);
}

Instant PacketIo::ProcessDatagrams(Instant start_time, const FairScheduler::Turn& turn) {
  // The clock is read after the packets, so that a pause cannot give them a time at which they had not arrived.
  Instant now = BootClock::now();
  if (datagrams_.empty()) {
    scheduler_.ChargeTime(now, turn.account, now - start_time);
    return now;
  }
  if (now > schedule_time_ + kMaxPassDelay) {
    if (deferral_count_++ < kMaxDeferralCount) {  // An edit may be waiting.
      deferred_turn_ = turn;
      return now;
    }
    schedule_time_ = now;  // The loop's other handlers are slow, and must not starve forwarding.
  }
  deferral_count_ = 0;
  const Duration earlier_flush_time = vm_output_.EstimateFlushTime();
  if (turn.is_heavy) tunnel_output_.SetHeavyTenant(turn.account);
  if (turn.source.link == PacketSource::Link::kTunnel) {
    processor_.ProcessTunnelDatagrams(now, datagrams_);
  } else {
    processor_.ProcessVmFrames(now, datagrams_);
  }
  tunnel_output_.SetHeavyTenant({});
  datagrams_.clear();
  now = BootClock::now();
  scheduler_.ChargeTime(now, turn.account, now - start_time);
  if (turn.source.link != PacketSource::Link::kTun) {
    const Duration flush_time = vm_output_.EstimateFlushTime() - earlier_flush_time;
    GetLink(turn.source).sockets.RecordBatchTime(turn.source.index, now - start_time + flush_time);
  }
  if (vm_output_.IsFull()) now = RunChargedSend(now, [&] { vm_output_.Flush(); });
  if (tunnel_output_.IsPromptQueueFull()) now = RunChargedSend(now, [&] { tunnel_output_.FlushPromptQueue(); });
  return now;
}

void PacketIo::ScheduleNextPass(Instant start_time) {
  if (HasInput() || tunnel_output_.HasBulk()) return SchedulePass();
  const size_t message_count = tunnel_.sockets.TakeMessageCount() + vm_link_.sockets.TakeMessageCount();
  if (message_count > 0 || moderator_.is_polling()) moderator_.RecordWakeup(start_time, message_count);
  if (moderator_.is_polling()) poll_timer_.StartAt(start_time + moderator_.interval(), [this] { SchedulePass(); });
  if (busy_poll_time_ > Duration::zero() && !std::exchange(busy_poll_end_time_, BootClock::now() + busy_poll_time_))
    KeepLoopBusy();
}

// A suspended watcher would still wake the thread for each datagram.
void PacketIo::UpdateWatchers(Link& link) {
  while (link.watches.size() < link.sockets.queue_count()) link.watches.emplace_back();
  for (size_t index = 0; index < link.watches.size(); ++index) {
    Watch& watch = link.watches[index];
    if (moderator_.is_polling() && (index == kSharedQueueIndex || watch.remaining_poll_count > 0)) {
      watch.watcher.reset();
    } else if (!watch.watcher) {
      watch.watcher.emplace(loop_, link.sockets.GetSocket(index).get(), [this, &link, &watch, index] {
        watch.watcher->Suspend();
        MarkReadable(link, index);
        SchedulePass();
      });
    } else if (!watch.is_readable) {
      watch.watcher->Resume();
    }
  }
}

// While a handler is queued, the loop checks its descriptors without blocking.
void PacketIo::KeepLoopBusy() {
  if (BootClock::now() >= *busy_poll_end_time_) return busy_poll_end_time_.reset();
  loop_.Post([this] { KeepLoopBusy(); });
}

}  // namespace epochwall::vswitch

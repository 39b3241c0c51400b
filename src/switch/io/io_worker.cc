#include "switch/io/io_worker.h"

#include "switch/io/steering_program.h"

namespace epochwall::vswitch {
namespace {

using Link = PacketSource::Link;

// How long a pass may keep edits waiting, besides its sending.
constexpr Duration kMaxPassTime = 500us;
// Packets are judged and sent this long after their pass was scheduled at most, unless they have been deferred too
// often already.
constexpr Duration kMaxPassDelay = 3ms;
constexpr int kMaxDeferralCount = 2;
constexpr Duration kRevalidationInterval = 1ms;

}  // namespace

IoWorker::IoWorker(EventLoop& loop, size_t index, const Shared& shared, PacketProcessor& processor,
                   std::function<void()> on_pass_end)
    : loop_(loop),
      index_(index),
      processor_(processor),
      tun_ports_(shared.tun_ports),
      tunnel_reader_(MakeReader(Link::kTunnel, shared)),
      vm_link_reader_(MakeReader(Link::kVmLink, shared)),
      vm_output_(shared.vm_link_socket, shared.tun_ports, scheduler_, processor, [this] { ScheduleRevalidation({}); }),
      tunnel_output_(shared.tunnel_socket, shared.source_sockets, scheduler_, processor),
      on_pass_end_(std::move(on_pass_end)),
      batching_interval_(shared.batching_interval),
      moderator_(shared.coalescing_interval),
      poll_timer_(loop),
      busy_poller_(loop, shared.busy_poll_time, shared.polls_adaptively),
      tun_reader_(loop, MakeTunHandlers()) {
  StartPauseTimer();
}

void IoWorker::StartPauseTimer() {
  pause_timer_.StartAt(pauses_.GetDeadline(), [this] {
    pauses_.Tick(BootClock::now());
    StartPauseTimer();
  });
}

TunReader::Handlers IoWorker::MakeTunHandlers() {
  const auto on_readable = [this](TenantId tenant, uint64_t queue_id) { AddSource(tenant, {Link::kTun, queue_id}); };
  const auto on_malformed_message = [this](const AttachedDevice& device) {
    processor_.RecordIoDrop(
        {.reason = datapath::DropReason::kMalformedPacket, .tenant = device.tenant, .source_port = device.port});
  };
  return {on_readable, on_malformed_message};
}

LinkReader IoWorker::MakeReader(Link link, const Shared& shared) {
  const auto on_readable = [this, link](const ReceiveQueue& queue) { AddSource(queue.account, {link, queue.index}); };
  const auto on_overflow = [this, link](TenantId tenant, uint64_t packet_count) {
    processor_.RecordIoDrop({.reason = datapath::DropReason::kReceiveOverflow,
                             .tenant = tenant,
                             .packet_count = packet_count,
                             .is_tunnel = link == Link::kTunnel});
  };
  return {loop_, receive_buffers_, on_readable, on_overflow, shared.on_flood, &shared.has_overflowed};
}

void IoWorker::AddSource(TenantId account, PacketSource source) {
  scheduler_.AddSource(account, source);
  if (!is_in_pass_) SchedulePass();
}

uint8_t* IoWorker::ReserveTunnel(TenantId tenant, Endpoint peer, size_t size, uint32_t flow_hash) {
  return tunnel_output_.Reserve(tenant, peer, size, flow_hash);
}

uint8_t* IoWorker::ReserveVm(TenantId tenant, Endpoint udp_address, size_t size, uint32_t flow_hash,
                             lease::Lease lease) {
  return vm_output_.Reserve(tenant, udp_address, size, flow_hash, lease);
}

template <typename Send>
Instant IoWorker::RunChargedSend(Instant start_time, Send send) {
  const WorkMeter::Reading start = work_meter_.TakeReading(start_time);
  send();
  const Instant now = BootClock::now();
  work_meter_.RecordInputWork(start, now);
  scheduler_.ChargeMessages(now, now - start_time);
  return now;
}

Instant IoWorker::Flush() {
  const Instant now = BootClock::now();
  if (pauses_.Tick(now)) StartPauseTimer();
  return RunChargedSend(now, [&] {
    if (!vm_output_.HasDeferredFrames()) vm_output_.Flush();  // Otherwise a pass is scheduled.
    tunnel_output_.FlushPromptQueue();
  });
}

void IoWorker::SendReserved() {
  vm_output_.Flush();
  tunnel_output_.FlushPromptQueue();
  while (tunnel_output_.HasBulk()) tunnel_output_.SendBulkSlice();
}

bool IoWorker::HasReadVmFrames(PortId port, const datapath::PortQueueKeys& keys, Instant time) const {
  return keys.udp_address == Endpoint{}
             ? tun_ports_.HasReadUntil(port, time)
             : vm_link_reader_.HasReadUntil(GetSourceKey(keys.udp_address), keys.tenant, time);
}

void IoWorker::Drain() {
  while (const auto turn = std::exchange(deferred_turn_, std::nullopt))
    ProcessDatagrams(work_meter_.TakeReading(BootClock::now()), *turn);
  while (tun_reader_.ReceivePending(datagrams_)) CallProcessor(BootClock::now(), /*is_tunnel=*/false);
  SendReserved();
  vm_output_.RevalidateWaitingFrames(/*may_wait=*/false);
  tunnel_output_.CloseSockets();
}

void IoWorker::FreeIdleResources() {
  scheduler_.EraseIdleAccounts(BootClock::now());
  tunnel_output_.CloseIdleSockets();
  vm_output_.ClearCaches();
}

void IoWorker::ListHotMemory(PrefetchList& list) const {
  list.AddVirtualTable(*this);
  list.AddMembers(datagrams_, busy_poller_);
  scheduler_.ListHotMemory(list);
  tunnel_reader_.ListHotMemory(list);
  vm_link_reader_.ListHotMemory(list);
  list.AddBuffers(datagrams_);
  list.AddObjects(pauses_);
  processor_.ListHotMemory(list);
  vm_output_.ListHotMemory(list);
  tunnel_output_.ListHotMemory(list);
}

void IoWorker::ScheduleRevalidation(Duration delay) {
  revalidation_timer_.StartAfter(delay, [this] {
    RunChargedSend(BootClock::now(), [&] { vm_output_.RevalidateWaitingFrames(/*may_wait=*/true); });
    if (vm_output_.HasWaitingFrames()) ScheduleRevalidation(kRevalidationInterval);
    processor_.FinishPass();
  });
}

void IoWorker::SchedulePass() {
  if (pass_.Schedule()) schedule_time_ = BootClock::now();
}

void IoWorker::FlushFrames() {
  const bool can_defer = index_ == 0 && frame_deferral_count_ < kMaxDeferralCount;
  vm_output_.Flush(can_defer ? schedule_time_ + kMaxPassDelay : Instant::max());
}

void IoWorker::RunPass() {
  is_in_pass_ = true;
  const Instant start_time = BootClock::now();
  Instant now = start_time;
  busy_poller_.EndIdlePeriod(now);
  if (vm_output_.HasDeferredFrames()) [[unlikely]] {
    ++frame_deferral_count_;
    now = RunChargedSend(now, [&] {
      vm_output_.RevalidateDeferredFrames();
      FlushFrames();
    });
  }
  if (!vm_output_.HasDeferredFrames()) frame_deferral_count_ = 0;
  if (const auto turn = std::exchange(deferred_turn_, std::nullopt))
    now = ProcessDatagrams(work_meter_.TakeReading(now), *turn);
  while (!HasDeferredPackets() && scheduler_.HasSource() && now < start_time + kMaxPassTime) now = RunTurn(now);
  now = RunChargedSend(now, [&] {
    FlushFrames();
    tunnel_output_.FlushPromptQueue();
    if (HasInput() ? tunnel_output_.IsBulkDue(now) : tunnel_output_.HasBulk()) tunnel_output_.SendBulkSlice();
  });
  if (load_meter_.RecordPass(start_time, now, std::exchange(pass_datagram_count_, 0))) tun_reader_.RequestOffload(now);
  if (tun_reader_.HasMovingQueue() && !deferred_turn_) {
    now = RunChargedSend(now, [&] { SendReserved(); });
    tun_reader_.MoveQueues();
  }
  if (pauses_.Tick(now)) StartPauseTimer();
  if (on_pass_end_) on_pass_end_();
  processor_.FinishPass();
  is_in_pass_ = false;
  ScheduleNextPass(start_time, now);
  tun_reader_.ResumeWatchers();
}

Instant IoWorker::RunTurn(Instant now) {
  const FairScheduler::Turn turn = scheduler_.TakeTurn(now);
  if (turn.is_heavy && turn.account != kPeerMessageAccount) {
    if (tunnel_output_.IsBulkDue(now)) {
      scheduler_.AddSource(turn.account, turn.source, /*is_first=*/true);
      return RunChargedSend(now, [&] { tunnel_output_.SendBulkSlice(); });
    }
    if (turn.account != vm_output_.heavy_account()) {
      now = RunChargedSend(now, [&] { FlushFrames(); });
      vm_output_.SetHeavyAccount(turn.account);
    }
  }
  const WorkMeter::Reading start = work_meter_.TakeReading(now);
  const auto [link, index] = turn.source;
  if (link == Link::kTun ? tun_reader_.Receive(index, datagrams_) : GetReader(link).Receive(now, index, datagrams_)) {
    AddSource(turn.account, turn.source);
    work_meter_.set_has_backlog(true);
  }
  return ProcessDatagrams(start, turn);
}

void IoWorker::CallProcessor(Instant now, bool is_tunnel) {
  is_tunnel ? processor_.ProcessTunnelDatagrams(now, datagrams_) : processor_.ProcessVmFrames(now, datagrams_);
  datagrams_.clear();
}

Instant IoWorker::ProcessDatagrams(const WorkMeter::Reading& start, const FairScheduler::Turn& turn) {
  const Instant start_time = start.time;
  // The clock is read after the packets, so that a pause cannot give them a time at which they had not arrived.
  Instant now = BootClock::now();
  if (datagrams_.empty()) {
    work_meter_.RecordInputWork(start, now);
    scheduler_.ChargeTime(now, turn.account, now - start_time);
    return now;
  }
  if (now > schedule_time_ + kMaxPassDelay && index_ == 0) {
    if (deferral_count_++ < kMaxDeferralCount) {  // An edit may be waiting.
      deferred_turn_ = turn;
      return now;
    }
    schedule_time_ = now;  // The loop's other handlers are slow, and must not starve forwarding.
  }
  deferral_count_ = 0;
  if (turn.source.link != Link::kTun) pass_datagram_count_ += datagrams_.size();
  const Duration earlier_flush_time = vm_output_.EstimateFlushTime();
  if (turn.is_heavy) tunnel_output_.SetHeavyTenant(turn.account);
  CallProcessor(now, turn.source.link == Link::kTunnel);
  tunnel_output_.SetHeavyTenant({});
  now = BootClock::now();
  scheduler_.ChargeTime(now, turn.account, now - start_time);
  const Duration input_time = work_meter_.RecordInputWork(start, now);
  if (turn.source.link == Link::kTun) {
    tun_reader_.RecordBusyTime(turn.source.index, now - start_time);
  } else {
    const Duration flush_time = vm_output_.EstimateFlushTime() - earlier_flush_time;
    GetReader(turn.source.link)
        .GetQueue(turn.source.index)
        .FinishBatch(now - start_time + flush_time, input_time + flush_time);
  }
  if (vm_output_.IsFull()) now = RunChargedSend(now, [&] { FlushFrames(); });
  if (tunnel_output_.IsPromptQueueFull()) now = RunChargedSend(now, [&] { tunnel_output_.FlushPromptQueue(); });
  return now;
}

void IoWorker::ScheduleNextPass(Instant start_time, Instant now) {
  if (HasInput() || tunnel_output_.HasBulk()) return SchedulePass();
  work_meter_.set_has_backlog(false);
  const size_t message_count = tunnel_reader_.TakeMessageCount() + vm_link_reader_.TakeMessageCount();
  if (message_count > 0 || moderator_.is_polling()) moderator_.RecordWakeup(start_time, message_count);
  // Behind a TUN device is a real stack, whose next packet usually waits for a reply.
  const uint64_t tun_packet_count = vm_output_.tun_counters().packet_count;
  const bool has_written = std::exchange(last_tun_packet_count_, tun_packet_count) != tun_packet_count;
  const bool is_closed_loop = has_written || tun_reader_.has_read_home_queue();
  if (is_closed_loop) moderator_.StopPolling();
  // A pass divides its input among its destinations, so short passes on a path multiply the messages.
  const bool is_batching = batching_interval_ > Duration::zero() && load_meter_.has_high_rate() && !is_closed_loop;
  if (moderator_.is_polling() || is_batching) {
    const Instant poll_time = start_time + (is_batching ? batching_interval_ : moderator_.interval());
    poll_timer_.StartAt(poll_time, [this] { SchedulePass(); });
    loop_.CoalesceInputUntil(poll_time);
  }
  if (!is_batching) busy_poller_.StartIdlePeriod(now, is_closed_loop);
}

}  // namespace epochwall::vswitch

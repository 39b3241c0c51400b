#include "switch/io/io_worker.h"

namespace epochwall::vswitch {
namespace {

using Link = PacketSource::Link;

// How long a pass may keep edits waiting, besides its sending.
constexpr Duration kMaxPassTime = 500us;
// Packets are judged this long after their pass was scheduled at most, unless they have been deferred too often
// already.
constexpr Duration kMaxPassDelay = 3ms;
constexpr int kMaxDeferralCount = 2;

}  // namespace

IoWorker::IoWorker(EventLoop& loop, size_t index, Shared& shared, PacketProcessor& processor)
    : loop_(loop),
      index_(index),
      shared_(shared),
      lanes_(shared.lanes),
      processor_(processor),
      vm_output_(shared.vm_link.GetSocket(kSharedQueueIndex), shared.tun_ports, scheduler_, processor),
      tunnel_output_(shared.tunnel.GetSocket(kSharedQueueIndex), shared.source_sockets, scheduler_, processor),
      moderator_(shared.coalescing_interval),
      poll_timer_(loop),
      busy_poller_(loop, shared.busy_poll_time, shared.polls_adaptively),
      tun_reader_(loop, MakeTunHandlers()) {}

TunReader::Handlers IoWorker::MakeTunHandlers() {
  const auto on_readable = [this](TenantId tenant, uint64_t queue_id) { AddSource(tenant, {Link::kTun, queue_id}); };
  const auto on_malformed_message = [this](const AttachedDevice& device) {
    processor_.RecordIoDrop(
        {.reason = datapath::DropReason::kMalformedPacket, .tenant = device.tenant, .source_port = device.port});
  };
  return {on_readable, on_malformed_message};
}

void IoWorker::StartReading(Link link) {
  SocketGroup& sockets = link == Link::kTunnel ? shared_.tunnel : shared_.vm_link;
  GetReader(link).emplace(loop_, sockets, [this, link](size_t queue_index) {
    AddSource(GetReader(link)->sockets().GetAccount(queue_index), {link, queue_index});
  });
}

void IoWorker::AddSource(TenantId account, PacketSource source) {
  scheduler_.AddSource(account, source);
  if (source.link != Link::kTun) ++readable_source_count_;
  if (!is_in_pass_) SchedulePass();
}

uint8_t* IoWorker::ReserveTunnel(TenantId tenant, Endpoint peer, size_t size, uint32_t flow_hash) {
  return tunnel_output_.Reserve(tenant, peer, size, flow_hash);
}

uint8_t* IoWorker::ReserveVm(TenantId tenant, Endpoint udp_address, size_t size, uint32_t flow_hash,
                             lease::Lease lease) {
  return vm_output_.Reserve(tenant, udp_address, size, flow_hash, lease);
}

// Packets move from the sockets to the lanes, so they are looked for in that order.
Instant IoWorker::GetTunnelReadTime(Instant now) const {
  if (lanes_ == nullptr) return std::min(now, readers_[static_cast<size_t>(Link::kTunnel)]->GetMinArrivalTime());
  now = std::min(now, shared_.min_tunnel_arrival_time.load(std::memory_order_acquire));
  return std::min(now, lanes_->GetMinTunnelArrivalTime());
}

void IoWorker::PublishArrivalTime() {
  if (const auto& reader = GetReader(Link::kTunnel); reader && lanes_ != nullptr)
    shared_.min_tunnel_arrival_time.store(reader->GetMinArrivalTime(), std::memory_order_release);
}

template <typename Send>
Instant IoWorker::RunChargedSend(Instant start_time, Send send) {
  send();
  const Instant now = BootClock::now();
  scheduler_.ChargeMessages(now, now - start_time);
  return now;
}

Instant IoWorker::Flush() {
  if (lanes_ != nullptr) FollowSendOrder();
  return RunChargedSend(BootClock::now(), [&] {
    vm_output_.Flush();
    tunnel_output_.FlushPromptQueue();
  });
}

Instant IoWorker::SendAllOutput(Instant now) {
  return RunChargedSend(now, [&] {
    vm_output_.Flush();
    tunnel_output_.FlushPromptQueue();
    while (tunnel_output_.HasBulk()) tunnel_output_.SendBulkSlice();
  });
}

void IoWorker::Drain() {
  while (const auto turn = std::exchange(deferred_turn_, std::nullopt)) ProcessDatagrams(BootClock::now(), *turn);
  while (tun_reader_.ReceivePending(datagrams_)) CallProcessor(BootClock::now(), /*is_tunnel=*/false);
  ReleaseSentLanes(SendAllOutput(BootClock::now()));
  while (lanes_ != nullptr) {
    lanes_->ListReadyQueues(index_, ready_queues_);
    if (ready_queues_.empty()) break;
    const LaneScheduler::QueuePointer queue = std::exchange(ready_queues_, {}).front().queue;
    LaneQueue::Claim claim;
    lanes_->TakePackets(BootClock::now(), *queue, claim, datagrams_);
    CallProcessor(BootClock::now(), queue->is_tunnel);
    lanes_->ReleaseLanes(SendAllOutput(BootClock::now()), *queue, claim);
  }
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
  for (const auto& reader : readers_) {
    if (reader) reader->ListHotMemory(list);
  }
  list.AddBuffers(datagrams_);
  processor_.ListHotMemory(list);
  vm_output_.ListHotMemory(list);
  tunnel_output_.ListHotMemory(list);
}

void IoWorker::SchedulePass() {
  if (pass_.Schedule()) schedule_time_ = BootClock::now();
}

void IoWorker::RunPass() {
  is_in_pass_ = true;
  for (auto& reader : readers_) {
    if (reader) reader->PollQueues();
  }
  PublishArrivalTime();
  const Instant start_time = BootClock::now();
  Instant now = start_time;
  busy_poller_.EndIdlePeriod(now);
  if (const auto turn = std::exchange(deferred_turn_, std::nullopt)) now = ProcessDatagrams(now, *turn);
  while (!deferred_turn_ && scheduler_.HasSource() && now < start_time + kMaxPassTime) now = RunTurn(now);
  now = RunChargedSend(now, [&] {
    vm_output_.Flush();
    tunnel_output_.FlushPromptQueue();
    if (HasInput() ? tunnel_output_.IsBulkDue(now) : tunnel_output_.HasBulk()) tunnel_output_.SendBulkSlice();
  });
  if (lanes_ != nullptr && !deferred_turn_) {
    PublishArrivalTime();
    if (tun_reader_.HasMovingQueue()) {
      now = SendAllOutput(now);
      tun_reader_.MoveQueues();
    }
    ReleaseSentLanes(now);
    ScheduleReadyLanes();
  }
  processor_.FinishPass();
  is_in_pass_ = false;
  ScheduleNextPass(start_time, now);
  for (auto& reader : readers_) {
    if (reader) reader->UpdateWatchers(moderator_.is_polling());
  }
  tun_reader_.ResumeWatchers();
}

Instant IoWorker::RunTurn(Instant now) {
  FairScheduler::Turn turn = scheduler_.TakeTurn(now);
  const bool shares_packets = lanes_ != nullptr && !turn.source.is_lane_queue && turn.source.link != Link::kTun;
  turn.is_heavy &= !shares_packets;
  if (turn.is_heavy && turn.account != kPeerMessageAccount) {
    if (tunnel_output_.IsBulkDue(now)) {
      scheduler_.AddSource(turn.account, turn.source, /*is_first=*/true);
      now = RunChargedSend(now, [&] { tunnel_output_.SendBulkSlice(); });
      if (lanes_ != nullptr && !tunnel_output_.HasBulk()) ReleaseSentLanes(now = Flush());
      return now;
    }
    if (turn.account != vm_output_.heavy_account()) {
      now = RunChargedSend(now, [&] { vm_output_.Flush(); });
      vm_output_.SetHeavyAccount(turn.account);
    }
  }
  if (turn.source.is_lane_queue) {
    ReadLanes(now, turn);
  } else if (turn.source.link == Link::kTun) {
    if (tun_reader_.Receive(turn.source.index, datagrams_)) AddSource(turn.account, turn.source);
  } else {
    --readable_source_count_;
    shares_packets ? ReadAndShare(now, turn) : ReadSource(now, turn);
  }
  return ProcessDatagrams(now, turn);
}

void IoWorker::ReadSource(Instant now, const FairScheduler::Turn& turn) {
  const PacketSource source = turn.source;
  if (GetReader(source.link)->Receive(now, source.index, datagrams_)) AddSource(turn.account, source);
}

void IoWorker::CallProcessor(Instant now, bool is_tunnel) {
  is_tunnel ? processor_.ProcessTunnelDatagrams(now, datagrams_) : processor_.ProcessVmFrames(now, datagrams_);
  datagrams_.clear();
  if (lanes_ != nullptr) FollowSendOrder();
}

Instant IoWorker::ProcessDatagrams(Instant start_time, const FairScheduler::Turn& turn) {
  // The clock is read after the packets, so that a pause cannot give them a time at which they had not arrived.
  Instant now = BootClock::now();
  if (datagrams_.empty()) {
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
  const Duration earlier_flush_time = vm_output_.EstimateFlushTime();
  const std::pair earlier_bulk_position(tunnel_output_.bulk_round(), tunnel_output_.GetBulkCount());
  if (turn.is_heavy) tunnel_output_.SetHeavyTenant(turn.account);
  CallProcessor(now, turn.source.link == Link::kTunnel);
  tunnel_output_.SetHeavyTenant({});
  now = BootClock::now();
  scheduler_.ChargeTime(now, turn.account, now - start_time);
  if (lanes_ != nullptr) {
    const std::pair bulk_position(tunnel_output_.bulk_round(), tunnel_output_.GetBulkCount());
    RecordUnsentOutput(turn.source,
                       /*includes_bulk=*/tunnel_output_.HasBulk() && bulk_position > earlier_bulk_position);
  } else if (turn.source.link != Link::kTun) {
    const Duration flush_time = vm_output_.EstimateFlushTime() - earlier_flush_time;
    GetReader(turn.source.link)->sockets().RecordBatchTime(turn.source.index, now - start_time + flush_time);
  }
  if (vm_output_.IsFull()) now = RunChargedSend(now, [&] { vm_output_.Flush(); });
  if (tunnel_output_.IsPromptQueueFull()) now = RunChargedSend(now, [&] { tunnel_output_.FlushPromptQueue(); });
  return now;
}

void IoWorker::ScheduleNextPass(Instant start_time, Instant now) {
  if (HasInput() || tunnel_output_.HasBulk()) return SchedulePass();
  size_t message_count = 0;
  for (auto& reader : readers_) message_count += reader ? reader->sockets().TakeMessageCount() : 0;
  if (message_count > 0 || moderator_.is_polling()) moderator_.RecordWakeup(start_time, message_count);
  // Behind a TUN device is a real stack, whose next packet usually waits for a reply. A light load passes only the
  // tunnel's reader and the device's home.
  const uint64_t tun_packet_count = vm_output_.tun_counters().packet_count;
  const bool has_written = std::exchange(last_tun_packet_count_, tun_packet_count) != tun_packet_count;
  const bool is_closed_loop = (has_written && GetReader(Link::kTunnel)) || tun_reader_.has_read_home_queue();
  if (is_closed_loop) moderator_.StopPolling();
  if (moderator_.is_polling()) poll_timer_.StartAt(start_time + moderator_.interval(), [this] { SchedulePass(); });
  busy_poller_.StartIdlePeriod(now, is_closed_loop);
}

}  // namespace epochwall::vswitch

// How an IoWorker gives packets to the other workers, and takes theirs.
#include "switch/io/io_worker.h"

namespace epochwall::vswitch {
namespace {

using Link = PacketSource::Link;

// Fewer packets never take long enough to be worth another worker, even with a message for each.
constexpr size_t kMinSharedPacketCount = 8;

}  // namespace

IoWorker::SourceState& IoWorker::GetSourceState(PacketSource source) {
  SourceState& state = source_states_[source];
  if (!state.queue) state.queue = std::make_shared<LaneQueue>(index_, source.link == Link::kTunnel);
  return state;
}

void IoWorker::ReadAndShare(Instant now, const FairScheduler::Turn& turn) {
  LaneScheduler::Barrier& barrier = GetSourceState(turn.source).barrier;
  if (!lanes_->TryPassBarrier(barrier)) return blocked_turns_.push_back(turn);
  const LinkReader& reader = *GetReader(turn.source.link);
  const Instant min_arrival_time = reader.GetEmptyTime(turn.source.index);
  const size_t other_source_count = readable_source_count_;
  ReadSource(now, turn);
  const bool has_more = readable_source_count_ > other_source_count;

  // A tenant that has changed its socket has earlier packets in the former one, and then in that one's lanes.
  const SocketGroup::Read read = reader.sockets().last_read();
  const LaneScheduler::QueuePointer& queue = GetSourceState({turn.source.link, read.queue_index}).queue;
  if (!datagrams_.empty() && (has_more || datagrams_.size() >= kMinSharedPacketCount || !queue->IsEmpty())) {
    if (direct_output_.bulk_round == tunnel_output_.bulk_round()) SendAllOutput(BootClock::now());
    if (std::exchange(direct_output_.has_packets, false)) Flush();
    next_batch_->min_arrival_time = min_arrival_time;
    next_batch_->packets.Fill(datagrams_, queue->is_tunnel, reader.sockets().buffers());
    datagrams_.clear();
    barrier = lanes_->AddBatch(queue, reader.sockets().GetAccount(read.queue_index), next_batch_);
  }
  RecordFragmentLanes(datagrams_, queue->is_tunnel);
  if (read.has_emptied_predecessor) barrier = {queue, queue->added_batch_count()};
}

void IoWorker::RequestOrderedSend() {
  if (lanes_ == nullptr) return;
  has_ordered_send_ = true;
  shared_.send_order.TakeTicket(index_);
}

void IoWorker::FollowSendOrder() {
  shared_.send_order.WaitForEarlierTickets(index_);
  if (!std::exchange(has_ordered_send_, false)) return;
  SendAllOutput(BootClock::now());
  shared_.send_order.ReturnTicket(index_);
}

void IoWorker::HandleWakeup() {
  for (const FairScheduler::Turn& turn : std::exchange(blocked_turns_, {})) AddSource(turn.account, turn.source);
  ScheduleReadyLanes();
  SchedulePass();
}

void IoWorker::ScheduleReadyLanes() {
  lanes_->ListReadyQueues(index_, ready_queues_);
  for (auto& [queue, account] : ready_queues_) {
    auto source = std::ranges::find(lane_sources_, queue, &LaneSource::queue);
    if (source == lane_sources_.end()) {
      source = std::ranges::find_if(lane_sources_,
                                    [](const auto& each) { return !each.is_scheduled && each.claim.lanes == 0; });
      if (source == lane_sources_.end()) source = lane_sources_.emplace(source);
      source->queue = queue;
    }
    if (std::exchange(source->is_scheduled, true)) continue;
    scheduler_.AddSource(account, {.link = queue->is_tunnel ? Link::kTunnel : Link::kVmLink,
                                   .index = static_cast<uint64_t>(source - lane_sources_.begin()),
                                   .is_lane_queue = true});
  }
  ready_queues_.clear();
}

void IoWorker::ReadLanes(Instant now, const FairScheduler::Turn& turn) {
  LaneSource& source = lane_sources_[turn.source.index];
  // Reading comes first, because no other worker can do it.
  source.is_scheduled =
      readable_source_count_ == 0 && lanes_->TakePackets(now, *source.queue, source.claim, datagrams_);
  if (source.is_scheduled) scheduler_.AddSource(turn.account, turn.source);
}

void IoWorker::RecordUnsentOutput(PacketSource source, bool includes_bulk) {
  if (source.link == Link::kTun) return;  // Its packets never go to another worker.
  UnsentOutput& output = source.is_lane_queue ? lane_sources_[source.index].output : direct_output_;
  output.has_packets = true;
  if (includes_bulk) output.bulk_round = tunnel_output_.bulk_round();
}

void IoWorker::ReleaseSentLanes(Instant now) {
  direct_output_.has_packets = false;
  for (LaneSource& source : lane_sources_) {
    if (source.output.bulk_round != tunnel_output_.bulk_round() && std::exchange(source.output.has_packets, false))
      lanes_->ReleaseLanes(now, *source.queue, source.claim);
  }
}

}  // namespace epochwall::vswitch

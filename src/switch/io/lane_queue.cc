#include "switch/io/lane_queue.h"

#include <algorithm>
#include <bit>

namespace epochwall::vswitch {
namespace {

// Beyond these the backlog stays in the socket, whose overflow is the only one.
constexpr size_t kMaxMemorySize = 4 << 20;
constexpr size_t kMaxBatchCount = 128;
constexpr Duration kMinPacketTime = 20ns;
// A longer time is a preemption.
constexpr Duration kMaxPacketTime = 20us;

}  // namespace

bool LaneQueue::IsFull() const {
  return memory_size_ >= kMaxMemorySize || resident_size_ >= kMaxResidentSize || batches_.size() >= kMaxBatchCount;
}

size_t LaneQueue::CountPackets(LaneMask lanes) const {
  size_t count = 0;
  for (lanes &= filled_lanes_; lanes != 0; lanes &= lanes - 1) count += packet_counts_[std::countr_zero(lanes)];
  return count;
}

void LaneQueue::AddBatch(std::unique_ptr<Batch> batch) {
  for (LaneMask lanes = batch->packets.lanes(); lanes != 0; lanes &= lanes - 1) {
    const int lane = std::countr_zero(lanes);
    packet_counts_[lane] += batch->packets.GetCount(lane);
    batch->unsent_count += batch->packets.GetCount(lane);
  }
  filled_lanes_ |= batch->packets.lanes();
  ready_packet_count_ = CountPackets(~claimed_lanes_);
  unsent_packet_count_ += batch->unsent_count;
  memory_size_ += batch->packets.GetMemorySize();
  resident_size_ += batch->packets.resident_size();
  batches_.push_back(std::move(batch));
  ++added_batch_count_;
}

void LaneQueue::ClaimLanes(Claim& claim, size_t min_packet_count) {
  for (size_t count = 0; count < min_packet_count && ready_packet_count_ > 0;) {
    const size_t lane =
        (next_lane_ + std::countr_zero(std::rotr(filled_lanes_ & ~claimed_lanes_, next_lane_))) % kLaneCount;
    next_lane_ = static_cast<int>(lane) + 1;
    claim.lanes |= LaneMask{1} << lane;
    claimed_lanes_ |= claim.lanes;
    count += packet_counts_[lane];
    ready_packet_count_ -= packet_counts_[lane];
  }
}

bool LaneQueue::TakePackets(Claim& claim, size_t max_packet_count) {
  for (const std::unique_ptr<Batch>& batch : batches_) {
    if ((filled_lanes_ & claim.lanes) == 0 || max_packet_count == 0) break;
    for (LaneMask lanes = batch->packets.lanes() & claim.lanes; lanes != 0 && max_packet_count > 0;
         lanes &= lanes - 1) {
      const int lane = std::countr_zero(lanes);
      const std::span taken = batch->packets.TakeDatagrams(lane, max_packet_count);
      claim.parts.push_back({batch.get(), taken});
      max_packet_count -= taken.size();
      packet_counts_[lane] -= taken.size();
      if (packet_counts_[lane] == 0) filled_lanes_ &= ~(LaneMask{1} << lane);
    }
  }
  return (filled_lanes_ & claim.lanes) != 0;
}

void LaneQueue::ReleaseLanes(Instant now, Claim& claim, BatchList& finished_batches) {
  int64_t packet_count = 0;
  for (const auto& [batch, datagrams] : claim.parts) {
    batch->unsent_count -= datagrams.size();
    packet_count += std::ssize(datagrams);
  }
  claim.parts.clear();
  unsent_packet_count_ -= packet_count;
  ready_packet_count_ += CountPackets(claim.lanes);
  claimed_lanes_ &= ~std::exchange(claim.lanes, 0);

  recent_time_ = recent_time_ * 7 / 8 + 8 * std::min(now - claim.start_time, packet_count * kMaxPacketTime);
  recent_packet_count_ = recent_packet_count_ * 7 / 8 + 8 * packet_count;
  packet_time_ = std::max(recent_time_ / recent_packet_count_, kMinPacketTime);

  for (; !batches_.empty() && batches_.front()->unsent_count == 0; batches_.pop_front()) {
    memory_size_ -= batches_.front()->packets.GetMemorySize();
    resident_size_ -= batches_.front()->packets.resident_size();
    finished_batches.push_back(std::move(batches_.front()));
  }
  finished_batch_count_.store(added_batch_count_ - batches_.size(), std::memory_order_release);
}

}  // namespace epochwall::vswitch

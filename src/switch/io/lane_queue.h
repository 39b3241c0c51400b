// The batches that have been read from one socket or device, and wait for any worker.
//
// A worker claims whole lanes, and releases them once it has sent what it took from them. So a flow's packets stay in
// order although its worker changes. Except where stated, the LaneScheduler's lock must be held.
#pragma once

#include <atomic>
#include <deque>

#include "switch/io/lane_batch.h"

namespace epochwall::vswitch {

class LaneQueue {
 public:
  static constexpr size_t kMaxResidentSize = 8 << 20;

  struct Batch {
    size_t unsent_count = 0;
    Instant min_arrival_time{};
    LaneBatch packets;
  };
  using BatchList = std::vector<std::unique_ptr<Batch>>;
  // What one worker holds.
  struct Claim {
    struct Part {
      Batch* batch = nullptr;
      std::span<const datapath::Datagram> datagrams;
    };

    LaneMask lanes = 0;
    Instant start_time{};
    std::vector<Part> parts;
  };

  LaneQueue(size_t reader_index, bool is_tunnel) : reader_index(reader_index), is_tunnel(is_tunnel) {}

  void AddBatch(std::unique_ptr<Batch> batch);
  // Takes unclaimed lanes in turn, until they have `min_packet_count` packets.
  void ClaimLanes(Claim& claim, size_t min_packet_count);
  // Appends to `claim.parts`. Returns true if the claimed lanes hold more.
  bool TakePackets(Claim& claim, size_t max_packet_count);
  void ReleaseLanes(Instant now, Claim& claim, BatchList& finished_batches);

  // In lanes that nobody has claimed.
  size_t ready_packet_count() const { return ready_packet_count_; }
  size_t unsent_packet_count() const { return unsent_packet_count_; }
  // What a packet has lately taken to process and send.
  Duration packet_time() const { return packet_time_; }
  bool IsFull() const;
  // The queue must not be empty.
  Instant GetMinArrivalTime() const { return batches_.front()->min_arrival_time; }

  // These three need no lock on the reader's thread. Batches finish in order.
  uint64_t added_batch_count() const { return added_batch_count_; }
  uint64_t finished_batch_count() const { return finished_batch_count_.load(std::memory_order_acquire); }
  bool IsEmpty() const { return finished_batch_count() == added_batch_count_; }

  const size_t reader_index;
  const bool is_tunnel;
  TenantId account{};
  uint64_t awaited_batch_count = UINT64_MAX;  // The reader must be woken when this many have finished.

 private:
  size_t CountPackets(LaneMask lanes) const;

  uint64_t added_batch_count_ = 0;
  std::atomic<uint64_t> finished_batch_count_ = 0;
  LaneMask filled_lanes_ = 0;
  LaneMask claimed_lanes_ = 0;
  int next_lane_ = 0;
  size_t ready_packet_count_ = 0;
  size_t unsent_packet_count_ = 0;
  size_t memory_size_ = 0;
  size_t resident_size_ = 0;
  Duration packet_time_ = 2us;
  Duration recent_time_{};  // These two sums decay.
  int64_t recent_packet_count_ = 0;
  std::deque<std::unique_ptr<Batch>> batches_;
  std::array<uint32_t, kLaneCount> packet_counts_{};  // Not yet taken.
};

}  // namespace epochwall::vswitch

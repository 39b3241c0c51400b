// One sender and one receiver thread. The sender is open-loop: latency counts from when a packet was due.
#pragma once

#include <atomic>
#include <random>

#include "probe.h"
#include "statistics.h"

namespace epochwall::load {

enum class Phase {
  kSyn,     // One packet for each connection, in order.
  kSynAck,  // The same.
  kAck,     // The same.
  kReset,   // The same.
  kData,    // Both directions, with Zipf-distributed connections, for `seconds`.
};

struct RunOptions {
  Phase phase = Phase::kData;
  uint32_t first_connection = 0;
  uint32_t connection_count = 50'000;
  double packets_per_second = 100'000;
  double seconds = 1;
  double zipf_exponent = 0.9;
  double denied_share = 0.01;  // SYNs to a port that no rule allows.
  bool has_mixed_sizes = false;
  Duration tick = 100us;  // What is due is sent together, as by a hypervisor that polls its VMs.
  Duration window = 100ms;
};

struct ShardResult {
  std::vector<Statistics> windows;  // Allowed packets, by the time at which they were due.
  uint64_t wrong_count = 0;         // Denied, damaged or misdelivered packets that arrived.
  std::array<Instant, 2> first_receive_times{Instant::max(), Instant::max()};  // By is_from_client.
  Instant last_receive_time{};
  Instant send_end_time{};
};

class Shard {
 public:
  Shard(const Plan& plan, const RunOptions& options, size_t index);

  void RunSender(Instant start_time);
  void RunReceiver(Instant start_time, const std::atomic<bool>& is_stopping);

  uint64_t GetReceivedCount() const { return received_count_; }
  uint64_t GetAllowedSentCount() const { return allowed_sent_count_; }
  // After both threads have finished.
  ShardResult TakeResult();

 private:
  uint64_t GetPacketCount() const;
  void SendPacket(uint64_t packet_index, Duration due_time);

  const Plan& plan_;
  const RunOptions& options_;
  const size_t index_;
  const size_t shard_count_;
  const double packets_per_second_;
  std::unique_ptr<Transport> transport_;
  std::vector<uint32_t> connection_samples_;
  std::mt19937_64 random_;
  std::vector<Statistics> sent_windows_;
  uint64_t allowed_sent_count_ = 0;
  uint64_t flushed_count_ = 0;
  alignas(64) ShardResult result_;
  std::atomic<uint64_t> received_count_ = 0;
};

}  // namespace epochwall::load

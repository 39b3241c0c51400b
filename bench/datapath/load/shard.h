// One thread that sends and receives. It is open-loop: latency counts from when a packet was due.
#pragma once

#include <atomic>
#include <random>
#include <stop_token>

#include "probe.h"
#include "statistics.h"

namespace epochwall::load {

enum class Phase {
  kHandshake,  // One SYN for each connection. Receivers answer, and only the final ACK counts as received.
  kReset,      // One RST for each connection.
  kData,       // Both directions, with Zipf-distributed connections, for `seconds`.
};

struct RunOptions {
  Phase phase = Phase::kData;
  uint32_t first_connection = 0;  // A multiple of the shard count.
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
  uint64_t reordered_count = 0;     // Of the busiest flows: packets that arrived after one of a later tick.
  Instant last_receive_time{};
  Instant send_end_time{};
};

class alignas(64) Shard {
 public:
  Shard(const Plan& plan, const RunOptions& options, size_t index);

  // These two poll, so that the switch never pays for waking this thread.
  void SendAndReceive(Instant start_time);
  void ReceiveUntilStopped(const std::stop_token& stop_token);

  uint64_t GetReceivedCount() const { return received_count_; }
  // After SendAndReceive.
  uint64_t GetAllowedSentCount() const { return allowed_sent_count_; }
  ShardResult TakeResult() { return std::move(result_); }

 private:
  struct RecentFlow {
    uint32_t flow_index = 0;
    Duration send_time{};
  };

  uint64_t GetPacketCount() const;
  Statistics& GetWindow(Duration time);
  void SendPacket(uint64_t packet_index, Duration due_time);
  // Returns false if nothing had arrived.
  bool ReceiveBatch();
  // Returns true if the packet counts as received.
  bool HandleProbe(Probe probe, Instant now);

  const Plan& plan_;
  const RunOptions& options_;
  const size_t index_;
  const size_t shard_count_;
  const double packets_per_second_;
  std::unique_ptr<Transport> transport_;
  std::vector<uint32_t> connection_samples_;
  std::mt19937_64 random_;
  Instant start_time_{};
  uint64_t allowed_sent_count_ = 0;
  std::array<RecentFlow, 1021> recent_flows_{};  // Direct-mapped.
  std::optional<Instant> first_empty_poll_time_;
  ShardResult result_;
  std::atomic<uint64_t> received_count_ = 0;
};

}  // namespace epochwall::load

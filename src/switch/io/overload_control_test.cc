#include "switch/io/overload_control.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <deque>
#include <map>

#include "switch/io/tenant_shares.h"

namespace epochwall::vswitch {
namespace {

// A queue in virtual time. Its reader forwards 100 packets in a millisecond, or discards 1,000.
class OverloadControlTest : public testing::Test {
 protected:
  static constexpr int kCapacity = 100;
  static constexpr int kForwardingCost = 10;

  struct Counts {
    double sent = 0;
    double forwarded = 0;
    Duration max_delay{};
  };

  // `rates` has each tenant's packets in a millisecond.
  void RunFor(Duration duration, const std::vector<int>& rates, bool is_paused = false) {
    for (const Instant end = now_ + duration; now_ < end; now_ += 1ms) {
      for (size_t tenant = 0; tenant < rates.size(); ++tenant) AddPackets(tenant, rates[tenant], rates.size() > 1);
      for (budget_ += is_paused ? 0 : kCapacity * kForwardingCost; budget_ > 0;) ReadBatch(rates.size() > 1);
    }
  }

  size_t buffer_size_ = 1'000'000;
  std::map<size_t, Counts> counts_;
  OverloadControl control_;

 private:
  struct Packet {
    size_t tenant = 0;
    Instant arrival_time;
    bool has_timestamp = false;
  };

  void AddPackets(size_t tenant, int count, bool is_shared) {
    counts_[tenant].sent += count;
    const double limit = static_cast<double>(buffer_size_) * (is_shared ? 1 : control_.buffer_share());
    for (; count > 0 && static_cast<double>(queue_.size()) < limit; --count)
      queue_.push_back({tenant, now_, control_.needs_timestamps()});
    loss_count_ += count;
  }
  void ReadBatch(bool is_shared) {
    constexpr size_t kBatchSize = 32;
    const auto end = queue_.begin() + static_cast<ptrdiff_t>(std::min(kBatchSize, queue_.size()));
    const std::vector batch(queue_.begin(), end);
    queue_.erase(queue_.begin(), end);
    const bool has_more = batch.size() == kBatchSize;
    if (has_more) {
      const Duration delay = batch.back().has_timestamp ? now_ - batch.back().arrival_time : Duration();
      control_.RecordBacklog(now_, delay, loss_count_);
      shares_.StartBatch(now_, delay);
    } else {
      control_.RecordEmptyQueue(now_);
    }
    for (const Packet& packet : batch) {
      const bool is_stale =
          control_.IsBatchStale(is_shared ? OverloadControl::kMaxDelay : OverloadControl::kMaxLimitedDelay);
      const bool is_admitted = is_shared ? shares_.AdmitPackets(TenantId{packet.tenant}, 1, is_stale) : !is_stale;
      budget_ -= is_admitted ? kForwardingCost : 1;
      if (!is_admitted) continue;
      shares_.RecordForwarded(1);
      Counts& counts = counts_[packet.tenant];
      ++counts.forwarded;
      counts.max_delay = std::max(counts.max_delay, now_ - packet.arrival_time);
    }
    if (!has_more) budget_ = 0;
  }

  TenantShares shares_;
  std::deque<Packet> queue_;
  Instant now_{1000s};
  int budget_ = 0;
  uint64_t loss_count_ = 0;
};

TEST_F(OverloadControlTest, SustainedOverloadKeepsTheCapacityAndBoundsTheDelay) {
  for (const auto& [buffer_size, rate] : {std::pair(1'000'000, 110), {1'000'000, 200}, {20'000, 200}, {20'000, 2000}}) {
    SCOPED_TRACE(testing::Message() << "buffer_size " << buffer_size << ", rate " << rate);
    buffer_size_ = buffer_size;
    RunFor(4s, {rate});
    counts_.clear();
    RunFor(5s, {rate});
    EXPECT_GE(counts_[0].forwarded, 0.98 * 5000 * kCapacity);
    EXPECT_LE(counts_[0].max_delay, OverloadControl::kMaxDelay + 5ms);
    RunFor(4s, {kCapacity / 2});
    EXPECT_FALSE(control_.is_overloaded());
    EXPECT_FALSE(control_.needs_timestamps());
  }
}

// Expected to fail: journal/overload-control.md.
TEST_F(OverloadControlTest, KnownIssueDelayIsBoundedFromTheStartOfAnOverload) {
  RunFor(4s, {2 * kCapacity});
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(counts_[0].max_delay / 1ms, 100), "max_delay");
}

TEST_F(OverloadControlTest, ReaderThatRunsInSlicesKeepsItsCapacity) {
  buffer_size_ = 40'000;
  const auto run_slices = [&] {
    for (int slice = 0; slice < 200; ++slice) {
      RunFor(18ms, {kCapacity / 5}, /*is_paused=*/true);
      RunFor(2ms, {kCapacity / 5});
    }
  };
  run_slices();
  counts_.clear();
  run_slices();
  EXPECT_GE(counts_[0].forwarded, 0.95 * 400 * kCapacity);
  EXPECT_LT(counts_[0].max_delay, 100ms);
}

TEST_F(OverloadControlTest, PausesBurstsAndBriefOverloadsLoseNothing) {
  for (int round = 0; round < 3; ++round) {
    RunFor(1s, {95}, /*is_paused=*/true);
    RunFor(3s, {95});
  }
  RunFor(10s, {0});
  RunFor(200ms, {30 * kCapacity});
  RunFor(15s, {kCapacity / 2});
  RunFor(900ms, {3 * kCapacity});
  RunFor(5s, {0});
  EXPECT_EQ(counts_[0].forwarded, counts_[0].sent);
}

TEST_F(OverloadControlTest, PauseJustAfterAnOverloadLosesNothing) {
  buffer_size_ = 200'000;
  RunFor(4s, {2 * kCapacity});
  ASSERT_TRUE(control_.is_overloaded());
  RunFor(100ms, {0});
  counts_.clear();
  RunFor(2s, {kCapacity / 2}, /*is_paused=*/true);
  RunFor(3s, {0});
  EXPECT_EQ(counts_[0].forwarded, counts_[0].sent);
}

TEST_F(OverloadControlTest, TenantsUnderTheirShareOfOneQueueLoseNothing) {
  const std::vector rates{1, 10, 20, 45, 124};  // The fair share is 34.5 less the cost of discarding.
  RunFor(4s, rates);
  const std::map earlier_counts = counts_;
  for (auto& [tenant, counts] : counts_) counts.max_delay = {};
  RunFor(5s, rates);
  double forwarded_count = 0;
  for (const auto& [tenant, counts] : counts_) {
    forwarded_count += counts.forwarded - earlier_counts.at(tenant).forwarded;
    EXPECT_LT(counts.max_delay, 100ms) << tenant;
  }
  EXPECT_GE(forwarded_count, 0.88 * 5000 * kCapacity);
  EXPECT_GE(counts_[3].forwarded - earlier_counts.at(3).forwarded, 5000 * 15);
  RunFor(1s, std::vector(rates.size(), 0));
  for (const size_t tenant : {0, 1, 2}) EXPECT_EQ(counts_[tenant].forwarded, counts_[tenant].sent) << tenant;
}

}  // namespace
}  // namespace epochwall::vswitch

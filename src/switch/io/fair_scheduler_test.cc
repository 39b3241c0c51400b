#include "switch/io/fair_scheduler.h"

#include <gtest/gtest.h>

#include <map>

namespace epochwall::vswitch {
namespace {

class FairSchedulerTest : public testing::Test {
 protected:
  // Every source stays readable, and a turn of tenant N takes N times 20 us.
  std::map<TenantId, Duration> RunTurns(int turn_count) {
    std::map<TenantId, Duration> times;
    for (int index = 0; index < turn_count; ++index) {
      const FairScheduler::Turn turn = scheduler_.TakeTurn(now_);
      const Duration time = static_cast<int>(ToNumber(turn.account)) * 20us;
      scheduler_.AddSource(turn.account, turn.source);
      scheduler_.ChargeTime(now_ += time, turn.account, time);
      times[turn.account] += time;
    }
    return times;
  }

  FairScheduler scheduler_;
  Instant now_{};
};

TEST_F(FairSchedulerTest, NeitherMoreSourcesNorSlowerPacketsGetMoreTime) {
  scheduler_.AddSource(TenantId{1}, {});
  for (uint64_t port = 0; port < 50; ++port) scheduler_.AddSource(TenantId{20}, {PacketSource::Link::kTun, port});
  std::map<TenantId, Duration> times = RunTurns(20'000);
  EXPECT_NEAR(ToSeconds(times[TenantId{20}]) / ToSeconds(times[TenantId{1}]), 1, 0.01);
}

TEST_F(FairSchedulerTest, IdleTenantGoesFirstButHasSavedNoTime) {
  for (uint64_t tenant = 2; tenant <= 10; ++tenant) scheduler_.AddSource(TenantId{tenant}, {});
  RunTurns(10'000);
  scheduler_.AddSource(TenantId{1}, {});
  EXPECT_TRUE(RunTurns(1).contains(TenantId{1}));
  std::map<TenantId, Duration> times = RunTurns(10'000);
  EXPECT_NEAR(ToSeconds(times[TenantId{1}]) / ToSeconds(times[TenantId{2}]), 1, 0.01);
}

}  // namespace
}  // namespace epochwall::vswitch

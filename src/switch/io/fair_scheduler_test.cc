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

// A batch is steered by its first frame, so that of a deleted port takes its tenant's other frames with it.
TEST_F(FairSchedulerTest, FloodInTheUnknownTenantsQueueDoesNotStarveTheSharedQueue) {
  for (const TenantId account : {kSharedAccount, datapath::kUnknownTenant}) scheduler_.AddSource(account, {});
  std::map<TenantId, Duration> times;
  for (int index = 0; index < 20'000; ++index) {
    const FairScheduler::Turn turn = scheduler_.TakeTurn(now_);
    const bool is_flood = turn.account == datapath::kUnknownTenant;
    const Duration send_time = is_flood ? 380us : 20us;
    scheduler_.AddSource(turn.account, turn.source);
    scheduler_.ChargeTime(now_ += 20us, turn.account, 20us);
    scheduler_.CountMessage(TenantId{is_flood ? 1U : 2U});
    scheduler_.ChargeMessages(now_ += send_time, send_time);
    times[turn.account] += 20us + send_time;
  }
  EXPECT_NEAR(ToSeconds(times[kSharedAccount]) / ToSeconds(times[datapath::kUnknownTenant]), 1, 0.01);
}

}  // namespace
}  // namespace epochwall::vswitch

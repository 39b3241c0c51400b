// A leaf that takes urgent edits from two relays.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <random>

#include "tests/fixtures/relay/virtual_cluster.h"

namespace epochwall::relay::testing {
namespace {

constexpr uint64_t kTenant = 1000;
constexpr size_t kHostCount = 6;

class HedgingTest : public VirtualCluster {
 protected:
  void SetUp() override {
    has_hedging = true;
    StartCluster(3, kHostCount, 1);
    for (size_t host = 1; host <= kHostCount; ++host) Append({PutPort(kTenant, 2000 + host, host)});
    ASSERT_TRUE(RunWithoutLapse(3 * lease::kRebalanceInterval));
    ASSERT_EQ(CountSwitchesOn("leaf-0"), kHostCount);
    upstream = leaves["leaf-0"]->GetUpstreamName();
  }

  std::string upstream;
};

TEST_F(HedgingTest, PausedUpstreamDelaysNoEdit) {
  network.GetNode(upstream).is_paused = true;
  for (uint32_t priority = 1; priority < 30; ++priority) {
    Append({PutRule(kTenant, 3000, priority)});
    ASSERT_TRUE(WaitForConvergence(8ms)) << priority;
    RunFor(8ms);  // A scope fans out at most 100 times a second.
  }
  EXPECT_NE(leaves["leaf-0"]->GetUpstreamName(), upstream);
}

// Expected to fail: journal/leads-edit-path.md.
TEST_F(HedgingTest, KnownIssuePausedUpstreamDelaysNoEditDuringAPreload) {
  switches[1]->is_preload_slow = true;
  Append({AddAddresses(kTenant + 1, 0, 10'000), PutPort(kTenant + 1, 2100, 1)});
  ASSERT_TRUE(RunUntil(1s, [&] { return switches[1]->finish_preload != nullptr; }));
  network.GetNode(upstream).is_paused = true;
  const Epoch epoch = Append({PutRule(kTenant, 3000, 1)});
  const bool is_applied = RunUntil(8ms, [&] { return switches[1]->position.epoch == epoch; });
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_applied), "is_applied");
}

TEST_F(HedgingTest, SwitchGetsEachEditOnce) {
  const size_t update_count = switches[1]->update_count;
  network.Cut("leaf-0", upstream);
  Append({PutRule(kTenant, 3000, 1)});
  ASSERT_TRUE(WaitForConvergence(3ms));
  network.Heal();
  Append({PutRule(kTenant, 3000, 2)});
  RunFor(1s);
  EXPECT_TRUE(HasConverged());
  EXPECT_EQ(switches[1]->update_count, update_count + 2);
}

TEST_F(HedgingTest, RandomDelaysAndChangesOfScopesBreakNoStream) {
  std::mt19937_64 random(1);
  std::set<uint64_t> ports;
  Append({PutPort(kTenant + 1, 4000, 1)});
  for (uint32_t step = 1; step <= 3000; ++step) {
    const std::string relay = "relay-" + std::to_string(random() % 3);
    if (step % 4 == 0) network.Heal();
    network.Cut(random() % 2 == 0 ? "leaf-0" : "controller", relay);
    const uint64_t tenant_index = random() % 2;
    const uint64_t host = 2 + random() % (kHostCount - 1);
    if (random() % 4 != 0) {
      Append({PutRule(kTenant + tenant_index, 3000 + 100 * tenant_index + step % 100, step)});
    } else if (ports.erase(4000 + host) > 0) {
      Append({DeletePort(kTenant + 1, 4000 + host)});
    } else {
      Append({PutPort(kTenant + 1, *ports.insert(4000 + host).first, host)});
    }
    RunFor(1ms * (random() % 4));
    ASSERT_EQ(CountSwitchesOn("leaf-0"),
              kHostCount);  // A switch leaves after an update that does not follow its epoch.
    if (step % 50 != 0) continue;
    network.Heal();
    ASSERT_TRUE(WaitForConvergence(2 * lease::kRenewalInterval)) << step;
  }
}

// One relay's update from `base_epoch`. `history` has the hash of each epoch from 1 on, and every epoch has a delta.
struct UpdateSource {
  UpdateSource(const std::string& history, Epoch base_epoch) {
    *shared.mutable_position() = replication::EncodePosition({history.size(), history.substr(history.size() - 1)});
    for (const char hash : history) shared.add_fingerprints(hash);
    fingerprints.Add(shared);
    target.set_base_epoch(base_epoch);
    for (Epoch epoch = base_epoch + 1; epoch <= history.size(); ++epoch) {
      proto::ControlMessage message;
      message.mutable_update()->add_deltas()->set_scope(epoch);
      target.add_delta_indexes(shared.deltas_size());
      shared.add_deltas(message.SerializeAsString());
      shared.add_delta_epochs(epoch);
    }
  }
  bool SendAsUpstream(UpdateAssembler& assembler) const {
    return assembler.AssembleFromUpstream(shared, target, fingerprints).has_value();
  }
  bool SendAsHedge(UpdateAssembler& assembler) const {
    return !assembler.AssembleFromHedge(shared, target, fingerprints).empty();
  }

  proto::SharedUpdate shared;
  proto::SharedUpdate::Target target;
  LogFingerprints fingerprints;
};

TEST(UpdateAssemblerTest, JoinsOnlyGaplessUpdatesOfOneHistory) {
  UpdateAssembler assembler;
  EXPECT_FALSE(UpdateSource("abc", 0).SendAsHedge(assembler));
  ASSERT_TRUE(UpdateSource("ab", 1).SendAsUpstream(assembler));
  EXPECT_FALSE(UpdateSource("aXY", 1).SendAsHedge(assembler));
  EXPECT_FALSE(UpdateSource("abcd", 3).SendAsHedge(assembler));
  EXPECT_FALSE(UpdateSource("abcd", 3).SendAsUpstream(assembler));
  EXPECT_TRUE(UpdateSource("abc", 1).SendAsHedge(assembler));
  EXPECT_FALSE(UpdateSource("abXY", 2).SendAsUpstream(assembler));
  EXPECT_FALSE(UpdateAssembler(assembler).HandleAnnouncedUpdate());
  EXPECT_TRUE(UpdateSource("abcd", 2).SendAsUpstream(assembler));
  EXPECT_TRUE(assembler.HandleAnnouncedUpdate());
  EXPECT_FALSE(UpdateSource("abcde", 4).SendAsHedge(assembler));
}

TEST(SharedUpdateTest, RejectsDeltaIndexOutOfRange) {
  UpdateSource source("ab", 0);
  *source.shared.add_targets() = source.target;
  EXPECT_TRUE(IsWellFormed(source.shared));
  source.shared.mutable_targets(0)->add_delta_indexes(2);
  EXPECT_FALSE(IsWellFormed(source.shared));
}

}  // namespace
}  // namespace epochwall::relay::testing

// Opens while holders are dead, silent or slow. Each test is expected to fail: docs/known-issues.md.
#include <gtest/gtest-spi.h>

#include <deque>

#include "tests/fixtures/pipeline/external_fixture.h"

namespace epochwall::datapath::testing {
namespace {

EPOCHWALL_FLEET_SUITE(HolderOutageTest, scenario.is_same_host && !scenario.is_ipv6 && scenario.worker_count == 1);

TEST_P(HolderOutageTest, KnownIssueOnlySurvivorOpensAConnection) {
  ASSERT_TRUE(Connect(1));
  for (size_t index = 1; index < kHostCount; ++index) fleet.Kill(index);
  fleet.Run(30s);
  ASSERT_TRUE(PassesToServer(packet::kTcpAck, 1));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(Connect()), "Connect");
}

// The delay stands for a switch that gets too little CPU time to read its holders' answers.
TEST_P(HolderOutageTest, KnownIssuePacketOutlastsARestoreWithARoundTripOfTwoSeconds) {
  ASSERT_TRUE(Connect());
  fleet.Run(1s);
  fleet.get_extra_delay = [] { return 1s; };
  WipeAndStart({0});
  const Bytes reply = Build(server, client, {kServerPort, kClientPort, packet::kTcpAck, 0, 1});
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(Passes(server, client, reply, 12s)), "Passes");
  EXPECT_EQ(CountDrops(DropReason::kRestoreTimeout), 1);
  EXPECT_TRUE(PassesToClient());
}

EPOCHWALL_FLEET_SUITE(SlowHolderTest,
                      scenario.is_tcp && !scenario.is_same_host && !scenario.is_ipv6 && scenario.worker_count == 1);

TEST_P(SlowHolderTest, KnownIssueSlowHolderDelaysNoReversal) {
  AllowReverse();
  ASSERT_TRUE(Connect());
  fleet.Run(1s);
  const size_t slow_index = ListHolders(client.host_index)[0];
  // The holder gets each datagram 150 ms late.
  std::deque<std::pair<Instant, TunnelSend>> delayed;
  fleet.filter = [&](const TunnelSend& send) {
    if (send.destination == slow_index) delayed.emplace_back(fleet.now() + 150ms, send);
    return send.destination != slow_index;
  };
  const auto run_for = [&](Duration duration) {
    for (const Instant end = fleet.now() + duration; fleet.now() < end; fleet.Run(1ms)) {
      for (; !delayed.empty() && delayed.front().first <= fleet.now(); delayed.pop_front())
        fleet.SendTunnel(slow_index, delayed.front().second.bytes);
    }
  };
  run_for(20s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(PassesToClient(packet::kTcpSyn) && PassesToServer(kTcpSynAck)), "kTcpSynAck");
  run_for(1s);
  EXPECT_EQ(fleet.TakeDeliveries().size(), 1);
}

EPOCHWALL_EXTERNAL_SUITE(SnatDeferralTest, scenario.is_tcp&& scenario.worker_count == 1);

TEST_P(SnatDeferralTest, KnownIssueSnatConnectionOpensAfterAWipeBesideTwoDeadHolders) {
  AddBlock();
  ExternalFlow earlier_flow = MakeFlow(1), flow = MakeFlow(2);
  ASSERT_TRUE(ConnectOutbound(earlier_flow));
  fleet.Run(1s);
  const auto holders = fleet.GetHost(0).store.GetHostPlacement(HostNumber{GetHostNumber(0)}).holders;
  for (const size_t index : {0, 1}) fleet.Kill(ToNumber(holders[index].host) - GetHostNumber(0));
  WipeAndStart(vm.host_index);
  fleet.Run(30s);
  ExpectUnchanged(earlier_flow, 2s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(PassesOutbound(flow, packet::kTcpSyn, 12s)), "PassesOutbound");
  EXPECT_EQ(CountDrops(DropReason::kRestoreTimeout), 1);
}

}  // namespace
}  // namespace epochwall::datapath::testing

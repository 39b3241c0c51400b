// How long both ends remember a denied datagram flow.
#include <random>

#include "tests/fixtures/pipeline/test_fixture.h"

namespace epochwall::datapath::testing {
namespace {

EPOCHWALL_FLEET_SUITE(FlowRetentionTest, !scenario.is_tcp && !scenario.is_same_host && !scenario.is_ipv6);

class PartitionRetentionTest : public FleetTest {
 protected:
  void SendInTurn(bool from_client, Duration duration) {
    for (const Instant end = fleet.now() + duration; fleet.now() < end; fleet.Run(1s))
      ASSERT_FALSE(from_client ? PassesToServer() : PassesToClient());
  }
  // Both switches keep their other links.
  void CutPath(bool is_one_way = false) {
    fleet.filter = [is_one_way](const TunnelSend& send) {
      return send.source + send.destination != 1 || (is_one_way && send.source == 0);
    };
  }
  void ExpectBlockedAfterHealing() {
    fleet.filter = nullptr;
    SendInTurn(false, 20s);
    fleet.Run(200s);
    EXPECT_TRUE(PassesToClient());
  }
};

EPOCHWALL_INSTANTIATE_FLEET_SUITE(PartitionRetentionTest,
                                  !scenario.is_tcp && !scenario.is_same_host && !scenario.is_ipv6);

TEST_P(PartitionRetentionTest, DeniedFlowStaysBlockedWhileItsVmsSendInTurn) {
  AllowReverse();
  ASSERT_TRUE(PassesToServer());
  fleet.Run(1s);
  Revoke();
  CutPath();
  SendInTurn(true, 85s);
  SendInTurn(false, 205s);
  ExpectBlockedAfterHealing();
}

TEST_P(PartitionRetentionTest, DeniedFlowStaysBlockedIfEachTurnOutlastsTheBlockedTimeout) {
  AllowReverse();
  ASSERT_TRUE(Connect());
  Revoke();
  CutPath();
  SendInTurn(true, 205s);
  SendInTurn(false, 205s);
  ExpectBlockedAfterHealing();
}

TEST_P(PartitionRetentionTest, OpenerThatFellSilentBeforeTheEditKeepsItsEntry) {
  AllowReverse();
  ASSERT_TRUE(PassesToServer());
  fleet.Run(1s);
  CutPath();
  SendInTurn(true, 85s);
  Revoke();
  SendInTurn(false, 205s);
  Restart(0);
  SendInTurn(false, 205s);
  ExpectBlockedAfterHealing();
}

TEST_P(PartitionRetentionTest, DeniedFlowStaysBlockedAfterAOneWayPartitionAndAWipe) {
  AllowReverse();
  ASSERT_TRUE(Connect());
  Revoke();
  CutPath(/*is_one_way=*/true);
  DeleteConnections({1});
  fleet.Run(1s);
  WipeAndStart({0});
  SendInTurn(false, 400s);
  ExpectBlockedAfterHealing();
}

TEST_P(PartitionRetentionTest, AllowedFlowExpiresDuringAPartition) {
  ASSERT_TRUE(Connect());
  AllowReverse();
  CutPath();
  fleet.Run(200s);
  EXPECT_EQ(CountEntries(), 0);
}

TEST_P(PartitionRetentionTest, DeniedFlowExpiresOnALossyPath) {
  ASSERT_TRUE(Connect());
  Revoke();
  ASSERT_FALSE(PassesToServer());
  fleet.filter = [random = std::mt19937(1)](const TunnelSend&) mutable { return random() % 10 != 0; };
  fleet.Run(200s);
  EXPECT_EQ(CountEntries(), 0);
}

TEST_P(FlowRetentionTest, DeniedFlowStaysBlockedAfterAPartition) {
  ASSERT_TRUE(Connect());
  AllowReverse();
  Revoke();
  for (int count = 0; count < 20; ++count) {
    if (count == 10) CutTunnels({0});
    ASSERT_FALSE(count < 10 ? PassesToServer() : PassesToClient());
    fleet.Run(20s);
  }
  CutTunnels({});
  fleet.Run(2s);
  EXPECT_FALSE(PassesToClient() || PassesToServer());
  fleet.Run(200s);
  EXPECT_TRUE(PassesToClient());
}

}  // namespace
}  // namespace epochwall::datapath::testing

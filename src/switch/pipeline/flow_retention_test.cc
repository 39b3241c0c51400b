// How long both ends remember a denied datagram flow.
#include "tests/fixtures/pipeline/test_fixture.h"

namespace epochwall::datapath::testing {
namespace {

EPOCHWALL_FLEET_SUITE(FlowRetentionTest, !scenario.is_tcp && !scenario.is_same_host && !scenario.is_ipv6);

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

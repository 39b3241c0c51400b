#include "switch/core/listing_verifier.h"

#include <gmock/gmock.h>

#include "tests/fixtures/pipeline/test_fixture.h"

namespace epochwall::vswitch {
namespace {

class ListingVerifierTest : public datapath::testing::FleetTest {
 protected:
  // Verifies the server's connections as one part of a scan, and waits for the answers.
  void VerifyConnections() {
    datapath::Datapath& datapath = fleet.GetDatapath(server.host_index);
    datapath.ScanConnections({}, {}, UINT32_MAX, [&](const datapath::ConnectionView& connection) {
      verifier_.AddConnection(connection, *scan_);
    });
    while (!verifier_.Poll(fleet.GetTime(), datapath, *scan_, /*is_scan_finished=*/true)) fleet.Run(5ms);
  }

  ListingVerifier verifier_;
  const std::unique_ptr<ConnectionScan> scan_ = MakeListingScan({});
};

TEST_P(ListingVerifierTest, SlowPeerIsAwaitedWhileItCountsAsReachable) {
  ASSERT_TRUE(Connect());
  fleet.latency = lease::kReachableTimeout / 2 - 50ms;
  VerifyConnections();
  VerifyConnections();
  EXPECT_THAT(verifier_.unverified_initiators(), testing::IsEmpty());
}

TEST_P(ListingVerifierTest, SilentPeerIsAwaitedOnceAndReported) {
  ASSERT_TRUE(Connect());
  fleet.Kill(client.host_index);
  const Instant start_time = fleet.now();
  VerifyConnections();
  VerifyConnections();
  EXPECT_LE(fleet.now() - start_time, lease::kReachableTimeout);
  EXPECT_THAT(verifier_.unverified_initiators(), testing::ElementsAre(PortId{client.port}));
}

INSTANTIATE_TEST_SUITE_P(TwoHosts, ListingVerifierTest, testing::Values(datapath::testing::Scenario{}),
                         datapath::testing::GetScenarioName);

}  // namespace
}  // namespace epochwall::vswitch

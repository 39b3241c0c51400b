// Connections within one of four hosts, while two others are silent.
#include "tests/fixtures/pipeline/test_fixture.h"

namespace epochwall::datapath::testing {
namespace {

class ListingRenewalTest : public FleetTest {
 protected:
  void SetUp() override {
    fleet.Commit(0, {PutHost(4, /*is_draining=*/true)});
    fleet.Run(3s);
    fleet.Kill(4);
    ASSERT_TRUE(Connect());
    fleet.Run(200ms);
  }

  bool Open(uint16_t client_port) {
    return Passes(client, server, Build(client, server, {client_port, kServerPort}), 500ms);
  }
  void KillTwoHoldersAndOpen() {
    for (const size_t index : {2, 3}) fleet.Kill(index);
    ASSERT_TRUE(Open(1));
    fleet.Run(1s);
  }
  void WipeOthersAndStartAll() {
    for (const size_t index : {0, 1}) fleet.Wipe(index);
    for (const size_t index : {0, 1, 2, 3}) fleet.Start(index);
    fleet.Run(1s);
  }
  // Only the replica at switch 1 has the connection, so the restore must wait for it.
  void ExpectConnectionToSurviveAWipe(uint16_t client_port) {
    fleet.Kill(1);
    WipeAndStart({0});
    CutTunnels({});
    fleet.Run(3s);
    fleet.Start(1);
    fleet.Run(1s);
    EXPECT_TRUE(PassesToClient(packet::kTcpAck, client_port));
  }
};

EPOCHWALL_INSTANTIATE_FLEET_SUITE(ListingRenewalTest, scenario.is_same_host && !scenario.is_ipv6 && !scenario.is_tcp);

TEST_P(ListingRenewalTest, OldConnectionSurvivesWipesOfTheOtherTwoSwitches) {
  KillTwoHoldersAndOpen();
  WipeOthersAndStartAll();
  ExpectOpener(client);
}

TEST_P(ListingRenewalTest, OldConnectionSurvivesAlsoAfterAMigrationAndARestart) {
  for (const size_t host_index : {1, 0}) {
    for (Vm* vm : {&client, &server}) Migrate(*vm, host_index);
    fleet.Run(1s);
  }
  KillTwoHoldersAndOpen();
  fleet.Kill(0);
  fleet.Start(0);
  ASSERT_TRUE(Open(2));
  fleet.Run(1s);
  WipeOthersAndStartAll();
  ExpectOpener(client);
}

TEST_P(ListingRenewalTest, LaterOpensNeedNoController) {
  KillTwoHoldersAndOpen();
  fleet.has_controller = false;
  EXPECT_TRUE(Open(2));
}

TEST_P(ListingRenewalTest, ReversalLeavesNoStaleReplica) {
  KillTwoHoldersAndOpen();
  AllowReverse();
  DeleteConnections({0});
  ConnectInReverse();
  fleet.Run(1s);
  fleet.TakeDeliveries();
  ExpectOpener(server);
  for (const size_t index : {2, 3}) fleet.Start(index);
  WipeAndStart({0});
  fleet.Run(1s);
  ExpectOpener(server);
}

TEST_P(ListingRenewalTest, ReturnedHoldersLoseTheEntriesThatWereDeletedMeanwhile) {
  KillTwoHoldersAndOpen();
  DeleteConnections({0});
  for (const size_t index : {2, 3}) fleet.Start(index);
  fleet.Run(1s);
  for (const size_t index : {2, 3}) EXPECT_EQ(fleet.GetDatapath(index).GetStatus().missing_replica_count, 0);
  WipeAndStart({0, 1});
  fleet.Run(1s);
  EXPECT_EQ(fleet.GetDatapath(0).GetStatus().entry_count, 0);
}

TEST_P(ListingRenewalTest, HoldersThatOnlyTheHostCannotReachDoNotBecomeCompleteByCopying) {
  fleet.filter = [](const TunnelSend& send) {
    return std::min(send.source, send.destination) != 0 || std::max(send.source, send.destination) < 2;
  };
  ASSERT_TRUE(Open(1));
  fleet.Run(25s);
  ASSERT_TRUE(Open(2));
  ExpectConnectionToSurviveAWipe(2);
}

TEST_P(ListingRenewalTest, OpenWaitsAgainForHoldersThatHaveBeenFilled) {
  KillTwoHoldersAndOpen();
  for (const size_t index : {2, 3}) fleet.Start(index);
  fleet.Run(1s);
  CutTunnels({2, 3});
  ASSERT_TRUE(Open(2));
  ExpectConnectionToSurviveAWipe(2);
}

TEST_P(ListingRenewalTest, RestartedHostDoesNotRelyOnAnEarlierRenewal) {
  KillTwoHoldersAndOpen();
  for (const size_t index : {2, 3}) fleet.Start(index);
  fleet.Run(1s);
  CutTunnels({2, 3});
  fleet.Kill(0);
  fleet.Start(0);
  ASSERT_TRUE(Open(2));
  ExpectConnectionToSurviveAWipe(2);
}

}  // namespace
}  // namespace epochwall::datapath::testing

#include "tests/fixtures/pipeline/test_fixture.h"

namespace epochwall::datapath::testing {
namespace {

class MigrationTest : public FleetTest {
 protected:
  void SetUp() override {
    ASSERT_TRUE(Connect());
    fleet.Run(100ms);
  }
};
EPOCHWALL_INSTANTIATE_FLEET_SUITE(MigrationTest, true);

TEST_P(MigrationTest, KeepsTheOrientationThroughMovesInARowAndBack) {
  for (const Duration interval : {0ms, 1ms, 3ms, 500ms}) {
    for (const size_t host_index : {2, 3, 0, 4}) {
      Migrate(client, host_index);
      Migrate(server, GetParam().is_same_host ? host_index : (host_index + 1) % kHostCount);
      fleet.Run(interval);
    }
    ExpectOpener(client);
    EXPECT_EQ(CountEntries(), 2);
  }
}

TEST_P(MigrationTest, HolderTakesOverBeforeTheBindingIsCommitted) {
  fleet.max_committed_epoch = fleet.GetHost(0).store.applied_epoch();
  Migrate(server, ListHolders(server.host_index)[0]);
  fleet.Run(100ms);
  ExpectOpener(client);
  EXPECT_TRUE(Connect(kClientPort + 1));
}

TEST_P(MigrationTest, NewHostReleasesNoHolderUntilTheBindingIsCommitted) {
  const policy::Store& store = fleet.GetHost(0).store;
  fleet.max_committed_epoch = store.applied_epoch();
  Migrate(server, ListHolders(server.host_index)[0]);
  const Epoch binding = store.applied_epoch();
  fleet.Run(3s);
  EXPECT_EQ(store.applied_epoch(), binding);
  fleet.max_committed_epoch = lease::kInfiniteEpoch;
  fleet.Run(1s);
  EXPECT_GT(store.applied_epoch(), binding);
}

TEST_P(MigrationTest, SameHostKeepsItsHoldersBeforeANewBindingIsCommitted) {
  AllowReverse();
  fleet.max_committed_epoch = fleet.GetHost(0).store.applied_epoch();
  fleet.RenewBinding(server.tenant, server.PutPort());
  fleet.Run(100ms);
  DeleteConnections({client.host_index, server.host_index});
  EXPECT_TRUE(ConnectInReverse());
}

TEST_P(MigrationTest, HolderAwaitsTheCommitOfThePlacementThatListsIt) {
  const std::vector<size_t> holders = ListHolders(server.host_index);
  fleet.max_committed_epoch = fleet.GetHost(0).store.applied_epoch();
  Migrate(server, holders[0]);
  Migrate(server, holders[1]);
  fleet.Run(500ms);
  EXPECT_FALSE(Connect(kClientPort + 1));
  fleet.Run(15s);
  fleet.TakeDeliveries();
  ++fleet.max_committed_epoch;
  fleet.Run(500ms);
  EXPECT_TRUE(Connect(kClientPort + 2));
}

TEST_P(MigrationTest, ReturningEntryDoesNotKeepTheTimeoutOfItsHandshake) {
  ASSERT_TRUE(PassesToServer(packet::kTcpSyn));
  if (GetParam().is_tcp) {
    ASSERT_TRUE(PassesToClient(kTcpSynAck));
  }
  fleet.Run(200ms);
  LoseMessages([](MessageType type, const TunnelSend&) { return type == MessageType::kPush; });
  const size_t entry_count = ListConnections(0).size();
  Migrate(client, 2);
  Migrate(server, 3);
  fleet.Run(100ms);
  ASSERT_TRUE(PassesToServer() && PassesToClient());
  Migrate(client, 0);
  Migrate(server, GetParam().is_same_host ? 0 : 1);
  fleet.Run(100ms);
  CutTunnels({});
  fleet.Run(150s);
  EXPECT_EQ(ListConnections(0).size(), entry_count);
  EXPECT_TRUE(PassesToClient());
}

TEST_P(MigrationTest, HandsOverWhatOnlyThePreviousHostHas) {
  LoseMessages([](MessageType type, const TunnelSend& send) { return type == MessageType::kPush && send.source < 2; });
  Migrate(server, 1);
  ASSERT_TRUE(Connect(1));
  Migrate(client, 2);
  Migrate(server, 3);
  EXPECT_TRUE(PassesToClient(packet::kTcpAck, 1));
}

TEST_P(MigrationTest, StraySynDoesNotReverseABlockedConnection) {
  AllowReverse();
  Revoke();
  EXPECT_EQ(PassesToClient(packet::kTcpSyn), GetParam().is_tcp);
  Restart(server.host_index);
  EXPECT_FALSE(PassesToClient() || PassesToServer());
  Migrate(client, 2);
  Migrate(server, 2);
  ExpectOpener(client);
}

TEST_P(MigrationTest, ImportedEntriesFollowAPortThatLeftDuringTheUpgrade) {
  const Epoch epoch = fleet.Commit(0, {});
  const packet::Tuple tuple = ListConnections(0).front().tuple;
  fleet.DiscardAllReplication();
  Migrate(client, 2);
  Migrate(server, 3);
  for (size_t index = 1; index < kHostCount; ++index) fleet.Start(index);
  conntrack::ImportedEntry& entry = fleet.config.imported_entries.emplace_back();
  entry.port = PortId{client.port};
  entry.remote_port = PortId{server.port};
  entry.tuple = tuple;
  entry.is_initiator = entry.is_confirmed = true;
  entry.admission_epoch = entry.file_epoch = epoch;
  fleet.Start(0);
  fleet.Run(1s);
  ExpectOpener(client);
}

TEST_P(MigrationTest, BothEndsLeaveDeadSwitches) {
  fleet.Kill(0);
  fleet.Kill(server.host_index);
  Migrate(client, 2);
  Migrate(server, 3);
  ExpectOpener(client);
  EXPECT_FALSE(Passes(client, server, Build(client, server, {1, 2, packet::kTcpSyn}), 1s));
  fleet.Run(1s);
  EXPECT_EQ(fleet.TakeDeliveries().size(), 1);
}

TEST_P(MigrationTest, ServerOnACutOffHostReachesAClientThatLeftADeadOne) {
  fleet.SetRelay(server.host_index, false);
  fleet.Run(3s);
  if (!GetParam().is_same_host) fleet.Kill(0);
  Migrate(client, 2);
  fleet.Run(100ms);
  EXPECT_TRUE(PassesToClient());
  fleet.Run(3s);
  EXPECT_TRUE(PassesToClient() && PassesToServer());
}

TEST_P(MigrationTest, CutOffEndFollowsAReallowThatOnlyItsPeerKnows) {
  Migrate(client, 2);
  Revoke();
  ASSERT_FALSE(PassesToClient());
  fleet.SetRelay(server.host_index, false);
  Allow();
  fleet.Run(3s);
  EXPECT_TRUE(PassesToClient() && PassesToServer());
}

TEST_P(MigrationTest, FormerHostCannotSpeakOnceItsEpochHasNoLease) {
  const Vm unmoved_client = client;
  Migrate(server, 3);
  fleet.Run(100ms);
  fleet.SetRelay(0, false);
  Migrate(client, 2);
  fleet.Run(3s);
  EXPECT_FALSE(Passes(unmoved_client, server, Build(client, server, {kClientPort, kServerPort})));
  EXPECT_EQ(CountDrops(DropReason::kFormerHost), 1);
}

TEST_P(MigrationTest, UnlistedHostOpensNothingUntilTheBindingIsCommitted) {
  const std::vector<size_t> holders = ListHolders(0);
  size_t new_host = 1;
  while (std::ranges::count(holders, new_host) != 0) ++new_host;
  fleet.max_committed_epoch = fleet.GetHost(0).store.applied_epoch();
  Migrate(client, new_host);
  EXPECT_FALSE(Connect(1));
  fleet.max_committed_epoch = lease::kInfiniteEpoch;
  fleet.Run(300ms);
  EXPECT_EQ(fleet.TakeDeliveries().size(), 1);
}

TEST_P(MigrationTest, ReleasesFormerHoldersOnceTheNewOnesAreFilled) {
  for (const size_t host_index : {2, 3, 4}) Migrate(client, host_index);
  const auto count_other_holders = [&] {
    const policy::Placement placement = *fleet.GetHost(4).store.FindPlacement(PortId{client.port});
    return placement.holders.size() - std::ranges::count(placement.holders, placement.host, &policy::Listing::host);
  };
  EXPECT_EQ(count_other_holders(), 4);
  fleet.Run(500ms);
  EXPECT_EQ(count_other_holders(), 3);
}

}  // namespace
}  // namespace epochwall::datapath::testing

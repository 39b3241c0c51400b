// Entries from a state file of release 0.1, for ports that migrate around the upgrade.
#include "tests/fixtures/pipeline/test_fixture.h"

namespace epochwall::datapath::testing {
namespace {

// Only the client's end is imported, so the connection depends on that entry alone.
class ImportTest : public FleetTest {
 protected:
  void SetUp() override {
    ASSERT_TRUE(Connect());
    tuple_ = ListConnections(0).front().tuple;
    fleet.DiscardAllReplication();
    first_epoch_ = fleet.Commit(0, {});
  }

  void StartWithFile(size_t host_index, const Vm& opener, Epoch admission_epoch, Epoch file_epoch) {
    fleet.config.imported_entries.push_back({.port = PortId{client.port},
                                             .tuple = tuple_,
                                             .remote_port = PortId{server.port},
                                             .is_initiator = &opener == &client,
                                             .is_confirmed = true,
                                             .admission_epoch = admission_epoch,
                                             .file_epoch = file_epoch});
    fleet.Start(host_index);
    fleet.config.imported_entries.clear();
    fleet.Run(50ms);
  }
  void StartOthers() {
    for (size_t index = 0; index < kHostCount; ++index) {
      if (!fleet.GetHost(index).datapath) fleet.Start(index);
    }
    fleet.Run(1s);
    EXPECT_FALSE(fleet.GetDatapath(0).GetStatus().has_pending_import);
  }

  packet::Tuple tuple_;
  Epoch first_epoch_ = 0;
};

EPOCHWALL_INSTANTIATE_FLEET_SUITE(ImportTest, scenario.is_tcp && !scenario.is_same_host && !scenario.is_ipv6);

TEST_P(ImportTest, PortLeavesForAnUpgradedHostBeforeItsOwnStops) {
  Migrate(client, 2);
  StartWithFile(0, client, first_epoch_, fleet.Commit(0, {}));
  StartOthers();
  ExpectOpener(client);
}

TEST_P(ImportTest, RestoreDoesNotWaitForHoldersThatAreNotUpgraded) {
  fleet.max_committed_epoch = 0;  // The first holders are listed before the port's placement is known to be committed.
  fleet.Start(0);
  fleet.Run(100ms);
  ASSERT_FALSE(ListHolders(0).empty());
  fleet.max_committed_epoch = lease::kInfiniteEpoch;
  fleet.Run(3s);
  EXPECT_FALSE(fleet.GetDatapath(0).GetStatus().is_restoring);
  EXPECT_FALSE(fleet.GetDatapath(0).GetStatus().has_blocking_holder);
}

TEST_P(ImportTest, PortLeavesAndReturnsWhileItsSwitchIsStopped) {
  for (const size_t host_index : {2, 0}) Migrate(client, host_index);
  StartWithFile(0, client, first_epoch_, first_epoch_);
  StartOthers();
  ExpectOpener(client);
}

TEST_P(ImportTest, PortLeavesWhileItsImportWaitsForAPreviousHost) {
  for (const size_t host_index : {2, 0}) Migrate(client, host_index);
  StartWithFile(0, client, first_epoch_, fleet.Commit(0, {}));
  Migrate(client, 3);
  StartOthers();
  ExpectOpener(client);
}

TEST_P(ImportTest, LaterHostsEntryReplacesAnEarlierHosts) {
  Migrate(client, 2);
  const Epoch epoch = fleet.Commit(0, {});
  Migrate(client, 3);
  fleet.Start(3);
  StartWithFile(0, client, first_epoch_, epoch);
  StartWithFile(2, server, epoch, epoch);
  StartOthers();
  ExpectOpener(server);
}

TEST_P(ImportTest, FileThatReturnsRevivesNoDeletedConnection) {
  StartWithFile(0, client, first_epoch_, first_epoch_);
  StartOthers();
  fleet.has_controller = false;  // So that the previous host stays listed.
  Migrate(client, 2);
  fleet.Run(1s);
  DeleteConnections({2});
  fleet.Run(20s);
  fleet.Wipe(0);
  StartWithFile(0, client, first_epoch_, first_epoch_);
  Migrate(client, 0);
  fleet.Run(1s);
  EXPECT_FALSE(PassesToServer());
}

}  // namespace
}  // namespace epochwall::datapath::testing

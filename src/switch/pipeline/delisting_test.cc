// When a holder is delisted, and when that takes effect.
#include "switch/replica/saved_placements.h"
#include "tests/fixtures/pipeline/test_fixture.h"

namespace epochwall::datapath::testing {
namespace {

class DelistingTest : public FleetTest {
 protected:
  void SetUp() override {
    ASSERT_TRUE(Connect());
    AllowReverse();
    fleet.Run(200ms);
  }

  void SuspendCommits() { fleet.max_committed_epoch = fleet.GetHost(0).store.applied_epoch(); }
  const conntrack::Partition* FindReplica(size_t holder) {
    return fleet.GetDatapath(holder).GetTable().FindPartition(PortId{client.port});
  }
  std::vector<policy::Listing> GetListings() {
    return fleet.GetHost(client.host_index).store.FindPlacement(PortId{client.port}).value().holders;
  }
  // Keeps a packet waiting for every holder of the client.
  void AttemptReversal(Duration duration) {
    DeleteConnections({client.host_index, server.host_index});
    for (const Instant end = fleet.now() + duration; fleet.now() < end;) ASSERT_FALSE(ConnectInReverse());
  }
  // Migrates both VMs to a host that is not a holder. Returns a holder of both hosts, which is then an exception.
  size_t MigrateToHostWithCommonHolder() {
    const std::vector<size_t> old_holders = ListHolders(0);
    size_t new_host = 1;
    while (std::ranges::count(old_holders, new_host) != 0) ++new_host;
    for (Vm* vm : {&client, &server}) Migrate(*vm, new_host);
    fleet.Run(3s);
    const std::vector<size_t> new_holders = ListHolders(new_host);
    return *std::ranges::find_first_of(old_holders, new_holders);
  }
};

EPOCHWALL_INSTANTIATE_FLEET_SUITE(DelistingTest, scenario.is_same_host && !scenario.is_ipv6);

TEST_P(DelistingTest, HolderServesItsReplicaUntilTheDelistingIsCommitted) {
  const size_t holder = ListHolders(0)[0];
  SuspendCommits();
  fleet.DelistHost(holder);
  DeleteConnections({0});
  EXPECT_TRUE(ConnectInReverse());
  EXPECT_NE(FindReplica(holder), nullptr);
  // A later uncommitted epoch does not defer the discard.
  ++fleet.max_committed_epoch;
  fleet.has_controller = false;
  Allow();
  EXPECT_EQ(FindReplica(holder), nullptr);
}

TEST_P(DelistingTest, ReversalUsesTheCommittedHoldersAfterRestarts) {
  const size_t holder = ListHolders(0)[0];
  SuspendCommits();
  fleet.DelistHost(holder);
  Restart(holder);
  DeleteConnections({0});
  EXPECT_TRUE(ConnectInReverse());
  Restart(0);
  DeleteConnections({0});
  EXPECT_TRUE(Connect());
  // The departing holder still counts.
  CutTunnels({holder});
  Restart(0);
  AttemptReversal(500ms);
}

TEST_P(DelistingTest, ReversalDoesNotWaitForAWipedDepartingHolder) {
  const size_t holder = ListHolders(0)[0];
  SuspendCommits();
  fleet.DelistHost(holder);
  WipeAndStart({holder});
  DeleteConnections({0});
  EXPECT_TRUE(ConnectInReverse());
  fleet.Run(20s);
  DeleteConnections({0});
  EXPECT_TRUE(Connect());
}

TEST_P(DelistingTest, ReversalDoesNotWaitIfACommittedDelistingArrivesWithAnUncommittedOne) {
  const std::vector<size_t> holders = ListHolders(0);
  fleet.has_controller = false;
  fleet.SetRelay(0, false);
  fleet.DelistHost(holders[0]);
  ++(fleet.max_committed_epoch = fleet.GetHost(0).store.applied_epoch());
  fleet.DelistHost(holders[1]);
  fleet.SetRelay(0, true);
  ASSERT_EQ(FindReplica(holders[0]), nullptr);
  DeleteConnections({0});
  EXPECT_TRUE(ConnectInReverse());
}

TEST(SavedPlacementsTest, KeepsAnyNumberOfListingsAcrossRestarts) {
  conntrack::MemoryStorage storage(1 << 20);
  conntrack::PageStore pages(storage, "host");
  for (const uint64_t listing_count : {500, 15, 14, 0}) {
    policy::Placement placement{.host = HostNumber{1}, .binding = 7};
    for (uint64_t index = 0; index < listing_count; ++index)
      placement.holders.push_back({HostNumber{2 + index}, index, index % 3 == 0});
    replica::SavedPlacements(pages).PutPlacement(PortId{1}, placement);
    EXPECT_EQ(replica::SavedPlacements(pages).FindPlacement(PortId{1}), placement);
  }
}

TEST_P(DelistingTest, OnlyAHolderThatIsNotReplacedIsReportedAsBlocking) {
  const auto is_blocked_after_open = [&](uint16_t client_port) {
    Connect(client_port);
    fleet.Run(10s);
    fleet.TakeDeliveries();
    return fleet.GetDatapath(0).GetStatus().has_blocking_holder;
  };
  const std::vector<size_t> holders = ListHolders(0);
  CutTunnels({holders[0], holders[1]});
  EXPECT_FALSE(is_blocked_after_open(1));
  CutTunnels({0});
  EXPECT_TRUE(is_blocked_after_open(2));
  CutTunnels({});
  fleet.Run(1s);
  EXPECT_FALSE(fleet.GetDatapath(0).GetStatus().has_blocking_holder);
}

TEST_P(DelistingTest, HostLearnsOfACommitFromTheDepartedHolder) {
  const size_t holder = ListHolders(0)[0];
  SuspendCommits();
  fleet.DelistHost(holder);
  fleet.GetDatapath(holder).SetCommittedEpoch(fleet.GetTime(), fleet.max_committed_epoch + 1);
  ASSERT_EQ(FindReplica(holder), nullptr);
  // Otherwise the holder's report that it has no replica ends the wait first.
  LoseMessages([](MessageType type, const TunnelSend&) { return type == MessageType::kReject; });
  AttemptReversal(100ms);
  fleet.Run(200ms);
  EXPECT_FALSE(fleet.TakeDeliveries().empty());
}

TEST_P(DelistingTest, RelistedHolderFollowsAHostThatLearnsOfTheCommitFirst) {
  const size_t holder = ListHolders(0)[0];
  const Epoch old_listing = FindReplica(holder)->header->listing;
  const Epoch old_epoch = fleet.GetHost(0).store.applied_epoch();
  fleet.SetRelay(holder, false);
  fleet.DelistHost(holder);
  LoseMessages([&](MessageType type, const TunnelSend& send) {
    return type == MessageType::kOpen && send.destination == holder;
  });
  fleet.Run(1200ms);
  ASSERT_EQ(std::ranges::count(ListHolders(0), holder), 1);
  fleet.max_committed_epoch = old_epoch;
  fleet.SetRelay(holder, true);
  EXPECT_EQ(FindReplica(holder)->header->listing, old_listing);
  CutTunnels({});
  fleet.Run(200ms);
  EXPECT_GT(FindReplica(holder)->header->listing, old_listing);
  EXPECT_TRUE(FindReplica(holder)->header->is_complete);
}

TEST_P(DelistingTest, HostKeepsItsHoldersAfterItsOwnIsolation) {
  const std::vector<policy::Listing> listings = GetListings();
  uint16_t client_port = 0;
  // The isolation ends in each phase of the retry and ping timers.
  for (Duration duration = 250ms; duration < 5s; duration += 130ms) {
    CutTunnels({0});
    // No packet waits for these deletions, so the retries start before the pings.
    DeleteConnections({0});
    fleet.Run(600ms);
    for (const Instant end = fleet.now() + duration; fleet.now() < end;) ASSERT_FALSE(Connect(++client_port));
    CutTunnels({});
    fleet.Run(5s);
    fleet.TakeDeliveries();
    ASSERT_EQ(GetListings(), listings) << duration / 1ms << " ms";
  }
}

TEST_P(DelistingTest, DelistedHolderIsListedAgainSoonAfterItsOutage) {
  const std::vector<size_t> holders = ListHolders(0);
  for (size_t index = 1; index < kHostCount; ++index) {
    if (std::ranges::count(holders, index) == 0) fleet.Kill(index);
  }
  CutTunnels({holders[0]});
  AttemptReversal(100ms);
  fleet.Run(500ms);
  ASSERT_EQ(ListHolders(0).size(), 2);
  CutTunnels({});
  fleet.Run(300ms);
  EXPECT_EQ(ListHolders(0), holders);
}

TEST_P(DelistingTest, ThreeDeadHoldersStayListedUntilTwoOthersAreFilled) {
  const std::vector<size_t> holders = ListHolders(0);
  for (const size_t holder : holders) fleet.Kill(holder);
  AttemptReversal(100ms);
  fleet.Run(500ms);
  EXPECT_EQ(ListHolders(0).size(), 4);
  fleet.Start(holders[0]);
  fleet.Run(500ms);
  EXPECT_FALSE(fleet.TakeDeliveries().empty());
  EXPECT_EQ(ListHolders(0).size(), 2);
}

TEST_P(DelistingTest, WaitingPacketDoesNotDiscardTheReplicasOfKilledHolders) {
  for (size_t index = 1; index < kHostCount; ++index) fleet.Kill(index);
  for (uint16_t client_port = 1; client_port < 50; ++client_port) EXPECT_FALSE(Connect(client_port));
  fleet.Wipe(0);
  for (size_t index = 0; index < kHostCount; ++index) fleet.Start(index);
  fleet.Run(1s);
  ExpectOpener(client);
}

TEST_P(DelistingTest, ReplacementIsListedFirstAfterAControllerOutage) {
  uint16_t client_port = 0;
  // The outage ends in each phase of the ping timer.
  for (Duration outage = 1s; outage < 2500ms; outage += 60ms) {
    const std::vector<size_t> holders = ListHolders(0);
    ASSERT_EQ(holders.size(), 3);
    CutTunnels({holders[0], holders[1]});
    for (const Instant start = fleet.now(); fleet.now() < start + outage + 300ms; fleet.Run(5ms)) {
      fleet.has_controller = fleet.now() >= start + outage;
      if (!fleet.has_controller) Connect(++client_port);
      ASSERT_GE(ListHolders(0).size(), 2) << outage / 1ms << " ms";
    }
    EXPECT_EQ(ListHolders(0).size(), 2);
    CutTunnels({});
    fleet.Run(5s);
    fleet.TakeDeliveries();
  }
}

TEST_P(DelistingTest, ReversalDoesNotWaitUntilAnotherTenantsReplacementIsFilled) {
  const Vm sender{21, 0, MakeAddress(1), 5, 6};
  const Vm receiver{22, 0, MakeAddress(2), 5, 6};
  fleet.Commit(5, {sender.PutPort(), receiver.PutPort(), sender.PutRule(kEgress), receiver.PutRule(kIngress)});
  for (uint16_t port = 1; port <= 50'000; ++port) {
    Send(sender, sender.BuildTo(receiver).BuildUdp(port, kServerPort));
    if (port % 500 == 0) fleet.Run(10ms);
  }
  fleet.Run(200ms);
  fleet.TakeDeliveries();
  fleet.latency = 9ms;  // The other tenant's replicas then take a second to fill.
  const std::vector<size_t> holders = ListHolders(0);
  CutTunnels({holders[0], holders[1]});
  fleet.GetDatapath(0).DeleteConnections(fleet.GetTime(), TenantId{client.tenant}, {}, UINT32_MAX,
                                         [](const ConnectionView&) { return true; });
  ASSERT_FALSE(ConnectInReverse());
  fleet.Run(400ms);
  EXPECT_FALSE(fleet.TakeDeliveries().empty());
  const conntrack::Table& table = fleet.GetDatapath(holders[0]).GetTable();
  EXPECT_NE(table.FindPartition(PortId{sender.port}), nullptr);
}

TEST_P(DelistingTest, ManyPortsThatLeaveADeadHostAreRestoredSoonAfterItsLeaseEnds) {
  constexpr uint32_t kPortCount = 3000;
  const auto bind_ports = [&](size_t host_index) {
    std::vector<proto::Change> changes(kPortCount);
    for (uint32_t index = 0; index < kPortCount; ++index) {
      changes[index] = Vm{100 + index, host_index, IpAddress::FromV4(0x0a010000 + index).ToString()}.PutPort();
    }
    fleet.Commit(1, changes);
  };
  bind_ports(1);
  fleet.Run(200ms);
  fleet.Kill(1);
  bind_ports(2);
  fleet.Run(lease::kLeaseDuration + 600ms);
  EXPECT_FALSE(fleet.GetDatapath(2).GetStatus().is_restoring);
}

TEST_P(DelistingTest, SilentExceptionKeepsItsListingUntilAReplacementIsFilled) {
  const size_t exception = MigrateToHostWithCommonHolder();
  const Epoch listing = FindReplica(exception)->header->listing;
  const std::vector<size_t> holders = ListHolders(client.host_index);
  const size_t healthy_holder = holders[holders[0] == exception ? 1 : 0];
  LoseMessages([&](MessageType type, const TunnelSend& send) {
    return type >= MessageType::kOpen && !IsFlowMessage(type) && send.source == client.host_index &&
           send.destination != healthy_holder &&
           (type == MessageType::kPush || std::ranges::count(holders, send.destination) != 0);
  });
  AttemptReversal(400ms);
  EXPECT_EQ(FindReplica(exception)->header->listing, listing);
  CutTunnels({exception});
  fleet.Run(500ms);
  EXPECT_FALSE(fleet.TakeDeliveries().empty());
  EXPECT_EQ(FindReplica(exception), nullptr);
}

}  // namespace
}  // namespace epochwall::datapath::testing

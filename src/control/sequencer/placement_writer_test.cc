#include <gmock/gmock.h>

#include "tests/fixtures/api/catalog_client.h"
#include "tests/fixtures/relay/virtual_cluster.h"
#include "tests/fixtures/sequencer/version1_store.h"
#include "tests/fixtures/sequencer/virtual_control_plane.h"

namespace epochwall::sequencer {
namespace {

using relay::testing::FakeSwitch;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;

class PlacementWriterTest : public testing::VirtualControlPlane {
 protected:
  void SetUp() override {
    spdlog::set_level(spdlog::level::err);
    testing::LoadVersion1Store(store.values);
    StartAll();
    for (uint64_t index = 0; index < 3; ++index) {
      auto& node = network.GetNode(fmt::format("switch-{}", index), "switch");
      const replication::Subscriber::Options options{"cluster", fmt::format("host-{}", index), configured_relays,
                                                     index};
      node.SetEndpoint(&switches_.emplace_back(options, node).subscriber);
    }
    RunFor(1s);  // One epoch adds the placements, and the next raises the cluster version.
    for (const policy::Host* host : switches_[0].store.ListHosts()) hosts_.push_back(host->number);
    port_ = switches_[0].store.ListPortsOnHost(hosts_[0]).at(0)->id;
  }

  Epoch GetStoredEpoch() const { return Head::Parse(store.GetHead(), "cluster").fields.epoch(); }
  void RequestHolder(size_t index, size_t holder_index) {
    switches_[index].subscriber.RequestPlacement({.holders = std::vector{hosts_[holder_index]}});
  }
  std::vector<policy::Listing> ListHolders(size_t index) const {
    return switches_[index].store.FindPlacement(port_).value().holders;
  }
  void MigratePort() {
    const PendingResponse response = Submit(GetActiveIndex(), "PUT", api::ExpandIds("/v2.0/ports/$10"),
                                            R"({"port": {"binding:host_id": "host-1"}})");
    ASSERT_EQ(WaitForResponse(response).status, 200);
  }

  std::deque<FakeSwitch> switches_;
  std::vector<HostNumber> hosts_;
  PortId port_{};
};

TEST_F(PlacementWriterTest, Version1StoreGetsARecordForEachBoundPortOnce) {
  for (const size_t index : {0, 1}) {
    const policy::Store& held = switches_[index].store;
    const policy::Port& port = *held.ListPortsOnHost(hosts_[index]).at(0);
    ASSERT_THAT(held.ListPlacedPorts(), ElementsAre(port.id));
    EXPECT_EQ(port.binding, policy::kInitialBinding);
    EXPECT_EQ(held.FindPlacement(port.id),
              (policy::Placement{port.tenant->id(), hosts_[index], policy::kInitialBinding, GetStoredEpoch() - 1}));
  }
  const Epoch epoch = GetStoredEpoch();
  controllers[GetActiveIndex()].reset();
  RunFor(2s);
  EXPECT_EQ(GetStoredEpoch(), epoch);
}

TEST_F(PlacementWriterTest, SimultaneousRequestsShareAnEpoch) {
  const Epoch epoch = GetStoredEpoch() + 1;
  for (const size_t index : {0, 1, 2}) RequestHolder(index, (index + 1) % 3);
  RunFor(20ms);
  for (const size_t index : {0, 1, 2}) {
    EXPECT_THAT(switches_[index].store.GetHostPlacement(hosts_[index]).holders,
                ElementsAre(policy::Listing{hosts_[(index + 1) % 3], epoch}));
    EXPECT_EQ(switches_[index].committed_epoch, epoch);
  }
}

TEST_F(PlacementWriterTest, HostCannotDelistItsLastHolder) {
  RequestHolder(0, 1);
  RunFor(100ms);
  const policy::PlacementRequest removal{.holders = std::vector<HostNumber>(), .holders_epoch = GetStoredEpoch()};
  for (const bool is_paused : {false, true}) {
    network.GetNode("switch-1").is_paused = is_paused;
    RunFor(3s);
    switches_[0].subscriber.RequestPlacement(removal);
    RunFor(100ms);
    EXPECT_THAT(ListHolders(0), SizeIs(1));
  }
}

TEST_F(PlacementWriterTest, RequestThatWasDelayedOnALinkExpires) {
  for (const proto::Relay& relay : configured_relays) network.Cut("switch-0", relay.name());
  RequestHolder(0, 1);
  network.GetNode("switch-0").is_paused = true;  // So that it keeps the link.
  const Epoch epoch = GetStoredEpoch();
  RunFor(lease::kPlacementRequestTimeout);
  network.Heal();
  RunFor(1s);
  EXPECT_EQ(GetStoredEpoch(), epoch);
}

TEST_F(PlacementWriterTest, NothingIsWrittenWithoutAMajorityOfTheRelays) {
  for (const proto::Relay& relay : configured_relays) {
    network.GetNode(relay.name()).is_paused = relay.name() != switches_[0].subscriber.GetRelayName();
  }
  const Epoch epoch = GetStoredEpoch();
  for (int count = 0; count < 10; ++count) {
    RunFor(260ms);
    RequestHolder(0, 1);
  }
  EXPECT_EQ(GetStoredEpoch(), epoch);
}

TEST_F(PlacementWriterTest, UnreadPreviousHostIsDelistedOnceItsLeaseHasExpired) {
  MigratePort();
  const Instant commit_time = network.now();
  const policy::Listing listing{hosts_[0], policy::kInitialBinding, true};
  const policy::PlacementRequest request{.delistings = {{port_, GetStoredEpoch(), listing}}};
  ASSERT_THAT(ListHolders(1), ElementsAre(listing));
  while (!ListHolders(1).empty() && network.now() < commit_time + 5s) {
    switches_[1].subscriber.RequestPlacement(request);
    RunFor(20ms);
  }
  EXPECT_GT(network.now() - commit_time, lease::kDelistingDelay);
  EXPECT_LT(network.now() - commit_time, lease::kDelistingDelay + 50ms);
}

TEST_F(PlacementWriterTest, OnlyAHostThatItsRelayHasNotHeardIsDelisted) {
  RequestHolder(0, 1);
  RequestHolder(1, 2);
  RunFor(1s);
  ASSERT_NE(switches_[1].subscriber.GetRelayName(), switches_[2].subscriber.GetRelayName());
  network.GetNode("switch-1").is_paused = true;
  network.Cut(GetControllerName(GetActiveIndex()), switches_[2].subscriber.GetRelayName());
  RunFor(lease::kSilentHostTimeout - 1s);
  EXPECT_THAT(ListHolders(0), SizeIs(1));
  RunFor(20s);
  EXPECT_THAT(ListHolders(0), IsEmpty());
  EXPECT_THAT(switches_[2].store.GetHostPlacement(hosts_[1]).holders, SizeIs(1));
}

TEST_F(PlacementWriterTest, HostThatFailsWithItsRelayIsDelistedAlsoAfterAFailover) {
  RequestHolder(0, 1);
  RunFor(1s);
  network.GetNode(switches_[1].subscriber.GetRelayName()).is_paused = true;
  network.GetNode("switch-1").is_paused = true;
  controllers[GetActiveIndex()].reset();
  RunFor(lease::kSilentHostTimeout - 1s);
  EXPECT_THAT(ListHolders(0), SizeIs(1));
  RunFor(30s);
  EXPECT_THAT(ListHolders(0), IsEmpty());
}

// The port's host has two holders, and host-3 is not among them.
class PreparedMigrationTest : public PlacementWriterTest {
 protected:
  void SetUp() override {
    PlacementWriterTest::SetUp();
    const std::string host = R"({"host": {"host_id": "host-3", "tunnel_address": "127.0.0.99:6081"}})";
    ASSERT_EQ(WaitForResponse(Submit(GetActiveIndex(), "POST", "/v1/hosts", host)).status, 201);
    switches_[0].subscriber.RequestPlacement({.holders = std::vector{hosts_[1], hosts_[2]}});
    RunFor(1s);
    hosts_.push_back(switches_[0].store.ListHosts().back()->number);
    first_epoch_ = GetStoredEpoch() + 1;
  }

  PendingResponse SubmitMigration(std::string_view host_id) {
    return Submit(GetActiveIndex(), "PUT", api::ExpandIds("/v2.0/ports/$10"),
                  fmt::format(R"({{"port": {{"binding:host_id": "{}"}}}})", host_id));
  }
  policy::Placement GetPlacement() const { return switches_[1].store.FindPlacement(port_).value(); }
  void SetMajorityPaused(bool is_paused) {
    for (const proto::Relay& relay : configured_relays)
      network.GetNode(relay.name()).is_paused = is_paused && relay.name() != switches_[1].subscriber.GetRelayName();
  }

  Epoch first_epoch_ = 0;
};

TEST_F(PreparedMigrationTest, RebootedPortMovesOnlyOnceItsPreviousHostHasNoLease) {
  const auto update_port = [&](std::string_view fields) {
    return Submit(GetActiveIndex(), "PUT", api::ExpandIds("/v2.0/ports/$10"),
                  fmt::format(R"({{"port": {{{}}}}})", fields));
  };
  RunFor(lease::kDelistingDelay);
  const Instant reboot_time = network.now();
  ASSERT_EQ(WaitForResponse(update_port(R"("binding:host_id": "host-1", "binding:rebooted": true)")).status, 200);
  const PendingResponse migration = SubmitMigration("host-0");
  EXPECT_EQ(WaitForResponse(update_port(R"("name": "renamed")")).status, 200);
  EXPECT_LT(network.now() - reboot_time, 200ms);
  EXPECT_EQ(WaitForResponse(migration).status, 200);
  EXPECT_GE(network.now() - reboot_time, lease::kDelistingDelay);
  EXPECT_EQ(WaitForResponse(SubmitMigration("host-1")).status, 200);
  EXPECT_LT(network.now() - reboot_time, lease::kDelistingDelay + 500ms);
}

TEST_F(PreparedMigrationTest, MigrationToAHolderTakesOneEpoch) {
  const Epoch listing_epoch = GetPlacement().epoch;
  ASSERT_EQ(WaitForResponse(SubmitMigration("host-2")).status, 200);
  RunFor(20ms);
  EXPECT_EQ(GetPlacement().binding, first_epoch_);
  EXPECT_EQ(GetPlacement().prepared_epoch, listing_epoch);
}

TEST_F(PreparedMigrationTest, OtherDestinationIsListedInAnEarlierEpoch) {
  ASSERT_EQ(WaitForResponse(SubmitMigration("host-3")).status, 200);
  RunFor(20ms);
  EXPECT_EQ(GetPlacement().host, hosts_[3]);
  EXPECT_EQ(GetPlacement().binding, first_epoch_ + 1);
  EXPECT_EQ(GetPlacement().prepared_epoch, first_epoch_);
  EXPECT_THAT(GetPlacement().holders, ::testing::Contains(policy::Listing{hosts_[3], first_epoch_, true}));
}

TEST_F(PreparedMigrationTest, PortStaysIfTheListingDoesNotCommitInTime) {
  SetMajorityPaused(true);
  EXPECT_EQ(WaitForResponse(SubmitMigration("host-3")).status, kNotActiveStatus);
  SetMajorityPaused(false);
  RunFor(3s);
  EXPECT_EQ(GetStoredEpoch(), first_epoch_);
  EXPECT_EQ(GetPlacement().host, hosts_[0]);
  // The listing is no longer protected.
  switches_[0].subscriber.RequestPlacement(
      {.delistings = {{port_, GetPlacement().binding, {hosts_[3], first_epoch_, true}, /*is_restored=*/true}}});
  RunFor(100ms);
  EXPECT_THAT(GetPlacement().holders, SizeIs(2));
}

TEST_F(PreparedMigrationTest, PreviousHostCannotDelistTheDestinationWhileTheRequestWaits) {
  const PendingResponse response = SubmitMigration("host-3");
  const policy::PlacementRequest request{
      .delistings = {{port_, GetPlacement().binding, {hosts_[3], first_epoch_, true}, /*is_restored=*/true}}};
  while (!response->has_value()) {
    switches_[0].subscriber.RequestPlacement(request);
    RunFor(1ms);
  }
  RunFor(20ms);
  EXPECT_EQ(GetPlacement().binding, first_epoch_ + 1);
  EXPECT_EQ(GetPlacement().prepared_epoch, first_epoch_);
}

}  // namespace
}  // namespace epochwall::sequencer

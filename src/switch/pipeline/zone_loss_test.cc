// Holders in a fleet with failure domains, and the loss of a whole domain.
#include <gtest/gtest-spi.h>

#include "tests/fixtures/pipeline/test_fixture.h"

namespace epochwall::datapath::testing {
namespace {

// Each host has two VMs, and a UDP flow that only the first may open.
class ZoneLossTest : public ::testing::Test {
 protected:
  static constexpr size_t kHostCount = 36;

  ZoneLossTest() {
    for (size_t index = 0; index < kHostCount; ++index) {
      const auto [client, server] = MakeVms(index);
      fleet.Commit(1, {client.PutPort(), server.PutPort(), client.PutRule(kEgress), server.PutRule(kIngress)});
      Send(client, client.BuildTo(server).BuildUdp(kClientPort, kServerPort));
    }
    fleet.Run(100ms);
    EXPECT_EQ(fleet.TakeDeliveries().size(), kHostCount);
  }

  static std::pair<Vm, Vm> MakeVms(size_t index) {
    const std::string prefix = "10.0." + std::to_string(index);
    return {{100 + 2 * index, index, prefix + ".1"}, {101 + 2 * index, index, prefix + ".2"}};
  }
  void Send(const Vm& vm, const Bytes& ip_packet) {
    fleet.SendFrame(vm.host_index, packet::BuildVmFrame(PortId{vm.port}, ip_packet));
  }
  size_t CountDeliveredReplies() {
    for (size_t index = 0; index < kHostCount; ++index) {
      const auto [client, server] = MakeVms(index);
      Send(server, server.BuildTo(client).BuildUdp(kServerPort, kClientPort));
    }
    fleet.Run(100ms);
    return fleet.TakeDeliveries().size();
  }
  // Host i is in zone i mod `zone_count` and rack i mod `rack_count`.
  void LabelHosts(size_t zone_count, size_t rack_count = 1) {
    std::vector<proto::Change> changes;
    for (size_t index = 0; index < kHostCount; ++index) {
      proto::Host& host = *changes.emplace_back(PutHost(index)).mutable_put_host();
      host.set_zone(std::to_string(index % zone_count));
      host.set_rack(std::to_string(index % rack_count));
    }
    fleet.Commit(0, changes);
    fleet.Run(1s);
  }
  std::multiset<size_t> ListHolderDomains(size_t owner, size_t domain_count) {
    std::multiset<size_t> domains;
    for (const policy::Listing& listing :
         fleet.GetHost(owner).store.GetHostPlacement(HostNumber{GetHostNumber(owner)}).holders)
      domains.insert((ToNumber(listing.host) - GetHostNumber(0)) % domain_count);
    return domains;
  }
  void WipeEveryThirdHost(size_t first_index) {
    for (size_t index = first_index; index < kHostCount; index += 3) fleet.Wipe(index);
  }
  void StartEveryThirdHost(size_t first_index) {
    for (size_t index = first_index; index < kHostCount; index += 3) fleet.Start(index);
  }

  Fleet fleet{kHostCount, 1000};
};

TEST_F(ZoneLossTest, HoldersFollowChangedLabels) {
  for (const size_t zone_count : {2, 3, 4}) {
    LabelHosts(zone_count);
    for (size_t index = 0; index < kHostCount; ++index) {
      const std::multiset<size_t> zones = ListHolderDomains(index, zone_count);
      EXPECT_EQ(zones.size(), 3);
      EXPECT_EQ(std::set(zones.begin(), zones.end()).size(), std::min<size_t>(zone_count, 3));
      EXPECT_EQ(zones.count(index % zone_count), zone_count < 4 ? 1 : 0);
    }
  }
  LabelHosts(1, 4);
  for (size_t index = 0; index < kHostCount; ++index) {
    std::multiset<size_t> racks = ListHolderDomains(index, 4);
    racks.insert(index % 4);
    EXPECT_EQ(racks, (std::multiset<size_t>{0, 1, 2, 3}));
  }
}

// Expected to fail: journal/bugs/limits-lone-label-gets-all-replicas.md.
TEST_F(ZoneLossTest, KnownIssueOnlyHostOfAZoneHoldsReplicasOfAtMostNineHosts) {
  std::vector<proto::Change> changes;
  for (size_t index = 0; index < kHostCount; ++index)
    changes.emplace_back(PutHost(index)).mutable_put_host()->set_zone(std::to_string(std::min<size_t>(index, 2)));
  fleet.Commit(0, changes);
  fleet.Run(1s);
  size_t owner_count = 0;
  for (size_t index = 0; index < kHostCount; ++index) owner_count += ListHolderDomains(index, kHostCount).count(0);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(owner_count, 9), "owner_count");
}

TEST_F(ZoneLossTest, FlowsSurviveAWipeOfEachZone) {
  LabelHosts(3);
  for (size_t zone = 0; zone < 3; ++zone) {
    WipeEveryThirdHost(zone);
    StartEveryThirdHost(zone);
    EXPECT_EQ(CountDeliveredReplies(), kHostCount);
  }
}

TEST_F(ZoneLossTest, DeadHolderIsReplacedWithinItsZone) {
  LabelHosts(3);
  const std::multiset<size_t> holders = ListHolderDomains(0, kHostCount);
  for (const size_t holder : holders) {
    fleet.Kill(holder);
    fleet.Run(9s);
    EXPECT_FALSE(ListHolderDomains(0, kHostCount).contains(holder));
    EXPECT_EQ(ListHolderDomains(0, 3), (std::multiset<size_t>{0, 1, 2}));
  }
}

TEST_F(ZoneLossTest, IdleSurvivorsWithoutLabelsReplaceTheirDeadHolders) {
  WipeEveryThirdHost(0);
  fleet.Run(9s);
  WipeEveryThirdHost(1);
  StartEveryThirdHost(1);
  fleet.Run(100ms);
  for (size_t index = 1; index < kHostCount; index += 3) {
    EXPECT_EQ(ListHolderDomains(index, 3).size(), 3);
    EXPECT_FALSE(ListHolderDomains(index, 3).contains(0));
    EXPECT_FALSE(fleet.GetDatapath(index).GetStatus().is_restoring);
  }
}

TEST_F(ZoneLossTest, HoldersAreSpreadAgainAfterAPartition) {
  LabelHosts(3);
  fleet.filter = [](const TunnelSend& send) { return (send.source % 3 == 0) == (send.destination % 3 == 0); };
  fleet.Run(20s);
  fleet.filter = nullptr;
  fleet.Run(2s);
  WipeEveryThirdHost(0);
  StartEveryThirdHost(0);
  EXPECT_EQ(CountDeliveredReplies(), kHostCount);
}

// Flows between two hosts of zone 0, if there are three zones.
class ZonePartitionTest : public ZoneLossTest {
 protected:
  static constexpr uint16_t kFlowCount = 20;

  // Returns how many of kFlowCount flows, from `first_port` on, have opened within `timeout`.
  size_t OpenFlows(uint16_t first_port, Duration timeout) {
    for (uint16_t port = first_port; port < first_port + kFlowCount; ++port)
      Send(client, client.BuildTo(server).BuildUdp(port, kServerPort));
    fleet.Run(timeout);
    return fleet.TakeDeliveries().size();
  }
  size_t CountWorkingFlows(uint16_t first_port) {
    for (uint16_t port = first_port; port < first_port + kFlowCount; ++port)
      Send(server, server.BuildTo(client).BuildUdp(kServerPort, port));
    fleet.Run(100ms);
    return fleet.TakeDeliveries().size();
  }
  void Partition(const std::function<bool(size_t)>& is_inside, bool keeps_relays) {
    fleet.filter = [=](const TunnelSend& send) { return is_inside(send.source) == is_inside(send.destination); };
    for (size_t index = 0; index < kHostCount; ++index) {
      if (is_inside(index) && !keeps_relays) fleet.SetRelay(index, false);
    }
    if (has_early_opens) OpenFlows(0, 10ms);
    fleet.Run(has_early_opens ? 150ms : 550ms);
  }
  void Heal() {
    fleet.filter = nullptr;
    for (size_t index = 0; index < kHostCount; ++index) fleet.SetRelay(index, true);
  }
  void ExpectOpenedFlowsToSurviveEvacuation(const std::function<bool(size_t)>& is_inside, bool keeps_relays) {
    ASSERT_EQ(OpenFlows(1000, 200ms), kFlowCount);
    fleet.has_controller = false;  // Otherwise hosts that keep their relays replace the holders.
    Partition(is_inside, keeps_relays);
    const size_t open_count = OpenFlows(2000, 1s);
    size_t destination = 0;
    for (Vm* const vm : {&client, &server}) {
      while (is_inside(++destination)) continue;
      vm->host_index = destination;
      fleet.Commit(1, {vm->PutPort()});
    }
    fleet.has_controller = true;
    fleet.Run(4s);
    EXPECT_EQ(CountWorkingFlows(1000), kFlowCount);
    EXPECT_EQ(CountWorkingFlows(2000), open_count);
    EXPECT_EQ(OpenFlows(3000, 100ms), kFlowCount);
  }
  static bool IsInFirstZone(size_t index) { return index % 3 == 0; }

  bool has_early_opens = true;  // Their pushes show the switches that holders are silent.
  Vm client = MakeVms(0).first;
  Vm server = MakeVms(3).second;
};

TEST_F(ZonePartitionTest, OpenedFlowsSurviveTheEvacuationOfAPartitionedZone) {
  LabelHosts(3);
  ExpectOpenedFlowsToSurviveEvacuation(IsInFirstZone, /*keeps_relays=*/false);
}

TEST_F(ZonePartitionTest, FirstFlowsOfAnIdleHostSurviveTheEvacuationOfAPartitionedZone) {
  LabelHosts(3);
  has_early_opens = false;
  ExpectOpenedFlowsToSurviveEvacuation(IsInFirstZone, /*keeps_relays=*/false);
}

TEST_F(ZonePartitionTest, OpenedFlowsSurviveTheEvacuationOfAZoneThatReachesOnlyTheRelays) {
  LabelHosts(3);
  ExpectOpenedFlowsToSurviveEvacuation(IsInFirstZone, /*keeps_relays=*/true);
}

TEST_F(ZonePartitionTest, OpenedFlowsSurviveTheEvacuationOfTwoPartitionedHostsWithoutLabels) {
  ExpectOpenedFlowsToSurviveEvacuation(
      [from = client.host_index, to = server.host_index](size_t index) { return index == from || index == to; },
      /*keeps_relays=*/false);
}

TEST_F(ZonePartitionTest, WaitingOpensPassWhenThePartitionHeals) {
  LabelHosts(3);
  Partition(IsInFirstZone, /*keeps_relays=*/false);
  ASSERT_EQ(OpenFlows(1000, 300ms), 0);
  Heal();
  fleet.Run(300ms);
  EXPECT_EQ(fleet.TakeDeliveries().size(), kFlowCount);
}

TEST_F(ZonePartitionTest, OpensPassBesideDeadHoldersInTwoOtherZonesWithoutAController) {
  LabelHosts(3);
  fleet.has_controller = false;
  for (const size_t holder : ListHolderDomains(server.host_index, kHostCount)) {
    if (!IsInFirstZone(holder)) fleet.Kill(holder);
  }
  OpenFlows(0, 110ms);
  EXPECT_EQ(OpenFlows(1000, 400ms), kFlowCount);
  EXPECT_EQ(OpenFlows(2000, 10ms), kFlowCount);
}

TEST_F(ZonePartitionTest, OpensPassWhileAHolderOfEachZoneIsDeadWithoutAController) {
  LabelHosts(3);
  fleet.has_controller = false;
  for (const size_t holder : ListHolderDomains(server.host_index, kHostCount)) {
    if (holder != client.host_index) fleet.Kill(holder);
  }
  OpenFlows(0, 110ms);
  EXPECT_EQ(OpenFlows(1000, 400ms), kFlowCount);
  EXPECT_EQ(OpenFlows(2000, 10ms), kFlowCount);
}

TEST_F(ZonePartitionTest, OpensPassAfterTheLossOfOneOfTwoZones) {
  LabelHosts(2);
  server = MakeVms(2).second;
  fleet.has_controller = false;
  for (size_t index = 1; index < kHostCount; index += 2) fleet.Kill(index);
  OpenFlows(0, 110ms);
  EXPECT_EQ(OpenFlows(1000, 400ms), kFlowCount);
}

}  // namespace
}  // namespace epochwall::datapath::testing

// A switch that restarts with its table, and with a policy cache that lacks the last edits.
#include "tests/fixtures/pipeline/test_fixture.h"

namespace epochwall::datapath::testing {
namespace {

class OldPolicyTest : public FleetTest {
 protected:
  void SetUp() override {
    ASSERT_TRUE(Connect());
    fleet.Run(200ms);
    cached_epoch = fleet.GetHost(0).store.applied_epoch();
  }

  void RestartWithoutRelay(size_t index) {
    fleet.RollBackPolicy(index, cached_epoch);
    fleet.GetHost(index).has_relay = false;
    fleet.Start(index);
  }
  // The client's switch misses `changes`, and reads the packet before it reaches a relay.
  void ExpectDeliveryAfterCatchUp(const std::vector<proto::Change>& changes, const Vm& source,
                                  const std::vector<Bytes>& ip_packets, Endpoint vm_address = kVmAddress) {
    RestartWithoutRelay(0);
    fleet.Commit(1, changes);
    for (const Bytes& ip_packet : ip_packets)
      fleet.SendFrame(0, packet::BuildVmFrame(PortId{source.port}, ip_packet), vm_address);
    fleet.Run(100ms);
    fleet.SetRelay(0, true);
    fleet.Run(100ms);
    EXPECT_EQ(fleet.TakeDeliveries().size(), ip_packets.size());
  }
  static Bytes BuildOpen(const Vm& source, const Vm& destination) {
    return Build(source, destination, {1000, 2000, packet::kTcpSyn});
  }

  Epoch cached_epoch = 0;
};

EPOCHWALL_INSTANTIATE_FLEET_SUITE(OldPolicyTest, !scenario.is_ipv6);

TEST_P(OldPolicyTest, ACacheFromBeforeTheUpgradeDoesNotSelectCleartext) {
  const auto restart_without_version = [&] {
    fleet.Kill(0);
    policy::Store& store = fleet.GetHost(0).store;
    policy::Deltas deltas;
    for (const ScopeId id : store.ListScopes()) *deltas.Add() = store.ExportScope(id);
    for (proto::ScopeDelta& delta : deltas) {
      for (proto::Change& change : *delta.mutable_changes()) {
        if (change.has_put_cluster_version()) change.set_put_cluster_version(policy::kPreviousClusterVersion);
      }
    }
    store = policy::Store();
    store.Apply(cached_epoch, deltas);
    ASSERT_NE(store.FindHostById("host-0"), nullptr);
    ASSERT_EQ(store.GetClusterVersion(), policy::kPreviousClusterVersion);
    fleet.GetHost(0).has_relay = false;
    fleet.Start(0);
    PassesToServer(packet::kTcpAck);
    fleet.Run(1s);
  };
  size_t datagram_count = 0;
  fleet.filter = [&](const TunnelSend& send) {
    if (send.source == 0) ++datagram_count;
    EXPECT_FALSE(packet::HasPreviousFormat(send.bytes));
    return send.destination != 0;
  };
  restart_without_version();
  EXPECT_GT(datagram_count, 0);

  // Without its table, the switch has nothing of a tenant to send before a relay answers.
  fleet.filter = [&](const TunnelSend& send) {
    if (send.source != 0) return send.destination != 0;
    const packet::TunnelDatagram datagram = fleet.OpenDatagram(send);
    const auto is_lease_request = [](MessageType type, packet::Reader) { return type == MessageType::kLeaseRequest; };
    EXPECT_TRUE(datagram.kind == packet::TunnelDatagram::Kind::kMessage &&
                replica::ForEachMessage(datagram.payload, is_lease_request));
    return true;
  };
  fleet.Wipe(0);
  restart_without_version();
}

TEST_P(OldPolicyTest, AppliedDenialStaysEnforcedUnderAnOlderLease) {
  for (size_t index = 0; index < kHostCount; ++index) fleet.SetRelay(index, index == server.host_index);
  Revoke();
  RestartWithoutRelay(server.host_index);
  fleet.Run(300ms);
  ASSERT_GT(fleet.GetDatapath(server.host_index).GetCounters().peer_leases, 0);
  EXPECT_FALSE(PassesToServer());
}

TEST_P(OldPolicyTest, ConnectionFlowsAlthoughThePolicyLacksAPlacement) {
  const Vm neighbour{13, 0, MakeAddress(3)};
  fleet.Commit(1, {neighbour.PutPort()});
  RestartWithoutRelay(0);
  // Within one host, no stamp shows that the missing edits allow the connection.
  EXPECT_EQ(PassesToServer(), !GetParam().is_same_host);
  EXPECT_EQ(PassesToClient(), !GetParam().is_same_host);
  fleet.SetRelay(0, true);
  fleet.Run(200ms);
  fleet.TakeDeliveries();
  WipeAndStart({0, 1});
  fleet.Run(200ms);
  ExpectOpener(client);
}

TEST_P(OldPolicyTest, PortThatHasLeftIsNotServed) {
  const Vm old_client = client;
  Migrate(client, 2);
  RestartWithoutRelay(0);
  EXPECT_FALSE(Passes(old_client, server, Build(client, server, {kClientPort, kServerPort, packet::kTcpAck})));
}

TEST_P(OldPolicyTest, CommitOfADelistingNeedsNoLaterEpochInTheCache) {
  const size_t holder = ListHolders(0)[0];
  fleet.max_committed_epoch = cached_epoch;
  proto::Change deletion;
  deletion.set_delete_port(client.port);
  cached_epoch = fleet.Commit(1, {deletion});
  fleet.Commit(0, {});
  fleet.max_committed_epoch = lease::kInfiniteEpoch;
  fleet.SetRelay(holder, true);
  RestartWithoutRelay(holder);
  EXPECT_TRUE(fleet.GetDatapath(holder).IsActive());
}

TEST_P(OldPolicyTest, OpenWaitsForANewRule) {
  Revoke();
  cached_epoch = fleet.GetHost(0).store.applied_epoch();
  ExpectDeliveryAfterCatchUp({server.PutRule(kIngress)}, client, {BuildOpen(client, server)});
}

TEST_P(OldPolicyTest, OpenWaitsForANewDestination) {
  const Vm destination{13, 2, MakeAddress(3)};
  ExpectDeliveryAfterCatchUp({destination.PutPort(), destination.PutRule(kIngress)}, client,
                             {BuildOpen(client, destination)});
}

TEST_P(OldPolicyTest, OpenWaitsForANewSourcePort) {
  const Vm source{13, 0, MakeAddress(3)};
  ExpectDeliveryAfterCatchUp({source.PutPort(), source.PutRule(kEgress)}, source, {BuildOpen(source, server)});
}

TEST_P(OldPolicyTest, OpenAndFragmentsWaitForANewSourceAddress) {
  client.address = MakeAddress(3);
  std::vector<Bytes> packets = packet::SplitIntoFragments(client.BuildTo(server).BuildUdp(1, 2, Bytes(2000)), 1400, 1);
  packets.push_back(BuildOpen(client, server));
  ExpectDeliveryAfterCatchUp({client.PutPort()}, client, packets);
}

TEST_P(OldPolicyTest, OpenWaitsForANewUdpAddress) {
  const Endpoint vm_address{kVmAddress.address, 7002};
  proto::Change change = client.PutPort();
  change.mutable_put_port()->set_udp_address(vm_address.ToString());
  ExpectDeliveryAfterCatchUp({change}, client, {BuildOpen(client, server)}, vm_address);
}

TEST_P(OldPolicyTest, DeniedOpenIsCountedOnceWithoutARelay) {
  RestartWithoutRelay(server.host_index);
  EXPECT_FALSE(Passes(server, client, BuildOpen(server, client), 3s));
  EXPECT_EQ(CountDrops(DropReason::kPolicyDenied), 1);
}

}  // namespace
}  // namespace epochwall::datapath::testing

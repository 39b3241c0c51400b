// Spoofing, forgery, quotas and floods.

#include "switch/packet/tunnel.h"
#include "switch/pipeline/fragments.h"
#include "tests/fixtures/pipeline/costly_rules.h"

namespace epochwall::datapath::testing {
namespace {

using packet::kTcpSyn;

class IsolationTest : public FleetTest {
 protected:
  IsolationTest() {
    fleet.Commit(5, {flooder.PutPort(), target.PutPort(), flooder.PutRule(kEgress), target.PutRule(kIngress)});
  }
  void FloodOpens(uint32_t count) {
    for (uint32_t number = 0; number < count; ++number) {
      Send(flooder,
           Build(flooder, target, {static_cast<uint16_t>(number), static_cast<uint16_t>(number >> 16), kTcpSyn}));
    }
    fleet.Run(5ms);
  }

  const Vm flooder{21, client.host_index, client.address, 5, 6};
  const Vm target{22, server.host_index, server.address, 5, 6};
};
EPOCHWALL_INSTANTIATE_FLEET_SUITE(IsolationTest, !scenario.is_same_host);

TEST_P(IsolationTest, DropsSpoofedAndMisdirectedFrames) {
  const Vm stranger{0, 0, MakeAddress(99)};
  EXPECT_FALSE(Passes(client, server, Build(stranger, server, {1, 2, kTcpSyn})));
  EXPECT_FALSE(Passes(client, server, Build(client, stranger, {1, 2, kTcpSyn})));
  const Bytes syn = Build(client, server, {1, 2, kTcpSyn});
  Bytes frame = packet::BuildVmFrame(PortId{client.port}, syn);
  fleet.SendFrame(0, frame, {kVmAddress.address, 1});
  fleet.SendFrame(0, packet::BuildVmFrame(PortId{server.port}, syn));
  fleet.SendFrame(0, packet::ByteSpan(frame).first(frame.size() - 1));
  fleet.Run(5ms);
  EXPECT_TRUE(fleet.TakeDeliveries().empty());
  for (const DropReason reason : {DropReason::kSpoofedSource, DropReason::kNoRoute, DropReason::kWrongVmAddress,
                                  DropReason::kUnknownPort, DropReason::kMalformedPacket}) {
    EXPECT_EQ(CountDrops(reason), 1) << GetDropReasonName(reason);
  }

  frame.resize(frame.size() + 50);
  fleet.SendFrame(0, frame);
  fleet.Run(5ms);
  EXPECT_EQ(fleet.TakeDeliveries().at(0).frame, packet::BuildVmFrame(PortId{server.port}, syn));
}

TEST_P(IsolationTest, CostlyVerdictsAreSpreadOverTimeAndFollowEdits) {
  constexpr uint16_t kFlowCount = 300;
  fleet.Commit(1, MakeCostlyRules(client, server, GetParam().is_tcp));
  const auto count_deliveries = [&](Duration duration) {
    fleet.Run(duration);
    return fleet.TakeDeliveries().size();
  };
  for (uint16_t port = 1; port <= kFlowCount; ++port) Send(client, Build(client, server, {1, port, kTcpSyn}));
  const size_t early_count = count_deliveries(5ms);
  EXPECT_LT(early_count, kFlowCount / 2);
  EXPECT_EQ(early_count + count_deliveries(1s), kFlowCount);

  for (uint16_t port = 1; port <= kFlowCount; ++port) Send(client, Build(client, server, {2, port, kTcpSyn}));
  EXPECT_EQ(count_deliveries(30ms), kFlowCount);
  Revoke();
  EXPECT_FALSE(Passes(client, server, Build(client, server, {3, 1, kTcpSyn})));
}

TEST_P(IsolationTest, NeverDeliversADatagramWithAFlippedBit) {
  ASSERT_TRUE(Connect());
  Bytes captured;
  fleet.filter = [&](const TunnelSend& send) {
    if (packet::HasInnerPacket(send.bytes)) captured = send.bytes;
    return true;
  };
  ASSERT_TRUE(PassesToServer());
  const packet::TunnelDatagram opened = fleet.OpenDatagram({client.host_index, server.host_index, captured});
  constexpr std::array<uint8_t, 12> kReservedBits{0, 0x3f, 0, 0, 0, 0, 0, 0xff, 0, 0, 0, 0xe0};  // RFC 8926.
  constexpr size_t kReservedBitCount = 17;
  for (size_t bit = 0; bit < captured.size() * 8; ++bit) {
    if (bit / 8 < kReservedBits.size() && (kReservedBits[bit / 8] >> bit % 8 & 1) != 0) continue;
    Bytes forged = fleet.SealDatagram(client.host_index, server.host_index, opened).bytes;
    forged[bit / 8] ^= 1 << bit % 8;
    fleet.SendTunnel(server.host_index, forged, GetTunnelAddress(client.host_index));
  }
  EXPECT_TRUE(fleet.TakeDeliveries().empty());
  EXPECT_EQ(CountDrops(DropReason::kAuthenticationFailed) + CountDrops(DropReason::kMalformedTunnel) +
                CountDrops(DropReason::kNetworkMismatch),
            captured.size() * 8 - kReservedBitCount);
}

TEST_P(IsolationTest, ReceiverRefusesAStampAcrossNetworks) {
  const Bytes syn = Build(flooder, server, {1, 2, kTcpSyn});
  // A known port whose header names the wrong tenant, and a port that the receiver does not know.
  for (const auto& [port, tenant] : {std::pair(flooder.port, server.tenant), {999, server.tenant + (1 << 24)}}) {
    const PacketHeader header{
        .stamp = 1000,
        .source_port = PortId{port},
        .destination_port = PortId{server.port},
        .tenant = TenantId{tenant},
        .flags = PacketHeader::kHasEntry | PacketHeader::kFromInitiator | PacketHeader::kSourceMayOpen};
    fleet.SendTunnel(
        server.host_index,
        fleet.SealDatagram(client.host_index, server.host_index, {packet::TunnelDatagram::Kind::kPacket, header, syn})
            .bytes);
  }
  EXPECT_TRUE(fleet.TakeDeliveries().empty());
  EXPECT_EQ(CountDrops(DropReason::kNetworkMismatch), 2);
}

TEST_P(IsolationTest, FloodOfOpensStopsAtTheQuota) {
  proto::Change quota;
  quota.mutable_put_quota()->set_connections_per_host(100);
  fleet.Commit(5, {quota});
  ASSERT_TRUE(Connect());
  FloodOpens(1000);
  EXPECT_EQ(fleet.TakeDeliveries().size(), 100);
  EXPECT_EQ(CountDrops(DropReason::kQuotaExceeded, TenantId{5}), 900);
  EXPECT_TRUE(PassesToClient());
  EXPECT_TRUE(Connect(kClientPort + 1));
}

TEST_P(IsolationTest, EndedConnectionsUseNoQuota) {
  proto::Change quota;
  quota.mutable_put_quota()->set_connections_per_host(100);
  fleet.Commit(5, {quota});
  Vm peer = target;
  for (uint16_t round = 0; round < 8; ++round) {
    for (const bool is_reply : {false, true}) {
      for (uint16_t port = round * 100, end = port + 90; port < end; ++port) {
        is_reply ? Send(peer, Build(peer, flooder, {1, port, kTcpSynAck, 0, 1}))
                 : Send(flooder, Build(flooder, peer, {port, 1, kTcpSyn}));
      }
      fleet.Run(200ms);
      ASSERT_EQ(fleet.TakeDeliveries().size(), 90) << round;
    }
    if (round < 5) {
      DeleteConnections({client.host_index, server.host_index});
      continue;
    }
    proto::Change deletion;
    deletion.set_delete_port(peer.port);
    peer.port += 100;
    fleet.Commit(5, {deletion, peer.PutPort(), peer.PutRule(kIngress)});
  }
}

TEST_P(IsolationTest, ExpiredConnectionsUseNoQuota) {
  proto::Change quota;
  quota.mutable_put_quota()->set_connections_per_host(100);
  fleet.Commit(5, {quota});
  for (uint16_t round = 0; round < 3; ++round) {
    if (round > 0) fleet.Run(124s);  // The timeout of a handshake, its margin and one round of the sweeper.
    for (uint16_t port = round * 100, end = port + 90; port < end; ++port)
      Send(flooder, Build(flooder, target, {port, 1, kTcpSyn}));
    fleet.Run(200ms);
    ASSERT_EQ(fleet.TakeDeliveries().size(), 90) << round;
  }
}

TEST_P(IsolationTest, FloodWithinALargeQuotaLeavesRoomForNeighbours) {
  fleet.config.max_entries = 4000;
  for (const size_t index : {0, 1}) {
    fleet.Kill(index);
    fleet.Start(index);
  }
  fleet.Run(100ms);
  FloodOpens(5000);
  EXPECT_EQ(fleet.TakeDeliveries().size(), 4000);
  EXPECT_TRUE(fleet.GetDatapath(0).GetStatus().has_table_full_drop);
  EXPECT_TRUE(Connect());
}

TEST_P(IsolationTest, EndedConnectionsOfAnotherTenantFillNoTable) {
  fleet.config.max_entries = 4000;
  for (const size_t index : {0, 1}) {
    fleet.Kill(index);
    fleet.Start(index);
  }
  fleet.Run(100ms);
  FloodOpens(100);  // So few that this tenant may still use the reserve.
  for (uint16_t port = 1; port <= 4000; ++port) Send(client, Build(client, server, {port, kServerPort, kTcpSyn}));
  fleet.Run(100ms);
  ASSERT_EQ(fleet.TakeDeliveries().size(), 4000);
  proto::Change deletion;
  deletion.set_delete_port(target.port);
  fleet.Commit(5, {deletion});
  EXPECT_TRUE(Passes(client, server, Build(client, server, {5000, kServerPort, kTcpSyn}), 2s));
}

TEST_P(IsolationTest, FloodOfFragmentsIsBoundedPerPort) {
  const Bytes datagram = client.BuildTo(server).BuildUdp(1, 2, Bytes(2000));
  const std::vector<Bytes> fragments = packet::SplitIntoFragments(datagram, 1280, 7);
  Send(client, fragments[1]);
  for (uint32_t id = 0; id < 1000; ++id) Send(flooder, packet::SplitIntoFragments(datagram, 1280, id)[1]);
  Send(client, fragments[0]);
  fleet.Run(4s);
  EXPECT_EQ(fleet.TakeDeliveries().size(), 2);
  EXPECT_EQ(CountDrops(DropReason::kFragmentTimeout, TenantId{5}), FragmentTracker::kMaxWaitingFragments);
  EXPECT_EQ(CountDrops(DropReason::kQueueFull, TenantId{5}), 1000 - FragmentTracker::kMaxWaitingFragments);
}

// Each packet reads all entries of its tuple.
TEST_P(IsolationTest, OwnersOfOneAddressHaveALimitedNumberOfEntriesForOneTuple) {
  std::vector<Vm> owners;
  std::vector<proto::Change> changes;
  for (uint64_t port = 1000; port < 1300; ++port) {
    owners.push_back({port, flooder.host_index, flooder.address, flooder.tenant, flooder.network});
    changes.insert(changes.end(), {owners.back().PutPort(), owners.back().PutRule(kEgress)});
  }
  fleet.Commit(5, changes);
  const Bytes syn = Build(flooder, target, {1, 2, kTcpSyn});
  for (const Vm& owner : owners) Send(owner, syn);
  // Each admitted datagram moves the pin, and moves are serial. One takes a round trip to the holders, and a replay of
  // the held packets, which takes under 1 ms.
  fleet.Run(30ms + (GetParam().is_tcp ? 0 : 256) * (2 * fleet.latency + 1ms));
  EXPECT_EQ(fleet.TakeDeliveries().size(), 256);
  EXPECT_EQ(CountDrops(DropReason::kQuotaExceeded, TenantId{5}), owners.size() - 256);
  EXPECT_TRUE(Passes(owners.front(), target, syn));
}

EPOCHWALL_FLEET_SUITE(ThrottledTenantTest, !scenario.is_tcp);

TEST_P(ThrottledTenantTest, PacketThatNeverGetsVerdictExtendsTimeout) {
  ASSERT_TRUE(Connect());
  fleet.Commit(1, MakeCostlyRules(client, server, false));
  Revoke();
  ASSERT_FALSE(PassesToServer() || PassesToClient());
  fleet.Run(170s);
  for (uint16_t port = 1; port <= 300; ++port) Send(client, Build(client, server, {1, port}));
  Send(client, Build(client, server, {kClientPort, kServerPort}));
  Restart(0);
  fleet.Run(100s);
  EXPECT_EQ(CountEntries(), 1);
}

}  // namespace
}  // namespace epochwall::datapath::testing

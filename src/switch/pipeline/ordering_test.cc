// A connection's packets stay in order when some of them wait.
#include "tests/fixtures/pipeline/test_fixture.h"

namespace epochwall::datapath::testing {
namespace {

class OrderingTest : public FleetTest {
 protected:
  // Each packet ends in its index. They arrive faster than a long queue is replayed.
  void SendPackets(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      Bytes payload(sizeof(uint32_t));
      packet::Store<uint32_t>(payload.data(), sent_count++);
      const packet::PacketBuilder builder = client.BuildTo(server);
      Send(client, GetParam().is_tcp ? builder.BuildTcp({kClientPort, kServerPort}, payload)
                                     : builder.BuildUdp(kClientPort, kServerPort, payload));
      fleet.Run(1us);
    }
  }
  void ExpectAllInOrder() {
    fleet.Run(100ms);
    std::vector<uint32_t> indexes;
    for (const Delivery& delivery : fleet.TakeDeliveries())
      indexes.push_back(packet::Load<uint32_t>(&delivery.frame[delivery.frame.size() - sizeof(uint32_t)]));
    EXPECT_EQ(indexes.size(), sent_count);
    EXPECT_TRUE(std::ranges::is_sorted(indexes));
  }

  uint32_t sent_count = 0;
};

EPOCHWALL_INSTANTIATE_FLEET_SUITE(OrderingTest, !scenario.is_ipv6);

TEST_P(OrderingTest, NoPacketOvertakesThoseThatWaitedForTheFirstLease) {
  ASSERT_TRUE(Connect());
  LoseMessages([](MessageType type, const TunnelSend&) { return type == MessageType::kLeaseGrant; });
  fleet.GetHost(server.host_index).has_relay = false;
  Restart(server.host_index);
  SendPackets(3000);
  fleet.SetRelay(server.host_index, true);
  SendPackets(3000);
  ExpectAllInOrder();
}

TEST_P(OrderingTest, NoPacketOvertakesThoseThatWaitedForHolders) {
  if (GetParam().is_tcp || !GetParam().is_same_host) {
    ASSERT_TRUE(Connect());
    fleet.Run(200ms);
    WipeAndStart({server.host_index});
  }
  SendPackets(10'000);
  ExpectAllInOrder();
}

TEST_P(OrderingTest, NoPacketOvertakesThoseThatWaitedForTheBinding) {
  ASSERT_TRUE(Connect());
  fleet.SetRelay(2, false);
  Migrate(server, 2);
  SendPackets(3000);
  fleet.SetRelay(2, true);
  SendPackets(6000);
  ExpectAllInOrder();
}

class RedirectOrderTest : public OrderingTest {
 protected:
  // Returns the tunnel datagrams of one packet from kClientPort and of one from port 1, which do not arrive.
  std::vector<Bytes> CapturePackets() {
    std::vector<Bytes> datagrams;
    fleet.filter = [&](const TunnelSend& send) {
      if (packet::HasInnerPacket(send.bytes)) datagrams.push_back(send.bytes);
      return !packet::HasInnerPacket(send.bytes);
    };
    EXPECT_FALSE(PassesToServer() || PassesToServer(packet::kTcpAck, 1));
    CutTunnels({});
    return datagrams;
  }
  void ExpectOnlyFirstOvertaken(size_t host_index, const std::vector<Bytes>& datagrams) {
    for (const size_t index : {0, 1}) {
      fleet.SendTunnel(host_index, datagrams.at(index));
      fleet.Run(30ms);
      EXPECT_EQ(fleet.TakeDeliveries().size(), index);
    }
    EXPECT_EQ(CountDrops(DropReason::kOvertaken), 1);
  }
  void ExpectNoLossAtCutOffSendersRestart() {
    fleet.SetRelay(client.host_index, false);
    Migrate(server, 2);
    fleet.Run(8s);
    ASSERT_TRUE(PassesToServer());
    LoseMessages([](MessageType type, const TunnelSend&) { return type == MessageType::kAnnouncement; });
    Restart(client.host_index);
    SendPackets(100);
    ExpectAllInOrder();
    EXPECT_EQ(CountDrops(DropReason::kOvertaken), 0);
  }
};

EPOCHWALL_INSTANTIATE_FLEET_SUITE(RedirectOrderTest, !scenario.is_same_host);

TEST_P(RedirectOrderTest, OnlyAPacketThatItsOwnConnectionHasOvertakenIsDropped) {
  ASSERT_TRUE(Connect() && Connect(1));
  const std::vector<Bytes> delayed = CapturePackets();
  CutTunnels({1});  // The previous host does not acknowledge the new binding.
  Migrate(server, 2);
  fleet.Run(20s);
  ASSERT_TRUE(PassesToServer());
  CutTunnels({});
  ExpectOnlyFirstOvertaken(1, delayed);
}

TEST_P(RedirectOrderTest, OnlyAnOvertakenPacketFromTheSendersPreviousHostIsDropped) {
  ASSERT_TRUE(Connect() && Connect(1));
  fleet.Run(200ms);
  const std::vector<Bytes> delayed = CapturePackets();
  Migrate(client, 2);
  ASSERT_TRUE(PassesToServer());
  ExpectOnlyFirstOvertaken(server.host_index, delayed);
  Migrate(client, 0);
  EXPECT_TRUE(PassesToServer());
}

TEST_P(RedirectOrderTest, RecordOutlastsARestartAfterThePreviousHostsDelisting) {
  ASSERT_TRUE(Connect() && Connect(1));
  const std::vector<Bytes> delayed = CapturePackets();
  CutTunnels({1});
  Migrate(server, 2);
  fleet.Run(5s);
  ASSERT_TRUE(PassesToServer());
  Restart(2);
  fleet.Run(20s);
  CutTunnels({});
  ExpectOnlyFirstOvertaken(1, delayed);
}

TEST_P(RedirectOrderTest, RecordOfAMigratedSenderOutlastsARestart) {
  ASSERT_TRUE(Connect() && Connect(1));
  fleet.Run(200ms);
  const std::vector<Bytes> delayed = CapturePackets();
  const Epoch old_epoch = fleet.GetHost(0).store.applied_epoch();
  fleet.SetRelay(server.host_index, false);  // Otherwise its next process accepts no lease for `old_epoch`.
  Migrate(client, 2);
  ASSERT_TRUE(PassesToServer());
  Restart(server.host_index);
  // A handover passes the leases on.
  fleet.GetHost(server.host_index).leases.Add(fleet.now(), {old_epoch, fleet.now() + 1s}, lease::Grantor::kRelay);
  ExpectOnlyFirstOvertaken(server.host_index, delayed);
}

TEST_P(RedirectOrderTest, RecordOutlastsANewBindingOnItsHostAndIsThenFreed) {
  ASSERT_TRUE(Connect() && Connect(1));
  const std::vector<Bytes> delayed = CapturePackets();
  CutTunnels({1});
  Migrate(server, 2);
  fleet.Run(5s);
  ASSERT_TRUE(PassesToServer());
  fleet.RenewBinding(1, server.PutPort());
  fleet.Run(1s);
  Restart(2);
  CutTunnels({});
  ExpectOnlyFirstOvertaken(1, delayed);
  fleet.Run(10s);
  const conntrack::PageStore& pages = fleet.GetDatapath(2).GetPages();
  for (conntrack::PageNumber page = 0; page < pages.page_count(); ++page)
    EXPECT_NE(pages.GetTag(page), conntrack::PageStore::kPortRowTag);
}

TEST_P(RedirectOrderTest, CutOffSenderKeepsAnAnnouncedLocationAcrossARestart) {
  ASSERT_TRUE(Connect());
  fleet.Run(1s);
  ExpectNoLossAtCutOffSendersRestart();
}

TEST_P(RedirectOrderTest, CutOffSenderThatCannotSaveALocationLosesNoPacketAtARestart) {
  using conntrack::PageStore;
  ASSERT_TRUE(Connect());
  fleet.Run(1s);
  PageStore& pages = fleet.GetDatapath(client.host_index).GetPages();
  for (conntrack::PageNumber page = 0; page < pages.page_count(); ++page) {
    if (pages.GetTag(page) == PageStore::kLocationTag) pages.FreePage(page);
  }
  while (pages.AllocatePage(PageStore::kUpdateLogTag) != 0) continue;
  Restart(client.host_index);
  fleet.Run(1s);
  ExpectNoLossAtCutOffSendersRestart();
}

class HeadOfLineTest : public OrderingTest {};

EPOCHWALL_INSTANTIATE_FLEET_SUITE(HeadOfLineTest, scenario.is_tcp && !scenario.is_same_host && !scenario.is_ipv6);

TEST_P(HeadOfLineTest, SegmentWithoutAnEntryDoesNotOvertakeOneThatAwaitsAVerdict) {
  ASSERT_TRUE(Connect());
  DeleteConnections({server.host_index});
  Bytes delayed;
  fleet.filter = [&](const TunnelSend& send) {
    if (packet::HasInnerPacket(send.bytes)) delayed = send.bytes;
    return !packet::HasInnerPacket(send.bytes);
  };
  SendPackets(1);
  fleet.Run(10ms);
  CutTunnels({});
  fleet.SetRelay(server.host_index, false);
  fleet.Commit(1, {client.PutRule(kIngress)});
  for (int count = 0; count < 30; ++count, fleet.Run(100ms)) ASSERT_TRUE(PassesToServer());
  LoseMessages([](MessageType type, const TunnelSend&) { return type == MessageType::kVerdictAnswer; });
  fleet.SendTunnel(server.host_index, delayed);
  SendPackets(10);
  fleet.Run(10ms);
  CutTunnels({});
  ExpectAllInOrder();
}

TEST_P(HeadOfLineTest, SegmentOfAnotherConnectionDoesNotStallTheCurrentOne) {
  Bytes stray;
  fleet.filter = [&](const TunnelSend& send) {
    if (packet::HasInnerPacket(send.bytes) && stray.empty()) stray = send.bytes;
    return true;
  };
  ASSERT_FALSE(PassesToServer());
  ASSERT_TRUE(Connect());
  fleet.has_controller = false;
  LoseMessages([](MessageType type, const TunnelSend&) { return type == MessageType::kOpen; });
  WipeAndStart({server.host_index});
  fleet.SendTunnel(server.host_index, stray);
  SendPackets(100);
  ExpectAllInOrder();
  fleet.Run(2s);
  EXPECT_EQ(CountDrops(DropReason::kRestoreTimeout), 1);
}

}  // namespace
}  // namespace epochwall::datapath::testing

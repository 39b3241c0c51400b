// Datagrams whose sender can create no entry.
#include "tests/fixtures/pipeline/test_fixture.h"

namespace epochwall::datapath::testing {
namespace {

class PendingDropsTest : public FleetTest {
 protected:
  // Only the server retains the flow from kClientPort, and the client's host is at its quota.
  void SetUp() override {
    ASSERT_TRUE(Connect() && Connect(kClientPort + 1));
    fleet.GetDatapath(0).DeleteConnections(fleet.GetTime(), {}, {}, UINT32_MAX, [](const ConnectionView& view) {
      return view.is_initiator_local && view.tuple.ports.src_port == kClientPort;
    });
    proto::Change quota;
    quota.mutable_put_quota()->set_connections_per_host(1);
    fleet.Commit(1, {quota});
  }
};

EPOCHWALL_INSTANTIATE_FLEET_SUITE(PendingDropsTest, !scenario.is_tcp);

TEST_P(PendingDropsTest, OnlyUndeliveredDatagramsAreDrops) {
  for (int count = 0; count < 3; ++count) {
    EXPECT_TRUE(PassesToServer());
    EXPECT_FALSE(PassesToServer(packet::kTcpAck, kClientPort + 2));
  }
  EXPECT_EQ(CountDrops(DropReason::kQuotaExceeded, TenantId{1}), 3);
  fleet.Run(5s);
  EXPECT_EQ(CountDrops(DropReason::kQuotaExceeded, TenantId{1}), 3);
}

TEST_P(PendingDropsTest, UnansweredDatagramsAreDrops) {
  CutTunnels({1});
  for (int count = 0; count < 3; ++count) EXPECT_FALSE(PassesToServer(packet::kTcpAck, kClientPort + 2));
  fleet.Run(5s);
  EXPECT_EQ(CountDrops(DropReason::kQuotaExceeded, TenantId{1}), 3);
}

TEST_P(PendingDropsTest, LostReportsChangeNoCount) {
  LoseMessages([](MessageType type, const TunnelSend&) { return type >= MessageType::kRefusedOpen; });
  EXPECT_TRUE(PassesToServer());
  EXPECT_FALSE(PassesToServer(packet::kTcpAck, kClientPort + 2));
  fleet.filter = nullptr;
  fleet.Run(5s);
  EXPECT_EQ(CountDrops(DropReason::kQuotaExceeded, TenantId{1}), 1);
}

TEST_P(PendingDropsTest, ReportsResolveTheFlowsPastThePortsLimit) {
  for (uint16_t src_port = 1; src_port <= 1100; ++src_port)
    Send(client, Build(client, server, {src_port, kServerPort}));
  EXPECT_TRUE(PassesToServer());
  EXPECT_EQ(CountDrops(DropReason::kQuotaExceeded, TenantId{1}), 1100);
  fleet.Run(5s);
  EXPECT_EQ(CountDrops(DropReason::kQuotaExceeded, TenantId{1}), 1100);
}

TEST_P(PendingDropsTest, DropsOfADeletedPortCountForItsTenant) {
  CutTunnels({1});
  for (uint16_t src_port = 1; src_port <= 1100; ++src_port)
    Send(client, Build(client, server, {src_port, kServerPort}));
  fleet.Run(100ms);
  proto::Change deletion;
  deletion.set_delete_port(client.port);
  fleet.Commit(1, {deletion});
  fleet.Run(5s);
  EXPECT_EQ(CountDrops(DropReason::kQuotaExceeded, TenantId{1}), 1100);
}

EPOCHWALL_FLEET_SUITE(DepartedTenantTest, !scenario.is_same_host);

TEST_P(DepartedTenantTest, DropIsCountedAfterATenantWithoutCountsHasLeft) {
  proto::Change deletion;
  deletion.set_delete_port(client.port);
  fleet.Commit(1, {deletion});
  fleet.GetDatapath(0).RecordIoDrop(fleet.GetTime(),
                                    {.reason = DropReason::kSendFailed, .tenant = TenantId{1}, .packet_count = 1});
  EXPECT_EQ(CountDrops(DropReason::kSendFailed, TenantId{1}), 1);
}

}  // namespace
}  // namespace epochwall::datapath::testing

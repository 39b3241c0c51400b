// The second verdict for a frame that has waited for a slow VM.
#include <gtest/gtest-spi.h>

#include "switch/pipeline/deletion_log.h"
#include "tests/fixtures/pipeline/external_fixture.h"

namespace epochwall::datapath::testing {
namespace {

class DeliveryRecordTest : public FleetTest {
 protected:
  // The server is a TUN port, and sends nothing.
  void SetUp() override {
    proto::Change change = server.PutPort();
    change.mutable_put_port()->clear_udp_address();
    fleet.Commit(1, {change});
    record = SendRequest();
  }

  DeliveryRecord SendRequest(uint16_t client_port = kClientPort) {
    EXPECT_TRUE(PassesToServer(packet::kTcpSyn, client_port));
    return fleet.GetHost(server.host_index).last_record;
  }
  DeliveryVerdict RevalidateDelivery(const DeliveryRecord& frame) {
    return fleet.GetDatapath(server.host_index).RevalidateDelivery(fleet.now(), frame);
  }

  DeliveryRecord record;
};

EPOCHWALL_INSTANTIATE_FLEET_SUITE(DeliveryRecordTest, true);

TEST_P(DeliveryRecordTest, FrameOutlastsAnEditAndItsLeaseButNotItsMaxAge) {
  AllowReverse();
  fleet.Run(kMaxDeliveryRecordAge - 500ms);
  EXPECT_EQ(RevalidateDelivery(record).expiry, record.time + kMaxDeliveryRecordAge);
  fleet.Run(500ms);
  EXPECT_EQ(RevalidateDelivery(record).drop_reason, DropReason::kReceiveOverflow);
}

TEST_P(DeliveryRecordTest, DeniedFrameIsRefusedAlthoughTheReverseIsAllowed) {
  AllowReverse();
  Revoke();
  EXPECT_EQ(RevalidateDelivery(record).drop_reason, DropReason::kConnectionBlocked);
}

TEST_P(DeliveryRecordTest, CutOffHostRenewsNoLease) {
  for (size_t index = 0; index < kHostCount; ++index) fleet.SetRelay(index, false);
  fleet.Run(2s);
  EXPECT_EQ(RevalidateDelivery(record).drop_reason, DropReason::kLeaseExpired);
}

TEST_P(DeliveryRecordTest, OnlyADeletedConnectionsFrameIsRefusedAlthoughItsTupleReopens) {
  const DeliveryRecord kept = SendRequest(kClientPort + 1);
  for (const size_t index : {0, 1}) {
    Datapath& datapath = fleet.GetDatapath(index);
    datapath.DeleteConnections(fleet.GetTime(), {}, {}, UINT32_MAX,
                               [](const ConnectionView& view) { return view.tuple.ports.src_port == kClientPort; });
    datapath.ListTableVersions(fleet.GetTime(), TenantId{1});
  }
  const DeliveryRecord reopened = SendRequest();
  fleet.Run(kMaxDeliveryRecordAge - 500ms);
  EXPECT_EQ(RevalidateDelivery(record).drop_reason, DropReason::kNoConnection);
  EXPECT_TRUE(RevalidateDelivery(kept).expiry);
  EXPECT_TRUE(RevalidateDelivery(reopened).expiry);
}

// Expected to fail, as is the next: journal/bugs/paused-worker-loses-batch.md.
TEST_P(DeliveryRecordTest, KnownIssueAllowedFrameOutlastsAPauseOfElevenSeconds) {
  fleet.Run(11s);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(RevalidateDelivery(record).drop_reason), "drop_reason");
}

EPOCHWALL_EXTERNAL_SUITE(GatewayDeliveryRecordTest, scenario.worker_count == 1);

// VmOutput drops a frame without a record if its lease has expired and an edit has followed.
TEST_P(GatewayDeliveryRecordTest, KnownIssueOutboundFrameHasARecordForASecondVerdict) {
  AddFloatingIp();
  ExternalFlow flow = MakeFlow();
  ASSERT_TRUE(ConnectOutbound(flow));
  ASSERT_NE(fleet.GetHost(vm.host_index).last_record.epoch, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(fleet.GetHost(last_delivery_host).last_record.epoch, 0), "last_record");
}

TEST(DeletionLogTest, EachOfManyDeletionsIsKeptUntilItsFramesAreTooOld) {
  DeletionLog log;
  Instant now{};
  for (uint64_t round = 1; round < 30; ++round) {
    for (uint64_t remote = 1; remote < 5000; ++remote) log.RecordDeletion(PortId{round}, PortId{remote}, {});
    EXPECT_FALSE(log.MayBeDeleted({.port = PortId{round}, .remote_port = PortId{5000}}));
    log.EraseExpired(now += 1s);
    const PortId oldest_port{round - std::min<uint64_t>(round - 1, kMaxDeliveryRecordAge / 1s)};
    EXPECT_TRUE(log.MayBeDeleted({.port = oldest_port, .remote_port = PortId{1}}));
  }
  EXPECT_FALSE(log.MayBeDeleted({.port = PortId{1}, .remote_port = PortId{1}}));
}

}  // namespace
}  // namespace epochwall::datapath::testing

// Delayed packets are not counted as tunnel_loss, and lost ones are.
#include "tests/fixtures/pipeline/test_fixture.h"

namespace epochwall::datapath::testing {
namespace {

EPOCHWALL_FLEET_SUITE(PathMonitorTest, scenario.is_tcp && !scenario.is_ipv6 && !scenario.is_same_host);

TEST_P(PathMonitorTest, CountsLostPacketsButNotDelayedOnes) {
  const auto record_sent = [&](uint64_t packet_count) {
    fleet.GetDatapath(0).RecordSentPackets(
        std::array{SentPackets{TenantId{client.tenant}, GetTunnelAddress(1), packet_count}});
  };
  ASSERT_TRUE(Connect());
  record_sent(2);
  fleet.Run(5s);

  std::vector<Bytes> withheld;
  fleet.filter = [&](const TunnelSend& send) {
    if (!packet::HasInnerPacket(send.bytes)) return true;
    withheld.push_back(send.bytes);
    return false;
  };
  for (int index = 0; index < 10; ++index)
    Send(client, Build(client, server, {kClientPort, kServerPort, packet::kTcpAck}));
  record_sent(10);
  fleet.Run(2s);
  ASSERT_EQ(withheld.size(), 10);
  for (const Bytes& bytes : std::span(withheld).first(7)) fleet.SendTunnel(1, bytes);
  fleet.Run(5s);
  EXPECT_EQ(CountDrops(DropReason::kTunnelLoss, TenantId{client.tenant}), 3);
}

EPOCHWALL_FLEET_SUITE(DuplicateTest, !scenario.is_same_host && scenario.worker_count == 1);

TEST_P(DuplicateTest, UnderlaysDuplicatesHideNoLossAndVmsRepetitionsAddNone) {
  ASSERT_TRUE(Connect());
  std::vector<Bytes> withheld;
  fleet.filter = [&](const TunnelSend& send) {
    if (!packet::HasInnerPacket(send.bytes)) return true;
    withheld.push_back(send.bytes);
    return false;
  };
  for (int index = 0; index < 10; ++index)
    Send(client, Build(client, server, {kClientPort, kServerPort, packet::kTcpAck}));
  fleet.GetDatapath(0).RecordSentPackets(std::array{SentPackets{TenantId{client.tenant}, GetTunnelAddress(1), 2 + 10}});
  fleet.Run(10ms);
  ASSERT_EQ(withheld.size(), 10);
  for (int copy_index = 0; copy_index < 2; ++copy_index) {
    for (const Bytes& bytes : std::span(withheld).first(7)) fleet.SendTunnel(1, bytes);
  }
  fleet.Run(6s);
  EXPECT_EQ(CountDrops(DropReason::kTunnelLoss, TenantId{client.tenant}), 3);
}

// The peer's messages are prompt. Returns the tunnel_loss that is counted while the traffic continues.
class SteadyTrafficTest : public FleetTest {
 protected:
  uint64_t CountReportedLoss(size_t delayed_packet_count, int lost_packet_count) {
    const auto record_sent = [&](uint64_t packet_count) {
      fleet.GetDatapath(0).RecordSentPackets(
          std::array{SentPackets{TenantId{client.tenant}, GetTunnelAddress(1), packet_count}});
    };
    EXPECT_TRUE(Connect());
    record_sent(2);
    std::deque<Bytes> withheld;
    fleet.filter = [&](const TunnelSend& send) {
      if (!packet::HasInnerPacket(send.bytes)) return true;
      withheld.push_back(send.bytes);
      return false;
    };
    for (int index = 0; index < 1000; ++index) {
      Send(client, Build(client, server, {kClientPort, kServerPort, packet::kTcpAck}));
      record_sent(1);
      fleet.Run(1ms);
      for (; withheld.size() > delayed_packet_count; withheld.pop_front()) {
        if (index < 300 || index >= 300 + lost_packet_count) fleet.SendTunnel(1, withheld.front());
      }
      fleet.Run(9ms);
    }
    fleet.filter = nullptr;
    return CountDrops(DropReason::kTunnelLoss, TenantId{client.tenant});
  }
};
EPOCHWALL_INSTANTIATE_FLEET_SUITE(SteadyTrafficTest, scenario.is_tcp && !scenario.is_ipv6 && !scenario.is_same_host);

TEST_P(SteadyTrafficTest, DelayedPacketsAreNotLost) { EXPECT_EQ(CountReportedLoss(80, 0), 0); }

TEST_P(SteadyTrafficTest, LossIsCountedWithoutAPause) {
  const uint64_t lost_count = CountReportedLoss(0, 150);
  EXPECT_GT(lost_count, 0);
  EXPECT_LE(lost_count, 150);
}

}  // namespace
}  // namespace epochwall::datapath::testing

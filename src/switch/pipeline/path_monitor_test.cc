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
  const packet::TunnelCodec codec(fleet.config.cluster_id, fleet.config.keys);
  fleet.filter = [&](const TunnelSend& send) {
    if (codec.Decode(send.bytes).kind != packet::TunnelDatagram::Kind::kPacket) return true;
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

}  // namespace
}  // namespace epochwall::datapath::testing

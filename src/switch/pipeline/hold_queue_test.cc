// The cost of the hold queue when many ports have packets in it.
#include "switch/pipeline/dispatcher.h"
#include "tests/fixtures/pipeline/test_fixture.h"

namespace epochwall::datapath::testing {
namespace {

TEST(HoldQueueTest, NewEpochReplaysNoneOfManyPortsThatAwaitOnlyHolders) {
  constexpr PortId kLeaseWaiter{700};
  Fleet fleet(1);
  fleet.Wipe(0);
  Fleet::Host& host = fleet.GetHost(0);
  Dispatcher dispatcher(fleet.config, host.store, host.leases, *host.storage, host, fleet.GetTime());
  Core& core = dispatcher.shards.front().core;
  core.context.BeginCall(dispatcher.workers.front(), fleet.GetTime());
  const auto hold_packet = [&](PortId port, PacketDisposition disposition) {
    HeldPacket held{.stage = HeldPacket::Stage::kOutbound};
    held.header.source_port = port;
    ASSERT_TRUE(core.held.TryHold(port, TenantId{1}, held, {}, disposition));
  };
  for (uint64_t number = 1; number <= 1000; ++number) hold_packet(PortId{number}, kRestoreWait);
  hold_packet(kLeaseWaiter, {.reason = DropReason::kLeaseExpired, .timeout = kMaxWait});

  core.held.RequestReplayOfAll();
  std::vector<PortId> replayed_ports;
  core.held.ReplayIfDue(
      [&](const HeldPacket& held, packet::ByteSpan) { replayed_ports.push_back(held.header.source_port); });
  EXPECT_EQ(replayed_ports, std::vector(2, kLeaseWaiter));
}

EPOCHWALL_FLEET_SUITE(HolderWaitTest, scenario.is_same_host && !scenario.is_tcp && !scenario.is_ipv6);

TEST_P(HolderWaitTest, OpenOutlastsAStallOfTheHostsNetwork) {
  fleet.Run(1s);
  CutTunnels({client.host_index});
  Send(client, Build(client, server, {kClientPort, kServerPort}));
  fleet.Run(8s);
  EXPECT_TRUE(fleet.TakeDeliveries().empty());
  fleet.filter = nullptr;
  fleet.Run(1s);
  EXPECT_EQ(fleet.TakeDeliveries().size(), 1);
  EXPECT_EQ(CountDrops(DropReason::kHolderTimeout), 0);
}

}  // namespace
}  // namespace epochwall::datapath::testing

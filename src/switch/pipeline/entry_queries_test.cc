// The limits on the messages that owner queries cause.
#include "tests/fixtures/pipeline/test_fixture.h"

namespace epochwall::datapath::testing {
namespace {

class QueryWindowTest : public FleetTest {
 protected:
  static constexpr size_t kStandbyHost = 3;

  // After a wipe, the client's switch asks the owners about each new flow.
  QueryWindowTest() {
    WipeAndStart({client.host_index});
    fleet.Run(200ms);
  }

  void AddStandbys(uint32_t count) {
    std::vector<proto::Change> changes(count);
    for (uint32_t index = 0; index < count; ++index)
      changes[index] = Vm{1000 + index, kStandbyHost, server.address}.PutPort();
    fleet.Commit(1, changes);
    fleet.Run(1s);
  }
  // Opens `flow_count` flows at once. Returns the number of queries to, and answers from, kStandbyHost.
  size_t CountStandbyMessages(uint16_t flow_count) {
    size_t message_count = 0;
    LoseMessages([&](MessageType type, const TunnelSend& send) {
      if (type == MessageType::kVerdict && (send.source == kStandbyHost || send.destination == kStandbyHost))
        ++message_count;
      return false;
    });
    for (uint16_t port = 0; port < flow_count; ++port) Send(client, Build(client, server, {port, kServerPort}));
    fleet.Run(50ms);
    CutTunnels({});
    EXPECT_EQ(fleet.TakeDeliveries().size(), flow_count);
    return message_count;
  }
  // `standby` opens a flow to kClientPort, whose entry the client's switch then loses.
  void OpenAndLoseFlow(const Vm& standby) {
    fleet.Commit(1, {standby.PutPort(), standby.PutRule(kEgress), client.PutRule(kIngress)});
    ASSERT_TRUE(Passes(standby, client, Build(standby, client, {kServerPort, kClientPort})));
    DeleteConnections({client.host_index});
    fleet.Run(200ms);
  }
};

EPOCHWALL_INSTANTIATE_FLEET_SUITE(QueryWindowTest, !scenario.is_tcp && !scenario.is_ipv6);

TEST_P(QueryWindowTest, AnswersStartWaitingQueriesDespiteASilentOwner) {
  constexpr uint16_t kFlowCount = 400;
  const Vm preferred{5, 2, server.address};
  const Vm silent_owner{20, 3, server.address};
  std::vector<proto::Change> changes{preferred.PutPort(), preferred.PutRule(kIngress), silent_owner.PutPort()};
  // 16 queries of 64 messages each fill the window.
  for (uint32_t port = 1000; port < 1000 + 64 * 64; ++port) changes.push_back(Vm{port, 2, server.address}.PutPort());
  fleet.Commit(1, changes);
  fleet.Kill(silent_owner.host_index);
  ASSERT_TRUE(Passes(client, preferred, Build(client, server, {kFlowCount, kServerPort}), 300ms));

  for (uint16_t port = 0; port < kFlowCount; ++port) Send(client, Build(client, server, {port, kServerPort}));
  fleet.Run(90ms);  // Refilling the window takes 50 ms at one round trip each, and 100 ms at one retry interval.
  EXPECT_EQ(fleet.TakeDeliveries().size(), kFlowCount);
}

TEST_P(QueryWindowTest, BacklogDoesNotSlowTheRefillOfTheWindow) {
  constexpr uint16_t kFlowCount = 24'000;
  AddStandbys(200);
  for (uint16_t port = 0; port < kFlowCount; ++port) Send(client, Build(client, server, {port, kServerPort}));
  fleet.Run(2100ms);
  EXPECT_EQ(fleet.TakeDeliveries().size(), kFlowCount);
}

TEST_P(QueryWindowTest, ManyOwnersCostNoNewFlowItsDatagram) {
  constexpr uint16_t kFlowCount = 4000;
  constexpr uint16_t kFlowsPerBurst = 50;
  AddStandbys(2000);
  for (uint16_t port = 1; port <= kFlowCount; ++port) {
    Send(client, Build(client, server, {port, kServerPort}));
    if (port % kFlowsPerBurst == 0) fleet.Run(25ms);  // 2,000 flows a second.
  }
  fleet.Run(2500ms);
  EXPECT_EQ(fleet.TakeDeliveries().size(), kFlowCount);
}

TEST_P(QueryWindowTest, OwnersOnOneSwitchShareTheirMessages) {
  AddStandbys(128);
  EXPECT_EQ(CountStandbyMessages(10), 10 * 4);
}

TEST_P(QueryWindowTest, MessagesToSilentOwnersDoNotGrowWithTheFlowCount) {
  AddStandbys(10);
  fleet.Kill(kStandbyHost);
  ASSERT_TRUE(Passes(client, server, Build(client, server, {kClientPort, kServerPort}), 300ms));
  const size_t message_count = CountStandbyMessages(200);
  EXPECT_GT(message_count, 0);
  EXPECT_LT(message_count, 20);
}

TEST_P(QueryWindowTest, RestartedOwnerGetsItsFlowAlthoughOtherFlowsSendTheProbes) {
  const Vm standby{20, kStandbyHost, server.address};
  OpenAndLoseFlow(standby);
  fleet.Kill(kStandbyHost);
  ASSERT_TRUE(Passes(client, server, Build(client, server, {1000, kServerPort}), 300ms));
  fleet.Start(kStandbyHost);
  for (uint16_t port = 0; port < 200; ++port) Send(client, Build(client, server, {port, kServerPort}));
  Send(client, Build(client, standby, {kClientPort, kServerPort}));
  fleet.Run(50ms);
  EXPECT_EQ(std::ranges::count(fleet.TakeDeliveries(), kStandbyHost, &Delivery::host_index), 1);
}

TEST_P(QueryWindowTest, QueryFollowsAnOwnerThatLeavesASilentSwitch) {
  AddStandbys(10);
  Vm standby{1005, kStandbyHost, server.address};
  OpenAndLoseFlow(standby);
  LoseMessages([](MessageType type, const TunnelSend& send) {
    return type == MessageType::kVerdict && send.destination == kStandbyHost;
  });
  Send(client, Build(client, standby, {kClientPort, kServerPort}));
  fleet.Run(5ms);
  Migrate(standby, 4);
  fleet.Run(300ms);
  EXPECT_EQ(std::ranges::count(fleet.TakeDeliveries(), standby.host_index, &Delivery::host_index), 1);
}

}  // namespace
}  // namespace epochwall::datapath::testing

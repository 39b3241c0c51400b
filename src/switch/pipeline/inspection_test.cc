#include "tests/fixtures/pipeline/test_fixture.h"

namespace epochwall::datapath::testing {
namespace {

class InspectionTest : public FleetTest {
 protected:
  static packet::Tuple GetTuple(const Vm& source, const Vm& destination, uint16_t src_port, uint16_t dst_port) {
    return packet::ParseIpPacket(Build(source, destination, {src_port, dst_port}))->tuple;
  }
  std::optional<DropReason> TraceOnBothHosts(const Vm& source, const packet::Tuple& tuple) {
    const size_t other_host = source.host_index == client.host_index ? server.host_index : client.host_index;
    const TraceResult first = fleet.GetDatapath(source.host_index).TracePacket(fleet.now(), PortId{source.port}, tuple);
    if (!first.header || other_host == source.host_index) return first.drop_reason;
    const TraceResult second =
        fleet.GetDatapath(other_host).TracePacket(fleet.now(), PortId{source.port}, tuple, first.header);
    return first.drop_reason && !second.connection ? first.drop_reason : second.drop_reason;
  }
  void DeleteEntry(const Vm& vm) {
    fleet.GetDatapath(vm.host_index)
        .DeleteConnections(fleet.GetTime(), {}, {}, UINT32_MAX,
                           [&](const ConnectionView& view) { return view.is_initiator_local == (&vm == &client); });
    fleet.Run(100ms);
  }
  size_t CountListedConnections() {
    size_t count = 0;
    for (size_t index = 0; index < kHostCount; ++index)
      count += std::ranges::count_if(ListConnections(index), &ConnectionView::is_listed);
    return count;
  }
  uint64_t CountHits(uint64_t rule) {
    uint64_t count = 0;
    for (size_t index = 0; index < kHostCount; ++index) {
      for (const RuleHits& hits : fleet.GetDatapath(index).ListRuleHits(TenantId{1}))
        count += hits.rule == RuleId{rule} ? hits.count : 0;
    }
    return count;
  }
  void AddDenyRule() {
    proto::Change deny = server.PutRule(kIngress);
    deny.mutable_put_rule()->set_number(kDenyRule);
    deny.mutable_put_rule()->set_action(proto::Rule::DENY);
    fleet.Commit(1, {deny});
  }

  static constexpr uint64_t kDenyRule = 666;
  const packet::Tuple request = GetTuple(client, server, kClientPort, kServerPort);
  const packet::Tuple reply = request.Reverse();
};
EPOCHWALL_INSTANTIATE_FLEET_SUITE(InspectionTest, true);

TEST_P(InspectionTest, TraceAgreesWithForwardingAndChangesNothing) {
  EXPECT_EQ(TraceOnBothHosts(client, request), std::nullopt);
  EXPECT_EQ(TraceOnBothHosts(server, reply), DropReason::kPolicyDenied);
  EXPECT_EQ(TraceOnBothHosts(client, reply), DropReason::kSpoofedSource);
  EXPECT_EQ(CountEntries(), 0);
  ASSERT_TRUE(Connect());
  EXPECT_EQ(TraceOnBothHosts(server, reply), std::nullopt);
  Revoke();
  EXPECT_EQ(TraceOnBothHosts(server, reply), DropReason::kConnectionBlocked);
  Allow();
  fleet.SetRelay(server.host_index, false);
  fleet.Run(2s);
  EXPECT_EQ(TraceOnBothHosts(client, GetTuple(client, server, 1, 2)), DropReason::kAdmissionClosed);
}

TEST_P(InspectionTest, ScanShowsWhatTheNextPacketWouldGet) {
  ConnectMany(700);
  const Epoch admission_epoch = fleet.GetHost(0).store.applied_epoch();
  Revoke();
  std::vector<ConnectionView> views = ListConnections(client.host_index);
  std::erase_if(views, [](const ConnectionView& view) { return !view.is_initiator_local; });
  ASSERT_EQ(views.size(), 700);
  EXPECT_EQ(std::ranges::count(views, GetTuple(client, server, 0, kServerPort), &ConnectionView::tuple), 1);
  EXPECT_EQ(views[0].state, "established");
  EXPECT_EQ(views[0].admission.epoch, admission_epoch);
  EXPECT_EQ(views[0].admission.egress_rule, RuleId{client.GetRuleNumber(kEgress)});
  EXPECT_FALSE(views[0].verdict.allowed);
  EXPECT_TRUE(ListConnections(client.host_index, TenantId{5}).empty());
}

TEST_P(InspectionTest, CountsRuleHitsAndSamplesDrops) {
  ASSERT_TRUE(Connect(1) && Connect(2));
  AddDenyRule();
  ASSERT_FALSE(Connect());

  const Datapath& datapath = fleet.GetDatapath(client.host_index);
  EXPECT_EQ(std::ranges::count(datapath.ListRuleHits(TenantId{1}),
                               RuleHits{TenantId{1}, RuleId{server.GetRuleNumber(kIngress)}, 2}),
            1);
  EXPECT_EQ(std::ranges::count(datapath.ListRuleHits(TenantId{1}), RuleHits{TenantId{1}, RuleId{666}, 1}), 1);
  const std::vector<DropSample> samples = datapath.ListDrops(TenantId{1}, 0);
  ASSERT_FALSE(samples.empty());
  EXPECT_EQ(GetDropReasonName(samples[0].reason), "policy_denied");
  EXPECT_EQ(samples[0].rule, RuleId{666});
  EXPECT_EQ(samples[0].tuple, request);
  EXPECT_TRUE(datapath.ListDrops(TenantId{1}, samples.back().sequence).empty());
  EXPECT_TRUE(datapath.ListDrops(TenantId{5}, 0).empty());
}

TEST_P(InspectionTest, RuleHitsCountConnectionsAndNotPackets) {
  for (int count = 0; count < 3; ++count) ASSERT_TRUE(PassesToServer(packet::kTcpSyn));
  ASSERT_TRUE(Connect());
  EXPECT_EQ(CountHits(server.GetRuleNumber(kIngress)), 1);
  AddDenyRule();
  for (int count = 0; count < 3; ++count) ASSERT_FALSE(PassesToServer() || PassesToServer(packet::kTcpSyn, 1));
  EXPECT_EQ(CountHits(kDenyRule), 2);
  AllowReverse();  // A denied datagram now reaches the other switch.
  for (int count = 0; count < 3; ++count) ASSERT_FALSE(PassesToServer(packet::kTcpSyn, 2));
  EXPECT_EQ(CountHits(kDenyRule), 3);
  EXPECT_EQ(CountDrops(DropReason::kPolicyDenied), 6);
}

TEST_P(InspectionTest, ConnectionWithoutTheInitiatorsEntryIsListedOnce) {
  ASSERT_TRUE(Connect());
  DeleteEntry(client);
  ASSERT_TRUE(PassesToClient());
  EXPECT_EQ(CountListedConnections(), 1);
  EXPECT_EQ(TraceOnBothHosts(server, reply), std::nullopt);
  ASSERT_TRUE(PassesToServer());
  EXPECT_EQ(CountListedConnections(), 1);
}

TEST_P(InspectionTest, ConnectionWithoutTheRespondersEntryHasNoDrops) {
  ASSERT_TRUE(Connect());
  DeleteEntry(server);
  ASSERT_TRUE(PassesToClient());
  EXPECT_EQ(CountDrops(DropReason::kPolicyDenied), 0);
  EXPECT_EQ(CountHits(server.GetRuleNumber(kEgress)), 0);
  EXPECT_EQ(TraceOnBothHosts(server, reply), std::nullopt);
  AllowReverse();
  ASSERT_TRUE(PassesToClient() && PassesToServer());
  EXPECT_EQ(CountListedConnections(), 1);
}

TEST_P(InspectionTest, BlockedFlowStaysListedWhileOnlyItsResponderSends) {
  ASSERT_TRUE(Connect());
  Revoke();
  ASSERT_FALSE(PassesToServer());
  for (int count = 0; count < 8; ++count) {
    ASSERT_FALSE(PassesToClient());
    fleet.Run(30s);
  }
  EXPECT_EQ(CountListedConnections(), 1);
}

TEST_P(InspectionTest, IdleTimeStartsAgainAtAMigrationToAHolder) {
  fleet.Run(15s);
  ASSERT_TRUE(Connect());
  fleet.Run(200ms);
  Migrate(client, ListHolders(client.host_index).front());
  fleet.Run(200ms);
  const std::vector<ConnectionView> views = ListConnections(client.host_index);
  ASSERT_FALSE(views.empty());
  EXPECT_LE(views.front().idle_seconds, 1);
}

TEST_P(InspectionTest, DeletionCountsAConnectionWithADuplicateSynOnce) {
  ASSERT_TRUE(Connect() && PassesToServer(packet::kTcpSyn));
  size_t deleted_count = 0;
  for (size_t index = 0; index < kHostCount; ++index) {
    fleet.GetDatapath(index).DeleteConnections(fleet.GetTime(), {}, {}, UINT32_MAX,
                                               [&](const ConnectionView&) { return ++deleted_count > 0; });
  }
  EXPECT_EQ(deleted_count, 2);
  EXPECT_EQ(CountEntries(), 0);
}

}  // namespace
}  // namespace epochwall::datapath::testing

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
    for (const size_t index : {source.host_index, other_host}) {
      const TraceResult result = fleet.GetDatapath(index).TracePacket(fleet.now(), PortId{source.port}, tuple);
      if (result.drop_reason) return result.drop_reason;
    }
    return std::nullopt;
  }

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
  proto::Change deny = server.PutRule(kIngress);
  deny.mutable_put_rule()->set_number(666);
  deny.mutable_put_rule()->set_action(proto::Rule::DENY);
  fleet.Commit(1, {deny});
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

}  // namespace
}  // namespace epochwall::datapath::testing

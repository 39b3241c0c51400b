// QoS limits, usage counts and their persistence, on a fleet in virtual time.
#include <netinet/ip_icmp.h>

#include "protocol/policy/qos_encoding.h"
#include "switch/packet/tcp_burst.h"
#include "switch/pipeline/usage_store.h"
#include "tests/fixtures/pipeline/test_fixture.h"

namespace epochwall::datapath::testing {
namespace {

constexpr uint64_t kPolicy = 500;
constexpr size_t kPacketSize = 1000;
// Each passes 10 packets of kPacketSize at once, and then one a millisecond.
constexpr policy::DirectionLimits kBandwidthLimit{.bandwidth = {8 * kPacketSize, 80 * kPacketSize}};
constexpr policy::DirectionLimits kPacketRateLimit{.packet_rate = {1, 10}};

class MeteringTest : public FleetTest {
 protected:
  void PutPolicy(const policy::QosLimits& limits, uint64_t number = kPolicy) {
    proto::Change change;
    policy::EncodeQosPolicy(number, limits, *change.mutable_put_qos_policy());
    fleet.Commit(0, {change});
  }
  void BindPort(const Vm& vm, uint64_t number = kPolicy) {
    proto::Change change = vm.PutPort();
    change.mutable_put_port()->mutable_qos()->set_policy(number);
    fleet.Commit(1, {change});
  }
  void BindNetwork(uint64_t number) {
    proto::Change change;
    change.mutable_put_network_qos()->set_network(client.network);
    change.mutable_put_network_qos()->mutable_binding()->set_policy(number);
    fleet.Commit(1, {change});
  }
  // From the client to the server.
  Bytes BuildPacket(size_t size = kPacketSize, uint16_t client_port = kClientPort) const {
    const packet::TcpFields fields{client_port, kServerPort, packet::kTcpAck, 1, 1};
    const Bytes payload(size - Build(client, server, fields).size());
    return GetParam().is_tcp ? client.BuildTo(server).BuildTcp(fields, payload)
                             : client.BuildTo(server).BuildUdp(client_port, kServerPort, payload);
  }
  size_t CountDeliveries() {
    fleet.Run(30ms);
    return fleet.TakeDeliveries().size();
  }
  // Sends 50 packets at once, and then 10 after each millisecond. Successive packets go to different workers.
  size_t CountPassingPackets(int millisecond_count = 0) {
    for (int step = 0; step <= millisecond_count; ++step) {
      for (int index = 0; index < (step == 0 ? 50 : 10); ++index) Send(client, BuildPacket());
      fleet.Run(1ms);
    }
    return CountDeliveries();
  }
  TrafficUsage SumUsage(const Vm& vm) {
    TrafficUsage sum;
    for (size_t index = 0; index < kHostCount; ++index) {
      for (const UsageView& view :
           fleet.GetDatapath(index).GetUsage().ListPorts(TenantId{1}, PortId{vm.port}, PortId{vm.port}))
        sum.Add(view.usage);
    }
    return sum;
  }
  std::map<RuleId, uint64_t> GetRuleHits() {
    std::map<RuleId, uint64_t> counts;
    for (const RuleHits& hits : fleet.GetDatapath(0).ListRuleHits(TenantId{1})) counts[hits.rule] = hits.count;
    return counts;
  }
};
EPOCHWALL_INSTANTIATE_FLEET_SUITE(MeteringTest, !scenario.is_ipv6 || (scenario.is_tcp && !scenario.is_same_host));

TEST_P(MeteringTest, EachLimitPassesExactlyItsBurstAndItsRate) {
  ASSERT_TRUE(Connect());
  uint64_t drop_count = 0;
  for (const policy::DirectionLimits& limits : {kBandwidthLimit, kPacketRateLimit}) {
    for (const bool is_egress : {true, false}) {
      PutPolicy(is_egress ? policy::QosLimits{.egress = limits} : policy::QosLimits{.ingress = limits});
      BindPort(client);
      BindPort(server);
      EXPECT_EQ(CountPassingPackets(20), 30);
      EXPECT_EQ(CountDrops(DropReason::kQosLimit, TenantId{1}), drop_count += 220);
    }
  }
  EXPECT_EQ(SumUsage(client).egress.limited_packets, 440);
  EXPECT_EQ(SumUsage(server).ingress.limited_bytes, 440 * kPacketSize);
}

TEST_P(MeteringTest, DatagramsThatALimitDropsKeepTheirFlowBlocked) {
  if (GetParam().is_tcp) return;
  ASSERT_TRUE(Connect());
  AllowReverse();
  Revoke();
  PutPolicy({.egress = kPacketRateLimit});
  BindPort(client);
  for (int round = 0; round < 10; ++round) {
    fleet.Run(20s);
    for (int index = 0; index < 10; ++index) Send(client, BuildPacket(kPacketSize, kClientPort + 1));
    Send(client, BuildPacket());
  }
  EXPECT_EQ(CountDrops(DropReason::kQosLimit), 10);
  EXPECT_FALSE(PassesToClient());
  EXPECT_FALSE(PassesToServer());
}

TEST_P(MeteringTest, FlowLogCountsOnlyWhatAnIngressLimitPasses) {
  fleet.Commit(1, {PutFlowLog()});
  ASSERT_TRUE(Connect());
  PutPolicy({.ingress = kPacketRateLimit});
  BindPort(client);
  for (int index = 0; index < 50; ++index)
    Send(server, Build(server, client, {kServerPort, kClientPort, packet::kTcpAck, 1, 1}));
  ASSERT_EQ(CountDeliveries(), 10);
  DeleteConnections({client.host_index});
  fleet.Run(10ms);
  FlowLogBatch batch;
  fleet.config.flow_log_queue->ExchangeBatch(batch);
  EXPECT_EQ(batch.records.back().reply.packet_count, 1 + 10);
}

TEST_P(MeteringTest, LimitsFollowEditsOfThePolicyThePortAndTheNetwork) {
  ASSERT_TRUE(Connect());
  PutPolicy({.egress = kPacketRateLimit});
  EXPECT_EQ(CountPassingPackets(), 50);
  BindNetwork(kPolicy);
  EXPECT_EQ(CountPassingPackets(), 10);
  PutPolicy({.egress = {.packet_rate = {1, 5}}});
  EXPECT_EQ(CountPassingPackets(), 5);
  PutPolicy({}, kPolicy + 1);
  BindPort(client, kPolicy + 1);
  EXPECT_EQ(CountPassingPackets(), 50);
  BindPort(client, 0);
  Restart(client.host_index);
  EXPECT_EQ(CountPassingPackets(), 5);
  BindNetwork(0);
  EXPECT_EQ(CountPassingPackets(), 50);
}

TEST_P(MeteringTest, APortLeavesOneDropSampleASecond) {
  ASSERT_TRUE(Connect());
  PutPolicy({.egress = kPacketRateLimit});
  BindPort(client);
  for (size_t sample_count = 1; sample_count <= 2; ++sample_count, fleet.Run(1s)) {
    EXPECT_EQ(CountPassingPackets(20), 30);
    EXPECT_EQ(fleet.GetDatapath(client.host_index).ListDrops(TenantId{1}, 0).size(), sample_count);
  }
}

TEST_P(MeteringTest, SwitchingPoliciesGainsNoTokens) {
  ASSERT_TRUE(Connect());
  PutPolicy({.egress = kPacketRateLimit});
  PutPolicy({.egress = {.packet_rate = {1, 2}}}, kPolicy + 1);
  for (uint64_t round = 0; round < 20; ++round) {
    BindPort(client, kPolicy + round % 2);
    for (int index = 0; index < 20; ++index) Send(client, BuildPacket());
  }
  EXPECT_EQ(CountDeliveries(), 10);
}

TEST_P(MeteringTest, APacketAboveTheBurstPassesAtTheRate) {
  ASSERT_TRUE(Connect());
  PutPolicy({.egress = {.bandwidth = {4 * kPacketSize, 8}}});
  BindPort(client);
  EXPECT_EQ(CountPassingPackets(20), 11);
}

TEST_P(MeteringTest, DeniedPacketsUseNoneOfTheReceiversLimit) {
  ASSERT_TRUE(Connect());
  PutPolicy({.ingress = kPacketRateLimit});
  BindPort(client);
  for (uint16_t port = 0; port < 50; ++port)
    Send(server, Build(server, client, {kServerPort, port, packet::kTcpAck, 1, 1}));
  for (int index = 0; index < 10; ++index)
    Send(server, Build(server, client, {kServerPort, kClientPort, packet::kTcpAck, 0, 1}));
  EXPECT_EQ(CountDeliveries(), 10);
  EXPECT_EQ(CountDrops(DropReason::kQosLimit), 0);
}

TEST_P(MeteringTest, HeldPacketsAreCountedOnce) {
  ASSERT_TRUE(Connect());
  fleet.Run(1s);
  WipeAndStart({client.host_index});
  for (int index = 0; index < 10; ++index) Send(client, BuildPacket());
  constexpr uint8_t kNodeInformationReply = 140;
  // Its flow depends on entries that have yet to be restored, so it waits as a frame.
  const Bytes reply =
      client.BuildTo(server).BuildIcmp(GetParam().is_ipv6 ? kNodeInformationReply : ICMP_INFO_REPLY, 0, 1);
  Send(client, reply);
  fleet.Run(1s);
  EXPECT_EQ(SumUsage(client).egress.packets, 11);
  EXPECT_EQ(SumUsage(client).egress.bytes, 10 * kPacketSize + reply.size());
}

TEST_P(MeteringTest, UsageAndRuleHitsSurviveRestartsAndAMigration) {
  ASSERT_TRUE(Connect());
  const TrafficUsage initial = SumUsage(server);
  EXPECT_EQ(initial.ingress.packets, 2);
  EXPECT_EQ(initial.egress.packets, 1);
  std::map<RuleId, uint64_t> expected_hits = GetRuleHits();
  ASSERT_EQ(expected_hits.size(), 2);
  uint16_t client_port = kClientPort;
  for (const size_t worker_count : {2, 1, 4}) {
    fleet.config.worker_count = worker_count;
    for (size_t index = 0; index < kHostCount; ++index) Restart(index);
    EXPECT_EQ(GetRuleHits(), expected_hits);
    ASSERT_TRUE(Connect(++client_port));
    for (auto& [rule, count] : expected_hits) ++count;
  }
  Migrate(client, 3);
  Migrate(server, 4);
  fleet.Run(1s);
  EXPECT_EQ(CountPassingPackets(), 50);
  for (size_t index = 0; index < kHostCount; ++index) Restart(index);
  EXPECT_EQ(GetRuleHits(), expected_hits);
  EXPECT_EQ(SumUsage(server).ingress.packets, 58);
  EXPECT_EQ(SumUsage(server).ingress.bytes, 4 * initial.ingress.bytes + 50 * kPacketSize);
  EXPECT_EQ(SumUsage(client).egress.bytes, SumUsage(server).ingress.bytes);
  EXPECT_EQ(std::ranges::count(fleet.GetDatapath(0).ListCountedTenants(), TenantId{1}), 1);
}

TEST_P(MeteringTest, AnotherProjectWithTheTenantsNumberInheritsNoCounts) {
  const auto set_project = [&](uint64_t fingerprint) {
    std::vector changes{client.PutPort(), server.PutPort()};
    for (proto::Change& change : changes) change.mutable_put_port()->set_project_fingerprint(fingerprint);
    fleet.Commit(1, changes);
  };
  set_project(1);
  ASSERT_TRUE(Connect());
  Restart(0);
  set_project(2);
  Restart(0);
  EXPECT_TRUE(GetRuleHits().empty());
  EXPECT_TRUE(fleet.GetDatapath(0).GetUsage().ListTenants({}, TenantId{UINT64_MAX}).empty());
}

class BurstMeteringTest : public MeteringTest {};
EPOCHWALL_INSTANTIATE_FLEET_SUITE(BurstMeteringTest, scenario.is_tcp);

TEST_P(BurstMeteringTest, ABurstIsCountedAndLimitedAsItsSegments) {
  ASSERT_TRUE(Connect());
  const size_t gso_size = kPacketSize - Build(client, server, {}).size();
  const auto send_burst = [&](size_t segment_count) {
    const Bytes burst = BuildPacket(kPacketSize + (segment_count - 1) * gso_size);
    fleet.SendFrame(client.host_index, packet::BuildVmFrame(PortId{client.port}, burst), kVmAddress, gso_size);
  };
  for (const policy::DirectionLimits& limits : {kBandwidthLimit, kPacketRateLimit}) {
    PutPolicy({.egress = limits});
    BindPort(client);
    send_burst(20);
    EXPECT_EQ(CountDeliveries(), 10);
    for (int index = 0; index < 3; ++index) send_burst(4);
    EXPECT_EQ(CountDeliveries(), 10);
  }
  EXPECT_EQ(SumUsage(client).egress.packets, SumUsage(server).ingress.packets);
  EXPECT_EQ(SumUsage(client).egress.bytes, SumUsage(server).ingress.bytes);
  EXPECT_EQ(SumUsage(client).egress.limited_bytes, 24 * kPacketSize);
}

}  // namespace
}  // namespace epochwall::datapath::testing

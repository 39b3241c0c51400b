// Scripted runs of the whole fleet. Each once broke a promise (journal/simulator.md). The oracle checks them too.
#include <gmock/gmock.h>

#include <boost/json/parse.hpp>

#include "common/logging.h"
#include "simulation.h"
#include "switch/pipeline/usage_store.h"

namespace epochwall::simulator {
namespace {

constexpr Profile kScriptedProfile{
    .loss_probability = 0, .duplication_probability = 0, .late_migration_probability = 0};
// Tenant 0's slots 0, 1 and 2 start on the switches with those indexes, and slot 3 on switch 0.
constexpr size_t kTenant = 0;
constexpr Side kClient = 0;
constexpr Side kServer = 1;
constexpr size_t kFloodPacketCount = 50'000;  // More than a port's queue holds.
constexpr Vms::Options kBulkTransfer{.max_skipped_bytes = 64 << 20};
constexpr Vms::Options kManualAnswers{.answer_probability = 0};
constexpr Vms::Options kCollidingNumbers{.reuses_sequence_numbers = true};

// Keeps a copy of each datagram that a switch sends.
class RecordingWire final : public Wire {
 public:
  explicit RecordingWire(Wire& wire) : wire_(wire) {}

  void ObserveInput(SwitchNode& node, packet::ByteSpan bytes, bool is_from_vm) override {
    wire_.ObserveInput(node, bytes, is_from_vm);
  }
  void SendToPeer(SwitchNode& source, Endpoint peer, const packet::Bytes& datagram) override {
    wire_.SendToPeer(source, peer, datagrams_.emplace_back(datagram));
  }
  void DeliverToVm(SwitchNode& source, packet::ByteSpan frame) override { wire_.DeliverToVm(source, frame); }
  Action DeferSend(SwitchNode& source, Endpoint peer, const packet::Bytes& datagram) override {
    return wire_.DeferSend(source, peer, datagram);
  }
  Action DeferDelivery(SwitchNode& source, packet::ByteSpan frame) override {
    return wire_.DeferDelivery(source, frame);
  }
  const std::vector<packet::Bytes>& datagrams() const { return datagrams_; }

 private:
  Wire& wire_;
  std::vector<packet::Bytes> datagrams_;
};

// The seed chooses the delays, the address family and the number of relays.
class ScenarioTest : public testing::TestWithParam<uint64_t>, protected Simulation {
 protected:
  ScenarioTest() : Simulation(kScriptedProfile, GetParam(), /*is_tracing=*/false) {}

  void SetUp() override {
    spdlog::set_level(spdlog::level::off);
    ASSERT_TRUE(Start());
    world.RunFor(2s);
  }
  void TearDown() override { EXPECT_THAT(Finish().violations, testing::IsEmpty()); }

  // Whether the VM's next packet reaches a VM.
  bool SendAndReceive(size_t flow, Side side) {
    const size_t index = vms.record().sent.size();
    vms.Send(flow, side);
    world.RunFor(LivenessChecker::kMaxDeliveryTime);
    return vms.record().sent.at(index).delivered_at != RealTime::max();
  }
  // The server sends first. Returns how many of the two packets arrived.
  int ExchangePackets(size_t flow) {
    const int count = SendAndReceive(flow, kServer);
    return count + SendAndReceive(flow, kClient);
  }
  size_t Connect(Protocol protocol, size_t client, size_t server, const Vms::Options& options = {}) {
    const size_t flow = vms.AddFlow(kTenant, protocol, {client, server}, options);
    Reconnect(flow, kClient);
    return flow;
  }
  void Reconnect(size_t flow, Side opener) {
    for (const Side side : kSides) vms.Close(flow, side, Vms::CloseMode::kSilent);
    vms.Open(flow, opener);
    world.RunFor(1s);
    EXPECT_EQ(ExchangePackets(flow), 2);
  }
  // For a flow with kManualAnswers: a SYN and its SYN-ACK.
  void ExchangeSyns(size_t flow, Side opener) {
    vms.Close(flow, 1 - opener, Vms::CloseMode::kSilent);
    vms.Open(flow, opener);
    world.RunFor(50ms);
    vms.Send(flow, 1 - opener);
    world.RunFor(150ms);
    EXPECT_EQ(vms.GetState(flow, opener), TcpSocket::State::kEstablished);
  }
  void AllowOnlyFrom(size_t slot) {
    editor.SetDenials([slot](size_t opener, size_t) { return opener != slot; });
    world.RunFor(kDeadline + 200ms);
  }
  // The flow passes if and only if connections from this side are allowed.
  void ExpectOpener(size_t flow, Side opener) {
    AllowOnlyFrom(vms.record().flows[flow].addresses[1 - opener]);
    EXPECT_EQ(ExchangePackets(flow), 0);
    AllowOnlyFrom(vms.record().flows[flow].addresses[opener]);
    EXPECT_EQ(ExchangePackets(flow), 2);
  }
  void Migrate(size_t slot, size_t host, Duration settle_time = 200ms) {
    editor.Migrate(kTenant, slot, host);
    world.RunFor(settle_time);
  }
  void DamageSwitches(std::initializer_list<size_t> hosts, Damage damage = Damage::kEmptyStateDirectory) {
    for (const size_t host : hosts) faults.CrashAndDamage(fleet.switches[host], 50ms, damage);
    world.RunFor(500ms);
  }
  void EnableOldestOwner(bool is_enabled) {
    editor.EditTenant(kTenant,
                      [=](TenantPolicy& policy) { policy.slots[kVirtualSlots[0]].port.is_enabled = is_enabled; });
    world.RunFor(3s);
  }
  void Claim(size_t slot) {
    editor.EditTenant(kTenant, [slot](TenantPolicy& policy) { policy.ClaimVirtualAddress(slot); });
    world.RunFor(500ms);
  }
  void ExpectReceiver(size_t flow, Side sender, size_t slot) {
    const size_t index = vms.record().sent.size();
    SendAndReceive(flow, sender);
    EXPECT_EQ(vms.record().sent[index].receiver, editor.GetAttachment(kTenant, slot).port);
  }
  void SaveOldPolicyCaches() {
    for (SwitchNode& node : fleet.switches) node.SaveOldPolicyCache();
  }
  void Isolate(size_t host, Duration duration) {
    faults.CutFromRelays(fleet.switches[host], duration);
    faults.CutFromSwitches(fleet.switches[host], duration, host);
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, ScenarioTest, testing::Range<uint64_t>(0, 4));

class LimitScenarioTest : public ScenarioTest {
 protected:
  static constexpr size_t kBurst = 1000;

  boost::json::value CallApi(const std::string& method, const std::string& path, std::string_view body = "{}") {
    boost::json::value response;
    client_.Send(method, path, boost::json::parse(body), [&](Epoch, const auto& value) { response = value; });
    while (!client_.IsIdle()) world.RunFor(10ms);
    return response;
  }
  // Imposes 1,000 packets a second on every network. Returns the rule's path.
  std::string LimitNetworks() {
    const std::string id(
        CallApi("POST", "/v2.0/qos/policies", R"({"policy": {}})").at_pointer("/policy/id").as_string());
    const std::string path = fmt::format("/v2.0/qos/policies/{}/packet_rate_limit_rules", id);
    const auto rule = CallApi("POST", path, R"({"packet_rate_limit_rule": {"max_kpps": 1, "max_burst_kpps": 1}})");
    const auto networks = CallApi("GET", "/v2.0/networks");
    for (const auto& network : networks.at("networks").as_array()) {
      CallApi("PUT", "/v2.0/networks/" + std::string(network.at("id").as_string()),
              fmt::format(R"({{"network": {{"qos_policy_id": "{}"}}}})", id));
    }
    return path + "/" + std::string(rule.at_pointer("/packet_rate_limit_rule/id").as_string());
  }
  // The client sends twice the burst at one instant, after the time in which an edit is enforced.
  size_t CountFloodDeliveries(size_t flow) {
    world.RunFor(kDeadline);
    const size_t initial_count = vms.record().delivery_count;
    vms.Send(flow, kClient, 2 * kBurst);
    world.RunFor(LivenessChecker::kMaxDeliveryTime);
    return vms.record().delivery_count - initial_count;
  }

 private:
  ApiClient client_{fleet, "limits"};
};
INSTANTIATE_TEST_SUITE_P(Seeds, LimitScenarioTest, testing::Range<uint64_t>(0, 4));

TEST_P(LimitScenarioTest, LimitsReachEverySwitchWhateverItHasLost) {
  const size_t flow = Connect(Protocol::kUdp, 0, 1);
  SaveOldPolicyCaches();
  faults.CutFromRelays(fleet.switches[0], 1s);
  const std::string rule_path = LimitNetworks();
  EXPECT_EQ(CountFloodDeliveries(flow), kBurst);
  for (const Damage damage : {Damage::kOldPolicyCache, Damage::kEmptyStateDirectory}) {
    DamageSwitches({0}, damage);
    EXPECT_EQ(CountFloodDeliveries(flow), kBurst);
  }
  Migrate(0, 2);
  EXPECT_EQ(CountFloodDeliveries(flow), kBurst);
  CallApi("PUT", rule_path, R"({"packet_rate_limit_rule": {"max_burst_kpps": 2}})");
  EXPECT_EQ(CountFloodDeliveries(flow), 2 * kBurst);
}

TEST_P(LimitScenarioTest, UsageEqualsTheDeliveriesAcrossCrashesAndMigrations) {
  const size_t flow = Connect(Protocol::kUdp, 0, 1);
  LimitNetworks();
  for (const size_t host : {2, 0, 1}) {
    CountFloodDeliveries(flow);
    DamageSwitches({0, 1, 2}, Damage::kTruncatedPolicyCache);
    Migrate(1, host);
  }
  datapath::TrafficUsage sum;
  for (const SwitchNode& node : fleet.switches) {
    for (const auto& view : node.GetDatapath().GetUsage().ListTenants({}, TenantId{UINT64_MAX})) sum.Add(view.usage);
  }
  EXPECT_EQ(sum.ingress.packets, vms.record().delivery_count);
  EXPECT_EQ(sum.egress.bytes, sum.ingress.bytes);
  EXPECT_EQ(sum.egress.limited_packets, 3 * kBurst);
}

TEST_P(ScenarioTest, SurvivesWipeAfterManyMegabytesWereLost) {
  const size_t flow = Connect(Protocol::kTcp, 0, 1, kBulkTransfer);
  faults.Cut(fleet.switches[0], fleet.switches[1], 100ms);
  for (size_t count = 0; count < 20; ++count) vms.Send(flow, count % 2);
  DamageSwitches({0});
  ExpectOpener(flow, kClient);
}

TEST_P(ScenarioTest, RestoresReplicasThatAreFarBehindTheSequenceNumbers) {
  const size_t flow = Connect(Protocol::kTcp, 0, 1, kBulkTransfer);
  for (size_t count = 0; count < 20; ++count) vms.Send(flow, count % 2);
  world.RunFor(10ms);
  DamageSwitches({0, 1});
  ExpectOpener(flow, kClient);
}

TEST_P(ScenarioTest, OldStateDirectoryDoesNotReviveExpiredUdpFlow) {
  const size_t flow = Connect(Protocol::kUdp, 0, 1);
  SaveOldPolicyCaches();
  world.RunFor(195s);
  faults.StepWallClock(fleet.switches[1], -2h);
  Reconnect(flow, kServer);
  for (const size_t host : {2, 3, 4, 0, 1}) DamageSwitches({host}, Damage::kOldStateDirectory);
  ExpectOpener(flow, kServer);
}

TEST_P(ScenarioTest, CutOffPreviousHostDoesNotTakeOverFlowFromNewHost) {
  faults.CutFromRelays(fleet.switches[1], 8s);
  Migrate(1, 4, 3s);
  const size_t flow = Connect(Protocol::kUdp, 0, 1);
  Migrate(1, 1, kDeadline);
  EXPECT_EQ(ExchangePackets(flow), 0);
  world.RunFor(2s);
  ExpectOpener(flow, kClient);
}

TEST_P(ScenarioTest, ReversalAtPreviousHostDoesNotAffectLaterConnection) {
  const size_t flow = vms.AddFlow(kTenant, Protocol::kTcp, {1, 2}, kManualAnswers);
  ExchangeSyns(flow, kClient);
  vms.Close(flow, kClient, Vms::CloseMode::kSilent);
  vms.Open(flow, kServer);
  world.RunFor(100ms);
  faults.Pause(fleet.switches[1], 1s);
  vms.Send(flow, kClient);
  Migrate(1, 4);
  ExchangeSyns(flow, kClient);
  EXPECT_TRUE(SendAndReceive(flow, kClient));
  world.RunFor(3s);
  ExpectOpener(flow, kClient);
}

// Limit 2. The segment's own lookup may be what expires the sender's entry.
TEST_P(ScenarioTest, SegmentSentJustAfterExpiryIsJudgedByReceiversEntry) {
  const size_t flow = vms.AddFlow(kTenant, Protocol::kTcp, {0, 1}, kManualAnswers);
  ExchangeSyns(flow, kClient);
  world.RunFor(123s);
  RecordingWire wire(vms);
  fleet.switches[0].Attach(wire);
  EXPECT_FALSE(SendAndReceive(flow, kClient));
  fleet.switches[0].Attach(vms);
  AllowOnlyFrom(1);
  ExchangeSyns(flow, kServer);
  const size_t delivery_count = vms.record().delivery_count;
  SwitchNode& receiver = fleet.switches[1];
  receiver.Execute([&] { receiver.ReceiveFromPeer(fleet.switches[0].GetTunnelAddress(), wire.datagrams().at(0)); });
  world.RunFor(100ms);
  EXPECT_EQ(vms.record().delivery_count, delivery_count + 1);
}

TEST_P(ScenarioTest, RestoresFromThirdPreviousHost) {
  const size_t flow = Connect(Protocol::kTcp, 0, 3);
  Isolate(0, 3s);
  DamageSwitches({1, 2, 3, 4});
  for (const size_t host : {1, 2, 3}) {
    for (const size_t slot : {0, 3}) Migrate(slot, host);
  }
  world.RunFor(3s);
  EXPECT_EQ(ExchangePackets(flow), 2);
  ExpectOpener(flow, kClient);
}

TEST_P(ScenarioTest, RepeatedSynDoesNotFavorOldConnectionWithinOneEpoch) {
  const size_t flow = Connect(Protocol::kTcp, 0, 1, kCollidingNumbers);
  vms.SendStray(flow, kClient, PacketKind::kSyn);
  world.RunFor(200ms);
  SaveOldPolicyCaches();
  Reconnect(flow, kServer);
  DamageSwitches({0, 1}, Damage::kOldStateDirectory);
  ExpectOpener(flow, kServer);
}

TEST_P(ScenarioTest, IgnoresCopiesLeftBehindByThreeMigrations) {
  const size_t flow = Connect(Protocol::kTcp, 0, 1, kCollidingNumbers);
  Isolate(0, 6s);
  Migrate(1, 3);
  Migrate(0, 4, 3s);
  Reconnect(flow, kServer);
  Migrate(1, 1);
  Migrate(0, 0, 3s);
  ExpectOpener(flow, kServer);
}

TEST_P(ScenarioTest, RepeatedSynDoesNotTakeConnectionToNewOwnerOfAddress) {
  const size_t flow = Connect(Protocol::kTcp, 0, 1);
  editor.EditTenant(kTenant, [](TenantPolicy& policy) { ++policy.slots[1].port.generation; });
  world.RunFor(kDeadline + 200ms);
  vms.SetOptions(flow, {.answer_probability = 0});
  vms.SendStray(flow, kClient, PacketKind::kSyn);
  world.RunFor(200ms);
  EXPECT_EQ(vms.GetState(flow, kServer), TcpSocket::State::kSynReceived);
  DamageSwitches({0});
  EXPECT_FALSE(SendAndReceive(flow, kClient));
}

TEST_P(ScenarioTest, TupleReusedAtOldSequenceNumbersSurvivesWipes) {
  const size_t flow = Connect(Protocol::kTcp, 0, 1, kCollidingNumbers);
  for (const Side opener : {kServer, kServer, kClient}) {
    faults.CutFromSwitches(fleet.switches[2], 1s, 2);
    Reconnect(flow, opener);
    DamageSwitches({0, 1});
    ExpectOpener(flow, opener);
    editor.SetDenials([](size_t, size_t) { return false; });
    world.RunFor(kDeadline + 200ms);
  }
}

TEST_P(ScenarioTest, DeniedUdpStreamStaysDeniedPastEveryTimeout) {
  const size_t flow = Connect(Protocol::kUdp, 0, 1);
  AllowOnlyFrom(1);
  for (int count = 0; count < 20; ++count) {
    EXPECT_FALSE(SendAndReceive(flow, kServer));
    world.RunFor(20s);
  }
  ExpectOpener(flow, kClient);
}

TEST_P(ScenarioTest, DeniedUdpFlowStaysDeniedWhileItsVmsSendInTurn) {
  const size_t flow = Connect(Protocol::kUdp, 0, 1);
  AllowOnlyFrom(1);
  // Each turn outlasts the other VM's entry.
  for (int count = 0; count < 24; ++count) {
    EXPECT_FALSE(SendAndReceive(flow, count < 12 ? kClient : kServer)) << count;
    world.RunFor(20s);
  }
}

TEST_P(ScenarioTest, StraySynDoesNotReverseDeniedConnection) {
  const size_t flow = Connect(Protocol::kTcp, 0, 1);
  AllowOnlyFrom(1);
  vms.SendStray(flow, kServer, PacketKind::kSyn);
  world.RunFor(200ms);
  faults.Crash(fleet.switches[0], 50ms);
  Migrate(1, 4);
  ExpectOpener(flow, kClient);
}

TEST_P(ScenarioTest, SameHostConnectionSurvivesWipeAtItsFirstDelivery) {
  for (const Protocol protocol : {Protocol::kTcp, Protocol::kUdp}) {
    const size_t flow = vms.AddFlow(kTenant, protocol, {0, 3}, {});
    vms.Open(flow, kClient);
    const Side side = protocol == Protocol::kTcp ? kClient : kServer;
    for (int step = 0; step < 10'000 && vms.GetState(flow, side) != TcpSocket::State::kEstablished; ++step)
      world.RunFor(10us);
    DamageSwitches({0});
    ExpectOpener(flow, kClient);
  }
}

TEST_P(ScenarioTest, BothVmsLeaveDeadSwitch) {
  const std::array flows{Connect(Protocol::kTcp, 0, 3), Connect(Protocol::kUdp, 0, 3)};
  faults.Crash(fleet.switches[0], 1h);
  Migrate(0, 3);
  Migrate(3, 4);
  for (const size_t flow : flows) EXPECT_EQ(ExchangePackets(flow), 2);
  for (const size_t flow : flows) ExpectOpener(flow, kClient);
}

// Switches 0 and 3 reach only each other, and still have leases. Their first flows make them notice it.
TEST_P(ScenarioTest, ConnectionThatOpensInAPartitionSurvivesTheEvacuationOrHasWaited) {
  Migrate(3, 3, 5s);
  const size_t earlier_flow = Connect(Protocol::kTcp, 0, 3);
  for (const size_t host : {0, 3}) {
    faults.CutFromRelays(fleet.switches[host], 1h);
    faults.CutFromSwitches(fleet.switches[host], 1h, 3 - host);
  }
  vms.Open(vms.AddFlow(kTenant, Protocol::kUdp, {0, 3}, {}), kClient);
  world.RunFor(700ms);
  const size_t flow = vms.AddFlow(kTenant, Protocol::kTcp, {0, 3}, {});
  vms.Open(flow, kClient);
  world.RunFor(2s);
  const bool has_opened = vms.GetState(flow, kClient) == TcpSocket::State::kEstablished;
  Migrate(0, 1);
  Migrate(3, 2, 4s);
  EXPECT_EQ(ExchangePackets(earlier_flow), 2);
  if (!has_opened) Reconnect(flow, kClient);
  EXPECT_EQ(ExchangePackets(flow), 2);
}

TEST_P(ScenarioTest, CutOffServerReachesClientThatLeftDeadSwitch) {
  const size_t flow = Connect(Protocol::kTcp, 0, 1);
  faults.CutFromRelays(fleet.switches[1], 1h);
  faults.Crash(fleet.switches[0], 1h);
  Migrate(0, 4, 3s);
  EXPECT_EQ(ExchangePackets(flow), 2);
}

TEST_P(ScenarioTest, RecentlyWipedSwitchRestartsWhileCutOff) {
  const size_t flow = Connect(Protocol::kTcp, 0, 1);
  // Switch 0 learns of this epoch only by a watermark.
  editor.EditTenant(1, [](TenantPolicy& policy) { ++policy.slots[0].ingress_rule_version; });
  world.RunFor(100ms);
  DamageSwitches({0}, Damage::kOldToken);
  faults.CutFromRelays(fleet.switches[0], 1h);
  faults.Crash(fleet.switches[0], 50ms);
  world.RunFor(200ms);
  EXPECT_EQ(ExchangePackets(flow), 2);
}

TEST_P(ScenarioTest, OpensWaitForRestartedSwitchToFindRelay) {
  const size_t established_flow = Connect(Protocol::kTcp, 0, 1);
  faults.CutFromRelays(fleet.switches[0], 1200ms);
  faults.Crash(fleet.switches[0], 50ms);
  world.RunFor(400ms);
  const std::array flows{
      vms.AddFlow(kTenant, Protocol::kTcp, {0, 1}, {}), vms.AddFlow(kTenant, Protocol::kTcp, {1, 0}, {}),
      vms.AddFlow(kTenant, Protocol::kUdp, {0, 1}, {}), vms.AddFlow(kTenant, Protocol::kUdp, {1, 0}, {})};
  for (const size_t flow : flows) vms.Open(flow, kClient);
  vms.SendStray(established_flow, kClient, PacketKind::kSyn);
  EXPECT_TRUE(SendAndReceive(established_flow, kClient));
  for (const size_t flow : flows) EXPECT_EQ(vms.GetState(flow, kServer), TcpSocket::State::kClosed);
  world.RunFor(1s);
  for (const size_t flow : flows) EXPECT_EQ(vms.GetState(flow, kServer), TcpSocket::State::kEstablished);
}

TEST_P(ScenarioTest, PacketsWaitUntilOneOfTwoRestartedSwitchesFindsRelay) {
  const std::array flows{Connect(Protocol::kTcp, 0, 1), Connect(Protocol::kTcp, 0, 3)};
  for (const size_t host : {0, 1}) {
    faults.CutFromRelays(fleet.switches[host], 800ms);
    faults.CutFromSwitches(fleet.switches[host], 800ms, 1 - host);
    faults.Crash(fleet.switches[host], 50ms);
  }
  world.RunFor(100ms);
  const size_t first_packet = vms.record().sent.size();
  for (const size_t flow : flows) vms.Send(flow, kClient);
  world.RunFor(1200ms);
  for (const size_t packet : {first_packet, first_packet + 1})
    EXPECT_LT(vms.record().sent[packet].delivered_at, world.now());
}

TEST_P(ScenarioTest, FullQueueDuringRestoreDoesNotOpenDeniedFlowInReverse) {
  const size_t flow = Connect(Protocol::kUdp, 0, 3);
  AllowOnlyFrom(3);
  faults.CutFromSwitches(fleet.switches[0], 600ms, 0);
  DamageSwitches({0});
  const size_t delivery_count = vms.record().delivery_count;
  vms.Send(flow, kServer, kFloodPacketCount);
  world.RunFor(1s);
  EXPECT_EQ(vms.record().delivery_count, delivery_count);
}

TEST_P(ScenarioTest, DeniedFloodDuringRestoreDoesNotDisplaceAllowedPackets) {
  const size_t denied_flow = Connect(Protocol::kUdp, 0, 2);
  const size_t allowed_flow = Connect(Protocol::kTcp, 0, 1);
  editor.SetDenials([](size_t, size_t responder) { return responder == 2; });
  world.RunFor(kDeadline + 200ms);
  faults.CutFromSwitches(fleet.switches[0], 600ms, 0);
  DamageSwitches({0});
  vms.Send(denied_flow, kClient, kFloodPacketCount);
  EXPECT_TRUE(SendAndReceive(allowed_flow, kClient));
}

TEST_P(ScenarioTest, UdpFlowReachesStandbyOwnerOfVirtualAddress) {
  for (const auto setting : {&TenantPolicy::Port::is_enabled, &TenantPolicy::Port::is_bound}) {
    const size_t flow = Connect(Protocol::kUdp, 0, kVirtualAddress);
    editor.EditTenant(kTenant, [=](TenantPolicy& policy) { policy.slots[kVirtualSlots[0]].port.*setting = false; });
    world.RunFor(500ms);
    EXPECT_TRUE(SendAndReceive(flow, kClient));
    EXPECT_EQ(vms.record().sent.back().receiver, editor.GetAttachment(kTenant, kVirtualSlots[1]).port);
    EXPECT_EQ(ExchangePackets(flow), 2);
    editor.EditTenant(kTenant, [=](TenantPolicy& policy) { policy.slots[kVirtualSlots[0]].port.*setting = true; });
    world.RunFor(500ms);
  }
}

TEST_P(ScenarioTest, WipedEndRepliesOnlyToTheOwnerThatOpenedTheFlow) {
  EnableOldestOwner(false);
  const size_t flow = vms.AddFlow(kTenant, Protocol::kUdp, {kVirtualAddress, 0}, kManualAnswers);
  EnableOldestOwner(true);
  vms.Open(flow, kClient);
  for (int count = 0; count < 1000 && vms.record().sent.back().delivered_at == RealTime::max(); ++count)
    world.RunFor(100us);
  DamageSwitches({0});
  world.RunFor(3s);
  EXPECT_TRUE(SendAndReceive(flow, kServer));
  EXPECT_EQ(vms.record().sent.back().receiver, editor.GetAttachment(kTenant, kVirtualSlots[1]).port);
  AllowOnlyFrom(0);
  EXPECT_FALSE(SendAndReceive(flow, kServer));
}

// The oracle must not require the sender's switch to know of that delivery.
TEST_P(ScenarioTest, DuplicateFromBeforeTheSendersWipeSelectsNoOwner) {
  EnableOldestOwner(false);
  const size_t flow = Connect(Protocol::kUdp, 0, kVirtualAddress);
  RecordingWire wire(vms);
  fleet.switches[0].Attach(wire);
  EXPECT_TRUE(SendAndReceive(flow, kClient));
  fleet.switches[0].Attach(vms);
  editor.SetDenials([](size_t, size_t responder) { return responder == kVirtualSlots[0]; });
  EnableOldestOwner(true);
  DamageSwitches({0, 1, 2, 3, 4});
  world.RunFor(3s);
  const size_t delivery_count = vms.record().delivery_count;
  SwitchNode& receiver = fleet.switches[kVirtualSlots[1]];
  receiver.Execute([&] { receiver.ReceiveFromPeer(fleet.switches[0].GetTunnelAddress(), wire.datagrams().at(0)); });
  world.RunFor(1s);
  EXPECT_EQ(vms.record().delivery_count, delivery_count + 1);
  EXPECT_FALSE(SendAndReceive(flow, kClient));
}

// Limit 1: neither end retains an entry, so the next datagram opens a flow to the active owner.
TEST_P(ScenarioTest, DuplicateFromBeforeTheReceiversRestartSelectsNoOwner) {
  editor.SetDenials([](size_t, size_t responder) { return responder == kVirtualSlots[0]; });
  for (const bool is_wipe : {false, true}) {
    EnableOldestOwner(false);
    const size_t flow = Connect(Protocol::kUdp, 0, kVirtualAddress);
    EnableOldestOwner(true);
    SwitchNode& sender = fleet.switches[kVirtualSlots[1]];
    RecordingWire wire(vms);
    sender.Attach(wire);
    EXPECT_TRUE(SendAndReceive(flow, kServer));
    sender.Attach(vms);
    DamageSwitches({0, 1, 2, 3, 4});
    world.RunFor(3s);
    const size_t delivery_count = vms.record().delivery_count;
    SwitchNode& receiver = fleet.switches[0];
    receiver.Execute([&] { receiver.ReceiveFromPeer(sender.GetTunnelAddress(), wire.datagrams().at(0)); });
    world.RunFor(1s);
    EXPECT_EQ(vms.record().delivery_count, delivery_count + 1);
    is_wipe ? DamageSwitches({0}) : faults.Crash(receiver, 50ms);
    world.RunFor(3s);
    EXPECT_FALSE(SendAndReceive(flow, kClient));
  }
}

// A late SYN overwrites the responder's SYN entry, and a migration loses the opener's. The challenge ACK for that SYN
// has the new handshake's numbers, but must not make its SYN-ACK look like a retransmission of the earlier one.
TEST_P(ScenarioTest, EarlierEntryCarriesNoSynAckAfterAChallengeAck) {
  const size_t flow = vms.AddFlow(kTenant, Protocol::kTcp, {0, 1}, kManualAnswers);
  RecordingWire wire(vms);
  fleet.switches[0].Attach(wire);
  vms.Open(flow, kClient);
  world.RunFor(50ms);
  fleet.switches[0].Attach(vms);
  faults.Cut(fleet.switches[0], fleet.switches[1], 100ms);
  EXPECT_FALSE(SendAndReceive(flow, kServer));  // Only the responder gets an entry.
  vms.Close(flow, kServer, Vms::CloseMode::kSilent);
  vms.Open(flow, kClient);
  world.RunFor(50ms);
  Migrate(0, 4);
  vms.SetOptions(flow, {});
  SwitchNode& receiver = fleet.switches[1];
  receiver.Execute([&] { receiver.ReceiveFromPeer(fleet.switches[0].GetTunnelAddress(), wire.datagrams().at(0)); });
  world.RunFor(1us);
  ASSERT_EQ(vms.record().sent.back().segment.kind, PacketKind::kChallengeAck);
  vms.SetOptions(flow, kManualAnswers);
  EXPECT_FALSE(SendAndReceive(flow, kServer));
  EXPECT_TRUE(SendAndReceive(flow, kClient));  // The SYN again.
  EXPECT_EQ(ExchangePackets(flow), 2);
  ExpectOpener(flow, kClient);
}

// The oracle must not require a connection that a later handshake has replaced.
TEST_P(ScenarioTest, HandshakeWithADeletedOwnerHasReplacedTheConnection) {
  const auto edit_oldest_owner = [&](const auto& edit) {
    editor.EditTenant(kTenant, [=](TenantPolicy& policy) { edit(policy.slots[kVirtualSlots[0]].port); });
    world.RunFor(3s);
  };
  edit_oldest_owner([](TenantPolicy::Port& port) { port.is_enabled = false; });
  const size_t flow = Connect(Protocol::kTcp, 0, kVirtualAddress);
  edit_oldest_owner([](TenantPolicy::Port& port) { port.is_enabled = true; });
  vms.SetOptions(flow, kManualAnswers);
  vms.SendStray(flow, kClient, PacketKind::kSyn);
  world.RunFor(50ms);
  EXPECT_TRUE(SendAndReceive(flow, kServer));  // The SYN-ACK.
  edit_oldest_owner([](TenantPolicy::Port& port) { ++port.generation; });
  SendAndReceive(flow, kClient);
  EXPECT_NE(vms.record().sent.back().receiver, editor.GetAttachment(kTenant, kVirtualSlots[1]).port);
}

TEST_P(ScenarioTest, FailbackMovesOnlyAUdpFlowToAStandbyWithoutAClaim) {
  for (const bool claims : {false, true}) {
    for (const Protocol protocol : {Protocol::kTcp, Protocol::kUdp}) {
      const size_t flow = Connect(protocol, 0, kVirtualAddress);
      EnableOldestOwner(false);
      if (claims) Claim(kVirtualSlots[1]);
      Reconnect(flow, kClient);
      EnableOldestOwner(true);
      ExpectReceiver(flow, kClient, kVirtualSlots[protocol == Protocol::kUdp && !claims ? 0 : 1]);
    }
  }
}

TEST_P(ScenarioTest, PinsAndClaimsSurviveAWipeAndAMigration) {
  const size_t connection = Connect(Protocol::kTcp, 0, kVirtualAddress);
  const size_t flow_to_owner = Connect(Protocol::kUdp, 0, kVirtualAddress);
  const size_t flow_from_owner = Connect(Protocol::kUdp, kVirtualAddress, 0);
  for (const size_t slot : {kVirtualSlots[1], kVirtualSlots[2]}) {
    Claim(slot);
    slot == kVirtualSlots[1] ? DamageSwitches({0}) : Migrate(0, 4);
    ExpectReceiver(connection, kClient, kVirtualSlots[0]);
    ExpectReceiver(flow_to_owner, kClient, slot);
    ExpectReceiver(flow_from_owner, kServer, kVirtualSlots[0]);
  }
}

TEST_P(ScenarioTest, PreviousOwnersSegmentDoesNotEnterTheNewConnection) {
  const size_t flow = Connect(Protocol::kTcp, 0, kVirtualAddress);
  Claim(kVirtualSlots[1]);
  vms.SelectOwner(flow, kVirtualSlots[1]);
  Reconnect(flow, kClient);
  vms.SelectOwner(flow, kVirtualSlots[0]);
  EXPECT_FALSE(SendAndReceive(flow, kServer));
}

TEST_P(ScenarioTest, SynAfterAResetWithoutAnEntryAwaitsNoSilentOwner) {
  const size_t flow = Connect(Protocol::kTcp, 0, kVirtualAddress);
  DamageSwitches({0, 1, 2, 3, 4});
  world.RunFor(3s);
  faults.Crash(fleet.switches[kVirtualSlots[1]], 1s);
  vms.Close(flow, kClient, Vms::CloseMode::kReset);
  const size_t syn = vms.record().sent.size();
  vms.Open(flow, kClient);
  world.RunFor(50ms);
  EXPECT_EQ(vms.record().sent[syn].receiver, editor.GetAttachment(kTenant, kVirtualSlots[0]).port);
}

// Only switch 0 and one holder have the entries of slot 0, which moves to switch 4 while those two are isolated.
class DeferralTest : public ScenarioTest {
 protected:
  static constexpr Duration kOutageLength = 20s;

  void EvacuateWithoutReplicas() {
    for (const size_t host : {0, 3}) Isolate(host, kOutageLength);
    DamageSwitches({1, 2, 4});
    Migrate(0, 4, 100ms);
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, DeferralTest, testing::Range<uint64_t>(0, 2));

TEST_P(DeferralTest, HandshakesPassAndTheOnlyCopiesReturn) {
  const size_t connection = Connect(Protocol::kTcp, 1, 0);
  const size_t datagram_flow = Connect(Protocol::kUdp, 1, 0);
  EvacuateWithoutReplicas();
  const std::array opened{vms.AddFlow(kTenant, Protocol::kTcp, {0, 2}, {}),
                          vms.AddFlow(kTenant, Protocol::kTcp, {2, 0}, {})};
  for (const size_t flow : opened) vms.Open(flow, kClient);
  world.RunFor(2500ms);
  for (const size_t flow : opened) EXPECT_EQ(ExchangePackets(flow), 2);
  EXPECT_FALSE(SendAndReceive(datagram_flow, kServer));
  world.RunFor(kOutageLength);
  for (const size_t flow : {connection, datagram_flow, opened[0], opened[1]}) ExpectOpener(flow, kClient);
}

// The isolated switches have the only copies: switch 0 its former table, and switch 3 a replica.
TEST_P(DeferralTest, HoldersThatMissTheirBindingsKeepUdpEntries) {
  const size_t flow = Connect(Protocol::kUdp, 1, 0);
  EvacuateWithoutReplicas();
  vms.Open(vms.AddFlow(kTenant, Protocol::kTcp, {0, 2}, {}), kClient);
  world.RunFor(2500ms);
  for (const size_t host : {0, 3, 4}) Migrate(0, host);
  world.RunFor(kOutageLength);
  ExpectOpener(flow, kClient);
}

// Both ends are on switch 0, so only the isolated switches have their entries. Switch 4 has deferred those.
class InheritedDeferralTest : public DeferralTest {
 protected:
  size_t ConnectAndDeferHolders() {
    const size_t flow = Connect(Protocol::kTcp, 3, 0);
    EvacuateWithoutReplicas();
    Migrate(3, 4, 100ms);
    vms.Open(vms.AddFlow(kTenant, Protocol::kTcp, {3, 0}, {}), kClient);
    world.RunFor(4s);
    return flow;
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, InheritedDeferralTest, testing::Range<uint64_t>(0, 2));

TEST_P(InheritedDeferralTest, TcpEntriesReturnAfterASecondMigration) {
  const size_t flow = ConnectAndDeferHolders();
  for (const size_t slot : {0, 3}) Migrate(slot, 1);
  world.RunFor(kOutageLength);
  ExpectOpener(flow, kClient);
}

TEST_P(InheritedDeferralTest, TcpEntriesReturnAfterAWipeOfTheNewHost) {
  const size_t flow = ConnectAndDeferHolders();
  DamageSwitches({4});
  world.RunFor(kOutageLength);
  ExpectOpener(flow, kClient);
}

TEST_P(InheritedDeferralTest, TcpEntriesReturnToTheDeferredHolderThatAloneHasThem) {
  const size_t flow = ConnectAndDeferHolders();
  DamageSwitches({3});
  for (const size_t slot : {0, 3}) Migrate(slot, 0);
  world.RunFor(kOutageLength);
  ExpectOpener(flow, kClient);
}

// Reverses a connection of which the isolated switches keep the old entry.
class DeferredReversalTest : public DeferralTest {
 protected:
  size_t ReverseConnection() {
    const size_t flow = Connect(Protocol::kTcp, 1, 0);
    EvacuateWithoutReplicas();
    vms.Open(vms.AddFlow(kTenant, Protocol::kTcp, {0, 2}, {}), kClient);
    world.RunFor(2500ms);
    Reconnect(flow, kServer);
    return flow;
  }
  // Of the evacuated port.
  size_t CountEntries() const {
    const PortId port = editor.GetAttachment(kTenant, 0).port;
    return fleet.switches[4].GetDatapath().GetTable().FindPartition(port)->usage.entry_count;
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, DeferredReversalTest, testing::Range<uint64_t>(0, 2));

TEST_P(DeferredReversalTest, ReturningHoldersUndoNoReversal) {
  const size_t flow = ReverseConnection();
  world.RunFor(kOutageLength);
  DamageSwitches({4});
  ExpectOpener(flow, kServer);
}

// Only the connection that caused the deferral remains.
TEST_P(DeferredReversalTest, ReturningHoldersReviveNoEntryAfterTheReversedOneHasExpired) {
  constexpr Duration kExpiryTime = 40s;
  const size_t flow = ReverseConnection();
  for (const size_t host : {0, 3}) Isolate(host, kExpiryTime);
  vms.Close(flow, kClient, Vms::CloseMode::kReset);
  world.RunFor(kExpiryTime + 5s);
  EXPECT_EQ(CountEntries(), 1);
}

// The pin of the reversed connection outlasts its timeout and the table.
TEST_P(DeferredReversalTest, LaterTableRevivesNoEntryAfterTheReversedOneHasExpired) {
  constexpr Duration kPinExpiryTime = 4min;
  const size_t flow = ReverseConnection();
  for (const size_t host : {0, 3}) Isolate(host, kPinExpiryTime);
  vms.Close(flow, kClient, Vms::CloseMode::kReset);
  world.RunFor(kPinExpiryTime - 5s);
  DamageSwitches({4});
  world.RunFor(10s);
  EXPECT_EQ(CountEntries(), 1);
}

// The SYN-ACK waits at switch 4 for holder 2 until the migration has been committed. Both miss that epoch for a while.
TEST_P(DeferredReversalTest, ReversalByThePreviousHostOverridesTheDeferredCopies) {
  const size_t flow = vms.AddFlow(kTenant, Protocol::kTcp, {1, 0}, kManualAnswers);
  ExchangeSyns(flow, kClient);
  EvacuateWithoutReplicas();
  vms.Open(vms.AddFlow(kTenant, Protocol::kTcp, {0, 2}, {}), kClient);
  world.RunFor(2500ms);
  for (const Side side : kSides) vms.Close(flow, side, Vms::CloseMode::kSilent);
  vms.Open(flow, kServer);
  world.RunFor(50ms);
  for (const size_t host : {2, 4}) faults.CutFromRelays(fleet.switches[host], 500ms);
  faults.Cut(fleet.switches[2], fleet.switches[4], 100ms);
  vms.Send(flow, kClient);
  world.RunFor(50ms);
  for (const size_t host : {2, 4}) faults.Cut(fleet.switches[1], fleet.switches[host], 400ms);
  Migrate(0, 1, 3s);
  DamageSwitches({1});
  world.RunFor(kOutageLength);
  AllowOnlyFrom(1);
  EXPECT_FALSE(SendAndReceive(flow, kClient));
  AllowOnlyFrom(0);
  EXPECT_TRUE(SendAndReceive(flow, kClient));
}

TEST_P(DeferredReversalTest, LaterTableUsesNoDeferredCopy) {
  const size_t flow = ReverseConnection();
  DamageSwitches({1, 2, 4});
  world.RunFor(kOutageLength);
  AllowOnlyFrom(1);
  EXPECT_EQ(ExchangePackets(flow), 0);
}

TEST_P(DeferredReversalTest, HolderThatBecomesTheHostUsesNoDeferredCopy) {
  const size_t flow = ReverseConnection();
  DamageSwitches({1, 2, 4});
  Migrate(0, 0);
  world.RunFor(kOutageLength);
  AllowOnlyFrom(1);
  EXPECT_EQ(ExchangePackets(flow), 0);
}

TEST_P(DeferredReversalTest, HoldersThatMissTheirBindingsKeepNoTcpEntries) {
  const size_t flow = ReverseConnection();
  DamageSwitches({1, 2, 4});
  for (const size_t host : {0, 3, 4}) Migrate(0, host);
  world.RunFor(kOutageLength);
  AllowOnlyFrom(1);
  EXPECT_EQ(ExchangePackets(flow), 0);
}

}  // namespace
}  // namespace epochwall::simulator

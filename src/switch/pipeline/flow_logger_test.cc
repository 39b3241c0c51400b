// The flow records that connections and edits cause. All hosts share one queue, so a second end's record would show.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <thread>

#include "tests/fixtures/pipeline/external_fixture.h"

namespace epochwall::datapath::testing {
namespace {

using conntrack::TrafficCount;
using packet::kTcpAck;
using packet::kTcpFin;
using packet::kTcpRst;
using packet::kTcpSyn;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

template <typename Base>
class RecordReader : public Base {
 protected:
  // Each as its event and reason. `records` has the rest.
  std::vector<std::string> TakeEvents(Duration timeout = 10ms) {
    this->fleet.Run(timeout);
    FlowLogBatch batch;
    GetQueue().ExchangeBatch(batch);
    records = std::move(batch.records);
    std::vector<std::string> events;
    events.reserve(records.size());
    for (const FlowLogRecord& record : records) {
      events.push_back(fmt::format("{}{}{}", kFlowEventNames[static_cast<size_t>(record.event)],
                                   record.reason.empty() ? "" : " ", record.reason));
    }
    return events;
  }
  FlowLogQueue& GetQueue() { return *this->fleet.config.flow_log_queue; }
  uint64_t CountOmissions(OmissionCause cause = OmissionCause::kRateLimit) {
    return GetQueue().GetAccount("project-1").omitted_counts[static_cast<size_t>(cause)];
  }
  static size_t GetPacketSize() { return (Base::GetParam().is_ipv6 ? 40 : 20) + (Base::GetParam().is_tcp ? 20 : 8); }
  static TrafficCount MakeCount(uint64_t packet_count) { return {packet_count, packet_count * GetPacketSize()}; }

  std::vector<FlowLogRecord> records;
};

class FlowLogTest : public RecordReader<FleetTest> {
 protected:
  FlowLogTest() { fleet.Commit(1, {PutFlowLog()}); }

  void ConnectAndDiscardRecord() {
    ASSERT_TRUE(Connect());
    ASSERT_THAT(TakeEvents(), ElementsAre("open"));
  }
  // Changes no verdict, but makes every entry stale.
  Epoch EditOtherRule() {
    proto::Change change = client.PutRule(kEgress);
    change.mutable_put_rule()->set_priority(++priority_);
    return fleet.Commit(1, {change});
  }
  void SetRate(uint32_t records_per_second) {
    for (size_t index = 0; index < kHostCount; ++index) fleet.Kill(index);
    fleet.config.flow_log_queue = std::make_shared<FlowLogQueue>(records_per_second);
    for (size_t index = 0; index < kHostCount; ++index) fleet.Start(index);
    fleet.Run(1s);
  }
  size_t CountCounterPages() {
    const conntrack::PageStore& pages = fleet.GetDatapath(client.host_index).GetPages();
    size_t count = 0;
    for (conntrack::PageNumber page = 0; page < pages.page_count(); ++page)
      count += pages.GetTag(page) == conntrack::PageStore::kCounterTag ? 1 : 0;
    return count;
  }

 private:
  uint32_t priority_ = 0;
};
class FlowLogTcpTest : public FlowLogTest {};
class FlowLogUdpTest : public FlowLogTest {};
class ExternalFlowLogTest : public RecordReader<ExternalTest> {};
EPOCHWALL_INSTANTIATE_FLEET_SUITE(FlowLogTest, true);
EPOCHWALL_INSTANTIATE_FLEET_SUITE(FlowLogTcpTest, scenario.is_tcp);
EPOCHWALL_INSTANTIATE_FLEET_SUITE(FlowLogUdpTest, !scenario.is_tcp && !scenario.is_ipv6);
EPOCHWALL_INSTANTIATE_FLEET_SUITE(ExternalFlowLogTest, !scenario.is_ipv6 && !scenario.is_same_host);

proto::Change DeleteFlowLog(uint64_t number = 70) {
  proto::Change change;
  change.set_delete_flow_log(number);
  return change;
}

proto::Change DeletePort(const Vm& vm) {
  proto::Change change;
  change.set_delete_port(vm.port);
  return change;
}

TEST_P(FlowLogTest, OpenHasTheTupleThePortsTheRulesAndTheEpoch) {
  const Epoch epoch = EditOtherRule();
  const WallTime start_time = fleet.GetTime().wall;
  ASSERT_TRUE(Connect());
  ASSERT_THAT(TakeEvents(), ElementsAre("open"));
  const FlowLogRecord& record = records[0];
  EXPECT_EQ(record.account->project_id, "project-1");
  EXPECT_EQ(record.tuple, packet::ParseIpPacket(Build(client, server, {kClientPort, kServerPort})).value().tuple);
  EXPECT_EQ(record.initiator_port, PortId{client.port});
  EXPECT_EQ(record.responder_port, PortId{server.port});
  EXPECT_TRUE(record.verdict.allowed);
  EXPECT_EQ(record.verdict.epoch, epoch);
  EXPECT_EQ(record.verdict.egress_rule, RuleId{client.GetRuleNumber(kEgress)});
  EXPECT_EQ(record.verdict.ingress_rule, RuleId{server.GetRuleNumber(kIngress)});
  EXPECT_GE(record.time, start_time);
  EXPECT_LT(record.time, start_time + 30ms);
}

TEST_P(FlowLogTest, DeletionClosesWithTheCountsOfBothDirections) {
  ConnectAndDiscardRecord();
  const WallTime start_time = records[0].time;
  for (int count = 0; count < 3; ++count) ASSERT_TRUE(PassesToClient());
  const WallTime last_time = fleet.GetTime().wall;
  ASSERT_TRUE(PassesToServer());
  DeleteConnections({0, 1});
  ASSERT_THAT(TakeEvents(), ElementsAre("close deleted"));
  EXPECT_EQ(records[0].original, MakeCount(3));
  EXPECT_EQ(records[0].reply, MakeCount(4));
  EXPECT_EQ(records[0].start_time, start_time);
  EXPECT_EQ(records[0].last_packet_time, last_time);
}

TEST_P(FlowLogTest, RepeatedDeniedPacketsGetOneRecordWithTheDenyingRule) {
  proto::Change rule = server.PutRule(kIngress);
  rule.mutable_put_rule()->set_action(proto::Rule::DENY);
  const Epoch epoch = fleet.Commit(1, {rule});
  for (int count = 0; count < 3; ++count) ASSERT_FALSE(PassesToServer(kTcpSyn));
  ASSERT_THAT(TakeEvents(), ElementsAre("deny ingress_deny_rule"));
  EXPECT_EQ(records[0].initiator_port, PortId{client.port});
  EXPECT_EQ(records[0].tuple.ports.dst_port, kServerPort);
  EXPECT_FALSE(records[0].verdict.allowed);
  EXPECT_EQ(records[0].verdict.epoch, epoch);
  EXPECT_EQ(records[0].verdict.ingress_rule, RuleId{server.GetRuleNumber(kIngress)});
}

// Such a datagram might be a reply, so the other end denies it.
TEST_P(FlowLogTest, DenialAgainstAnAllowedDirectionGetsOneRecord) {
  ASSERT_FALSE(PassesToClient(kTcpSyn));
  ASSERT_THAT(TakeEvents(), ElementsAre("deny no_ingress_rule"));
  EXPECT_EQ(records[0].initiator_port, PortId{server.port});
  EXPECT_EQ(records[0].tuple.source, server.GetAddress());
}

TEST_P(FlowLogTest, EditCutsAndResumesAnIdleConnection) {
  ConnectAndDiscardRecord();
  EditOtherRule();
  fleet.Commit(0, {});
  EXPECT_THAT(TakeEvents(), IsEmpty());
  const Epoch cut_epoch = fleet.Commit(1, {server.DeleteRule(kIngress)});
  ASSERT_THAT(TakeEvents(), ElementsAre("cut no_ingress_rule"));
  EXPECT_EQ(std::pair(records[0].first_epoch, records[0].verdict.epoch), std::pair(cut_epoch, cut_epoch));
  EXPECT_EQ(records[0].admission.ingress_rule, RuleId{server.GetRuleNumber(kIngress)});
  EXPECT_FALSE(PassesToServer());
  EXPECT_FALSE(PassesToClient());
  EXPECT_THAT(TakeEvents(), IsEmpty());
  const Epoch resume_epoch = fleet.Commit(1, {server.PutRule(kIngress)});
  ASSERT_THAT(TakeEvents(), ElementsAre("resume"));
  EXPECT_EQ(std::pair(records[0].first_epoch, records[0].verdict.epoch), std::pair(resume_epoch, resume_epoch));
  EXPECT_EQ(records[0].original, MakeCount(2));  // Without the dropped packets.
  EXPECT_EQ(records[0].reply, MakeCount(1));
}

TEST_P(FlowLogTest, CutNamesItsOwnEditAmongLaterOnes) {
  ConnectAndDiscardRecord();
  for (const bool sends_packet : {false, true}) {
    for (int count = 0; count < 5; ++count) EditOtherRule();
    const Epoch epoch = fleet.Commit(1, {server.DeleteRule(kIngress)});
    for (int count = 0; count < 9; ++count) EditOtherRule();
    if (sends_packet) PassesToServer();
    ASSERT_THAT(TakeEvents(), ElementsAre("cut no_ingress_rule"));
    EXPECT_EQ(std::pair(records[0].first_epoch, records[0].verdict.epoch), std::pair(epoch, epoch));
    Allow();
    ASSERT_THAT(TakeEvents(), ElementsAre("resume"));
  }
}

TEST_P(FlowLogTest, CutThatDropsAPacketIsRecordedThoughItIsUndoneAtOnce) {
  ConnectAndDiscardRecord();
  Revoke();
  Send(client, Build(client, server, {kClientPort, kServerPort, kTcpAck, 0, 1}));
  Allow();
  EXPECT_THAT(TakeEvents(), ElementsAre("cut no_ingress_rule", "resume"));
}

TEST_P(FlowLogTest, EditsThatArriveTogetherGiveARangeOfEpochs) {
  ConnectAndDiscardRecord();
  fleet.SetRelay(client.host_index, false);
  const Epoch first_epoch = fleet.Commit(1, {server.DeleteRule(kIngress)});
  const Epoch last_epoch = EditOtherRule();
  fleet.SetRelay(client.host_index, true);
  ASSERT_THAT(TakeEvents(), ElementsAre("cut no_ingress_rule"));
  EXPECT_EQ(std::pair(records[0].first_epoch, records[0].verdict.epoch), std::pair(first_epoch, last_epoch));
}

TEST_P(FlowLogTest, CountsAndCutsSurviveARestart) {
  ConnectAndDiscardRecord();
  fleet.Kill(client.host_index);
  const Epoch epoch = fleet.Commit(1, {server.DeleteRule(kIngress)});
  fleet.Start(client.host_index);
  ASSERT_THAT(TakeEvents(1s), ElementsAre("cut no_ingress_rule"));
  EXPECT_EQ(std::pair(records[0].first_epoch, records[0].verdict.epoch), std::pair(epoch, epoch));
  Restart(client.host_index);
  EXPECT_THAT(TakeEvents(1s), IsEmpty());
  DeleteConnections({0, 1});
  ASSERT_THAT(TakeEvents(), ElementsAre("close deleted"));
  EXPECT_FALSE(records[0].verdict.allowed);
  EXPECT_EQ(records[0].original, MakeCount(2));
}

TEST_P(FlowLogTest, MigrationClosesAtTheOldHostAndContinuesAtTheNew) {
  ConnectAndDiscardRecord();
  Migrate(client, 3);
  ASSERT_THAT(TakeEvents(1s), ElementsAre("close port_unbound"));
  EXPECT_EQ(records[0].original, MakeCount(2));
  ASSERT_TRUE(PassesToServer());
  Revoke();
  ASSERT_THAT(TakeEvents(), ElementsAre("cut no_ingress_rule"));
  EXPECT_EQ(records[0].original, MakeCount(1));
}

TEST_P(FlowLogUdpTest, UnbindingOfABusyPortCountsTheClosesThatItHasNoTimeFor) {
  constexpr uint16_t kCount = 5000;
  for (uint16_t port = 0; port < kCount; ++port) Send(client, Build(client, server, {port, kServerPort}));
  ASSERT_EQ(TakeEvents(100ms).size(), kCount);
  fleet.Commit(1, {DeletePort(client)});
  EXPECT_EQ(TakeEvents().size(), 4096);
  EXPECT_EQ(CountOmissions(OmissionCause::kBacklog), kCount - 4096);
}

TEST_P(FlowLogTest, CutOfAnIdleConnectionIsRecordedAfterAWipe) {
  ConnectAndDiscardRecord();
  fleet.Run(1s);
  WipeAndStart({client.host_index});
  EXPECT_THAT(TakeEvents(3s), IsEmpty());
  const Epoch epoch = fleet.Commit(1, {server.DeleteRule(kIngress)});
  ASSERT_THAT(TakeEvents(), ElementsAre("cut no_ingress_rule"));
  EXPECT_EQ(records[0].first_epoch, epoch);
}

TEST_P(FlowLogTest, CutWhileTheSwitchIsDownIsRecordedAfterItsWipe) {
  ConnectAndDiscardRecord();
  const Epoch admission_epoch = records[0].verdict.epoch;
  fleet.Run(1s);
  fleet.Kill(client.host_index);
  const Epoch epoch = fleet.Commit(1, {server.DeleteRule(kIngress)});
  WipeAndStart({client.host_index});
  ASSERT_THAT(TakeEvents(3s), ElementsAre("cut no_ingress_rule"));
  EXPECT_EQ(std::pair(records[0].first_epoch, records[0].verdict.epoch), std::pair(admission_epoch + 1, epoch));
  DeleteConnections({0, 1});
  EXPECT_THAT(TakeEvents(), ElementsAre("close deleted"));
}

TEST_P(FlowLogTest, DeletionOfTheRespondersPortCutsAndCloses) {
  ConnectAndDiscardRecord();
  const Epoch epoch = fleet.Commit(1, {DeletePort(server)});
  ASSERT_THAT(TakeEvents(20s), ElementsAre("cut port_missing", "close port_missing"));
  EXPECT_EQ(records[0].first_epoch, epoch);
}

TEST_P(FlowLogTest, LogSelectsConnectionsByEitherPortAndByEvent) {
  const auto run_with_log = [&](uint64_t port, uint64_t group, bool logs_accepts, bool logs_drops) {
    proto::Change change = PutFlowLog();
    change.mutable_put_flow_log()->set_port(port);
    change.mutable_put_flow_log()->set_security_group(group);
    change.mutable_put_flow_log()->set_logs_accepts(logs_accepts);
    change.mutable_put_flow_log()->set_logs_drops(logs_drops);
    fleet.Commit(1, {change, server.PutRule(kIngress)});
    EXPECT_TRUE(Connect());
    Revoke();
    fleet.Run(10ms);
    EXPECT_FALSE(PassesToServer(kTcpSyn, ++sequence));
    DeleteConnections({0, 1});
    return TakeEvents();
  };
  const auto all_events = ElementsAre("open", "cut no_ingress_rule", "deny no_ingress_rule", "close deleted");
  EXPECT_THAT(run_with_log(client.port, 0, true, true), all_events);
  EXPECT_THAT(run_with_log(server.port, 0, true, true), all_events);
  EXPECT_THAT(run_with_log(0, server.port, true, true), all_events);
  EXPECT_THAT(run_with_log(client.port, server.port, true, true), IsEmpty());
  EXPECT_THAT(run_with_log(0, 0, true, false), ElementsAre("open", "cut no_ingress_rule", "close deleted"));
  EXPECT_THAT(run_with_log(0, 0, false, true), ElementsAre("cut no_ingress_rule", "deny no_ingress_rule"));
}

TEST_P(FlowLogTest, RemovalFromTheLoggedGroupRecordsTheCutThatItCauses) {
  proto::Change log = PutFlowLog();
  log.mutable_put_flow_log()->set_security_group(server.port);
  fleet.Commit(1, {log});
  ConnectAndDiscardRecord();
  proto::Change port = server.PutPort();
  port.mutable_put_port()->clear_security_groups();
  fleet.Commit(1, {port});
  EXPECT_THAT(TakeEvents(), ElementsAre("cut no_ingress_rule"));
  DeleteConnections({0, 1});
  EXPECT_THAT(TakeEvents(), IsEmpty());
}

TEST_P(FlowLogTest, ReturnToTheLoggedGroupResumesWithTheCountsOfTheCut) {
  proto::Change log = PutFlowLog();
  log.mutable_put_flow_log()->set_security_group(server.port);
  fleet.Commit(1, {log});
  ConnectAndDiscardRecord();
  proto::Change port = server.PutPort();
  port.mutable_put_port()->clear_security_groups();
  for (const bool sends_packet : {false, true}) {
    fleet.Commit(1, {port});
    if (sends_packet) PassesToServer();
    ASSERT_THAT(TakeEvents(20s), ElementsAre("cut no_ingress_rule"));
    fleet.Commit(1, {server.PutPort()});
    ASSERT_THAT(TakeEvents(), ElementsAre("resume"));
    EXPECT_EQ(std::pair(records[0].original, records[0].reply), std::pair(MakeCount(2), MakeCount(1)));
  }
  fleet.Commit(1, {port});
  ASSERT_THAT(TakeEvents(), ElementsAre("cut no_ingress_rule"));
  port.mutable_put_port()->set_port_security_disabled(true);
  fleet.Commit(1, {port});
  EXPECT_THAT(TakeEvents(), IsEmpty());
}

TEST_P(FlowLogTest, NewLogRecordsNoCutForAnEarlierEdit) {
  proto::Change other_log = PutFlowLog();
  other_log.mutable_put_flow_log()->set_security_group(99);
  ConnectAndDiscardRecord();
  for (const proto::Change& change : {DeleteFlowLog(), other_log}) {
    ASSERT_TRUE(PassesToServer());
    fleet.Commit(1, {change});
    fleet.Run(10ms);
    Revoke();
    fleet.Run(10ms);
    fleet.Commit(1, {PutFlowLog()});
    EXPECT_THAT(TakeEvents(), IsEmpty());
    Allow();
    EXPECT_THAT(TakeEvents(), ElementsAre("resume"));
  }
}

TEST_P(FlowLogTest, NewLogRecordsTheCutOfALaterEditInItsUpdate) {
  ConnectAndDiscardRecord();
  fleet.Commit(1, {DeleteFlowLog()});
  fleet.SetRelay(client.host_index, false);
  fleet.Commit(1, {PutFlowLog()});
  Revoke();
  fleet.SetRelay(client.host_index, true);
  EXPECT_THAT(TakeEvents(), ElementsAre("cut no_ingress_rule"));
}

TEST_P(FlowLogUdpTest, CutWaitsForRoomInTheQueue) {
  ConnectAndDiscardRecord();
  FlowLogBatch backlog{std::vector<FlowLogRecord>(FlowLogQueue::kCapacity)};
  GetQueue().TryPush(backlog);
  Revoke();
  EXPECT_FALSE(PassesToServer());
  ASSERT_EQ(TakeEvents().size(), FlowLogQueue::kCapacity);
  EXPECT_THAT(TakeEvents(), ElementsAre("cut no_ingress_rule"));
  EXPECT_EQ(CountOmissions(OmissionCause::kBacklog), 0);
}

TEST(FlowLogQueueTest, ThreadsGetOneAccountForEachProject) {
  constexpr size_t kProjectCount = 200;
  FlowLogQueue queue;
  const auto get_accounts = [&] {
    for (size_t index = 0; index < kProjectCount; ++index) ++queue.GetAccount(std::to_string(index)).scan_count;
  };
  std::array threads{std::jthread(get_accounts), std::jthread(get_accounts), std::jthread(get_accounts)};
  for (std::jthread& thread : threads) thread.join();
  EXPECT_EQ(queue.ListAccounts().size(), kProjectCount);
  for (const FlowLogAccount* const account : queue.ListAccounts()) EXPECT_EQ(account->scan_count, 3);
}

TEST_P(FlowLogTest, NewLogCoversOpenConnectionsAndADeletedOneFreesItsMemory) {
  ConnectAndDiscardRecord();
  EXPECT_EQ(CountCounterPages(), 1);
  fleet.Commit(1, {DeleteFlowLog()});
  Revoke();
  EXPECT_FALSE(PassesToServer(kTcpSyn, 1));
  Allow();
  EXPECT_THAT(TakeEvents(20s), IsEmpty());
  EXPECT_EQ(CountCounterPages(), 0);
  fleet.Commit(1, {PutFlowLog()});
  EXPECT_THAT(TakeEvents(), IsEmpty());
  ASSERT_TRUE(PassesToClient());
  Revoke();
  ASSERT_THAT(TakeEvents(), ElementsAre("cut no_ingress_rule"));
  EXPECT_EQ(std::pair(records[0].original, records[0].reply), std::pair(MakeCount(0), MakeCount(1)));
}

TEST_P(FlowLogTest, LogThatIsReplacedAtOnceStartsItsCountsAgain) {
  ConnectAndDiscardRecord();
  fleet.Commit(1, {DeleteFlowLog()});
  ASSERT_TRUE(PassesToClient());
  fleet.Commit(1, {PutFlowLog()});
  EXPECT_THAT(TakeEvents(), IsEmpty());
  ASSERT_TRUE(PassesToClient());
  Revoke();
  ASSERT_THAT(TakeEvents(), ElementsAre("cut no_ingress_rule"));
  EXPECT_EQ(std::pair(records[0].original, records[0].reply), std::pair(MakeCount(0), MakeCount(1)));
}

TEST_P(FlowLogTest, AnotherTenantsConnectionsAreItsOwn) {
  const Vm other_client{21, client.host_index, client.address, 5, 6};
  const Vm other_server{22, server.host_index, server.address, 5, 6};
  fleet.Commit(5, {other_client.PutPort(), other_server.PutPort(), other_client.PutRule(kEgress),
                   other_server.PutRule(kIngress)});
  fleet.Run(100ms);
  ASSERT_TRUE(Passes(other_client, other_server, Build(client, server, {1, kServerPort, kTcpSyn})));
  EXPECT_THAT(TakeEvents(), IsEmpty());
  fleet.Commit(5, {PutFlowLog(71, "project-5")});
  ASSERT_TRUE(Passes(other_client, other_server, Build(client, server, {2, kServerPort, kTcpSyn})));
  ASSERT_THAT(TakeEvents(), ElementsAre("open"));
  EXPECT_EQ(records[0].account->project_id, "project-5");
}

TEST_P(FlowLogTest, RateLimitOmitsOpensButOnlyDefersCuts) {
  constexpr uint16_t kCount = 1000;
  SetRate(100);
  ConnectMany(kCount);
  const size_t open_count = TakeEvents().size();
  EXPECT_LT(open_count, 300);
  EXPECT_EQ(open_count + CountOmissions(), kCount);
  const Epoch epoch = fleet.Commit(1, {server.DeleteRule(kIngress)});
  for (uint16_t port = 0; port < kCount; port += 2) Send(client, Build(client, server, {port, kServerPort, kTcpAck}));
  for (int count = 0; count < 10; ++count) {
    fleet.Run(1s);
    EditOtherRule();
  }
  EXPECT_THAT(TakeEvents(), ::testing::AllOf(::testing::SizeIs(kCount), ::testing::Each("cut no_ingress_rule")));
  for (const FlowLogRecord& record : records)
    ASSERT_EQ(std::pair(record.first_epoch, record.verdict.epoch), std::pair(epoch, epoch));
  EXPECT_EQ(open_count + CountOmissions(), kCount);
}

TEST_P(FlowLogTest, DeletionOfTheRespondersPortDefersItsCutsToo) {
  constexpr uint16_t kCount = 400;
  SetRate(10);
  ConnectMany(kCount);
  TakeEvents();
  fleet.Commit(1, {DeletePort(server)});
  const FlowLogAccount& account = GetQueue().GetAccount("project-1");
  EXPECT_GT(account.scan_count, 0);
  EXPECT_EQ(std::ranges::count(TakeEvents(45s), "cut port_missing"), kCount);
  EXPECT_EQ(account.scan_count, 0);
}

TEST_P(FlowLogTest, DeferredCutsGiveWayToOpensAtTheQuota) {
  constexpr uint16_t kCount = 400;
  const Vm new_server{23, 2, GetParam().is_ipv6 ? "fd00::23" : "10.0.0.23"};
  proto::Change quota;
  quota.mutable_put_quota()->set_connections_per_host(GetParam().is_same_host ? 2 * kCount : kCount);
  fleet.Commit(1, {quota, new_server.PutPort(), new_server.PutRule(kIngress)});
  SetRate(10);
  ConnectMany(kCount);
  fleet.Commit(1, {DeletePort(server)});
  fleet.Run(5s);
  fleet.TakeDeliveries();
  for (uint16_t port = 1; port <= kCount; ++port)
    Send(client, Build(client, new_server, {port, kServerPort, packet::kTcpSyn}));
  fleet.Run(2s);
  EXPECT_EQ(fleet.TakeDeliveries().size(), kCount);
}

TEST_P(FlowLogTest, DeferredCutThatIsUndoneCountsAsOmitted) {
  constexpr uint16_t kCount = 100;
  SetRate(10);
  ConnectMany(kCount);
  for (const proto::Change& change : {server.DeleteRule(kIngress), server.PutRule(kIngress)}) {
    fleet.Commit(1, {change});
    for (uint16_t port = 0; port < kCount; ++port) Send(client, Build(client, server, {port, kServerPort, kTcpAck}));
  }
  const size_t record_count = TakeEvents(20s).size();
  EXPECT_EQ(record_count + CountOmissions(), 3 * kCount);
}

TEST_P(FlowLogTcpTest, SynThatIsRepeatedAfterItsSynAckIsCounted) {
  for (int count = 0; count < 2; ++count) ASSERT_TRUE(PassesToServer(kTcpSyn) && PassesToClient(kTcpSynAck));
  DeleteConnections({0, 1});
  ASSERT_THAT(TakeEvents(), ElementsAre("open", "close deleted"));
  EXPECT_EQ(std::pair(records[1].original, records[1].reply), std::pair(MakeCount(2), MakeCount(2)));
}

TEST_P(FlowLogTcpTest, LastAcknowledgementCloses) {
  const auto passes = [&](bool is_from_client, uint8_t flags, uint32_t number, uint32_t acknowledgement) {
    return is_from_client ? Passes(client, server,
                                   Build(client, server, {kClientPort, kServerPort, flags, number, acknowledgement}))
                          : Passes(server, client,
                                   Build(server, client, {kServerPort, kClientPort, flags, number, acknowledgement}));
  };
  // The second connection reuses the entry of the first.
  for (const uint32_t first : {100, 900}) {
    ASSERT_TRUE(passes(true, kTcpSyn, first, 0) && passes(true, kTcpSyn, first, 0) &&
                passes(false, kTcpSynAck, first, first + 1) && passes(true, kTcpAck, first + 1, first + 1) &&
                passes(true, kTcpFin | kTcpAck, first + 1, first + 1) &&
                passes(false, kTcpFin | kTcpAck, first + 1, first + 2));
    EXPECT_THAT(TakeEvents(), ElementsAre("open"));
    ASSERT_TRUE(passes(true, kTcpAck, first + 2, first + 2));
    ASSERT_THAT(TakeEvents(), ElementsAre("close finished"));
    EXPECT_EQ(std::pair(records[0].original, records[0].reply), std::pair(MakeCount(5), MakeCount(2)));
  }
  Revoke();
  EXPECT_THAT(TakeEvents(1min), IsEmpty());
}

TEST_P(FlowLogTcpTest, ResetCloses) {
  ConnectAndDiscardRecord();
  ASSERT_TRUE(Passes(client, server, Build(client, server, {kClientPort, kServerPort, kTcpRst, 1})));
  EXPECT_THAT(TakeEvents(), ElementsAre("close reset"));
}

TEST_P(FlowLogTcpTest, SynWithoutAConnectionIsRefusedOrUnanswered) {
  ASSERT_TRUE(PassesToServer(kTcpSyn, 1) && PassesToClient(kTcpRst | kTcpAck, 1));
  EXPECT_THAT(TakeEvents(), ElementsAre("open", "close refused"));
  ASSERT_TRUE(PassesToServer(kTcpSyn, 2));
  EXPECT_THAT(TakeEvents(140s), ElementsAre("open", "close unanswered"));
}

TEST_P(FlowLogTcpTest, LateCopyOfTheHandshakeOpensNothing) {
  ConnectAndDiscardRecord();
  ASSERT_TRUE(Connect());
  EXPECT_THAT(TakeEvents(), IsEmpty());
}

TEST_P(FlowLogTcpTest, BurstCountsAsItsSegments) {
  ConnectAndDiscardRecord();
  const Bytes burst = client.BuildTo(server).BuildTcp({kClientPort, kServerPort, kTcpAck, 1, 1}, Bytes(2500));
  fleet.SendFrame(client.host_index, packet::BuildVmFrame(PortId{client.port}, burst), kVmAddress, 1000);
  fleet.Run(30ms);
  ASSERT_EQ(fleet.TakeDeliveries().size(), 3);
  DeleteConnections({0, 1});
  ASSERT_THAT(TakeEvents(), ElementsAre("close deleted"));
  EXPECT_EQ(records[0].original, (TrafficCount{5, 5 * GetPacketSize() + 2500}));
}

TEST_P(FlowLogUdpTest, IdleFlowCloses) {
  ConnectAndDiscardRecord();
  EXPECT_THAT(TakeEvents(170s), IsEmpty());
  EXPECT_THAT(TakeEvents(30s), ElementsAre("close idle_timeout"));
}

TEST_P(ExternalFlowLogTest, RecordsHaveThePublicAddressAndOnePort) {
  fleet.Commit(1, {PutFlowLog()});
  AddFloatingIp();
  ExternalFlow outbound = MakeFlow(1), inbound = MakeFlow(2);
  ASSERT_TRUE(ConnectOutbound(outbound) && ConnectInbound(inbound) && PassesOutbound(inbound));
  ASSERT_THAT(TakeEvents(), ElementsAre("open", "open"));
  EXPECT_EQ(std::pair(records[0].initiator_port, records[0].responder_port), std::pair(PortId{vm.port}, PortId{}));
  EXPECT_EQ(std::pair(records[1].initiator_port, records[1].responder_port), std::pair(PortId{}, PortId{vm.port}));
  EXPECT_EQ(records[1].tuple.source, inbound.peer.address);
  EXPECT_EQ(records[1].tuple.destination, vm.GetAddress());

  fleet.Commit(1, {vm.DeleteRule(kIngress)});
  ASSERT_THAT(TakeEvents(), ElementsAre("cut no_ingress_rule"));
  EXPECT_EQ(std::pair(records[0].original, records[0].reply), std::pair(MakeCount(2), MakeCount(2)));
  EXPECT_FALSE(PassesInbound(MakeFlow(3), kTcpSyn));
  ASSERT_THAT(TakeEvents(), ElementsAre("deny no_ingress_rule"));
  EXPECT_EQ(records[0].public_end.value().address, floating_address);

  fleet.Commit(1, {policy::testing::DeleteAssignment(kFloatingIp)});
  ASSERT_THAT(TakeEvents(), ElementsAre("cut port_missing"));
  EXPECT_EQ(records[0].public_end.value().address, floating_address);
  EXPECT_EQ(std::pair(records[0].original, records[0].reply), std::pair(MakeCount(2), MakeCount(1)));
}

TEST_P(ExternalFlowLogTest, RepeatedOpensAreCountedInBothDirections) {
  fleet.Commit(1, {PutFlowLog()});
  AddFloatingIp();
  ExternalFlow outbound = MakeFlow(1), inbound = MakeFlow(2);
  for (int count = 0; count < 2; ++count) {
    ASSERT_TRUE(PassesOutbound(outbound, kTcpSyn) && PassesInbound(outbound, kTcpSynAck));
    ASSERT_TRUE(PassesInbound(inbound, kTcpSyn) && PassesOutbound(inbound, kTcpSynAck));
  }
  ASSERT_THAT(TakeEvents(), ElementsAre("open", "open"));
  fleet.Commit(1, {vm.DeleteRule(kIngress), vm.DeleteRule(kEgress)});
  ASSERT_EQ(TakeEvents().size(), 2);
  for (const FlowLogRecord& record : records)
    EXPECT_EQ(std::pair(record.original, record.reply), std::pair(MakeCount(2), MakeCount(2)));
}

TEST_P(ExternalFlowLogTest, SnatRecordsHaveThePublicL4Port) {
  fleet.Commit(1, {PutFlowLog()});
  AddBlock();
  ExternalFlow flow = MakeFlow();
  ASSERT_TRUE(ConnectOutbound(flow));
  ASSERT_THAT(TakeEvents(), ElementsAre("open"));
  EXPECT_EQ(records[0].public_end.value().l4_port, flow.translation.l4_port);
  fleet.Commit(1, {vm.DeleteRule(kEgress)});
  ExternalFlow denied_flow = MakeFlow(1);
  EXPECT_THAT(TakeEvents(), ElementsAre("cut no_egress_rule"));
  EXPECT_FALSE(PassesOutbound(denied_flow, kTcpSyn));
  EXPECT_THAT(TakeEvents(), ElementsAre("deny no_egress_rule"));
}

// A handshake that completes after a deferral must have an admission epoch that is not below the deferral's.
class DeferredHandshakeLogTest : public FlowLogTest {
 protected:
  static constexpr uint32_t kSequence = 100'000;

  // The restored entry lets the SYN pass before the deferral. Another SYN causes that, after the revocation.
  void DeferHoldersWhileHandshakeIsDenied() {
    AllowReverse();
    ASSERT_TRUE(Connect());
    fleet.Run(1s);
    const std::vector<size_t> holders = ListHolders(client.host_index);
    CutTunnels({holders[0], holders[1]});
    WipeAndStart({client.host_index});
    fleet.Run(2s);
    ASSERT_TRUE(
        Passes(client, server, Build(client, server, {kClientPort, kServerPort, packet::kTcpSyn, kSequence, 0})));
    Revoke();
    ASSERT_TRUE(Passes(server, client, Build(server, client, {kServerPort, 1000, packet::kTcpSyn, 0, 0}), 2s));
  }
  bool PassesSynAck() {
    return Passes(server, client,
                  Build(server, client, {kServerPort, kClientPort, kTcpSynAck, kSequence, kSequence + 1}));
  }
};
EPOCHWALL_INSTANTIATE_FLEET_SUITE(DeferredHandshakeLogTest, scenario.is_tcp && !scenario.is_same_host);

TEST_P(DeferredHandshakeLogTest, CloseHasAnEpochThatAllowedTheConnection) {
  ASSERT_NO_FATAL_FAILURE(DeferHoldersWhileHandshakeIsDenied());
  const Epoch allow_epoch = fleet.Commit(1, {server.PutRule(kIngress)});
  ASSERT_TRUE(PassesSynAck());
  TakeEvents();
  DeleteConnections({client.host_index});
  ASSERT_THAT(TakeEvents(), ElementsAre("close deleted"));
  EXPECT_TRUE(records[0].verdict.allowed);
  EXPECT_EQ(records[0].verdict.epoch, allow_epoch);
  EXPECT_EQ(records[0].admission.epoch, allow_epoch);
  EXPECT_EQ(records[0].admission.ingress_rule, RuleId{server.GetRuleNumber(kIngress)});
}

}  // namespace
}  // namespace epochwall::datapath::testing

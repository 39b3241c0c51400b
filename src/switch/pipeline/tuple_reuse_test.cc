// Old copies of a TCP entry, and the connections that reuse its tuple.
#include "switch/pipeline/tcp_entries.h"
#include "tests/fixtures/pipeline/test_fixture.h"

namespace epochwall::datapath::testing {
namespace {

using packet::kTcpAck;
using packet::kTcpSyn;

constexpr uint32_t kNear = 100 << 10;
constexpr uint32_t kFar = 50 << 20;

class TupleReuseTest : public FleetTest {
 protected:
  bool OpenReversed() { return PassesToClient(kTcpSyn) && PassesToServer(kTcpSyn | kTcpAck) && PassesToClient(); }
  // The server's initial number is near that of the first connection.
  bool OpenReversedAt(uint32_t client_sequence) {
    const packet::TcpFields syn_ack{kClientPort, kServerPort, kTcpSyn | kTcpAck, client_sequence, kNear};
    return Passes(server, client, Build(server, client, {kServerPort, kClientPort, kTcpSyn, kNear})) &&
           Passes(client, server, Build(client, server, syn_ack)) && SendData(server, kNear, client_sequence);
  }
  void RestartBothEnds() {
    for (const size_t index : GetEndHosts()) fleet.Kill(index);
    for (const size_t index : GetEndHosts()) fleet.Start(index);
  }
  // Reverses the tuple with numbers that match the first connection's, and then gives both ends their
  // files from before that. Only the backups know the second connection.
  void RollBackToACopyThatMatchesByChance(uint32_t client_sequence) {
    ASSERT_TRUE(Connect());
    const std::array old_files{fleet.CopyStateFile(client.host_index), fleet.CopyStateFile(server.host_index)};
    AllowReverse();
    ASSERT_TRUE(OpenReversedAt(client_sequence));
    fleet.Run(1s);
    fleet.Wipe(client.host_index, old_files[0]);
    fleet.Wipe(server.host_index, old_files[1]);
    for (const size_t index : GetEndHosts()) fleet.Start(index);
  }
  std::set<size_t> GetEndHosts() const { return {client.host_index, server.host_index}; }
  bool SendData(const Vm& source, uint32_t own_sequence, uint32_t acknowledgement) {
    const bool is_client = &source == &client;
    const Vm& destination = is_client ? server : client;
    return Passes(source, destination,
                  Build(source, destination,
                        {is_client ? kClientPort : kServerPort, is_client ? kServerPort : kClientPort, kTcpAck,
                         own_sequence, acknowledgement}));
  }
};
EPOCHWALL_INSTANTIATE_FLEET_SUITE(TupleReuseTest, scenario.is_tcp);

TEST_P(TupleReuseTest, OldFilesAloneDoNotPassTheSuccessor) {
  LoseBackupTraffic();
  ASSERT_TRUE(Connect());
  const std::array old_files{fleet.CopyStateFile(0), fleet.CopyStateFile(1)};
  AllowReverse();
  ASSERT_TRUE(OpenReversed());
  fleet.Commit(1, {client.DeleteRule(kIngress)});
  for (const size_t index : GetEndHosts()) fleet.Wipe(index, old_files[index]);
  for (const size_t index : GetEndHosts()) fleet.Start(index);
  fleet.Run(2s);
  EXPECT_FALSE(PassesToClient());
  EXPECT_FALSE(PassesToServer());
}

TEST_P(TupleReuseTest, ReversedHandshakeSurvivesARestartAndAWipeOfBothEnds) {
  ASSERT_TRUE(Connect());
  AllowReverse();
  ASSERT_TRUE(PassesToClient(kTcpSyn));
  RestartBothEnds();
  fleet.Run(100ms);
  WipeAndStart(GetEndHosts());
  EXPECT_TRUE(PassesToServer(kTcpSyn | kTcpAck));
  Revoke();
  EXPECT_TRUE(PassesToClient());
}

TEST_P(TupleReuseTest, ReversedHandshakeSurvivesAMigrationOfBothEnds) {
  ASSERT_TRUE(Connect());
  AllowReverse();
  ASSERT_TRUE(PassesToClient(kTcpSyn));
  Migrate(client, 2);
  Migrate(server, 3);
  fleet.Commit(1, {client.PutPort(), server.PutPort()});
  EXPECT_TRUE(PassesToServer(kTcpSyn | kTcpAck));
}

TEST_P(TupleReuseTest, AcknowledgementOpensNothingForAnUndeliveredSyn) {
  Migrate(server, 3);
  fleet.Commit(1, {server.PutPort()});
  fleet.Run(100ms);
  fleet.filter = [](const TunnelSend&) { return false; };
  ASSERT_FALSE(PassesToServer(kTcpSyn));
  fleet.filter = nullptr;
  EXPECT_FALSE(PassesToServer());
}

TEST_P(TupleReuseTest, OldCopyThatMatchesByChanceDoesNotReplaceTheOtherEnd) {
  Migrate(server, 3);
  fleet.Commit(1, {server.PutPort()});
  fleet.Run(3s);
  LoseBackupTraffic();
  ASSERT_TRUE(Connect());
  const Bytes old_file = fleet.CopyStateFile(client.host_index);
  AllowReverse();
  ASSERT_TRUE(Passes(server, client, Build(server, client, {kServerPort, kClientPort, kTcpSyn})));
  ASSERT_TRUE(Passes(client, server, Build(client, server, {kClientPort, kServerPort, kTcpSyn | kTcpAck})));
  ASSERT_TRUE(PassesToClient());
  fleet.Commit(1, {client.DeleteRule(kIngress)});
  fleet.Wipe(client.host_index, old_file);
  fleet.Start(client.host_index);
  EXPECT_FALSE(PassesToServer());
  EXPECT_FALSE(PassesToClient());
}

TEST_P(TupleReuseTest, ChanceMatchWaitsForTheBackups) {
  RollBackToACopyThatMatchesByChance(kFar);
  fleet.Commit(1, {client.DeleteRule(kIngress)});
  EXPECT_FALSE(SendData(client, kFar, kNear));
  EXPECT_FALSE(SendData(server, kNear, kFar));
}

TEST_P(TupleReuseTest, ChanceMatchYieldsToABackupThatArrivesLater) {
  RollBackToACopyThatMatchesByChance(kFar);
  LoseBackupTraffic();
  fleet.Run(2s);
  ASSERT_TRUE(SendData(client, kFar, kNear) && SendData(server, kNear, kFar));
  fleet.filter = nullptr;
  fleet.Run(1s);
  Revoke();
  EXPECT_TRUE(SendData(client, kFar, kNear) && SendData(server, kNear, kFar));
  Allow();
  fleet.Commit(1, {client.DeleteRule(kIngress)});
  EXPECT_FALSE(SendData(client, kFar, kNear));
  EXPECT_FALSE(SendData(server, kNear, kFar));
}

// Linux draws both initial numbers from one clock, so an old copy can be near in both directions.
TEST_P(TupleReuseTest, ExactChanceMatchWaitsForTheBackups) {
  RollBackToACopyThatMatchesByChance(kNear);
  fleet.Commit(1, {client.DeleteRule(kIngress)});
  EXPECT_FALSE(SendData(client, kNear, kNear));
  EXPECT_FALSE(SendData(server, kNear, kNear));
}

TEST_P(TupleReuseTest, ExactChanceMatchWaitsForTheOnlyBackupThatAnswers) {
  RollBackToACopyThatMatchesByChance(kNear);
  LoseMessages([&](MessageType type, const TunnelSend& send) {
    return type == MessageType::kInventoryRequest && send.destination == ListBackupHosts(send.source)[0];
  });
  fleet.Commit(1, {client.DeleteRule(kIngress)});
  for (int count = 0; count < 4; ++count) EXPECT_FALSE(SendData(client, kNear, kNear)) << count;
}

TEST_P(TupleReuseTest, ExactChanceMatchWaitsForTheBackupsOfPortsThatOnceMigrated) {
  Migrate(client, 2);
  Migrate(server, GetParam().is_same_host ? 2 : 3);
  fleet.Commit(1, {client.PutPort(), server.PutPort()});
  fleet.Run(40s);
  RollBackToACopyThatMatchesByChance(kNear);
  fleet.Commit(1, {client.DeleteRule(kIngress)});
  for (int count = 0; count < 100; ++count) {
    Send(client, Build(client, server, {kClientPort, kServerPort, kTcpAck, kNear, kNear}));
    fleet.Run(1ms);
  }
  EXPECT_EQ(fleet.TakeDeliveries().size(), 0);
}

TEST_P(TupleReuseTest, ExactChanceMatchYieldsToABackupThatArrivesLater) {
  RollBackToACopyThatMatchesByChance(kNear);
  LoseBackupTraffic();
  fleet.Run(2s);
  ASSERT_TRUE(SendData(client, kNear, kNear) && SendData(server, kNear, kNear));
  fleet.filter = nullptr;
  fleet.Run(1s);
  fleet.Commit(1, {client.DeleteRule(kIngress)});
  EXPECT_FALSE(SendData(client, kNear, kNear));
  EXPECT_FALSE(SendData(server, kNear, kNear));
}

TEST_P(TupleReuseTest, SegmentDeniedAfterARestartIsNotKeptForTheNextConnection) {
  ASSERT_TRUE(Connect());
  Revoke();
  fleet.Run(100ms);
  RestartBothEnds();
  ASSERT_FALSE(PassesToServer());
  fleet.Run(400ms);
  EXPECT_EQ(CountDrops(DropReason::kConnectionBlocked), 1);
}

TEST_P(TupleReuseTest, UndeliveredSegmentDoesNotMoveTheReceiversEntry) {
  ASSERT_TRUE(Connect());
  for (size_t index = 0; index < kHostCount; ++index) fleet.SetRelay(index, false);
  fleet.Run(3s);
  ASSERT_FALSE(SendData(server, kFar, 0));
  const conntrack::Table& table = fleet.GetDatapath(client.host_index).GetTable();
  const packet::Tuple tuple{client.GetAddress(), server.GetAddress(), IPPROTO_TCP, {kClientPort, kServerPort}};
  const Slot slot = table.Find(table.Hash(conntrack::Key::FromTuple(PortId{client.port}, tuple)));
  ASSERT_NE(slot, kNoSlot);
  EXPECT_EQ(static_cast<uint32_t>(table.GetEntry(slot).origin), 0);
}

TEST_P(TupleReuseTest, SegmentsDoNotWaitForAnOlderBackup) {
  ASSERT_TRUE(Connect());
  fleet.Run(100ms);
  LoseMessages([](MessageType type, const TunnelSend&) {
    return type == MessageType::kBackupRelease || type == MessageType::kFetchAnswer;
  });
  for (int count = 0; count < 2; ++count) {
    Allow();
    fleet.Run(1s);
    RestartBothEnds();
  }
  EXPECT_TRUE(PassesToServer());
  EXPECT_TRUE(fleet.GetDatapath(client.host_index).GetStatus().is_restoring);
}

TEST_P(TupleReuseTest, CopyThatMissedTheLastAcknowledgementOutlivesAHandshake) {
  ASSERT_TRUE(PassesToServer(kTcpSyn) && PassesToClient(kTcpSyn | kTcpAck));
  fleet.Run(100ms);
  ASSERT_TRUE(PassesToServer(kTcpAck, kClientPort));
  WipeAndStart(GetEndHosts());
  fleet.Run(200s);
  EXPECT_TRUE(PassesToClient());
}

TEST_P(TupleReuseTest, BusyConnectionSurvivesAWipeOfBothEnds) {
  ASSERT_TRUE(Connect());
  constexpr uint32_t kStep = 30 << 20;
  // Past a wrap-around, and the last step is in no backup.
  for (int count = 0; count < 150; ++count, sequence += kStep) {
    ASSERT_TRUE(SendData(client, sequence + kStep, sequence) && SendData(server, sequence + kStep, sequence + kStep));
  }
  WipeAndStart(GetEndHosts());
  EXPECT_TRUE(PassesToClient());
  EXPECT_TRUE(PassesToServer());
}

TEST_P(TupleReuseTest, StraySynsAreBoundedAndEvictNoConnection) {
  ASSERT_TRUE(Connect());
  RestartBothEnds();
  for (uint32_t count = 1; count <= 40; ++count) {
    ASSERT_TRUE(Passes(client, server, Build(client, server, {kClientPort, kServerPort, kTcpSyn, count << 26})));
  }
  EXPECT_EQ(CountEntries(), 2 * TcpEntries::kMaxEntriesPerTuple);
  EXPECT_EQ(ListConnections(client.host_index).size(), GetParam().is_same_host ? 2 : 1);
  fleet.Run(135s);
  EXPECT_EQ(CountEntries(), 2);
  EXPECT_TRUE(PassesToClient());
}

// Release 0.1 stored a birth time where the position is now, and never both bits of kHasPosition.
TEST_P(TupleReuseTest, EntryWithoutAPositionTakesThatOfTheNextSegment) {
  LoseBackupTraffic();
  ASSERT_TRUE(Connect());
  for (const size_t index : GetEndHosts()) {
    fleet.Kill(index);
    conntrack::StateFile file(*fleet.GetHost(index).storage, "test host-" + std::to_string(index), 1);
    const conntrack::Table table(file, 1000, 1, [](const Entry&) {});
    ASSERT_GT(table.size(), 0);
    for (Slot slot = 0; slot < table.GetSlotLimit(); ++slot) {
      if (!table.IsLive(slot)) continue;
      table.GetEntry(slot).flags &= ~(1U << 14 | Entry::kUnproven);
      table.GetEntry(slot).origin = 1'800'000'000'000;
    }
    fleet.Start(index);
  }
  sequence = 0x12345678;
  EXPECT_TRUE(PassesToClient());
  EXPECT_TRUE(PassesToServer());
  RestartBothEnds();
  fleet.Run(2s);
  sequence = 0x87654321;
  EXPECT_FALSE(PassesToServer());
}

class TwoHostTupleReuseTest : public TupleReuseTest {};
EPOCHWALL_INSTANTIATE_FLEET_SUITE(TwoHostTupleReuseTest, scenario.is_tcp && !scenario.is_same_host);

TEST_P(TwoHostTupleReuseTest, OldCopyDoesNotDisputeASynAck) {
  LoseBackupTraffic();
  ASSERT_TRUE(Connect());
  const Bytes old_file = fleet.CopyStateFile(server.host_index);
  AllowReverse();
  ASSERT_TRUE(Passes(server, client, Build(server, client, {kServerPort, kClientPort, kTcpSyn, kNear})));
  fleet.Wipe(server.host_index, old_file);
  fleet.Start(server.host_index);
  fleet.Run(2s);
  EXPECT_TRUE(
      Passes(client, server, Build(client, server, {kClientPort, kServerPort, kTcpSyn | kTcpAck, kFar, kNear})));
}

TEST_P(TwoHostTupleReuseTest, InferredAnswerEndsTheWaitOfALooseMatch) {
  LoseBackupTraffic();
  ASSERT_TRUE(Connect());
  RestartBothEnds();
  fleet.Run(2s);
  ASSERT_TRUE(SendData(server, kFar, 0));
  const Bytes old_file = fleet.CopyStateFile(client.host_index);
  ASSERT_TRUE(SendData(server, 2 * kFar, 0));
  fleet.Wipe(client.host_index, old_file);
  fleet.Start(client.host_index);
  fleet.Run(10ms);
  EXPECT_TRUE(SendData(client, 0, 2 * kFar));
  EXPECT_TRUE(fleet.GetDatapath(client.host_index).GetStatus().is_restoring);
}

class LateDuplicateTest : public TupleReuseTest {
 protected:
  // Leaves a reversed connection that the client's switch has lost, and an entry answer of its denied predecessor.
  void PrepareDuplicate(uint32_t client_sequence) {
    ASSERT_TRUE(Connect());
    LoseMessages([&](MessageType type, const TunnelSend& send) {
      if (type == MessageType::kEntryAnswer && send.destination == client.host_index) duplicate = send.bytes;
      return type >= MessageType::kBackupPush;
    });
    WipeAndStart({client.host_index});
    ASSERT_TRUE(PassesToServer());
    ASSERT_FALSE(duplicate.empty());
    LoseBackupTraffic();
    AllowReverse();
    Revoke();
    ASSERT_TRUE(OpenReversedAt(client_sequence));
    WipeAndStart({client.host_index});
    fleet.Run(2s);
  }

  Bytes duplicate;
};
EPOCHWALL_INSTANTIATE_FLEET_SUITE(LateDuplicateTest, scenario.is_tcp && !scenario.is_same_host);

TEST_P(LateDuplicateTest, BlockedEntryAsksTheOtherEnd) {
  ASSERT_NO_FATAL_FAILURE(PrepareDuplicate(kNear));
  fleet.SendTunnel(client.host_index, duplicate);
  EXPECT_TRUE(SendData(client, kNear, kNear));
}

TEST_P(LateDuplicateTest, OldRecordDoesNotReplaceAClosedEntry) {
  ASSERT_NO_FATAL_FAILURE(PrepareDuplicate(kFar));
  ASSERT_TRUE(SendData(client, kFar, kNear));
  WipeAndStart({client.host_index});
  fleet.Run(2s);
  fleet.SendTunnel(client.host_index, duplicate);
  const packet::TcpFields reset{kServerPort, kClientPort, packet::kTcpRst | kTcpAck, kNear, kFar};
  EXPECT_TRUE(Passes(server, client, Build(server, client, reset)));
}

TEST_P(LateDuplicateTest, SegmentDoesNotMoveAnEntryInUseBackwards) {
  ASSERT_TRUE(Connect());
  LoseMessages([&](MessageType type, const TunnelSend& send) {
    if (type == MessageType{} && duplicate.empty()) duplicate = send.bytes;
    return type >= MessageType::kBackupPush;
  });
  for (uint32_t count = 1; count <= 6; ++count) ASSERT_TRUE(SendData(client, count * kFar, 0));
  fleet.SendTunnel(server.host_index, duplicate);
  ASSERT_EQ(fleet.TakeDeliveries().size(), 1);
  WipeAndStart({client.host_index});
  fleet.Run(2s);
  EXPECT_TRUE(SendData(server, 1 << 20, 6 * kFar));
}

TEST_P(LateDuplicateTest, LooseMatchYieldsToARebuiltEntryThatNeverLearntItsEpoch) {
  ASSERT_NO_FATAL_FAILURE(PrepareDuplicate(kFar));
  LoseMessages([](MessageType type, const TunnelSend&) { return type >= MessageType::kEntryRequest; });
  ASSERT_TRUE(SendData(server, kNear, kFar));
  WipeAndStart({server.host_index});
  LoseBackupTraffic();
  fleet.Run(2s);
  fleet.SendTunnel(client.host_index, duplicate);
  for (const uint32_t advance : {1U << 20, 2U << 20, 3U << 20}) {
    EXPECT_TRUE(SendData(client, kFar + advance, kNear)) << advance;
    EXPECT_TRUE(SendData(server, kNear, kFar + advance)) << advance;
  }
  Allow();
  fleet.Commit(1, {client.DeleteRule(kIngress)});
  EXPECT_FALSE(SendData(client, kFar + (4 << 20), kNear));
}

}  // namespace
}  // namespace epochwall::datapath::testing

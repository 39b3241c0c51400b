// TCP, UDP, ICMP, other protocols, fragments and the MTU.
#include <netinet/icmp6.h>
#include <netinet/ip_icmp.h>

#include <random>

#include "switch/conntrack/lifetime.h"
#include "tests/fixtures/pipeline/test_fixture.h"

namespace epochwall::datapath::testing {
namespace {

using packet::kTcpAck;
using packet::kTcpFin;
using packet::kTcpRst;
using packet::kTcpSyn;

class TcpTest : public FleetTest {
 protected:
  bool SendToServer(uint8_t flags, uint32_t sequence, uint32_t acknowledgement) {
    return Passes(client, server, Build(client, server, {kClientPort, kServerPort, flags, sequence, acknowledgement}));
  }
  bool SendToClient(uint8_t flags, uint32_t sequence, uint32_t acknowledgement) {
    return Passes(server, client, Build(server, client, {kServerPort, kClientPort, flags, sequence, acknowledgement}));
  }
  void Handshake() {
    ASSERT_TRUE(SendToServer(kTcpSyn, 100, 0) && SendToClient(kTcpSyn | kTcpAck, 500, 101) &&
                SendToServer(kTcpAck, 101, 501));
  }
};
EPOCHWALL_INSTANTIATE_FLEET_SUITE(TcpTest, scenario.is_tcp);

TEST_P(TcpTest, NeverPicksUpAMidStreamPacket) {
  EXPECT_FALSE(PassesToServer());
  EXPECT_EQ(CountDrops(DropReason::kNoConnection), 1);
  EXPECT_EQ(CountEntries(), 0);
}

TEST_P(TcpTest, OrderlyCloseFreesBothEntries) {
  Handshake();
  ASSERT_TRUE(SendToServer(kTcpFin | kTcpAck, 101, 501) && SendToClient(kTcpFin | kTcpAck, 501, 102) &&
              SendToServer(kTcpAck, 102, 502));
  fleet.Run(45s);
  EXPECT_EQ(CountEntries(), 0);
}

TEST_P(TcpTest, ResetInSequenceFreesBothEntries) {
  Handshake();
  ASSERT_TRUE(SendToClient(kTcpRst, 501, 0));
  fleet.Run(45s);
  EXPECT_EQ(CountEntries(), 0);
}

TEST_P(TcpTest, ResetAfterARetransmissionFreesBothEntries) {
  Handshake();
  for (const uint32_t sequence : {101, 111, 101}) {
    ASSERT_TRUE(Passes(client, server,
                       client.BuildTo(server).BuildTcp({kClientPort, kServerPort, kTcpAck, sequence, 501}, Bytes(10))));
  }
  ASSERT_TRUE(SendToClient(kTcpAck, 501, 121) && SendToServer(kTcpRst, 121, 0));
  fleet.Run(45s);
  EXPECT_EQ(CountEntries(), 0);
}

TEST_P(TcpTest, ResetOfDataThatCrossesAFinFreesBothEntries) {
  Handshake();
  ASSERT_TRUE(SendToServer(kTcpFin | kTcpAck, 101, 501) && SendToClient(kTcpAck, 501, 101) &&
              SendToServer(kTcpRst, 101, 0));
  fleet.Run(45s);
  EXPECT_EQ(CountEntries(), 0);
}

TEST_P(TcpTest, HalfClosedConnectionEndsAfterAMigration) {
  for (Vm* const vm : {&client, &server}) {
    Handshake();
    fleet.Run(200ms);
    ASSERT_TRUE(SendToServer(kTcpFin | kTcpAck, 101, 501) && SendToClient(kTcpAck, 501, 102));
    Migrate(*vm, 2);
    fleet.Run(150s);
    ASSERT_TRUE(SendToClient(kTcpFin | kTcpAck, 501, 102) && SendToServer(kTcpAck, 102, 502));
    fleet.Run(45s);
    EXPECT_EQ(CountEntries(), 0);
  }
}

// The new host cannot tell whether another host has had the port since, and has seen later segments.
TEST_P(TcpTest, FormerHostsPhaseShortensNoTimeout) {
  const auto migrate_and_check_timeout = [&](Vm& vm) {
    fleet.Run(200ms);
    Migrate(vm, 2);
    fleet.Run(200ms);
    const conntrack::Table& table = fleet.GetDatapath(vm.host_index).GetTable();
    std::vector<uint32_t> timeouts;
    table.Scan(*table.FindPartition(PortId{vm.port}), 0, SIZE_MAX, [&](Slot slot) {
      if (table.GetEntry(slot).IsConnection()) timeouts.push_back(conntrack::GetTimeoutSeconds(table.GetEntry(slot)));
      return true;
    });
    EXPECT_EQ(timeouts, std::vector{conntrack::kTcpEstablishedTimeoutSeconds});
  };
  ASSERT_TRUE(SendToServer(kTcpSyn, 100, 0) && SendToClient(kTcpSynAck, 500, 101));
  migrate_and_check_timeout(server);
  ASSERT_TRUE(SendToServer(kTcpAck, 101, 501) && SendToClient(kTcpRst, 9000, 0));
  migrate_and_check_timeout(client);
}

TEST_P(TcpTest, HandshakeThatEndsAfterAMigrationStaysEstablished) {
  ASSERT_TRUE(SendToServer(kTcpSyn, 100, 0) && SendToClient(kTcpSynAck, 500, 101));
  fleet.Run(200ms);
  // The previous host keeps its unfinished handshake.
  LoseMessages([](MessageType type, const TunnelSend&) { return type == MessageType::kPush; });
  Migrate(server, 2);
  fleet.Run(200ms);
  ASSERT_TRUE(SendToServer(kTcpAck, 101, 501));
  WipeAndStart({2});
  CutTunnels({});
  fleet.Run(140s);
  EXPECT_EQ(CountEntries(), 2);
}

TEST_P(TcpTest, ClosedConnectionStaysClosedAfterAMigration) {
  Handshake();
  ASSERT_TRUE(SendToServer(kTcpRst, 101, 0));
  fleet.Run(200ms);
  Migrate(client, 2);
  fleet.Run(200ms);
  const conntrack::Table& table = fleet.GetDatapath(client.host_index).GetTable();
  std::vector<std::string_view> states;
  table.Scan(*table.FindPartition(PortId{client.port}), 0, SIZE_MAX,
             [&](Slot slot) { return !states.emplace_back(conntrack::GetStateName(table.GetEntry(slot))).empty(); });
  EXPECT_EQ(states, std::vector<std::string_view>{"closed"});
}

TEST_P(TcpTest, ResetReachesTheOwnerThatSentTheChallengeAck) {
  Handshake();
  proto::Change disabled_owner = std::exchange(server, {9, 2, server.address}).PutPort();
  disabled_owner.mutable_put_port()->set_disabled(true);
  fleet.Commit(1, {disabled_owner, server.PutPort(), server.PutRule(kIngress)});
  ASSERT_TRUE(SendToServer(kTcpSyn, 9000, 0) && SendToClient(kTcpAck, 7, 8));
  EXPECT_TRUE(SendToServer(kTcpRst, 8, 0));
}

TEST_P(TcpTest, ResetOfAConnectionIgnoresAnotherOwnersChallengeAck) {
  Handshake();
  const Vm first_owner = std::exchange(server, {9, 2, server.address});
  fleet.Commit(1, {server.PutPort(), server.PutRule(kIngress)});
  ASSERT_TRUE(SendToServer(kTcpSyn, 9000, 0));
  EXPECT_TRUE(SendToClient(kTcpAck, 7, 8));
  server = first_owner;
  EXPECT_TRUE(SendToServer(kTcpRst, 101, 0));
}

TEST_P(TcpTest, ResetReachesTheLastOwnerThatSentItsNumber) {
  Handshake();
  const Vm first_owner = std::exchange(server, {9, 2, server.address});
  fleet.Commit(1, {server.PutPort(), server.PutRule(kIngress)});
  ASSERT_TRUE(SendToServer(kTcpSyn, 9000, 0));
  EXPECT_TRUE(SendToClient(kTcpAck, 7, 101));
  server = first_owner;
  ASSERT_TRUE(SendToClient(kTcpAck, 501, 101));
  EXPECT_TRUE(SendToServer(kTcpRst, 101, 0));
}

TEST_P(TcpTest, SynFromAnotherOwnerTakesNoSegmentOfThePinnedOne) {
  const Vm standby = std::exchange(server, {9, 2, server.address});
  const Vm owner = server;
  fleet.Commit(1, {server.PutPort(), server.PutRule(kIngress)});
  Handshake();
  // Only the owner's end retains an entry.
  fleet.GetDatapath(client.host_index)
      .DeleteConnections(fleet.GetTime(), {}, {}, UINT32_MAX,
                         [](const ConnectionView& view) { return view.is_initiator_local; });
  server = standby;
  AllowReverse();
  ASSERT_TRUE(SendToClient(kTcpSyn, 9000, 0));
  server = owner;
  EXPECT_TRUE(SendToServer(kTcpAck, 101, 501));
  EXPECT_TRUE(SendToServer(kTcpFin | kTcpAck, 101, 501));
  ASSERT_TRUE(SendToClient(kTcpFin | kTcpAck, 501, 102));
  EXPECT_TRUE(SendToServer(kTcpAck, 102, 502));
}

TEST_P(TcpTest, HalfOpenConnectionExpires) {
  ASSERT_TRUE(SendToServer(kTcpSyn, 100, 0) && SendToClient(kTcpSyn | kTcpAck, 500, 101));
  fleet.Run(135s);
  EXPECT_EQ(CountEntries(), 0);
}

TEST_P(TcpTest, StraySegmentsDoNotEndAnIdleConnection) {
  Handshake();
  AllowReverse();
  for (const uint8_t flags : {kTcpSyn, kTcpRst, uint8_t{kTcpFin | kTcpAck}, kTcpAck}) {
    EXPECT_TRUE(SendToServer(flags, 0x12345678, 7));
    EXPECT_TRUE(SendToClient(flags, 0x23456789, 7));
    fleet.Run(300s);
    EXPECT_TRUE(SendToClient(kTcpAck, 501, 101));
  }
  fleet.Commit(1, {client.DeleteRule(kIngress)});
  EXPECT_TRUE(SendToServer(kTcpAck, 101, 501));
}

TEST_P(TcpTest, ReusesATupleAfterAClose) {
  Handshake();
  ASSERT_TRUE(SendToClient(kTcpRst, 501, 0));
  Handshake();
  fleet.Run(300s);
  EXPECT_TRUE(PassesToClient());
}

TEST_P(TcpTest, ReusesATupleInTheOppositeOrientation) {
  Handshake();
  AllowReverse();
  Revoke();
  ASSERT_TRUE(SendToClient(kTcpSyn, 900, 0));
  EXPECT_FALSE(SendToClient(kTcpAck, 501, 101)) << "a SYN alone revived the revoked connection";
  ASSERT_TRUE(SendToServer(kTcpSyn | kTcpAck, 300, 901));
  EXPECT_TRUE(SendToClient(kTcpAck, 901, 301));
  fleet.Commit(1, {client.DeleteRule(kIngress), server.PutRule(kIngress)});
  EXPECT_FALSE(SendToClient(kTcpAck, 901, 301));
  EXPECT_FALSE(SendToServer(kTcpAck, 301, 901));
}

TEST_P(TcpTest, RestartDuringAReversedHandshakeDoesNotKeepTheOldOrientation) {
  Handshake();
  AllowReverse();
  ASSERT_TRUE(SendToClient(kTcpSyn, 900, 0));
  fleet.Kill(client.host_index);
  fleet.Start(client.host_index);
  ASSERT_TRUE(SendToServer(kTcpSyn | kTcpAck, 300, 901));
  Revoke();
  EXPECT_TRUE(SendToClient(kTcpAck, 901, 301));
}

TEST_P(TcpTest, AckThatCrossesAResetDoesNotReviveTheEntries) {
  Handshake();
  Send(server, Build(server, client, {kServerPort, kClientPort, kTcpRst, 501, 0}));
  Send(client, Build(client, server, {kClientPort, kServerPort, kTcpAck, 101, 501}));
  fleet.Run(45s);
  EXPECT_EQ(fleet.TakeDeliveries().size(), 2);
  EXPECT_EQ(CountEntries(), 0);
}

TEST_P(TcpTest, LateSegmentDoesNotPutLateResetInSequence) {
  std::vector<TunnelSend> history;
  Handshake();
  fleet.filter = [&](const TunnelSend& send) { return !history.emplace_back(send).bytes.empty(); };
  ASSERT_TRUE(SendToServer(kTcpAck, 101, 501) && SendToServer(kTcpRst, 101, 0));
  CutTunnels({});
  ASSERT_TRUE(SendToServer(kTcpSyn, 200, 0) && SendToClient(kTcpSynAck, 600, 201) && SendToServer(kTcpAck, 201, 601));
  for (const TunnelSend& send : history) fleet.SendUndetectedDuplicate(send);
  fleet.Run(45s);
  EXPECT_EQ(CountEntries(), 2);
}

TEST_P(TcpTest, LateFinDoesNotPutLateResetInSequence) {
  std::vector<TunnelSend> history;
  Handshake();
  fleet.filter = [&](const TunnelSend& send) { return !history.emplace_back(send).bytes.empty(); };
  ASSERT_TRUE(SendToServer(kTcpFin | kTcpAck, 101, 501) && SendToServer(kTcpRst, 102, 0));
  CutTunnels({});
  ASSERT_TRUE(SendToServer(kTcpSyn, 200, 0) && SendToClient(kTcpSynAck, 600, 201) && SendToServer(kTcpAck, 201, 601));
  for (const TunnelSend& send : history) fleet.SendUndetectedDuplicate(send);
  fleet.Run(45s);
  EXPECT_EQ(CountEntries(), 2);
}

TEST_P(TcpTest, FinThatOvertakesAcknowledgementsFreesBothEntries) {
  Handshake();
  ASSERT_TRUE(SendToServer(kTcpFin | kTcpAck, 9000, 501) && SendToClient(kTcpAck, 501, 4000) &&
              SendToClient(kTcpFin | kTcpAck, 501, 9001) && SendToServer(kTcpAck, 9001, 502));
  fleet.Run(45s);
  EXPECT_EQ(CountEntries(), 0);
}

TEST_P(TcpTest, ResetAfterUnacknowledgedDataAndFinFreesBothEntries) {
  Handshake();
  const Bytes data = client.BuildTo(server).BuildTcp({kClientPort, kServerPort, kTcpAck, 101, 501}, Bytes(10));
  ASSERT_TRUE(Passes(client, server, data) && SendToClient(kTcpAck, 501, 101) &&
              SendToServer(kTcpFin | kTcpAck, 111, 501) && SendToServer(kTcpRst, 112, 0));
  fleet.Run(45s);
  EXPECT_EQ(CountEntries(), 0);
}

TEST_P(TcpTest, ResetAfterAKeepaliveProbeFreesBothEntries) {
  Handshake();
  ASSERT_TRUE(SendToServer(kTcpAck, 100, 501) && SendToClient(kTcpAck, 501, 101) && SendToServer(kTcpRst, 101, 0));
  fleet.Run(45s);
  EXPECT_EQ(CountEntries(), 0);
}

TEST_P(TcpTest, FinOfAFragmentedSegmentClosesBothEntries) {
  Handshake();
  const Bytes last =
      client.BuildTo(server).BuildTcp({kClientPort, kServerPort, kTcpFin | kTcpAck, 101, 501}, Bytes(2000));
  for (const Bytes& fragment : packet::SplitIntoFragments(last, 1280, 1)) ASSERT_TRUE(Passes(client, server, fragment));
  ASSERT_TRUE(SendToClient(kTcpFin | kTcpAck, 501, 2102) && SendToServer(kTcpAck, 2102, 502));
  for (const Vm& vm : {client, server}) {
    const conntrack::Table& table = fleet.GetDatapath(vm.host_index).GetTable();
    std::vector<uint32_t> timeouts;
    table.Scan(*table.FindPartition(PortId{vm.port}), 0, SIZE_MAX, [&](Slot slot) {
      return timeouts.emplace_back(conntrack::GetTimeoutSeconds(table.GetEntry(slot))) > 0;
    });
    // The acknowledgement passed the client's switch before that knew the FIN's end.
    EXPECT_EQ(timeouts, std::vector{vm.port == client.port ? conntrack::kTcpUnconfirmedCloseTimeoutSeconds
                                                           : conntrack::kTcpClosedTimeoutSeconds});
  }
}

TEST_P(TcpTest, RestoredEntryDoesNotExpectSequenceNumbersOfPreviousConnection) {
  Handshake();
  ASSERT_TRUE(SendToServer(kTcpRst, 101, 0));
  fleet.Run(200ms);
  LoseMessages([](MessageType type, const TunnelSend&) { return type == MessageType::kPush; });
  ASSERT_TRUE(SendToServer(kTcpSyn, 200, 0) && SendToClient(kTcpSynAck, 600, 201) && SendToServer(kTcpAck, 201, 601));
  WipeAndStart({0, 1});
  CutTunnels({});
  fleet.Run(200ms);
  ASSERT_TRUE(SendToServer(kTcpRst, 101, 0));
  fleet.Run(45s);
  EXPECT_EQ(CountEntries(), 2);
}

TEST_P(TcpTest, RestoredEntryDoesNotExpectSequenceZeroAfterHalfClose) {
  Handshake();
  fleet.Run(200ms);
  WipeAndStart({0, 1});
  fleet.Run(200ms);
  ASSERT_TRUE(SendToServer(kTcpFin | kTcpAck, 101, 501) && SendToClient(kTcpRst | kTcpAck, 0, 7));
  fleet.Run(45s);
  EXPECT_EQ(CountEntries(), 2);
}

TEST_P(TcpTest, ResetThatMatchesSomeBitsDoesNotEndTheConnection) {
  for (const uint32_t difference : {0x10000, 0x10001}) {
    Handshake();
    ASSERT_TRUE(SendToServer(kTcpRst, 101 ^ difference, 0));
    fleet.Run(45s);
    EXPECT_EQ(CountEntries(), 2);
    EXPECT_TRUE(SendToClient(kTcpAck, 501, 101) && SendToServer(kTcpAck, 101, 501));
  }
}

TEST_P(TcpTest, HandshakeWhoseSynEntryWasOverwrittenReopensClosedEntries) {
  Handshake();
  ASSERT_TRUE(SendToServer(packet::kTcpFin | kTcpAck, 101, 501) && SendToClient(packet::kTcpFin | kTcpAck, 501, 102));
  ASSERT_TRUE(SendToServer(kTcpAck, 102, 502) && SendToServer(kTcpSyn, 200, 0) && SendToServer(kTcpSyn, 100, 0));
  ASSERT_TRUE(SendToClient(kTcpSynAck, 600, 201) && SendToServer(kTcpAck, 201, 601));
  fleet.Run(150s);
  EXPECT_TRUE(SendToClient(kTcpAck, 601, 201));
}

TEST_P(TcpTest, SynAckMustAcknowledgeTheSynOrItsData) {
  const Bytes syn = client.BuildTo(server).BuildTcp({kClientPort, kServerPort, kTcpSyn, 100}, Bytes(10));
  ASSERT_TRUE(Passes(client, server, syn));
  EXPECT_FALSE(SendToClient(kTcpSynAck, 500, 100));
  EXPECT_FALSE(SendToClient(kTcpSynAck, 500, 101 + UINT16_MAX + 1));
  EXPECT_TRUE(SendToClient(kTcpSynAck, 500, 111));
  EXPECT_TRUE(SendToClient(kTcpSynAck, 500, 111));
}

TEST_P(TcpTest, SimultaneousOpenPassesBothSynAcks) {
  AllowReverse();
  for (const uint8_t flags : {kTcpSyn, kTcpSynAck, kTcpSynAck, kTcpSyn, kTcpSynAck, kTcpAck}) {
    Send(client, Build(client, server, {kClientPort, kServerPort, flags, 100, 501}));
    Send(server, Build(server, client, {kServerPort, kClientPort, flags, 500, 101}));
    fleet.Run(30ms);
    EXPECT_EQ(fleet.TakeDeliveries().size(), 2) << int{flags};
  }
}

TEST_P(TcpTest, SimultaneousOpenOnAUsedTuplePassesARepeatedSynAck) {
  Handshake();
  AllowReverse();
  ASSERT_TRUE(SendToServer(kTcpSyn, 200, 0) && SendToClient(kTcpSyn, 600, 0));
  ASSERT_TRUE(SendToServer(kTcpSynAck, 200, 601) && SendToClient(kTcpSynAck, 600, 201));
  EXPECT_TRUE(SendToServer(kTcpSynAck, 200, 601));
}

TEST_P(TcpTest, SimultaneousOpenIsEstablishedByItsSynAcks) {
  AllowReverse();
  for (const uint8_t flags : {kTcpSyn, kTcpSynAck}) {
    Send(client, Build(client, server, {kClientPort, kServerPort, flags, 100, 501}));
    Send(server, Build(server, client, {kServerPort, kClientPort, flags, 500, 101}));
    fleet.Run(30ms);
    ASSERT_EQ(fleet.TakeDeliveries().size(), 2);
  }
  fleet.Run(150s);
  EXPECT_EQ(CountEntries(), 2);
}

TEST_P(TcpTest, SimultaneousOpenWithoutSynAcksReopensClosedEntries) {
  Handshake();
  AllowReverse();
  ASSERT_TRUE(SendToServer(kTcpRst, 101, 0) && SendToServer(kTcpSyn, 200, 0) && SendToClient(kTcpSyn, 600, 0));
  ASSERT_TRUE(SendToClient(kTcpAck, 601, 201));
  fleet.Run(45s);
  EXPECT_TRUE(SendToServer(kTcpAck, 201, 601));
  ExpectOpener(client);
}

TEST_P(TcpTest, AnswerToEarlierSynDoesNotUndoWaitingReversal) {
  Handshake();
  AllowReverse();
  fleet.Run(200ms);
  ASSERT_TRUE(SendToServer(kTcpSyn, 200, 0));
  ASSERT_TRUE(SendToClient(kTcpSyn, 700, 0));
  LoseMessages([](MessageType type, const TunnelSend&) { return type == MessageType::kPush; });
  EXPECT_FALSE(SendToServer(kTcpSynAck, 300, 701));
  EXPECT_FALSE(SendToClient(kTcpSynAck, 600, 201));
}

TEST_P(TcpTest, SimultaneousOpenWithALateSynPassesASynAckDuringTheReversal) {
  AllowReverse();
  ASSERT_TRUE(SendToServer(kTcpSyn, 100, 0) && SendToClient(kTcpSynAck, 500, 101));
  // The client has missed that SYN-ACK, and answers the SYN that it overtook.
  ASSERT_TRUE(SendToClient(kTcpSyn, 500, 0));
  fleet.Run(200ms);
  LoseMessages([](MessageType type, const TunnelSend&) { return type == MessageType::kPush; });
  ASSERT_FALSE(SendToServer(kTcpSynAck, 100, 501));
  EXPECT_TRUE(SendToClient(kTcpSynAck, 500, 101));
}

TEST_P(TcpTest, SimultaneousOpenWithALateSynOnAnEstablishedEntryPassesASynAckDuringTheReversal) {
  Handshake();
  AllowReverse();
  ASSERT_TRUE(SendToServer(kTcpSyn, 200, 0) && SendToClient(kTcpSynAck, 600, 201));
  ASSERT_TRUE(SendToClient(kTcpSyn, 600, 0));
  fleet.Run(200ms);
  LoseMessages([](MessageType type, const TunnelSend&) { return type == MessageType::kPush; });
  ASSERT_FALSE(SendToServer(kTcpSynAck, 200, 601));
  EXPECT_TRUE(SendToClient(kTcpSynAck, 600, 201));
}

// The server abandons its SYN, and its listener answers each of the client's with a cookie. The client is in a
// simultaneous open, which only the listener's RST ends.
TEST_P(TcpTest, SimultaneousOpenWithAnAbandonedSynIsReset) {
  AllowReverse();
  for (const bool is_answered_at_once : {false, true}) {
    ASSERT_TRUE(SendToClient(kTcpSyn, 500, 0) && SendToServer(kTcpSyn, 100, 0));
    if (is_answered_at_once) SendToClient(kTcpSynAck, 7000, 101);
    ASSERT_TRUE(SendToServer(kTcpSyn, 200, 0));
    if (!is_answered_at_once) SendToClient(kTcpSynAck, 7000, 101);
    Send(client, Build(client, server, {kClientPort, kServerPort, kTcpSynAck, 200, 501}));
    Send(server, Build(server, client, {kServerPort, kClientPort, kTcpSynAck, 8000, 201}));
    fleet.Run(30ms);
    fleet.TakeDeliveries();
    EXPECT_TRUE(SendToServer(kTcpSynAck, 200, 501)) << is_answered_at_once;
    EXPECT_TRUE(SendToClient(kTcpRst, 501, 0));
    DeleteConnections({client.host_index, server.host_index});
    fleet.Run(150s);
  }
}

TEST_P(TcpTest, RefusalOfReversalDoesNotWaitForRestore) {
  Handshake();
  AllowReverse();
  fleet.Run(200ms);
  fleet.has_controller = false;
  CutTunnels({std::ranges::max(ListHolders(0))});
  WipeAndStart({0});
  fleet.Run(100ms);
  ASSERT_TRUE(SendToClient(kTcpSyn, 700, 0));
  EXPECT_TRUE(SendToServer(kTcpRst | kTcpAck, 0, 701));
}

TEST_P(TcpTest, SynMayBeRefusedOrChallengedButAdmitsNoData) {
  ASSERT_TRUE(SendToServer(kTcpSyn, 100, 0));
  EXPECT_FALSE(
      Passes(server, client, server.BuildTo(client).BuildTcp({kServerPort, kClientPort, kTcpAck, 7, 8}, Bytes(1))));
  EXPECT_FALSE(SendToClient(kTcpRst | kTcpAck, 0, 100));
  EXPECT_TRUE(SendToClient(kTcpAck, 7, 8));
  EXPECT_TRUE(SendToServer(kTcpRst, 8, 0));
  EXPECT_TRUE(SendToClient(kTcpRst | kTcpAck, 0, 101));
  EXPECT_EQ(CountEntries(), 0);
}

TEST_P(TcpTest, SimultaneousOpenCompletesAfterItsSynAcksWereDenied) {
  AllowReverse();
  ASSERT_TRUE(SendToServer(kTcpSyn, 100, 0));
  ASSERT_TRUE(SendToClient(kTcpSyn, 500, 0));
  fleet.Commit(1, {client.DeleteRule(kIngress), server.DeleteRule(kIngress)});
  EXPECT_FALSE(SendToServer(kTcpSynAck, 100, 501));
  EXPECT_FALSE(SendToClient(kTcpSynAck, 500, 101));
  Allow();
  AllowReverse();
  EXPECT_TRUE(SendToServer(kTcpSynAck, 100, 501));
  EXPECT_TRUE(SendToClient(kTcpSynAck, 500, 101));
}

TEST_P(TcpTest, StraySynOfABlockedConnectionAdmitsNoneOfItsAcks) {
  Handshake();
  AllowReverse();
  Revoke();
  ASSERT_TRUE(SendToClient(kTcpSyn, 501, 0));
  EXPECT_FALSE(SendToServer(kTcpAck, 101, 501));
  EXPECT_FALSE(SendToClient(kTcpRst, 501, 0));
}

class DatagramTest : public FleetTest {
 protected:
  std::vector<Bytes> BuildFragments(const Vm& source, const Vm& destination, uint16_t src_port, uint16_t dst_port) {
    const Bytes datagram = source.BuildTo(destination).BuildUdp(src_port, dst_port, Bytes(6000, 7));
    return packet::SplitIntoFragments(datagram, 1280, ++fragment_id);
  }
  size_t CountPassing(const Vm& source, const std::vector<Bytes>& packets) {
    for (const Bytes& ip_packet : packets) Send(source, ip_packet);
    fleet.Run(30ms);
    return fleet.TakeDeliveries().size();
  }

  uint32_t fragment_id = 0;
};
EPOCHWALL_INSTANTIATE_FLEET_SUITE(DatagramTest, !scenario.is_tcp);

TEST_P(DatagramTest, UdpTimeoutDependsOnAReply) {
  ASSERT_TRUE(Connect(1));
  ASSERT_TRUE(PassesToServer(0, 2));
  fleet.Run(70s);
  EXPECT_FALSE(PassesToClient(0, 2));
  EXPECT_TRUE(PassesToClient(0, 1));
  fleet.Run(190s);
  EXPECT_FALSE(PassesToClient(0, 1));
}

TEST_P(DatagramTest, PortReachesItsOwnAddressWithEqualL4Ports) {
  for (int count = 0; count < 2; ++count) EXPECT_TRUE(Passes(server, server, Build(server, server, {7, 7})));
}

TEST_P(DatagramTest, FlowFollowsAVirtualAddressToItsStandbyAndBack) {
  Vm standby{14, 2, server.address};
  fleet.Commit(1, {standby.PutPort(), standby.PutRule(kIngress)});
  ASSERT_TRUE(Connect());
  for (const bool is_disabled : {true, false}) {
    proto::Change failure = server.PutPort();
    is_disabled ? failure.mutable_put_port()->set_disabled(true) : failure.mutable_put_port()->clear_host();
    fleet.Commit(1, {failure});
    std::swap(server, standby);
    EXPECT_TRUE(PassesToServer() && PassesToClient());
    std::swap(server, standby);
    fleet.Commit(1, {server.PutPort()});
    EXPECT_TRUE(PassesToClient() && PassesToServer());
  }
}

TEST_P(DatagramTest, EchoReplyNeedsItsRequest) {
  const Bytes reply = server.BuildTo(client).BuildEchoReply(9, 1);
  EXPECT_FALSE(Passes(server, client, reply));
  ASSERT_TRUE(Passes(client, server, client.BuildTo(server).BuildEchoRequest(9, 1)));
  EXPECT_TRUE(Passes(server, client, reply));
  EXPECT_FALSE(Passes(server, client, server.BuildTo(client).BuildEchoRequest(9, 1)));
  EXPECT_FALSE(Passes(server, client, server.BuildTo(client).BuildEchoReply(10, 1)));
  fleet.Run(35s);
  EXPECT_FALSE(Passes(server, client, reply));
}

TEST_P(DatagramTest, IcmpRulesMatchTypeAndCode) {
  proto::Change rule = server.PutRule(kIngress);
  rule.mutable_put_rule()->set_protocol(GetParam().is_ipv6 ? 58 : 1);
  rule.mutable_put_rule()->set_port_range_min(200);
  rule.mutable_put_rule()->set_port_range_max(3);
  fleet.Commit(1, {rule});
  EXPECT_TRUE(Passes(client, server, client.BuildTo(server).BuildIcmp(200, 3, 0)));
  EXPECT_FALSE(Passes(client, server, client.BuildTo(server).BuildIcmp(200, 4, 0)));
  EXPECT_FALSE(Passes(client, server, client.BuildTo(server).BuildEchoRequest(1, 1)));
}

TEST_P(DatagramTest, IcmpErrorFollowsTheQuotedConnection) {
  ASSERT_TRUE(Connect());
  const Bytes request = Build(client, server, {kClientPort, kServerPort});
  const Bytes error = server.BuildTo(client).BuildTooBig(1300, request);
  EXPECT_TRUE(Passes(server, client, error));
  EXPECT_FALSE(
      Passes(server, client, server.BuildTo(client).BuildTooBig(1300, Build(client, server, {1, kServerPort}))));
  const Vm bystander{16, server.host_index, MakeAddress(3)};
  fleet.Commit(1, {bystander.PutPort(), bystander.PutRule(kEgress)});
  EXPECT_FALSE(Passes(bystander, client, bystander.BuildTo(client).BuildTooBig(1300, request)));
  EXPECT_FALSE(Passes(server, client, bystander.BuildTo(client).BuildTooBig(1300, request)));
  Revoke();
  EXPECT_FALSE(Passes(server, client, error));
}

TEST_P(DatagramTest, OtherProtocolsAreTrackedByNumber) {
  const Bytes payload(4, 1);
  EXPECT_FALSE(Passes(server, client, server.BuildTo(client).BuildIp(IPPROTO_GRE, payload)));
  ASSERT_TRUE(Passes(client, server, client.BuildTo(server).BuildIp(IPPROTO_GRE, payload)));
  EXPECT_TRUE(Passes(server, client, server.BuildTo(client).BuildIp(IPPROTO_GRE, payload)));
  EXPECT_FALSE(Passes(server, client, server.BuildTo(client).BuildIp(IPPROTO_ESP, payload)));
}

TEST_P(DatagramTest, FragmentsPassInAnyOrderAndFollowTheirDatagram) {
  std::mt19937 random(1);
  for (uint16_t client_port = 1; client_port <= 20; ++client_port) {
    std::vector<Bytes> denied = BuildFragments(server, client, kServerPort, client_port);
    std::vector<Bytes> request = BuildFragments(client, server, client_port, kServerPort);
    std::vector<Bytes> reply = BuildFragments(server, client, kServerPort, client_port);
    for (std::vector<Bytes>* fragments : {&denied, &request, &reply}) std::ranges::shuffle(*fragments, random);
    EXPECT_EQ(CountPassing(server, denied), 0);
    EXPECT_EQ(CountPassing(client, request), request.size());
    EXPECT_EQ(CountPassing(server, reply), reply.size());
  }
}

TEST_P(DatagramTest, RevocationStopsTheRestOfADatagram) {
  const std::vector<Bytes> fragments = BuildFragments(client, server, kClientPort, kServerPort);
  ASSERT_TRUE(Passes(client, server, fragments[0]));
  Revoke();
  EXPECT_FALSE(Passes(client, server, fragments[1]));
}

TEST_P(DatagramTest, CompleteDatagramsDoNotEvictOneInProgress) {
  const std::vector<Bytes> fragments = BuildFragments(client, server, kClientPort, kServerPort);
  ASSERT_TRUE(Passes(client, server, fragments.front()) && Passes(client, server, fragments.back()));
  for (int count = 0; count < 200; ++count) {
    for (const Bytes& fragment : BuildFragments(client, server, kClientPort, kServerPort)) Send(client, fragment);
  }
  ASSERT_EQ(CountPassing(client, {}), 200 * fragments.size());
  EXPECT_TRUE(Passes(client, server, fragments[1]));
}

TEST_P(DatagramTest, ReplyToEveryIcmpQueryFollowsItsVerdict) {
  struct Query {
    uint8_t type;
    uint8_t code;
    uint8_t reply_code;
  };
  const std::vector<Query> queries = GetParam().is_ipv6
                                         ? std::vector<Query>{{139, 0, 1}, {139, 2, 0}, {144, 0, 0}, {160, 0, 2}}
                                         : std::vector<Query>{{15, 0, 0}, {17, 0, 0}, {37, 0, 0}, {42, 0, 2}};
  uint32_t identifier = 0;
  for (const auto& [type, code, reply_code] : queries) {
    SCOPED_TRACE(int{type});
    proto::Change rule = server.PutRule(kIngress);
    rule.mutable_put_rule()->set_protocol(GetParam().is_ipv6 ? uint32_t{IPPROTO_ICMPV6} : uint32_t{IPPROTO_ICMP});
    rule.mutable_put_rule()->set_port_range_min(type);
    rule.mutable_put_rule()->set_port_range_max(code);
    fleet.Commit(1, {rule});
    const Bytes reply = server.BuildTo(client).BuildIcmp(type + 1, reply_code, ++identifier << 16);
    EXPECT_FALSE(Passes(server, client, reply));
    EXPECT_TRUE(Passes(client, server, client.BuildTo(server).BuildIcmp(type, code, identifier << 16)));
    EXPECT_TRUE(Passes(server, client, reply));
    Revoke();
    EXPECT_FALSE(Passes(server, client, reply));
  }
}

TEST_P(DatagramTest, IcmpReplyWithoutAQueryFollowsTheRuleForItsType) {
  for (const uint8_t type : GetParam().is_ipv6 ? Bytes{140, 145, 161} : Bytes{16, 18, 38, 43}) {
    SCOPED_TRACE(int{type});
    proto::Change rule = server.PutRule(kIngress);
    rule.mutable_put_rule()->set_protocol(GetParam().is_ipv6 ? uint32_t{IPPROTO_ICMPV6} : uint32_t{IPPROTO_ICMP});
    rule.mutable_put_rule()->set_port_range_min(type);
    rule.mutable_put_rule()->set_port_range_max(1);
    fleet.Commit(1, {rule});
    const Bytes reply = client.BuildTo(server).BuildIcmp(type, 1, 7 << 16);
    const packet::Tuple tuple = packet::ParseIpPacket(reply).value().tuple;
    EXPECT_EQ(fleet.GetDatapath(0).TracePacket(fleet.now(), PortId{client.port}, tuple, {}, type << 8 | 1).drop_reason,
              std::nullopt);
    EXPECT_TRUE(Passes(client, server, reply) && Passes(client, server, reply));
    const Bytes large_reply = client.BuildTo(server).BuildIcmp(type, 1, 7 << 16, Bytes(2000));
    for (const Bytes& fragment : packet::SplitIntoFragments(large_reply, 1280, type))
      EXPECT_TRUE(Passes(client, server, fragment));
    EXPECT_FALSE(Passes(client, server, client.BuildTo(server).BuildIcmp(type, 0, 7 << 16)));
    WipeAndStart({0});
    EXPECT_TRUE(Passes(client, server, reply, 200ms));
    Revoke();
    EXPECT_FALSE(Passes(client, server, reply));
  }
}

TEST_P(DatagramTest, NewBindingOnTheSameHostKeepsFragmentsInProgress) {
  const Bytes datagram = client.BuildTo(server).BuildUdp(kClientPort, kServerPort, Bytes(3000));
  const std::vector<Bytes> fragments = packet::SplitIntoFragments(datagram, 1280, 1);
  ASSERT_TRUE(Passes(client, server, fragments[0]));
  fleet.RenewBinding(1, client.PutPort());
  EXPECT_TRUE(Passes(client, server, fragments[1]));
  Migrate(client, 2);
  Migrate(client, 0);
  EXPECT_FALSE(Passes(client, server, fragments[2], 1s));
}

TEST_P(DatagramTest, FragmentCannotRewriteTheTcpHeader) {
  const Bytes syn = client.BuildTo(server).BuildTcp({kClientPort, kServerPort, kTcpSyn}, Bytes(2000));
  const size_t header_size = GetParam().is_ipv6 ? 48 : 20;
  ASSERT_TRUE(Passes(client, server, packet::SplitIntoFragments(syn, 1280, 1)[0]));
  EXPECT_FALSE(Passes(client, server, packet::SplitIntoFragments(syn, header_size + 8, 1)[1]));
  EXPECT_EQ(CountDrops(DropReason::kFragmentOverlap), 1);
}

TEST_P(DatagramTest, PacketAboveTheMtuGetsATooBigError) {
  const size_t header_size = (GetParam().is_ipv6 ? 40 : 20) + 8;
  const packet::PacketBuilder builder = client.BuildTo(server);
  EXPECT_TRUE(Passes(client, server, builder.BuildUdp(1, 2, Bytes(packet::kOverlayMtu - header_size))));
  const Bytes oversized = builder.BuildUdp(1, 2, Bytes(packet::kOverlayMtu - header_size + 1));
  Send(client, oversized);
  fleet.Run(30ms);
  const std::vector<Delivery> deliveries = fleet.TakeDeliveries();
  ASSERT_EQ(deliveries.size(), 1);
  EXPECT_EQ(deliveries[0].frame,
            packet::BuildVmFrame(PortId{client.port}, builder.Reverse().BuildTooBig(packet::kOverlayMtu, oversized)));
}

EPOCHWALL_FLEET_SUITE(Ipv4FragmentationTest, !scenario.is_tcp && !scenario.is_ipv6);

TEST_P(Ipv4FragmentationTest, PacketWithoutDontFragmentIsSplit) {
  Bytes oversized = client.BuildTo(server).BuildUdp(1, 2, Bytes(3000, 5));
  oversized[6] = 0;
  Send(client, oversized);
  fleet.Run(30ms);
  Bytes payload;
  for (const Delivery& delivery : fleet.TakeDeliveries()) {
    EXPECT_LE(delivery.frame.size(), packet::kVmLinkHeaderSize + packet::kOverlayMtu);
    payload.insert(payload.end(), delivery.frame.begin() + 28, delivery.frame.end());
  }
  EXPECT_EQ(payload, Bytes(oversized.begin() + 20, oversized.end()));
}

}  // namespace
}  // namespace epochwall::datapath::testing

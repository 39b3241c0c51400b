// A retransmitted SYN-ACK on a tuple that has another owner, an earlier connection or a lost entry.
#include <gtest/gtest-spi.h>

#include "tests/fixtures/pipeline/test_fixture.h"

namespace epochwall::datapath::testing {
namespace {

using packet::kTcpAck;
using packet::kTcpSyn;

constexpr uint32_t kClientIsn = 200'000'000;
constexpr uint32_t kServerIsn = 300'000'000;

class SynAckRetransmissionTest : public FleetTest {
 protected:
  // The owner with the lowest `port` receives new connections.
  Vm AddOwner(uint32_t port, const Vm& vm) {
    const Vm owner{port, 2, vm.address};
    fleet.Commit(1, {owner.PutPort(), owner.PutRule(kIngress), owner.PutRule(kEgress)});
    fleet.Run(200ms);
    return owner;
  }
  bool PassesSyn(const Vm& opener, uint32_t isn = kClientIsn) {
    return Passes(opener, server, Build(opener, server, {kClientPort, kServerPort, kTcpSyn, isn}));
  }
  bool PassesSynAck(const Vm& opener, uint32_t client_isn = kClientIsn, uint32_t server_isn = kServerIsn) {
    return Passes(server, opener,
                  Build(server, opener, {kServerPort, kClientPort, kTcpSynAck, server_isn, client_isn + 1}));
  }
  void ExpectEstablished(const Vm& responder) {
    EXPECT_TRUE(Passes(client, responder,
                       Build(client, responder, {kClientPort, kServerPort, kTcpAck, kClientIsn + 1, kServerIsn + 1})));
    EXPECT_TRUE(Passes(responder, client,
                       Build(responder, client, {kServerPort, kClientPort, kTcpAck, kServerIsn + 1, kClientIsn + 1})));
  }
  void LosePushes() {
    fleet.Run(200ms);
    LoseMessages([](MessageType type, const TunnelSend&) { return type == MessageType::kPush; });
  }
  void WipeAndRestore(const Vm& vm) {
    WipeAndStart({vm.host_index});
    CutTunnels({});
    fleet.Run(3s);
  }
  void WipeServerAfterSynAck() {
    ASSERT_TRUE(PassesSyn(client) && PassesSynAck(client));
    WipeAndRestore(server);
  }
  void ExpectOnlyAllowedRetransmissionPasses() {
    EXPECT_FALSE(PassesSynAck(client, kClientIsn + 1));
    AllowReverse();
    Revoke();
    EXPECT_FALSE(PassesSynAck(client));
    Allow();
    fleet.Run(1s);
    EXPECT_TRUE(PassesSynAck(client));
    EXPECT_TRUE(PassesSynAck(client));
    ExpectEstablished(server);
  }
};
EPOCHWALL_INSTANTIATE_FLEET_SUITE(SynAckRetransmissionTest, scenario.is_tcp && !scenario.is_same_host);

TEST_P(SynAckRetransmissionTest, DoesNotDivertAnotherOwnersConnection) {
  constexpr uint32_t kStandbyIsn = kServerIsn + 1000;
  ASSERT_TRUE(PassesSyn(client));
  CutTunnels({client.host_index});
  ASSERT_FALSE(PassesSynAck(client, kClientIsn, kStandbyIsn));
  CutTunnels({});
  Vm preferred = AddOwner(5, server);
  std::swap(server, preferred);
  ASSERT_TRUE(PassesSyn(client) && PassesSynAck(client));
  std::swap(server, preferred);
  PassesSynAck(client, kClientIsn, kStandbyIsn);
  ExpectEstablished(preferred);
}

TEST_P(SynAckRetransmissionTest, AttractsItsAckAlthoughAnotherOwnerHasALaterSyn) {
  ASSERT_TRUE(PassesSyn(client));
  WipeAndRestore(client);
  ASSERT_FALSE(PassesSynAck(client));
  const Vm preferred = AddOwner(5, server);
  ASSERT_TRUE(Passes(client, preferred, Build(client, preferred, {kClientPort, kServerPort, kTcpSyn, kClientIsn})));
  ASSERT_TRUE(PassesSynAck(client));
  ExpectEstablished(server);
}

TEST_P(SynAckRetransmissionTest, IsDroppedWhileAnotherOwnerIsPinned) {
  ASSERT_TRUE(PassesSyn(client) && PassesSynAck(client));
  const Vm pinned = std::exchange(server, AddOwner(5, server));
  ASSERT_TRUE(PassesSyn(client, kClientIsn + 1));
  WipeAndRestore(client);
  for (int count = 0; count < 2; ++count) {
    EXPECT_FALSE(PassesSynAck(client, kClientIsn + 1, kReversedSequence));
    ExpectEstablished(pinned);
  }
  EXPECT_TRUE(
      Passes(client, pinned, Build(client, pinned, {kClientPort, kServerPort, packet::kTcpRst, kClientIsn + 1})));
}

TEST_P(SynAckRetransmissionTest, RepeatedSynStaysWithTheOwnerThatAnsweredIt) {
  ASSERT_TRUE(PassesSyn(client) && PassesSynAck(client));
  AddOwner(5, server);
  EXPECT_TRUE(PassesSyn(client) && PassesSynAck(client));
  ExpectEstablished(server);
}

TEST_P(SynAckRetransmissionTest, LateCopyLeavesAnEstablishedConnectionItsLongTimeout) {
  ASSERT_TRUE(PassesSyn(client));
  WipeAndRestore(client);
  ASSERT_FALSE(PassesSynAck(client));
  // The client repeats its SYN just before the second SYN-ACK arrives, and the third then creates its entry.
  ASSERT_TRUE(PassesSynAck(client) && PassesSyn(client));
  ExpectEstablished(server);
  ASSERT_TRUE(PassesSynAck(client));
  fleet.Run(150s);
  EXPECT_EQ(ListConnections(client.host_index).size(), 1);
}

TEST_P(SynAckRetransmissionTest, NeedsAReplicatedEntryWithinOneHost) {
  ASSERT_TRUE(PassesSyn(client));
  Migrate(client, server.host_index);
  fleet.Run(3s);
  LosePushes();
  EXPECT_FALSE(PassesSynAck(client));
  EXPECT_FALSE(PassesSynAck(client));
  CutTunnels({});
  fleet.Run(1s);
  EXPECT_TRUE(PassesSynAck(client));
  WipeAndRestore(server);
  ExpectEstablished(server);
}

TEST_P(SynAckRetransmissionTest, EarlierConnectionDoesNotCarryAFirstSynAck) {
  ASSERT_TRUE(PassesSyn(client, kClientIsn - 1000) && PassesSynAck(client, kClientIsn - 1000, 5000));
  DeleteConnections({client.host_index});
  fleet.Run(30s);  // Until the tombstone is gone.
  EXPECT_FALSE(PassesSynAck(client));
}

TEST_P(SynAckRetransmissionTest, DoesNotAnswerAnotherOwnersLowerSyn) {
  const Vm other = AddOwner(5, client);
  ASSERT_TRUE(PassesSyn(other, kClientIsn - 1000) && PassesSyn(client) && PassesSynAck(client));
  EXPECT_TRUE(PassesSynAck(client));
  // A server with a full accept queue ignores this segment, which advances the entry's remote number.
  ASSERT_TRUE(Passes(
      client, server,
      Build(client, server, {kClientPort, kServerPort, kTcpAck | packet::kTcpFin, kClientIsn + 1, kServerIsn + 1})));
  EXPECT_TRUE(PassesSynAck(client));
  ExpectEstablished(server);
  EXPECT_FALSE(PassesSynAck(other, kClientIsn - 1000, kReversedSequence));  // The handshake has cleared that SYN entry.
}

TEST_P(SynAckRetransmissionTest, PassesIfAWipeRestoresAnEarlierConnection) {
  AddOwner(5, client);
  ASSERT_TRUE(PassesSyn(client, 1000) && PassesSynAck(client, 1000, 5000));
  WipeServerAfterSynAck();
  ExpectOnlyAllowedRetransmissionPasses();
}

TEST_P(SynAckRetransmissionTest, PassesIfAWipeRestoresAnotherOwnersConnection) {
  constexpr uint32_t kPreviousIsn = kClientIsn - 100'000;
  const Vm previous = AddOwner(5, client);
  ASSERT_TRUE(PassesSyn(previous, kPreviousIsn) && PassesSynAck(previous, kPreviousIsn, 5000));
  WipeServerAfterSynAck();
  ExpectOnlyAllowedRetransmissionPasses();
}

TEST_P(SynAckRetransmissionTest, ReachesOneOfManyOwnersAfterAWipe) {
  for (uint32_t port = 100; port < 140; ++port) AddOwner(port, client);
  client = Vm{120, 2, client.address};
  WipeServerAfterSynAck();
  ExpectOnlyAllowedRetransmissionPasses();
}

TEST_P(SynAckRetransmissionTest, PassesAfterAWipeIfARetransmittedSynCrossedTheFirst) {
  LosePushes();
  ASSERT_TRUE(PassesSyn(client) && PassesSynAck(client) && PassesSyn(client));
  WipeAndRestore(server);
  EXPECT_FALSE(PassesSynAck(client, kClientIsn, kReversedSequence));
  ExpectOnlyAllowedRetransmissionPasses();
}

TEST_P(SynAckRetransmissionTest, PassesAfterAWipeInASimultaneousOpen) {
  AllowReverse();
  LosePushes();
  ASSERT_TRUE(PassesSyn(client));
  ASSERT_TRUE(Passes(server, client, Build(server, client, {kServerPort, kClientPort, kTcpSyn, kServerIsn})));
  Send(client, Build(client, server, {kClientPort, kServerPort, kTcpSynAck, kClientIsn, kServerIsn + 1}));
  Send(server, Build(server, client, {kServerPort, kClientPort, kTcpSynAck, kServerIsn, kClientIsn + 1}));
  fleet.Run(30ms);
  ASSERT_EQ(fleet.TakeDeliveries().size(), 2);
  WipeAndRestore(server);
  EXPECT_FALSE(PassesSynAck(client, kClientIsn, kReversedSequence));
  EXPECT_TRUE(PassesSynAck(client));
  ExpectEstablished(server);
  fleet.Commit(1, {client.DeleteRule(kIngress)});
  EXPECT_FALSE(PassesSynAck(client));
}

// Expected to fail: journal/bugs/earlier-syn-ack-within-fast-open-range.md.
TEST_P(SynAckRetransmissionTest, KnownIssueSynAckWithAHigherNumberAnswersNoSynAfterAWipe) {
  const auto passes_stray_syn_ack = [&](uint16_t port) {
    EXPECT_TRUE(Passes(client, server, Build(client, server, {port, kServerPort, kTcpSyn, kClientIsn, 0})));
    return Passes(server, client,
                  Build(server, client, {kServerPort, port, kTcpSynAck, kServerIsn, kClientIsn + 5000}));
  };
  fleet.Run(5min);
  ASSERT_FALSE(passes_stray_syn_ack(1));
  WipeAndStart({client.host_index, server.host_index});
  fleet.Run(1s);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(passes_stray_syn_ack(2)), "passes_stray_syn_ack");
}

}  // namespace
}  // namespace epochwall::datapath::testing

// Verdicts, stamps and leases.
#include "tests/fixtures/pipeline/test_fixture.h"

namespace epochwall::datapath::testing {
namespace {

using packet::kTcpSyn;

EPOCHWALL_FLEET_SUITE(VerdictTest, true);

TEST_P(VerdictTest, AllowsOneOrientationOnly) {
  EXPECT_FALSE(PassesToClient(kTcpSyn));
  EXPECT_EQ(CountDrops(DropReason::kPolicyDenied, TenantId{1}), 1);
  EXPECT_EQ(CountEntries(), 0);
  EXPECT_TRUE(Connect());
  EXPECT_EQ(CountEntries(), 2);
}

TEST_P(VerdictTest, RevocationStopsBothDirectionsWhileOnlyTheServerSends) {
  ASSERT_TRUE(Connect());
  Revoke();
  EXPECT_FALSE(PassesToClient());
  EXPECT_FALSE(PassesToServer());
  EXPECT_EQ(CountDrops(DropReason::kConnectionBlocked), 2);
}

TEST_P(VerdictTest, BlockedConnectionResumesWhenAllowedAgain) {
  ASSERT_TRUE(Connect());
  Revoke();
  ASSERT_FALSE(PassesToServer());
  ASSERT_FALSE(PassesToClient());
  Allow();
  EXPECT_TRUE(PassesToClient());
  EXPECT_TRUE(PassesToServer());
}

TEST_P(VerdictTest, DetachingAndAttachingAGroupRevalidatesTheCachedDenial) {
  ASSERT_TRUE(Connect());
  proto::Change detached = server.PutPort();
  detached.mutable_put_port()->clear_security_groups();
  fleet.Commit(1, {detached});
  ASSERT_FALSE(PassesToServer());
  fleet.Commit(1, {server.PutPort()});
  EXPECT_TRUE(PassesToServer());
}

TEST_P(VerdictTest, ReplacingTheAdmittingRuleLosesNothing) {
  ASSERT_TRUE(Connect());
  proto::Change replacement = server.PutRule(kIngress);
  replacement.mutable_put_rule()->set_number(777);
  fleet.Commit(1, {server.DeleteRule(kIngress), replacement});
  EXPECT_TRUE(PassesToClient());
  EXPECT_TRUE(PassesToServer());
  const ConnectionView view = ListConnections(client.host_index).at(0);
  EXPECT_EQ(view.admission.ingress_rule, RuleId{server.GetRuleNumber(kIngress)});
  EXPECT_EQ(view.verdict.ingress_rule, RuleId{777});
}

TEST_P(VerdictTest, ReplyOfARevokedConnectionCannotPoseAsANewOne) {
  ASSERT_TRUE(Connect());
  AllowReverse();
  Revoke();
  for (int count = 0; count < 17; ++count) {
    EXPECT_FALSE(PassesToClient());
    fleet.Run(10s);
  }
}

TEST_P(VerdictTest, BlockedEntryLastsWhileItsOwnVmSends) {
  ASSERT_TRUE(Connect());
  AllowReverse();
  Revoke();
  ASSERT_FALSE(PassesToServer());
  const Duration timeout = GetParam().is_tcp ? Duration(3h) : 180s;
  for (int count = 0; count < 3; ++count) {
    ASSERT_FALSE(PassesToClient());
    fleet.Run(timeout / 2);
  }
  EXPECT_EQ(CountEntries(), GetParam().is_tcp ? 1 : 2);  // A datagram extends both ends' entries.
  fleet.Run(timeout / 2 + 20s);
  EXPECT_EQ(CountEntries(), 0);
}

TEST_P(VerdictTest, ConnectionStaysWithTheOwnerOfASharedAddressThatOpenedIt) {
  client = {15, 2, client.address};
  fleet.Commit(1, {client.PutPort(), client.PutRule(kEgress)});
  EXPECT_TRUE(Connect() && PassesToClient());
}

class TcpVerdictTest : public VerdictTest {};
EPOCHWALL_INSTANTIATE_FLEET_SUITE(TcpVerdictTest, scenario.is_tcp);

TEST_P(TcpVerdictTest, IdleConnectionOutlivesTheBlockedTimeoutOnceAllowedAgain) {
  ASSERT_TRUE(Connect());
  Revoke();
  ASSERT_FALSE(PassesToClient() || PassesToServer());
  Allow();
  fleet.Run(3h + 1min);
  EXPECT_TRUE(PassesToClient());
}

TEST_P(TcpVerdictTest, ShortDenialsDoNotAddUpForAnIdleConnection) {
  ASSERT_TRUE(Connect());
  for (int count = 0; count < 3; ++count) {
    Revoke();
    ASSERT_FALSE(PassesToClient() || PassesToServer());
    fleet.Run(10s);
    Allow();
    fleet.Run(170s);
  }
  EXPECT_TRUE(PassesToClient());
}

TEST_P(VerdictTest, TenantsWithTheSameAddressesAreIndependent) {
  const Vm other_client{21, client.host_index, client.address, 5, 6};
  const Vm other_server{22, server.host_index, server.address, 5, 6};
  fleet.Commit(5, {other_client.PutPort(), other_server.PutPort(), other_client.PutRule(kEgress),
                   other_server.PutRule(kIngress)});
  ASSERT_TRUE(Connect());
  const Bytes reply = Build(other_server, other_client, {kServerPort, kClientPort, kTcpSynAck, 0, 1});
  EXPECT_FALSE(Passes(other_server, other_client, reply));
  ASSERT_TRUE(
      Passes(other_client, other_server, Build(other_client, other_server, {kClientPort, kServerPort, kTcpSyn})));
  Revoke();
  EXPECT_FALSE(PassesToClient());
  EXPECT_TRUE(Passes(other_server, other_client, reply));
  EXPECT_EQ(ListConnections(client.host_index, TenantId{5}).at(0).network, NetworkId{6});
}

TEST_P(VerdictTest, ReusedAddressInheritsNothing) {
  ASSERT_TRUE(Connect());
  proto::Change deletion;
  deletion.set_delete_port(client.port);
  client.port = 13;
  fleet.Commit(1, {deletion, client.PutPort(), client.PutRule(kEgress)});
  EXPECT_FALSE(PassesToClient());
  EXPECT_TRUE(Connect());
  fleet.Run(10s);
  EXPECT_EQ(CountEntries(), 2);
}

TEST_P(VerdictTest, AddressThatMovesToAnotherPortServesNewConnections) {
  ASSERT_TRUE(Connect());
  Vm previous = server;
  previous.address = MakeAddress(9);
  server.port = 14;
  sequence = 1000;
  fleet.Commit(1, {previous.PutPort(), server.PutPort(), server.PutRule(kIngress)});
  EXPECT_TRUE(Connect());
}

TEST_P(VerdictTest, StallsWithoutAnyLeaseAndResumesWithNothingExpired) {
  ASSERT_TRUE(Connect());
  for (size_t index = 0; index < kHostCount; ++index) fleet.SetRelay(index, false);
  fleet.Run(lease::kEnforcementDeadline);
  EXPECT_FALSE(PassesToServer());
  fleet.Run(600s);
  EXPECT_EQ(CountDrops(DropReason::kLeaseExpired), 1);
  for (size_t index = 0; index < kHostCount; ++index) fleet.SetRelay(index, true);
  EXPECT_TRUE(PassesToClient());
}

TEST_P(VerdictTest, StopsWhenBothEndsAreCutOffAndAnEditCommits) {
  ASSERT_TRUE(Connect());
  fleet.SetRelay(client.host_index, false);
  fleet.SetRelay(server.host_index, false);
  Revoke();
  fleet.Run(lease::kEnforcementDeadline);
  EXPECT_FALSE(PassesToServer());
  EXPECT_FALSE(PassesToClient());
}

TEST_P(VerdictTest, DeliveryCarriesTheExpiryOfItsLease) {
  fleet.Run(10ms);
  Send(client, Build(client, server, {kClientPort, kServerPort, kTcpSyn}));
  fleet.Run(5ms);
  const Instant deadline = fleet.TakeDeliveries().at(0).deadline;
  EXPECT_GT(deadline, fleet.now());
  EXPECT_LE(deadline, fleet.now() + lease::kLeaseDuration);
}

EPOCHWALL_FLEET_SUITE(StampTest, !scenario.is_same_host);

TEST_P(StampTest, CutOffReceiverDeliversUnderTheLeaseOfANewerStamp) {
  ASSERT_TRUE(Connect());
  fleet.SetRelay(server.host_index, false);
  const Instant own_expiry = fleet.now() + lease::kLeaseDuration;
  const Vm other_vm{21, client.host_index, client.address, 5, 6};
  fleet.Commit(5, {other_vm.PutPort()});
  fleet.Run(lease::kLeaseDuration - 2 * lease::kRenewalInterval);
  Send(client, Build(client, server, {kClientPort, kServerPort, packet::kTcpAck}));
  fleet.Run(5ms);
  EXPECT_GT(fleet.TakeDeliveries().at(0).deadline, own_expiry + lease::kRenewalInterval);
}

TEST_P(StampTest, CutOffEndKeepsItsConnectionsAndRefusesNewOnes) {
  ASSERT_TRUE(Connect());
  for (const Vm* vm : {&client, &server}) {
    fleet.SetRelay(vm->host_index, false);
    for (uint64_t group = 500; group < 510; ++group) {
      fleet.Commit(1, {policy::testing::PutRule(group, group, kIngress)});
      fleet.Run(400ms);
      EXPECT_TRUE(PassesToServer());
      EXPECT_TRUE(PassesToClient());
    }
    EXPECT_FALSE(Connect(kClientPort + 1));
    EXPECT_EQ(fleet.GetDatapath(vm->host_index).GetDropCounts()[static_cast<size_t>(DropReason::kAdmissionClosed)], 1);
    fleet.SetRelay(vm->host_index, true);
  }
}

EPOCHWALL_FLEET_SUITE(ReusedEntryTest, scenario.is_tcp && !scenario.is_same_host);

// The SYN passes in time, and the SYN-ACK finds the entry of the tuple's earlier connection.
TEST_P(ReusedEntryTest, CutOffEndCompletesNoHandshake) {
  uint16_t client_port = kClientPort;
  for (const Vm* vm : {&client, &server}) {
    sequence = 0;
    ASSERT_TRUE(Connect(++client_port));
    sequence = 5'000'000;
    ASSERT_TRUE(PassesToServer(packet::kTcpSyn, client_port));
    fleet.SetRelay(vm->host_index, false);
    fleet.Run(2100ms);
    EXPECT_FALSE(PassesToClient(kTcpSynAck, client_port));
    EXPECT_EQ(fleet.GetDatapath(vm->host_index).GetDropCounts()[static_cast<size_t>(DropReason::kAdmissionClosed)], 1);
    fleet.SetRelay(vm->host_index, true);
    fleet.Run(1s);
    EXPECT_TRUE(Connect(client_port));
  }
}

TEST_P(ReusedEntryTest, CutOffEndPassesARetransmittedSynAck) {
  ASSERT_TRUE(PassesToServer(packet::kTcpSyn) && PassesToClient(kTcpSynAck) && PassesToServer(packet::kTcpSyn));
  fleet.SetRelay(server.host_index, false);
  fleet.Run(2100ms);
  EXPECT_TRUE(PassesToClient(kTcpSynAck));
}

TEST_P(StampTest, RevocationReachesAConnectionWithOneEndCutOff) {
  ASSERT_TRUE(Connect());
  fleet.SetRelay(server.host_index, false);
  Revoke();
  EXPECT_FALSE(PassesToServer());
  EXPECT_FALSE(PassesToClient());
}

TEST_P(StampTest, LaggingReceiverAdoptsAStampAboutAPortThatItDoesNotKnow) {
  fleet.SetRelay(server.host_index, false);
  client = {15, client.host_index, MakeAddress(7)};
  fleet.Commit(1, {client.PutPort(), client.PutRule(kEgress)});
  EXPECT_TRUE(Connect());
}

TEST_P(StampTest, AllowFromASkippedEpochEndsThoughItsUndoArrivesInTheSameUpdate) {
  for (const bool is_adopted : {true, false}) {
    Revoke();
    const Epoch denied_epoch = fleet.GetHost(0).store.applied_epoch();
    fleet.SetRelay(server.host_index, !is_adopted);
    Allow();
    ASSERT_TRUE(Connect());
    fleet.SetRelay(server.host_index, false);
    if (!is_adopted) {
      fleet.RollBackPolicy(server.host_index, denied_epoch);
      fleet.Start(server.host_index);
    }
    Revoke();
    fleet.SetRelay(client.host_index, false);
    fleet.Commit(5, {});
    fleet.SetRelay(server.host_index, true);
    EXPECT_FALSE(PassesToClient()) << is_adopted;
    fleet.SetRelay(client.host_index, true);
  }
}

TEST_P(StampTest, HalvesOfTwoEpochsAdmitNothing) {
  Revoke();
  fleet.SetRelay(client.host_index, false);
  fleet.Commit(1, {client.DeleteRule(kEgress), server.PutRule(kIngress)});
  EXPECT_FALSE(PassesToServer(kTcpSyn));
}

TEST_P(StampTest, PacketDelayedPastARevocationIsNotDelivered) {
  ASSERT_TRUE(Connect());
  fleet.latency = lease::kEnforcementDeadline;
  Send(client, Build(client, server, {kClientPort, kServerPort}));
  fleet.latency = 1ms;
  fleet.SetRelay(server.host_index, false);
  Revoke();
  fleet.Run(3s);
  EXPECT_TRUE(fleet.TakeDeliveries().empty());
  EXPECT_EQ(CountDrops(DropReason::kLeaseExpired), 1);
}

TEST_P(StampTest, TunnelKeyRotatesWithoutLoss) {
  ASSERT_TRUE(Connect());
  const packet::TunnelKey old_key = fleet.config.keys[0];
  const packet::TunnelKey new_key{2, {43}};
  for (const std::vector<packet::TunnelKey>& keys : {std::vector{old_key, new_key}, {new_key, old_key}, {new_key}}) {
    for (size_t index = 0; index < kHostCount; ++index) {
      fleet.GetDatapath(index).SetKeys(keys);
      EXPECT_TRUE(PassesToServer() && PassesToClient());
    }
  }
  EXPECT_EQ(CountDrops(DropReason::kAuthenticationFailed), 0);
}

TEST_P(TcpVerdictTest, SynThatPrecedesARestoreDoesNotStallTheRestoredConnection) {
  ASSERT_TRUE(Connect());
  fleet.Run(1s);
  CutTunnels({client.host_index});
  WipeAndStart({client.host_index});
  fleet.Run(5ms);
  fleet.SetRelay(client.host_index, false);
  Restart(client.host_index);
  EXPECT_FALSE(PassesToServer(packet::kTcpSyn));
  fleet.filter = nullptr;
  fleet.Run(800ms);
  EXPECT_TRUE(PassesToServer());
}

TEST_P(TcpVerdictTest, SynOnAKnownTupleAwaitsTheFirstRelayLeaseWithoutStallingTheConnection) {
  ASSERT_TRUE(Connect());
  fleet.SetRelay(client.host_index, false);
  Restart(client.host_index);
  fleet.Run(400ms);
  EXPECT_FALSE(PassesToServer(packet::kTcpSyn));
  EXPECT_TRUE(PassesToServer());
  EXPECT_FALSE(PassesToServer(kTcpSynAck));  // A stray one, which queues behind the SYN.
  EXPECT_TRUE(PassesToServer());
  fleet.Run(600ms);
  fleet.SetRelay(client.host_index, true);
  fleet.Run(30ms);
  EXPECT_EQ(fleet.TakeDeliveries().size(), 1);
}

class QueuedPacketTest : public FleetTest {
 protected:
  // The server's switch is cut off and restarts, so the packet's stamp is older than all of its leases.
  void ExpectQueuedPacketToPass() {
    fleet.Run(1s);
    fleet.SetRelay(server.host_index, false);
    Bytes queued;
    fleet.filter = [&](const TunnelSend& send) {
      if ((send.bytes[packet::kGeneveFlagsOffset] & packet::kGeneveControl) == 0) queued = send.bytes;
      return false;
    };
    ASSERT_FALSE(PassesToServer());
    fleet.filter = nullptr;
    fleet.Kill(server.host_index);
    fleet.Commit(0, {});
    fleet.Run(600ms);
    fleet.Start(server.host_index);
    fleet.SendTunnel(server.host_index, queued);
    fleet.Run(100ms);
    EXPECT_EQ(fleet.TakeDeliveries().size(), 1);
  }
};
EPOCHWALL_INSTANTIATE_FLEET_SUITE(QueuedPacketTest, !scenario.is_same_host);

TEST_P(QueuedPacketTest, PassesOnANewerVerdictOfItsSender) {
  ASSERT_TRUE(Connect());
  ExpectQueuedPacketToPass();
}

TEST_P(QueuedPacketTest, PassesInAnOrientationThatNoLocalEntryHas) {
  ASSERT_TRUE(Connect());
  DeleteConnections({server.host_index});
  ExpectQueuedPacketToPass();
}

}  // namespace
}  // namespace epochwall::datapath::testing

// Fragments and errors that get the verdict of a packet whose header they lack.
#include "tests/fixtures/pipeline/test_fixture.h"

namespace epochwall::datapath::testing {
namespace {

using packet::kTcpAck;
using packet::kTcpRst;
using packet::kTcpSyn;

class FragmentTest : public FleetTest {
 protected:
  // Of the three fragments of `ip_packet`, which has 3,000 bytes of data.
  size_t CountDeliveredFragments(const Vm& source, const Vm& destination, const Bytes& ip_packet) {
    return std::ranges::count_if(packet::SplitIntoFragments(ip_packet, 1280, ++fragment_id),
                                 [&](const Bytes& fragment) { return Passes(source, destination, fragment); });
  }

  const Bytes payload = Bytes(3000);
  uint32_t fragment_id = 0;
};

class SynFragmentTest : public FragmentTest {
 protected:
  Bytes BuildSyn() const { return client.BuildTo(server).BuildTcp({kClientPort, kServerPort, kTcpSyn, 100}, payload); }
  Bytes BuildAnswer(uint8_t flags, uint32_t acknowledgement) const {
    return server.BuildTo(client).BuildTcp({kServerPort, kClientPort, flags, 0, acknowledgement});
  }
};
EPOCHWALL_INSTANTIATE_FLEET_SUITE(SynFragmentTest, scenario.is_tcp);

TEST_P(SynFragmentTest, AllowedSynPassesAndItsDataMayBeAcknowledged) {
  for (const uint8_t flags : {uint8_t{kTcpRst | kTcpAck}, kTcpSynAck}) {
    EXPECT_EQ(CountDeliveredFragments(client, server, BuildSyn()), 3);
    EXPECT_TRUE(Passes(server, client, BuildAnswer(flags, 101 + payload.size())));
  }
}

TEST_P(SynFragmentTest, SynHasItsOwnVerdictOnATupleInTheOppositeOrientation) {
  AllowReverse();
  ASSERT_TRUE(ConnectInReverse());
  Revoke();
  EXPECT_EQ(CountDeliveredFragments(client, server, BuildSyn()), 0);
  fleet.Commit(1, {client.DeleteRule(kIngress), server.PutRule(kIngress)});
  EXPECT_EQ(CountDeliveredFragments(client, server, BuildSyn()), 3);
}

TEST_P(SynFragmentTest, SynEntryAdmitsNoFragmentOfAnotherSegment) {
  ASSERT_TRUE(PassesToServer(kTcpSyn));
  const Bytes segment = client.BuildTo(server).BuildTcp({kClientPort, kServerPort, kTcpAck, 1, 1}, payload);
  EXPECT_EQ(CountDeliveredFragments(client, server, segment), 0);
}

TEST_P(SynFragmentTest, FragmentsWaitForARestore) {
  for (const Vm& vm : {client, server}) {
    WipeAndStart({vm.host_index});
    for (const Bytes& fragment : packet::SplitIntoFragments(BuildSyn(), 1280, ++fragment_id)) Send(client, fragment);
    fleet.Run(1s);
    EXPECT_EQ(fleet.TakeDeliveries().size(), 3);
  }
}

class DatagramFragmentTest : public FragmentTest {
 protected:
  uint8_t GetQueryType() const { return GetParam().is_ipv6 ? 139 : 42; }
  Bytes BuildQuery() const { return client.BuildTo(server).BuildIcmp(GetQueryType(), GetParam().is_ipv6, 7 << 16); }
  Bytes BuildReply(uint32_t identifier, const Bytes& data = {}) const {
    return server.BuildTo(client).BuildIcmp(GetQueryType() + 1, 0, identifier << 16, data);
  }
  Bytes BuildError(uint32_t identifier) const {
    return client.BuildTo(server).BuildIcmp(GetParam().is_ipv6 ? 1 : 3, 0, 0, BuildReply(identifier));
  }
  // Deletes one end of the query's flow.
  void DeleteQueryEntry(const Vm& vm) {
    fleet.GetDatapath(vm.host_index)
        .DeleteConnections(fleet.GetTime(), {}, {}, UINT32_MAX, [&](const ConnectionView& view) {
          return view.is_initiator_local == (vm.port == client.port) && view.responder_port == PortId{server.port};
        });
  }
};
EPOCHWALL_INSTANTIATE_FLEET_SUITE(DatagramFragmentTest, !scenario.is_tcp);

TEST_P(DatagramFragmentTest, ReplyToADeniedQueryStaysBlockedWithoutTheRespondersEntry) {
  AllowReverse();
  ASSERT_TRUE(Passes(client, server, BuildQuery(), 200ms));
  DeleteQueryEntry(server);
  Revoke();
  for (int round = 0; round < 2; ++round) {  // In the second, the unsolicited flow is established.
    EXPECT_EQ(CountDeliveredFragments(server, client, BuildReply(7, payload)), 0);
    EXPECT_EQ(CountDeliveredFragments(server, client, BuildReply(8, payload)), 3);
  }
}

TEST_P(DatagramFragmentTest, EarlyFragmentsDoNotJoinAWholeDatagramWithTheirId) {
  const auto count_deliveries = [&](uint16_t client_port, std::initializer_list<size_t> order) {
    const std::vector<Bytes> fragments =
        packet::SplitIntoFragments(server.BuildTo(client).BuildUdp(kServerPort, client_port, payload), 1280, 7);
    for (const size_t index : order) Send(server, fragments[index]);
    fleet.Run(30ms);
    return fleet.TakeDeliveries().size();
  };
  ASSERT_TRUE(Connect());  // Only the flow with kClientPort is allowed.
  EXPECT_EQ(count_deliveries(kClientPort, {0, 2, 2, 1}), 4) << "a duplicate does not complete a datagram";
  EXPECT_EQ(count_deliveries(1, {2, 1, 0}), 0);
  EXPECT_EQ(count_deliveries(kClientPort, {2, 1, 0}), 3);
}

EPOCHWALL_FLEET_SUITE(Ipv6FragmentTest, !scenario.is_tcp && scenario.is_ipv6);

TEST_P(Ipv6FragmentTest, NoFragmentOverlapsThePortsOfAnEarlierFirstFragment) {
  const packet::PacketBuilder builder = client.BuildTo(server);
  const auto build_first_fragment = [&](uint8_t option_word_count) {
    Bytes data(8 * option_word_count);
    data[0] = IPPROTO_UDP;
    data[1] = option_word_count - 1;
    const Bytes datagram = builder.BuildUdp(kClientPort, kServerPort, Bytes(2000));
    data.insert(data.end(), datagram.begin() + packet::kIpv6HeaderSize, datagram.end());
    return packet::SplitIntoFragments(builder.BuildIp(IPPROTO_DSTOPTS, data), 1280, 7)[0];
  };
  EXPECT_TRUE(Passes(client, server, build_first_fragment(15)));
  EXPECT_FALSE(Passes(client, server, build_first_fragment(16)));
  // Without the options, the headers end at offset 8.
  const std::vector<Bytes> fragments =
      packet::SplitIntoFragments(builder.BuildUdp(kClientPort, kServerPort, Bytes(2000)), 56, 7);
  fleet.Run(30s);
  ASSERT_TRUE(Passes(client, server, fragments[0]));
  EXPECT_FALSE(Passes(client, server, fragments[15]));
  EXPECT_TRUE(Passes(client, server, fragments[16]));
  fleet.Run(31s);
  ASSERT_TRUE(Passes(client, server, fragments[0]));
  EXPECT_TRUE(Passes(client, server, fragments[1]));
}

TEST_P(DatagramFragmentTest, FragmentFollowsTheLatestFirstOneWithItsIdAfterAKill) {
  const auto build_fragments = [&](uint16_t client_port, uint32_t id) {
    return packet::SplitIntoFragments(server.BuildTo(client).BuildUdp(kServerPort, client_port, payload), 1280, id);
  };
  ASSERT_TRUE(Connect());
  // From the 128th on, each replaces the oldest. Only the flow with kClientPort is allowed.
  for (uint32_t id = 100; id < 227; ++id) Send(server, build_fragments(1, id)[0]);
  Send(server, build_fragments(1, 7)[0]);
  ASSERT_TRUE(Passes(server, client, build_fragments(kClientPort, 7)[0]));
  ASSERT_TRUE(Passes(server, client, build_fragments(kClientPort, 8)[0]));
  Send(server, build_fragments(1, 8)[0]);
  Restart(server.host_index);
  EXPECT_TRUE(Passes(server, client, build_fragments(kClientPort, 7)[1]));
  EXPECT_FALSE(Passes(server, client, build_fragments(1, 8)[1]));

  fleet.Kill(server.host_index);
  fleet.Run(2s);
  fleet.Start(server.host_index);
  EXPECT_FALSE(Passes(server, client, build_fragments(kClientPort, 7)[2]));
}

TEST_P(DatagramFragmentTest, ErrorFollowsItsQueryWithoutTheRequestersEntry) {
  AllowReverse();
  ASSERT_TRUE(Passes(client, server, BuildQuery(), 200ms));
  DeleteQueryEntry(client);
  EXPECT_TRUE(Passes(client, server, BuildError(7)));
  EXPECT_FALSE(Passes(client, server, BuildError(8)));
  Revoke();
  EXPECT_FALSE(Passes(client, server, BuildError(7)));
  ASSERT_TRUE(Passes(server, client, BuildReply(8), 200ms));
  EXPECT_TRUE(Passes(client, server, BuildError(8)));
  EXPECT_FALSE(Passes(client, server, BuildError(7)));
}

TEST_P(DatagramFragmentTest, PacketsFromARemovedAddressExtendTheBlockedFlow) {
  const Bytes reply = server.BuildTo(client).BuildUdp(kServerPort, kClientPort, payload);
  const Vm renumbered{server.port, server.host_index, MakeAddress(9)};
  for (const bool is_fragmented : {true, false}) {
    ASSERT_TRUE(Connect());
    fleet.Commit(1, {renumbered.PutPort()});
    for (int round = 0; round < 5; ++round) {
      EXPECT_FALSE(is_fragmented ? CountDeliveredFragments(server, client, reply) > 0 : Passes(server, client, reply));
      fleet.Run(50s);
    }
    fleet.Commit(1, {server.PutPort()});
    if (is_fragmented) {
      EXPECT_EQ(CountEntries(), 2);
    }
    EXPECT_TRUE(PassesToClient());
  }
}

}  // namespace
}  // namespace epochwall::datapath::testing

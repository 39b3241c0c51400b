// Replies whose type the rules allow, and the errors that quote them.
#include "tests/fixtures/pipeline/test_fixture.h"

namespace epochwall::datapath::testing {
namespace {

class IcmpQueryTest : public FleetTest {
 protected:
  struct Query {
    uint8_t type;
    uint8_t code;
  };

  static std::vector<Query> ListQueries() {
    return GetParam().is_ipv6 ? std::vector<Query>{{139, 0}, {139, 1}, {139, 2}, {144, 0}, {160, 0}}
                              : std::vector<Query>{{15, 0}, {42, 0}};
  }
  Bytes BuildQuery(Query query) const {
    return client.BuildTo(server).BuildIcmp(query.type, query.code, identifier << 16);
  }
  Bytes BuildReply(Query query, const Bytes& payload = {}) const {
    return server.BuildTo(client).BuildIcmp(query.type + 1, 0, identifier << 16, payload);
  }
  Bytes BuildError(const Bytes& reply) const {
    return client.BuildTo(server).BuildIcmp(GetParam().is_ipv6 ? 1 : 3, 0, 0, reply);
  }
  std::optional<DropReason> TraceReply(Query query) {
    const packet::Tuple tuple = packet::ParseIpPacket(BuildReply(query)).value().tuple;
    const auto trace = [&](const Vm& vm, const std::optional<TracedHeader>& header) {
      return fleet.GetDatapath(vm.host_index)
          .TracePacket(fleet.now(), PortId{server.port}, tuple, header, (query.type + 1) << 8);
    };
    const TraceResult sent = trace(server, std::nullopt);
    return sent.drop_reason || sent.is_destination_local ? sent.drop_reason : trace(client, sent.header).drop_reason;
  }
  // With a new identifier.
  void OpenFlow(Query query) {
    ++identifier;
    Allow();
    ASSERT_TRUE(Passes(client, server, BuildQuery(query), 200ms));
    ASSERT_TRUE(Passes(server, client, BuildReply(query), 200ms));
  }

  uint32_t identifier = 0;
};

EPOCHWALL_INSTANTIATE_FLEET_SUITE(IcmpQueryTest, !scenario.is_tcp);

TEST_P(IcmpQueryTest, RepliesToADeniedQueryStayBlocked) {
  AllowReverse();
  for (const Query query : ListQueries()) {
    OpenFlow(query);
    Revoke();
    for (int count = 0; count < 3; ++count) {
      EXPECT_EQ(TraceReply(query), DropReason::kConnectionBlocked);
      EXPECT_FALSE(Passes(server, client, BuildReply(query)));
      EXPECT_FALSE(Passes(client, server, BuildError(BuildReply(query))));
    }
  }
}

TEST_P(IcmpQueryTest, RepliesToADeniedQueryStayBlockedDuringARestore) {
  AllowReverse();
  for (const Query query : ListQueries()) {
    OpenFlow(query);
    Revoke();
    WipeAndStart({client.host_index, server.host_index});
    for (const Bytes& fragment : packet::SplitIntoFragments(BuildReply(query, Bytes(2000)), 1280, identifier))
      Send(server, fragment);
    EXPECT_FALSE(Passes(server, client, BuildReply(query), 3s));
  }
}

TEST_P(IcmpQueryTest, RepliesToADeniedQueryStayBlockedWhileOnlyItsSenderHasTheEntry) {
  AllowReverse();
  for (const Query query : ListQueries()) {
    ++identifier;
    ASSERT_TRUE(Passes(server, client, BuildReply(query)));  // The reply's own flow is established.
    OpenFlow(query);
    fleet.GetDatapath(server.host_index)
        .DeleteConnections(fleet.GetTime(), {}, {}, UINT32_MAX, [&](const ConnectionView& view) {
          return !view.is_initiator_local && view.responder_port == PortId{server.port};
        });
    Revoke();
    EXPECT_EQ(TraceReply(query), DropReason::kConnectionBlocked);
    EXPECT_FALSE(Passes(server, client, BuildReply(query)));
  }
}

TEST_P(IcmpQueryTest, RepliesToAnAllowedQueryWaitForTheRestoreInOrder) {
  for (const Query query : ListQueries()) {
    OpenFlow(query);
    WipeAndStart({server.host_index});
    std::vector<Bytes> expected_frames;
    for (uint8_t index = 0; index < 40; ++index) {
      const Bytes reply = BuildReply(query, Bytes(1, index));
      Send(server, reply);
      expected_frames.push_back(packet::BuildVmFrame(PortId{client.port}, reply));
      fleet.Run(500us);
    }
    fleet.Run(1s);
    std::vector<Bytes> frames;
    for (const Delivery& delivery : fleet.TakeDeliveries()) frames.push_back(delivery.frame);
    EXPECT_EQ(frames, expected_frames);
    EXPECT_EQ(TraceReply(query), std::nullopt);
  }
}

TEST_P(IcmpQueryTest, ErrorAboutAReplyFollowsItsQuery) {
  for (const Query query : ListQueries()) {
    OpenFlow(query);
    EXPECT_TRUE(Passes(client, server, BuildError(BuildReply(query))));
  }
}

TEST_P(IcmpQueryTest, ErrorAboutAnUnsolicitedReplyFollowsThatReply) {
  for (const Query query : ListQueries()) {
    const Bytes error = BuildError(BuildReply(query));
    AllowReverse();
    EXPECT_FALSE(Passes(client, server, error));
    ASSERT_TRUE(Passes(server, client, BuildReply(query), 200ms));
    EXPECT_TRUE(Passes(client, server, error));
    WipeAndStart({client.host_index});
    EXPECT_TRUE(Passes(client, server, error, 1s));
    fleet.Commit(1, {client.DeleteRule(kIngress)});
    EXPECT_FALSE(Passes(client, server, error));
    DeleteConnections({client.host_index, server.host_index});
  }
}

}  // namespace
}  // namespace epochwall::datapath::testing

// Fragments and errors that get the verdict of a packet whose header they lack.
#include "tests/fixtures/pipeline/test_fixture.h"

namespace epochwall::datapath::testing {
namespace {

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

}  // namespace
}  // namespace epochwall::datapath::testing

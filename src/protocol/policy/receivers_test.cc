#include "protocol/policy/receivers.h"

#include <gtest/gtest.h>

#include "tests/fixtures/policy/router_changes.h"

namespace epochwall::policy::testing {
namespace {

constexpr uint64_t kTenant = 1;
constexpr uint64_t kNetworkA = 2;
constexpr uint64_t kNetworkB = 3;
constexpr uint64_t kNetworkC = 4;
constexpr uint64_t kHost = 7;
constexpr uint64_t kClient = 11;
constexpr uint64_t kServer = 12;
constexpr uint64_t kAppliance = 13;
constexpr uint64_t kStandby = 14;
constexpr uint64_t kRouter = 20;

class ReceiversTest : public ::testing::Test {
 protected:
  ReceiversTest() {
    Apply({PutPort(kClient, kNetworkA, kHost, {"10.0.0.2"}, {}), PutPort(kServer, kNetworkB, kHost, {"10.1.0.2"}, {})});
    SetRoutes({});
  }

  void Apply(const std::vector<proto::Change>& changes) {
    store_.Apply(store_.applied_epoch() + 1, MakeDeltas(kTenant, changes));
  }
  void SetRoutes(const std::vector<RouteFields>& routes) {
    Apply({PutRouter(kRouter, {{kNetworkA, "10.0.0.1/24"}, {kNetworkB, "10.1.0.1/24"}}, routes)});
  }
  const Port& GetPort(uint64_t number) const { return *store_.FindPort(PortId{number}); }
  // Valid until the next call.
  ReceiverQuery MakeQuery(std::string_view destination) {
    destination_ = ParseAddress(destination);
    return {*GetPort(kClient).tenant, GetPort(kClient), source_address_, destination_};
  }
  uint64_t FindReceiverNumber(std::string_view destination) {
    const Port* const port = FindReceiver(MakeQuery(destination));
    return port != nullptr ? ToNumber(port->id) : 0;
  }

  Store store_;
  IpAddress source_address_ = ParseAddress("10.0.0.2");
  IpAddress destination_;
};

TEST_F(ReceiversTest, LongestPrefixDecidesAndARouteWinsATie) {
  EXPECT_EQ(FindReceiverNumber("10.1.0.2"), kServer);
  EXPECT_FALSE(HasOtherReceiver(MakeQuery("10.1.0.2"), PortId{kServer}));
  for (const auto& [prefix, expected] :
       {std::pair("0.0.0.0/0", kServer), {"10.1.0.0/24", kServer}, {"10.1.0.0/25", kAppliance}}) {
    Apply({PutPort(kAppliance, kNetworkA, kHost, {prefix}, {})});
    EXPECT_EQ(FindReceiverNumber("10.1.0.2"), expected) << prefix;
    for (const uint64_t number : {kServer, kAppliance}) {
      EXPECT_EQ(IsSoleReceiver(MakeQuery("10.1.0.2"), GetPort(number)), number == expected) << prefix;
      EXPECT_TRUE(HasOtherReceiver(MakeQuery("10.1.0.2"), PortId{number})) << prefix;
    }
  }
}

TEST_F(ReceiversTest, NoPortReceivesPacketsForARoutersAddress) {
  Apply({PutPort(kAppliance, kNetworkA, kHost, {"0.0.0.0/0", "10.0.0.1"}, {})});
  for (const char* const address : {"10.0.0.1", "10.1.0.1"}) {
    EXPECT_EQ(FindReceiverNumber(address), 0);
    EXPECT_TRUE(FindSelectedRoute(MakeQuery(address)).value_or(Route()).IsToRouter());
  }
}

TEST_F(ReceiversTest, ExtraRouteFollowsTheActiveOwnerOfItsNextHop) {
  SetRoutes({{"172.16.0.0/12", "10.1.0.9"}, {"172.16.5.0/24", "10.1.0.2"}, {"::/0", "fd00::1"}});
  const std::vector<std::string> addresses = {"10.1.0.9", "172.16.0.0/12"};
  Apply({PutPort(kAppliance, kNetworkB, kHost, addresses, {}), PutPort(kStandby, kNetworkB, kHost, addresses, {})});
  EXPECT_EQ(FindReceiverNumber("172.16.5.5"), kServer);
  EXPECT_EQ(FindReceiverNumber("172.16.6.6"), kAppliance);
  EXPECT_FALSE(IsSoleReceiver(MakeQuery("172.16.6.6"), GetPort(kAppliance)));
  Apply({PutPort(kAppliance, kNetworkB, 0, addresses, {})});
  EXPECT_EQ(FindReceiverNumber("172.16.6.6"), kStandby);
  EXPECT_TRUE(CanReceiveFrom(MakeQuery("172.16.6.6"), &GetPort(kStandby)));
  SetRoutes({});
  EXPECT_FALSE(CanReceiveFrom(MakeQuery("172.16.6.6"), &GetPort(kStandby)));
}

TEST_F(ReceiversTest, ExtraRouteDoesNotDivertTheSourcesOwnSubnet) {
  Apply({PutPort(kAppliance, kNetworkA, kHost, {"10.0.0.3"}, {})});
  SetRoutes({{"10.0.0.3/32", "10.1.0.2"}});
  EXPECT_EQ(FindReceiverNumber("10.0.0.3"), kAppliance);
}

TEST_F(ReceiversTest, OldestRouterWinsAmongOverlappingNetworks) {
  Apply({PutPort(kStandby, kNetworkC, kHost, {"10.1.0.2"}, {}),
         PutRouter(kRouter + 1, {{kNetworkA, "10.0.0.254/24"}, {kNetworkC, "10.1.0.1/24"}})});
  EXPECT_EQ(FindReceiverNumber("10.1.0.2"), kServer);
  EXPECT_TRUE(HasOtherReceiver(MakeQuery("10.1.0.2"), PortId{kServer}));
  EXPECT_TRUE(GetPort(kClient).tenant->HasSharedAddresses());
  Apply({PutRouter(kRouter, {})});
  EXPECT_EQ(FindReceiverNumber("10.1.0.2"), kStandby);
}

TEST_F(ReceiversTest, NewPortThatTakesOverARoutedAddressRaisesLastChange) {
  Apply({PutPort(kAppliance, kNetworkA, kHost, {"10.1.0.2"}, {})});
  EXPECT_EQ(GetPort(kClient).tenant->last_change(), store_.applied_epoch());
}

TEST_F(ReceiversTest, SourceOutsideTheRoutersSubnetsIsNotRouted) {
  source_address_ = ParseAddress("10.9.0.2");
  EXPECT_EQ(FindReceiverNumber("10.1.0.2"), 0);
}

}  // namespace
}  // namespace epochwall::policy::testing

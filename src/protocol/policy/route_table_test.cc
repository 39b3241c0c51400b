#include "protocol/policy/route_table.h"

#include <gtest/gtest.h>

#include <random>

#include "protocol/policy/visit_meter.h"

namespace epochwall::policy {
namespace {

constexpr NetworkId kNetwork{2};
constexpr uint32_t kSubnet = 0x0a000000;
const IpAddress kRoutedAddress = IpAddress::FromV4(0xc0a80001);

IpPrefix MakePrefix(uint32_t address, int length) { return IpPrefix::FromAddress(IpAddress::FromV4(address), length); }

// The router has the first half of 10.0.0.0/16 in kNetwork, and the other in another network.
RouteTable MakeTable(std::vector<Router::ExtraRoute> routes) {
  auto router = std::make_shared<Router>();
  router->number = 1;
  router->interfaces = {{MakePrefix(kSubnet, 17), kNetwork}, {MakePrefix(kSubnet + 0x8000, 17), NetworkId{3}}};
  router->routes = std::move(routes);
  router->BuildIndexes();
  RouteTable table;
  WorkBudget budget;
  table.ApplyChanges({{1, router}}, budget);
  return table;
}

bool ReachesRoutedAddress(const RouteTable& table, const Port& port) {
  return table.FindRoute(port, kRoutedAddress, IpAddress::FromV4(kSubnet + 9)).has_value();
}

TEST(RouteTableTest, ReachesAPortExactlyIfItOwnsANextHop) {
  std::mt19937 random(1);
  int reached_count = 0;
  for (int round = 0; round < 2000; ++round) {
    Port port{.network = kNetwork};
    for (size_t count = random() % 8; count > 0; --count)
      port.addresses.push_back(MakePrefix(kSubnet + random() % 0x10000, static_cast<int>(18 + random() % 8)));
    std::vector<Router::ExtraRoute> routes(random() % 20);
    for (Router::ExtraRoute& route : routes) {
      route = {MakePrefix(0xc0a80000 + random() % 4, static_cast<int>(29 + random() % 4)),
               IpAddress::FromV4(kSubnet + random() % 0x10000)};
    }
    const bool expected = std::ranges::any_of(routes, [&](const Router::ExtraRoute& route) {
      return route.destination.Contains(kRoutedAddress) && port.OwnsAddress(route.next_hop) &&
             route.next_hop.low < kSubnet + 0x8000;
    });
    ASSERT_EQ(ReachesRoutedAddress(MakeTable(routes), port), expected) << round;
    reached_count += expected;
  }
  EXPECT_GT(reached_count, 200);
}

TEST(RouteTableTest, SkipsTheNextHopsThatAPortLacks) {
  std::vector<Router::ExtraRoute> routes(1000);
  for (uint32_t index = 0; index < routes.size(); ++index)
    routes[index] = {MakePrefix(0xc0a80000, 24), IpAddress::FromV4(kSubnet + 100 + index)};
  const RouteTable table = MakeTable(routes);
  Port port{.network = kNetwork};
  port.addresses = {MakePrefix(kSubnet + 2, 32), MakePrefix(0xc0a80000, 24)};
  const VisitMeter meter;
  EXPECT_FALSE(ReachesRoutedAddress(table, port));
  EXPECT_LT(meter.TakeVisits(), 100);
}

}  // namespace
}  // namespace epochwall::policy

#include "cli/client/zone_status.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace epochwall::client {
namespace {

namespace json = boost::json;

// Node ROLE-i is in zone-(i mod 3). Each host's holders are the next three.
class ZoneStatusTest : public ::testing::Test {
 protected:
  ZoneStatusTest() {
    for (int index = 0; index < 6; ++index) {
      const std::string zone = fmt::format("zone-{}", index % 3);
      json::array holders;
      for (int offset = 1; offset <= 3; ++offset) holders.emplace_back(fmt::format("host-{}", (index + offset) % 6));
      hosts.push_back(json::object{
          {"host_id", fmt::format("host-{}", index)}, {"zone", zone}, {"reachable", true}, {"holders", holders}});
      for (const auto& [role, nodes] : {std::pair("controller", &control_plane.controllers),
                                        {"etcd", &control_plane.etcd_members},
                                        {"relay", &control_plane.relays}}) {
        const std::string name = fmt::format("{}-{}", role, index % 3);
        (*nodes)[name] = true;
        control_plane.zones[name] = zone;
      }
    }
  }

  void ExpectFirstZone(const json::value& is_survivable, const json::array& reasons = {}) {
    const json::object expected{{"host_count", 2}, {"survivable", is_survivable}, {"reasons", reasons}};
    EXPECT_EQ(AssessZones(hosts, gateways, control_plane).at("zone-0"), expected);
  }

  json::array hosts;
  json::array gateways;
  ControlPlaneState control_plane;
};

TEST_F(ZoneStatusTest, FailuresInOtherZonesCount) {
  ExpectFirstZone(true);
  control_plane.relays["relay-1"] = control_plane.etcd_members["etcd-2"] = control_plane.controllers["controller-1"] =
      false;
  hosts[1].at("reachable") = false;
  ExpectFirstZone(false, {"holders: fewer than 2 would remain for 1 host, such as host-0",
                          "relays: 1 of 3 would remain", "etcd: 1 of 3 would remain"});
}

TEST_F(ZoneStatusTest, UnlabelledAndFillingHoldersDoNotCount) {
  hosts[1].at("zone") = "";
  hosts[3].at("holders").as_array().emplace_back("host-1");
  control_plane.zones["controller-1"] = control_plane.zones["controller-2"] = "zone-0";
  ExpectFirstZone(
      false, {"holders: fewer than 2 would remain for 2 hosts, such as host-0", "controllers: 0 of 3 would remain"});
}

TEST_F(ZoneStatusTest, UnlabelledControlPlaneMakesTheAnswerUnknown) {
  for (const char* name : {"relay-1", "controller-1", "etcd-2"}) control_plane.zones.erase(name);
  ExpectFirstZone(nullptr, {"relays: the zone of 1 node is unknown", "etcd: the zone of 1 node is unknown"});
}

TEST_F(ZoneStatusTest, AReachableGatewayMustRemain) {
  gateways.push_back(json::object{{"host_id", "gateway-0"}, {"zone", "zone-0"}, {"reachable", true}});
  ExpectFirstZone(false, {"gateways: 0 of 1 would remain"});
  gateways.push_back(json::object{{"host_id", "gateway-1"}, {"zone", "zone-1"}, {"reachable", false}});
  ExpectFirstZone(false, {"gateways: 0 of 2 would remain"});
  gateways[1].at("reachable") = true;
  ExpectFirstZone(true);
}

}  // namespace
}  // namespace epochwall::client

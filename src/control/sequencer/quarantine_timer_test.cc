#include "control/sequencer/quarantine_timer.h"

#include "tests/fixtures/sequencer/virtual_control_plane.h"

namespace epochwall::sequencer::testing {
namespace {

constexpr char kNetworkId[] = "00000000-0000-4000-8000-000000000001";
constexpr char kFloatingIpId[] = "00000000-0000-4000-8000-000000000002";

class QuarantineTimerTest : public VirtualControlPlane {
 protected:
  void SetUp() override {
    StartAll();
    Call("POST", "/v2.0/networks",
         fmt::format(R"({{"network": {{"id": "{}", "router:external": true}}}})", kNetworkId));
    Call("POST", "/v2.0/subnets",
         fmt::format(R"({{"subnet": {{"network_id": "{}", "cidr": "203.0.113.0/30"}}}})", kNetworkId));
    AllocateAndRelease();
  }

  void Call(const std::string& method, const std::string& path, const std::string& body = "") {
    const HttpResponse response = WaitForResponse(Submit(GetActiveIndex(), method, path, body));
    EXPECT_LT(response.status, 300) << response.body;
  }
  void AllocateAndRelease() {
    Call("POST", "/v2.0/floatingips",
         fmt::format(R"({{"floatingip": {{"id": "{}", "floating_network_id": "{}"}}}})", kFloatingIpId, kNetworkId));
    Call("DELETE", std::string("/v2.0/floatingips/") + kFloatingIpId);
  }
  size_t CountQuarantines() {
    return api::ListQuarantines(controllers[GetActiveIndex()]->sequencer.log().replica().catalog().GetRows()).size();
  }
  void ExpectWholeQuarantine() {
    RunFor(api::kQuarantineDuration - 1s);
    EXPECT_EQ(CountQuarantines(), 1);
    RunFor(10s);
    EXPECT_EQ(CountQuarantines(), 0);
  }
};

TEST_F(QuarantineTimerTest, SecondReleaseStartsTheTimeAgain) {
  RunFor(20s);
  AllocateAndRelease();
  ExpectWholeQuarantine();
}

TEST_F(QuarantineTimerTest, FailoverStartsTheTimeAgain) {
  RunFor(20s);
  StartController(GetActiveIndex());
  ExpectWholeQuarantine();
}

TEST_F(QuarantineTimerTest, ManyQuarantinesAreReadInSlicesAndLastTheirWholeTime) {
  constexpr char kId[] = "00000000-0000-4000-8000-000000000004";  // Of one resource of each kind.
  Call("POST", "/v2.0/subnets",
       fmt::format(R"({{"subnet": {{"network_id": "{}", "cidr": "192.0.2.0/24"}}}})", kNetworkId));
  Call("POST", "/v2.0/networks", fmt::format(R"({{"network": {{"id": "{}"}}}})", kId));
  Call("POST", "/v2.0/subnets",
       fmt::format(R"({{"subnet": {{"id": "{0}", "network_id": "{0}", "cidr": "10.0.0.0/24"}}}})", kId));
  Call(
      "POST", "/v2.0/routers",
      fmt::format(R"({{"router": {{"id": "{}", "external_gateway_info": {{"network_id": "{}"}}}}}})", kId, kNetworkId));
  Call("PUT", fmt::format("/v2.0/routers/{}/add_router_interface", kId), fmt::format(R"({{"subnet_id": "{}"}})", kId));
  const std::vector<std::string> fixed_ips(32, fmt::format(R"({{"subnet_id": "{}"}})", kId));
  Call("POST", "/v2.0/ports",
       fmt::format(R"({{"port": {{"id": "{0}", "network_id": "{0}", "snat_port_count": 64512, "fixed_ips": [{1}]}}}})",
                   kId, fmt::join(fixed_ips, ",")));
  Call("DELETE", fmt::format("/v2.0/ports/{}", kId));

  QuarantineTimer timer(controllers[GetActiveIndex()]->sequencer.log());
  size_t slice_count = 1;
  for (Instant now = network.now(), next; (next = timer.Poll(now)) < now + 10ms; now = next) ++slice_count;
  EXPECT_EQ(slice_count, 3);
  RunFor(api::kQuarantineDuration - 1s);
  EXPECT_GT(CountQuarantines(), 32 * 63);
  RunFor(10s);
  EXPECT_EQ(CountQuarantines(), 0);
}

TEST_F(QuarantineTimerTest, ControllerRunsTheStepsOfAPendingProject) {
  constexpr char kLaterNetworkId[] = "00000000-0000-4000-8000-000000000003";
  Call("POST", "/v2.0/networks",
       fmt::format(R"({{"network": {{"id": "{}", "router:external": true}}}})", kLaterNetworkId));
  Call("POST", "/v2.0/routers",
       fmt::format(R"({{"router": {{"external_gateway_info": {{"network_id": "{}"}}}}}})", kLaterNetworkId));
  Call("POST", "/v2.0/subnets",
       fmt::format(R"({{"subnet": {{"network_id": "{}", "cidr": "192.0.2.0/24"}}}})", kLaterNetworkId));
  RunFor(1s);
  const std::string routers = WaitForResponse(Submit(GetActiveIndex(), "GET", "/v2.0/routers", "")).body;
  EXPECT_NE(routers.find("192.0.2.2"), std::string::npos) << routers;
}

}  // namespace
}  // namespace epochwall::sequencer::testing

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

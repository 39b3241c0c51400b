#include <gmock/gmock.h>

#include "control/inspection/endpoints.h"
#include "tests/fixtures/api/catalog_client.h"
#include "tests/fixtures/sequencer/virtual_control_plane.h"

namespace epochwall::controller {
namespace {

using LargeDryRunTest = sequencer::testing::VirtualControlPlane;

TEST_F(LargeDryRunTest, SharedGroupsAreExportedOffTheSequencersThread) {
  StartAll();
  const auto call = [&](const std::string& text) {
    const HttpResponse response = WaitForResponse(Submit(GetActiveIndex(), api::MakeTestRequest("secret", text)));
    ASSERT_LT(response.status, 300) << response.body;
  };
  boost::json::array addresses;
  for (uint32_t index = 0; index < 200'000; ++index) addresses.emplace_back(IpAddress::FromV4(2 * index).ToString());
  call(fmt::format(
      R"(POST /v2.0/address-groups?fields=id {{"address_group": {{"id": "$1", "shared": true, "addresses": {}}}}})",
      serialize(addresses)));
  call(R"(POST /v1/hosts {"host": {"host_id": "host-0", "tunnel_address": "127.0.0.1:6081"}})");
  call(R"(POST /v2.0/networks {"network": {"id": "$2"}})");
  call(R"(POST /v2.0/security-groups {"security_group": {"id": "$3"}})");
  call(R"(POST /v2.0/ports {"port": {"network_id": "$2", "binding:host_id": "host-0"}})");
  RunFor(1s);

  sequencer::testing::VirtualController& active = *controllers[GetActiveIndex()];
  active.sequencer.AddExtension(inspection::MakeEndpoints(active.sequencer, nullptr));
  Submit(GetActiveIndex(), api::MakeTestRequest("secret", R"(POST /v1/transactions?dry_run=true {"operations": [
      {"method": "POST", "path": "/v2.0/security-group-rules", "body": {"security_group_rule":
        {"security_group_id": "$3", "direction": "ingress", "remote_address_group_id": "$1"}}}]})"));
  active.real_task_time = 0s;
  const Duration start = GetThreadCpuTime();
  active.sequencer.Poll(network.now());
  const Duration sequencer_time = GetThreadCpuTime() - start - active.real_task_time;
  EXPECT_LT(2 * sequencer_time / 1us, active.real_task_time / 1us);
}

using LargeInspectionTest = LargeDryRunTest;

TEST_F(LargeInspectionTest, AnAmbiguousNameIsRefusedWithoutReadingEveryMatch) {
  StartAll();
  sequencer::testing::VirtualController& active = *controllers[GetActiveIndex()];
  active.sequencer.AddExtension(inspection::MakeEndpoints(active.sequencer, nullptr));
  const auto measure_call = [&](const std::string& text, int expected_status) {
    const Duration start = GetThreadCpuTime();
    EXPECT_EQ(WaitForResponse(Submit(GetActiveIndex(), api::MakeTestRequest("secret", text))).status, expected_status);
    return (GetThreadCpuTime() - start) / 1us;
  };
  measure_call(R"(POST /v2.0/networks {"network": {"id": "$1"}})", 201);
  const std::vector<std::string> ports(5000, R"({"network_id": "$1", "name": "eth0"})");
  measure_call(fmt::format(R"(POST /v2.0/ports?fields=id {{"ports": [{}]}})", fmt::join(ports, ",")), 201);
  RunFor(1s);
  // The list reads every match once.
  const auto list_time = measure_call("GET /v2.0/ports?name=eth0&limit=1", 200);
  EXPECT_LT(2 * measure_call("GET /v1/connections?port=eth0", 400), list_time);
}

TEST_F(LargeInspectionTest, CursorsOfDropsAreParsedOffTheSequencersThread) {
  StartAll();
  sequencer::testing::VirtualController& active = *controllers[GetActiveIndex()];
  active.sequencer.AddExtension(inspection::MakeEndpoints(active.sequencer, nullptr));
  boost::json::object cursors;
  for (int index = 0; index < 200'000; ++index) cursors[std::to_string(index)] = "1";
  const HttpRequest request =
      api::MakeTestRequest("secret", fmt::format(R"(POST /v1/drops {{"cursors": {}}})", serialize(cursors)));
  const auto pending = Submit(GetActiveIndex(), request);
  active.real_task_time = 0s;
  const Duration start = GetThreadCpuTime();
  EXPECT_EQ(WaitForResponse(pending).status, 200);
  const Duration sequencer_time = GetThreadCpuTime() - start - active.real_task_time;
  EXPECT_LT(2 * sequencer_time / 1us, active.real_task_time / 1us);

  const std::string invalid = fmt::format(R"(POST /v1/drops {{"unknown": {}}})", serialize(cursors));
  EXPECT_EQ(WaitForResponse(Submit(GetActiveIndex(), api::MakeTestRequest("secret", invalid))).status, 400);
}

}  // namespace
}  // namespace epochwall::controller

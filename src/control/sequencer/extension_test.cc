// How the sequencer runs requests that the catalog does not decide.
#include <gmock/gmock.h>

#include "tests/fixtures/sequencer/virtual_control_plane.h"

namespace epochwall::sequencer {
namespace {

using ::testing::HasSubstr;

class ExtensionTest : public testing::VirtualControlPlane {
 protected:
  void SetUp() override {
    StartAll();
    AddExtensions();
  }

  void AddExtensions() {
    for (const auto& controller : controllers) {
      controller->sequencer.AddExtension([this, &log = controller->sequencer.log()](
                                             const HttpRequest& request, const api::Caller&,
                                             const api::RequestTime& time, const Sequencer::Responder& respond) {
        if (request.target == "/v1/failure") throw std::out_of_range("unexpected");
        if (request.target == "/v1/epoch") {
          respond(time.monotonic, {200, {}, std::to_string(log.replicator().committed_epoch())});
          return true;
        }
        if (request.target != "/v1/effect") return false;
        runs.push_back(respond);
        return true;
      });
    }
  }
  PendingResponse SubmitKeyed(std::string method, std::string target, std::string body) {
    return Submit(GetActiveIndex(), {std::move(method),
                                     std::move(target),
                                     {{"x-auth-token", "secret"}, {"idempotency-key", "key"}},
                                     std::move(body)});
  }
  void ReplaceActiveController() {
    const int active = GetActiveIndex();
    controllers[active]->node.is_paused = true;
    ASSERT_TRUE(RunUntil(5s, [&] { return GetActiveIndex() != active; }));
    controllers[active]->node.is_paused = false;
    RunFor(1s);
  }

  std::vector<Sequencer::Responder> runs;
};

TEST_F(ExtensionTest, AnExceptionFailsOnlyItsRequest) {
  EXPECT_EQ(WaitForResponse(Submit(GetActiveIndex(), "GET", "/v1/failure")).status, 500);
  CreateNetwork("later");
}

TEST_F(ExtensionTest, AReadAfterAPowerLossSeesEveryAcknowledgedEpoch) {
  CreateNetwork("acknowledged");
  for (int index = 0; index < kNodeCount; ++index) {
    StartRelay(index);
    network.GetNode(configured_relays[index].name(), "relay").is_paused = true;
    StartController(index);
  }
  AddExtensions();
  ASSERT_TRUE(RunUntil(5s, [&] { return controllers[GetActiveIndex()]->sequencer.log().IsActive(); }));
  const PendingResponse read = Submit(GetActiveIndex(), "GET", "/v1/epoch");
  for (const proto::Relay& relay : configured_relays) network.GetNode(relay.name(), "relay").is_paused = false;
  EXPECT_EQ(WaitForResponse(read).body, "1");
}

TEST_F(ExtensionTest, AFailoverDoesNotDenyAnEffect) {
  const PendingResponse deletion = Submit(GetActiveIndex(), "DELETE", "/v1/effect");
  RunFor(100ms);
  ReplaceActiveController();
  runs.at(0)(network.now(), {200});
  EXPECT_THAT(WaitForResponse(deletion).body, HasSubstr("may or may not take effect"));
}

TEST_F(ExtensionTest, AKeyedWriteThatTimesOutInTheQueueDeniesNoEarlierCopy) {
  for (const auto& controller : controllers) controller->loses_write_results = true;
  SubmitKeyed("POST", "/v2.0/networks", R"({"network": {"name": "logged"}})");
  RunFor(1s);
  EXPECT_THAT(WaitForResponse(SubmitKeyed("POST", "/v2.0/networks", R"({"network": {"name": "logged"}})")).body,
              HasSubstr("may or may not take effect"));
}

}  // namespace
}  // namespace epochwall::sequencer

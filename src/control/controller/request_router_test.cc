#include "control/controller/request_router.h"

#include <gmock/gmock.h>

#include <thread>

#include "tests/fixtures/sequencer/virtual_control_plane.h"

namespace epochwall::controller {
namespace {

using sequencer::MakeUnavailableResponse;
using ::testing::HasSubstr;

const HttpRequest kKeyedWrite{"POST", "/v2.0/networks", {{"idempotency-key", "key"}}};

// A router on the active controller, whose sequencer's responses the test supplies.
class RequestRouterTest : public sequencer::testing::VirtualControlPlane {
 protected:
  void SetUp() override { StartAll(); }

  // Answers the attempts with `responses` in order, expects all to be used, and returns what the client gets.
  HttpResponse Route(const HttpRequest& request, std::deque<HttpResponse> responses, Duration timeout = 60s) {
    EventLoop loop;
    RequestRouter router(loop, controllers[GetActiveIndex()]->sequencer.log(),
                         [&](const SharedRequest& attempt, const HttpServer::Responder& respond) {
                           keys.push_back(api::IsKeyedWrite(*attempt) ? attempt->headers.at("idempotency-key") : "");
                           const HttpResponse response = responses.at(0);
                           responses.pop_front();
                           respond(response);
                         });
    std::optional<HttpResponse> result;
    router.Route(
        std::make_shared<api::ParsedRequest>(request), [&](HttpResponse response) { result = std::move(response); },
        BootClock::now() + timeout);
    loop.RunUntil([&] { return result.has_value(); }, 60s);
    EXPECT_TRUE(responses.empty());
    return result.value();
  }

  std::vector<std::string> keys;  // Of each attempt.
};

TEST_F(RequestRouterTest, ARefusalAfterAnUnknownOutcomeDoesNotDenyTheWrite) {
  for (const HttpResponse& unknown : {MakeUnavailableResponse("", true), HttpResponse{.status = 0}}) {
    for (const int status : {401, 429}) {
      const HttpResponse response = Route(kKeyedWrite, {unknown, {.status = sequencer::kNotActiveStatus}, {status}});
      EXPECT_EQ(response.status, 503);
      EXPECT_THAT(response.body, HasSubstr("may or may not take effect"));
    }
  }
}

TEST_F(RequestRouterTest, AQueueTimeoutAfterAnUnknownOutcomeDoesNotDenyTheWrite) {
  EventLoop loop;
  std::vector<HttpServer::Responder> attempts;
  RequestRouter router(
      loop, controllers[GetActiveIndex()]->sequencer.log(),
      [&](const SharedRequest&, HttpServer::Responder respond) { attempts.push_back(std::move(respond)); });
  HttpResponse response;
  const Instant deadline = BootClock::now() + 1s;
  router.Route(
      std::make_shared<api::ParsedRequest>(kKeyedWrite), [&](HttpResponse value) { response = std::move(value); },
      deadline);
  attempts.at(0)(MakeUnavailableResponse("", true));
  loop.RunUntil([&] { return attempts.size() == 2 && BootClock::now() >= deadline; }, 2s);
  attempts.at(1)(MakeUnavailableResponse("", false));
  EXPECT_EQ(response.status, 503);
  EXPECT_THAT(response.body, HasSubstr("may or may not take effect"));
}

TEST_F(RequestRouterTest, ARepeatedAttemptEndsSoonAfterTheDeadlineOnlyIfTheLogHasStopped) {
  EventLoop loop;
  std::vector<HttpServer::Responder> attempts;
  RequestRouter router(
      loop, controllers[GetActiveIndex()]->sequencer.log(),
      [&](const SharedRequest&, HttpServer::Responder respond) { attempts.push_back(std::move(respond)); });
  std::vector<HttpResponse> responses;
  const Instant deadline = BootClock::now() + 2s;
  router.Route(
      std::make_shared<api::ParsedRequest>(HttpRequest{"POST", "/v2.0/networks"}),
      [&](HttpResponse response) { responses.push_back(std::move(response)); }, deadline);
  attempts.at(0)(sequencer::MakeNotActiveResponse());
  router.RetryRequests();
  ASSERT_EQ(attempts.size(), 2);
  std::this_thread::sleep_for(deadline + 1s - BootClock::now());
  RunFor(1s);
  router.RetryRequests();
  EXPECT_TRUE(responses.empty());
  ASSERT_TRUE(loop.RunUntil([&] { return !responses.empty(); }, 20s));
  attempts.at(1)({201});
  ASSERT_EQ(responses.size(), 1);
  EXPECT_THAT(responses[0].body, HasSubstr("may or may not take effect"));
}

TEST_F(RequestRouterTest, ARequestThatArrivedBeforeALongPauseIsNotExecuted) {
  HttpRequest request = kKeyedWrite;
  request.arrival_time = BootClock::now() - 30s;
  EXPECT_EQ(Route(request, {{201}}, 0s).status, 201);
  request.arrival_time = BootClock::now() - 59s;
  EXPECT_EQ(Route(request, {}, 0s).status, 503);
}

TEST_F(RequestRouterTest, A503ThatAsksForANewRequestIsPassedOn) {
  const HttpResponse response = api::MakeErrorResponse(503, "NewRequestNeeded", "");
  EXPECT_EQ(Route(kKeyedWrite, {MakeUnavailableResponse("", true), response}, 1s).body, response.body);
}

TEST_F(RequestRouterTest, ARefusalIsPassedOnIfNoAttemptCanHaveHadAnEffect) {
  EXPECT_EQ(Route(kKeyedWrite, {{.status = sequencer::kNotActiveStatus}, {429}}).status, 429);
  EXPECT_EQ(Route({"GET", "/v2.0/networks"}, {MakeUnavailableResponse("", false), {401}}).status, 401);
  EXPECT_THAT(Route(kKeyedWrite, {MakeUnavailableResponse("", false)}, 0s).body, HasSubstr("was not executed"));
}

TEST_F(RequestRouterTest, AKeyedWriteThatReachesNoActiveControllerDeniesNoEarlierCopy) {
  const HttpResponse not_active = sequencer::MakeNotActiveResponse();
  EXPECT_THAT(Route(kKeyedWrite, {not_active}, 0s).body, HasSubstr("may or may not take effect"));
  EXPECT_THAT(Route({"POST", "/v2.0/networks"}, {not_active}, 0s).body, HasSubstr("was not executed"));
}

TEST_F(RequestRouterTest, OnlyAKeyedWriteIsRepeatedAfterAnUnknownOutcome) {
  EXPECT_EQ(Route(kKeyedWrite, {MakeUnavailableResponse("", true), {201}}).status, 201);
  EXPECT_THAT(Route({"POST", "/v2.0/networks"}, {{413}, {.status = 0}}).body, HasSubstr("may or may not take effect"));
  EXPECT_EQ(keys.back(), "");
}

TEST_F(RequestRouterTest, AWriteWithoutAKeyIsRepeatedUnderOneOfItsOwn) {
  for (int count = 0; count < 2; ++count) {
    const HttpResponse response =
        Route({"POST", "/v2.0/networks"}, {{.status = 0}, {201, {{"Idempotent-Replayed", "true"}}}});
    EXPECT_EQ(response.status, 201);
    EXPECT_TRUE(response.headers.empty());
  }
  EXPECT_THAT(keys, ::testing::ElementsAre(keys[1], ::testing::Ne(keys[2]), keys[3], ::testing::Ne("")));
}

TEST_F(RequestRouterTest, AGeneratedKeyIsDroppedOnlyIfNoCopyCanUseIt) {
  EXPECT_EQ(Route({"POST", "/v2.0/networks"}, {{429}, {201}}).status, 201);
  EXPECT_EQ(keys.back(), "");
  EXPECT_EQ(Route({"POST", "/v2.0/networks"}, {{.status = 0}, {429}}).status, 503);
}

TEST_F(RequestRouterTest, TheLossOfAnotherControllerIsNotExplainedByThisOnesRelays) {
  for (const proto::Relay& relay : configured_relays) network.GetNode(relay.name()).SetEndpoint(nullptr);
  RunFor(10ms);
  const auto route = [&](Duration timeout, std::deque<HttpResponse> responses) {
    return Route(kKeyedWrite, std::move(responses), timeout).body;
  };
  EXPECT_THAT(route(60s, {{.status = 0}, {401}}), HasSubstr("the active controller was replaced"));
  EXPECT_THAT(route(0s, {{.status = 0}}), ::testing::Not(HasSubstr("the active controller was replaced")));
}

}  // namespace
}  // namespace epochwall::controller

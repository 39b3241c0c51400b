#include "api_client.h"

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

#include "absl/strings/match.h"

namespace epochwall::simulator {
namespace {

constexpr Duration kAttemptTimeout = 500ms;
constexpr Duration kRetryDelay = 50ms;

Epoch GetEpochHeader(const HttpResponse& response) {
  for (const auto& [name, value] : response.headers) {
    if (absl::EqualsIgnoreCase(name, "x-epochwall-epoch")) return std::stoull(value);
  }
  return 0;
}

}  // namespace

void ApiClient::Send(const std::string& method, const std::string& path, const boost::json::value& body,
                     Callback callback) {
  HttpRequest request{method, path, {{"x-auth-token", kAdminToken}}};
  if (method != "GET") {
    request.headers["idempotency-key"] = fmt::format("{}-{}", key_prefix_, ++call_count_);
    request.body = boost::json::serialize(body);
  }
  ++pending_count_;
  StartAttempt(std::make_shared<Call>(Call{std::move(request), std::move(callback), GetNewestEpoch()}));
}

void ApiClient::StartAttempt(const std::shared_ptr<Call>& call) {
  const uint64_t attempt = ++call->attempt_count;
  RetryAfter(kAttemptTimeout, call);
  ControllerNode& controller = fleet_.controllers[controller_index_ % fleet_.controllers.size()];
  const auto handle_response = [this, call, attempt](const HttpResponse& response) {
    if (!call->callback) return;
    if (response.status < 500 && response.status != sequencer::kNotActiveStatus) return Finish(*call, response);
    if (attempt == call->attempt_count) RetryAfter(kRetryDelay, call);
  };
  controller.Execute([this, &controller, call, handle_response] {
    controller.Submit(call->request, [this, handle_response](const HttpResponse& response) {
      world_.ScheduleAfter(100us, [handle_response, response] { handle_response(response); });
    });
  });
}

void ApiClient::RetryAfter(Duration delay, const std::shared_ptr<Call>& call) {
  world_.ScheduleAfter(delay, [this, call, attempt = call->attempt_count] {
    if (!call->callback || attempt != call->attempt_count) return;
    controller_index_ = world_.random().DrawNumber();
    StartAttempt(call);
  });
}

void ApiClient::Finish(Call& call, const HttpResponse& response) {
  const Callback callback = std::exchange(call.callback, nullptr);
  --pending_count_;
  if (response.status >= 300) {
    // Every request is valid after the acknowledged ones, so an error means a lost or repeated edit.
    return world_.ReportViolation(
        "P1", world_.now(), fmt::format("{} {} answered {}", call.request.target, call.request.body, response.body));
  }
  const Epoch epoch = GetEpochHeader(response);
  if (call.request.method != "GET" && (epoch <= call.newest_epoch_at_start || !epochs_.insert(epoch).second)) {
    world_.ReportViolation("P1", world_.now(), fmt::format("epoch {} was issued twice or out of order", epoch));
  }
  callback(epoch, boost::json::parse(response.body));
}

}  // namespace epochwall::simulator

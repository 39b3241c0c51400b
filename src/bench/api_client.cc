#include "bench/api_client.h"

#include <fmt/format.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

#include "bench/interrupt.h"
#include "common/command_error.h"
#include "common/crypto.h"

namespace epochwall::bench {
namespace {

constexpr int kTooManyRequests = 429;
constexpr Duration kRetryDelay = 20ms;
constexpr Duration kRateLimitDelay = 100ms;
constexpr Duration kAvoidanceTime = 1s;
constexpr size_t kMaxConnectionCount = 512;

proto::TlsFiles GetClientTlsFiles(const cluster::ClusterDirectory& directory) {
  proto::TlsFiles files;
  files.set_ca_file(directory.GetCaFile());
  return files;
}

}  // namespace

ApiClient::ApiClient(EventLoop& loop, const cluster::ClusterDirectory& directory, const Options& options)
    : loop_(loop), options_(options), tls_(GetClientTlsFiles(directory)), key_prefix_(GenerateRandomNumber()) {
  for (const Endpoint& endpoint : directory.GetApiEndpoints()) {
    const HttpClient::Options client_options{
        .server = endpoint, .tls = &tls_, .max_connection_count = kMaxConnectionCount};
    servers_.push_back({std::make_unique<HttpClient>(loop, client_options)});
  }
}

void ApiClient::Send(const ApiRequest& request, const std::string& token, Callback callback) {
  HttpRequest http{.method = request.method, .target = request.path, .headers = {{"X-Auth-Token", token}}};
  if (request.method != "GET") http.headers["Idempotency-Key"] = fmt::format("{:x}-{}", key_prefix_, ++key_count_);
  if (!request.body.empty()) {
    http.headers["Content-Type"] = "application/json";
    http.body = boost::json::serialize(request.body);
  }
  SendAttempt(calls_.insert(calls_.end(), {std::move(http), std::move(callback),
                                           BootClock::now() + options_.total_timeout, options_.first_attempt_timeout}));
}

// Round-robin over the controllers that have not just failed to answer.
ApiClient::Server& ApiClient::ChooseServer() {
  const Instant now = BootClock::now();
  for (size_t count = 0; count < servers_.size(); ++count) {
    Server& server = servers_[next_server_++ % servers_.size()];
    if (server.avoided_until <= now) return server;
  }
  return servers_[next_server_++ % servers_.size()];
}

void ApiClient::SendAttempt(CallPosition call) {
  Server& server = ChooseServer();
  ++call->attempt_count;
  server.client->Send(call->request, call->attempt_timeout,
                      [this, call, &server](const HttpResponse& response) { HandleResponse(call, server, response); });
}

void ApiClient::HandleResponse(CallPosition call, Server& server, const HttpResponse& response) {
  const Instant now = BootClock::now();
  const bool is_rate_limited = response.status == kTooManyRequests && options_.retries_rate_limit;
  if (IsOutcomeUnknown(response.status)) server.avoided_until = now + kAvoidanceTime;
  if ((IsOutcomeUnknown(response.status) || is_rate_limited) && now < call->deadline) {
    if (response.status == 0) call->attempt_timeout = std::min(call->attempt_timeout * 3 / 2, 4 * options_.first_attempt_timeout);
    if (!call->retry_timer) call->retry_timer = std::make_unique<Timer>(loop_);
    call->retry_timer->StartAfter(is_rate_limited ? kRateLimitDelay : kRetryDelay, [this, call] { SendAttempt(call); });
    return;
  }
  const Call finished = std::move(*call);
  calls_.erase(call);
  finished.callback(response, finished.attempt_count);
}

void ApiClient::SendAll(size_t count, size_t concurrency,
                        const std::function<std::pair<ApiRequest, std::string>(size_t)>& make_request,
                        const std::function<void(size_t, const boost::json::value&)>& handle) {
  struct Result {
    size_t index;
    std::string description;
    HttpResponse response;
  };
  // Shared, because callbacks outlive this call if it throws.
  const auto results = std::make_shared<std::vector<Result>>();
  for (size_t sent_count = 0, finished_count = 0; finished_count < count;) {
    for (; sent_count < std::min(count, finished_count + concurrency); ++sent_count) {
      const auto [request, token] = make_request(sent_count);
      Send(request, token,
           [results, index = sent_count, description = request.method + " " + request.path](
               const HttpResponse& response, uint32_t) { results->push_back({index, description, response}); });
    }
    WaitUntil(loop_, [&] { return !results->empty(); }, options_.total_timeout);
    for (const auto& [index, description, response] : std::exchange(*results, {})) {
      if (!IsSuccess(response.status)) {
        throw CommandError(IsOutcomeUnknown(response.status) ? ExitCode::kUnavailable : ExitCode::kFailure,
                           fmt::format("{} returned status {}: {:.500}", description, response.status, response.body));
      }
      handle(index, response.body.empty() ? boost::json::value() : boost::json::parse(response.body));
      ++finished_count;
    }
  }
}

}  // namespace epochwall::bench

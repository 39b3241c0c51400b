#include "bench/runner/api_client.h"

#include <fmt/format.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

#include "bench/runner/interrupt.h"
#include "common/command_error.h"
#include "common/crypto.h"

namespace epochwall::bench {
namespace {

constexpr Duration kTickInterval = 20ms;
constexpr Duration kAttemptTimeout = 60s;
// After a failure, a controller gets no request at first, and then only if no other is available.
constexpr Duration kFailureDelay = 40ms;
constexpr Duration kAvoidanceTime = 1s;
constexpr Duration kOpenTimeout = 8s;

proto::TlsFiles GetClientTlsFiles(const cluster::ClusterDirectory& directory) {
  proto::TlsFiles files;
  files.set_ca_file(directory.GetCaFile());
  return files;
}

}  // namespace

ApiClient::ApiClient(EventLoop& loop, const cluster::ClusterDirectory& directory, const Options& options)
    : loop_(loop),
      options_(options),
      tls_(GetClientTlsFiles(directory)),
      tick_timer_(loop),
      key_prefix_(GenerateRandomNumber()) {
  tick_timer_.StartPeriodic(kTickInterval, [this] { HandleTick(); });
  for (const Endpoint& endpoint : directory.GetApiEndpoints()) {
    const HttpClient::Options client_options{.server = endpoint,
                                             .tls = &tls_,
                                             .max_connection_count = options.connection_count,
                                             .offloads_handshakes = true};
    servers_.push_back({"https://" + endpoint.ToString(), std::make_unique<HttpClient>(loop, client_options)});
  }
}

void ApiClient::OpenConnections() {
  const size_t count = servers_.size() * options_.connection_count;
  const auto answered_count = std::make_shared<size_t>(0);
  for (size_t index = 0; index < count; ++index) {
    servers_[index % servers_.size()].client->Send({"GET", "/"}, kOpenTimeout,
                                                   [answered_count](const HttpResponse&) { ++*answered_count; });
  }
  WaitUntil(loop_, [&] { return *answered_count == count; }, kOpenTimeout);
}

void ApiClient::Send(const ApiRequest& request, const std::string& token, Callback callback) {
  HttpRequest http{.method = request.method, .target = request.path, .headers = {{"X-Auth-Token", token}}};
  if (request.method != "GET") http.headers["Idempotency-Key"] = fmt::format("{:x}-{}", key_prefix_, ++key_count_);
  if (!request.body.empty()) {
    http.headers["Content-Type"] = "application/json";
    http.body = boost::json::serialize(request.body);
  }
  queue_.push_back(
      std::make_shared<Call>(Call{std::move(http), std::move(callback), BootClock::now() + options_.total_timeout}));
  SendQueuedCalls();
}

bool ApiClient::HasFreeConnection(const Server& server) const {
  return server.open_attempt_count < (server.has_failed ? 1 : options_.connection_count);
}

bool ApiClient::IsSilent(const Server& server, Instant now) const {
  return server.open_attempt_count > 0 && now - server.last_progress_time > options_.silence_timeout;
}

// A standby would only forward to the active controller, so the others take turns only while that one is in doubt.
ApiClient::Server* ApiClient::ChooseServer(Instant now) {
  if (active_server_ && !IsSilent(*active_server_, now) && now - active_server_->last_failure_time >= kAvoidanceTime) {
    return HasFreeConnection(*active_server_) ? active_server_ : nullptr;
  }
  for (const Duration min_time_since_failure : {kAvoidanceTime, kFailureDelay}) {
    for (size_t count = 0; count < servers_.size(); ++count) {
      Server& server = servers_[next_server_++ % servers_.size()];
      if (HasFreeConnection(server) && !IsSilent(server, now) &&
          now - server.last_failure_time >= min_time_since_failure) {
        return &server;
      }
    }
  }
  return nullptr;
}

void ApiClient::SendQueuedCalls() {
  const Instant now = BootClock::now();
  for (; !queue_.empty(); queue_.pop_front()) {
    const CallPointer& call = queue_.front();
    if (!call->callback) continue;
    Server* server = ChooseServer(now);
    if (!server) return;
    if (server->open_attempt_count++ == 0) server->last_progress_time = now;
    ++call->attempt_count;
    server->calls_by_attempt[++attempt_count_] = call;
    server->client->Send(call->request, kAttemptTimeout,
                         [this, call, server, attempt = attempt_count_](const HttpResponse& response) {
                           HandleResponse(call, *server, attempt, response);
                           SendQueuedCalls();
                         });
  }
}

void ApiClient::HandleResponse(const CallPointer& call, Server& server, uint64_t attempt,
                               const HttpResponse& response) {
  const Instant now = BootClock::now();
  server.has_failed = IsOutcomeUnknown(response.status);
  (server.has_failed ? server.last_failure_time : server.last_progress_time) = now;
  --server.open_attempt_count;
  if (const auto url = response.headers.find("x-epochwall-active-url"); url != response.headers.end()) {
    const auto named_server = std::ranges::find(servers_, url->second, &Server::url);
    if (named_server != servers_.end()) active_server_ = &*named_server;
  }
  const bool is_only_attempt = server.calls_by_attempt.erase(attempt) > 0;
  if (!call->callback) return;
  const bool is_rate_limited = response.status == kTooManyRequests && options_.retries_rate_limit;
  if (IsOutcomeUnknown(response.status) || is_rate_limited) {
    if (!is_only_attempt) return;
    if (now < call->deadline) return is_rate_limited ? delayed_calls_.push_back(call) : queue_.push_front(call);
  }
  std::exchange(call->callback, nullptr)(response, call->attempt_count);
}

void ApiClient::HandleTick() {
  const Instant now = BootClock::now();
  for (Server& server : servers_) {
    if (!IsSilent(server, now)) continue;
    for (const auto& [attempt, call] : std::exchange(server.calls_by_attempt, {})) delayed_calls_.push_back(call);
  }
  queue_.insert(queue_.begin(), delayed_calls_.begin(), delayed_calls_.end());
  delayed_calls_.clear();
  SendQueuedCalls();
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

#include "cli/client/api_client.h"

#include <fmt/format.h>

#include <boost/url/parse.hpp>
#include <boost/uuid/random_generator.hpp>
#include <boost/uuid/uuid_io.hpp>
#include <thread>

#include "cli/client/output.h"
#include "control/api/parsed_request.h"
#include "control/api/request/api_error.h"
#include "control/api/request/call.h"
#include "control/api/store/caller.h"
#include "control/api/store/resource_ids.h"
#include "control/openstack/session.h"

namespace epochwall::client {
namespace {

// Longer than the controller waits for a failover or for a paused switch.
constexpr Duration kAttemptTimeout = 12s;
constexpr Duration kProbeTimeout = 2s;
constexpr Duration kRetryDelay = 100ms;
// While a request is unanswered, its controller gets a liveness check after each interval.
constexpr Duration kLivenessInterval = 50ms;
constexpr Duration kLivenessTimeout = 120ms;
// The check may need a new connection: the TCP handshake, the TLS handshake and the request.
constexpr int kRoundTripsPerLivenessCheck = 3;

bool IsRetryable(int status) {
  constexpr int kTooManyRequests = 429;
  constexpr int kInsufficientStorage = 507;
  return status == 0 || status == kTooManyRequests || (status >= 500 && status != kInsufficientStorage);
}

// A controller that is cut off still answers a liveness check. Version 0.2.0 sends no such header.
bool IsReadyResponse(const HttpResponse& response) {
  const auto header = response.headers.find("x-epochwall-ready");
  return response.status != 0 && (header == response.headers.end() || header->second != "false");
}

std::string DescribeFailure(const HttpResponse& response) {
  boost::system::error_code error;
  const json::value body = json::parse(response.body, error);
  const json::value* const message = error ? nullptr : body.find_pointer("/NeutronError/message", error);
  if (message && message->is_string()) return EscapeText(message->get_string());
  return EscapeText(response.status == 0 ? response.body : fmt::format("HTTP status {}", response.status));
}

}  // namespace

std::string MakeTarget(std::string_view path, const Parameters& parameters) {
  std::string target(path);
  for (const auto& [name, value] : parameters) {
    target += fmt::format("{}{}={}", target.size() == path.size() ? '?' : '&', api::EncodeUrlComponent(name),
                          api::EncodeUrlComponent(value));
  }
  return target;
}

std::string JoinPath(std::string_view path, std::string_view segment) {
  if (segment.empty()) throw CommandError(ExitCode::kUsage, "a name or ID is empty");
  return fmt::format("{}/{}", path, api::EncodeUrlComponent(segment));
}

std::string GenerateUuid() { return to_string(boost::uuids::random_generator()()); }

ApiClient::ApiClient(ConnectionOptions options, Credentials credentials) : options_(std::move(options)) {
  token_ = std::move(credentials.token);
  session_ = std::move(credentials.session);
  endpoints_ = std::move(credentials.endpoints);
  proto::TlsFiles files;
  files.set_ca_file(credentials.ca_file);
  files.set_certificate_file(credentials.identity_file);
  files.set_key_file(credentials.identity_file);
  tls_ = std::make_unique<TlsContext>(files);
  tls_->Reload();
  for (const Endpoint& endpoint : endpoints_) {
    clients_.push_back(std::make_unique<HttpClient>(
        loop_, HttpClient::Options{.server = endpoint, .tls = tls_.get(), .stall_timeout = kAttemptTimeout}));
  }
}

HttpRequest ApiClient::MakeRequest(const std::string& method, const std::string& target) const {
  return {method, target, {{"X-Auth-Token", token_}}};
}

bool ApiClient::RenewToken(bool is_refused) {
  if (session_ == nullptr) return false;
  try {
    if (const auto login = session_->GetLogin(); is_refused && login->token == token_) session_->DiscardLogin(login);
    const std::string token = session_->GetLogin()->token;
    return std::exchange(token_, token) != token;
  } catch (const openstack::ServiceError&) {
    return false;  // token_ may outlast Keystone's outage.
  }
}

WriteResult ApiClient::Send(const std::string& method, const std::string& target, const json::value& body,
                            HttpHeaders headers) {
  HttpRequest request = MakeRequest(method, target);
  request.headers.merge(headers);
  if (method != "GET") request.headers["Idempotency-Key"] = GenerateUuid();
  if (!body.is_null()) {
    request.headers["Content-Type"] = "application/json";
    request.body = json::serialize(body);
  }
  const HttpResponse response = SendWithFailover(std::move(request));
  if (response.status >= 300) throw RefusedRequest(response.status, DescribeFailure(response));
  WriteResult result{.body = response.body.empty() ? json::value() : json::parse(response.body)};
  const auto header = response.headers.find("x-epochwall-epoch");
  if (header != response.headers.end()) result.epoch = std::stoull(header->second);
  return result;
}

json::value ApiClient::GetOnce(size_t endpoint_index, const std::string& target) {
  const HttpResponse response = clients_[endpoint_index]->SendAndWait(MakeRequest("GET", target), kAttemptTimeout);
  if (response.status != 200) throw CommandError(ExitCode::kUnavailable, DescribeFailure(response));
  return json::parse(response.body);
}

HttpResponse ApiClient::SendWithFailover(HttpRequest request) {
  const Instant deadline = BootClock::now() + FromSeconds(options_.timeout_seconds);
  std::string failure;
  size_t unknown_outcome_count = 0;
  bool has_replaced_token = false;
  for (size_t attempt = 1;; ++attempt) {
    RenewToken(/*is_refused=*/false);
    request.headers["X-Auth-Token"] = token_;
    const Duration timeout = std::max<Duration>(deadline - BootClock::now(), kProbeTimeout);
    HttpResponse response = SendHedged(request, timeout, unknown_outcome_count);
    if (api::NeedsNewRequest(response)) throw InterruptedRequest(DescribeFailure(response));
    if (response.status == 401 && !std::exchange(has_replaced_token, true) && RenewToken(/*is_refused=*/true)) continue;
    if (!IsRetryable(response.status)) {
      // A 403 is not stored under the key, and the user's roles may have changed since the earlier attempt.
      if (request.method != "GET" && unknown_outcome_count > 0 && response.status >= 300 &&
          (!api::IsFinalRefusal(response.status) || response.status == 403)) {
        throw CommandError(ExitCode::kUnavailable,
                           "the request may or may not take effect: " + DescribeFailure(response));
      }
      PreferActiveController(response);
      return response;
    }
    // A controller's own explanation says more than another's refused connection.
    if (response.status != 0 || failure.empty()) {
      failure = fmt::format("{}: {}", endpoints_[client_index_].ToString(), DescribeFailure(response));
    }
    if (BootClock::now() >= deadline && attempt >= clients_.size()) break;
    client_index_ = (client_index_ + 1) % clients_.size();
    if (attempt % clients_.size() == 0) std::this_thread::sleep_for(kRetryDelay);
  }
  throw CommandError(ExitCode::kUnavailable, fmt::format("no controller completed the request within {} s ({})",
                                                         options_.timeout_seconds, failure));
}

// Also sends `request` to the next controller whenever the latest fails a liveness check, so a request that is merely
// slow is sent once. Leaves client_index_ at the controller whose response it returns. Adds the copies that got a 5xx
// or no response to `unknown_outcome_count`.
HttpResponse ApiClient::SendHedged(const HttpRequest& request, Duration timeout, size_t& unknown_outcome_count) {
  struct Attempts {
    size_t pending_count = 0;
    size_t responder_index = 0;
    HttpResponse response;
  };
  const auto attempts = std::make_shared<Attempts>();  // Callbacks may outlive this call.
  const auto is_done = [&] { return attempts->pending_count == 0 || attempts->response.status != 0; };
  for (size_t count = 0; count < clients_.size() && (count == 0 || !is_done()); ++count) {
    const size_t index = (client_index_ + count) % clients_.size();
    ++attempts->pending_count;
    ++unknown_outcome_count;
    const auto read_progress = SendTimed(index, request, timeout, [attempts, index](HttpResponse response) {
      *attempts = {attempts->pending_count - 1, index, std::move(response)};
    });
    for (bool is_alive = true; is_alive && !loop_.RunUntil(is_done, kLivenessInterval);) {
      const auto is_ready = std::make_shared<std::optional<bool>>();
      const int64_t progress = read_progress();
      SendTimed(index, {"OPTIONS", "*"}, kProbeTimeout,
                [is_ready](const HttpResponse& response) { *is_ready = IsReadyResponse(response); });
      loop_.RunUntil([&] { return is_ready->has_value() || is_done(); },
                     kLivenessTimeout + kRoundTripsPerLivenessCheck * min_response_time_.value_or(0s));
      is_alive = is_ready->value_or(false) || read_progress() != progress;
    }
  }
  while (!loop_.RunUntil(is_done, timeout)) continue;
  client_index_ = attempts->responder_index;
  if (attempts->response.status != 0 && attempts->response.status < 500) --unknown_outcome_count;
  return std::move(attempts->response);
}

HttpClient::ProgressReader ApiClient::SendTimed(size_t index, const HttpRequest& request, Duration timeout,
                                                HttpClient::Callback callback) {
  return clients_[index]->Send(
      request, timeout, [this, start = BootClock::now(), callback = std::move(callback)](HttpResponse response) {
        if (response.status != 0) {
          min_response_time_ = std::min<Duration>(BootClock::now() - start, min_response_time_.value_or(kProbeTimeout));
        }
        callback(std::move(response));
      });
}

// Later requests then skip the standby that forwarded this one.
void ApiClient::PreferActiveController(const HttpResponse& response) {
  const auto header = response.headers.find("x-epochwall-active-url");
  if (header == response.headers.end()) return;
  const auto active = std::ranges::find(endpoints_, header->second,
                                        [](const Endpoint& endpoint) { return "https://" + endpoint.ToString(); });
  if (active != endpoints_.end()) client_index_ = active - endpoints_.begin();
}

std::vector<HttpResponse> ApiClient::GetFromEach(const std::string& target, Duration timeout) {
  std::vector<HttpResponse> responses(clients_.size());
  size_t pending_count = clients_.size();
  for (size_t index = 0; index < clients_.size(); ++index) {
    clients_[index]->Send(MakeRequest("GET", target), timeout, [&, index](HttpResponse response) {
      responses[index] = std::move(response);
      --pending_count;
    });
  }
  while (!loop_.RunUntil([&] { return pending_count == 0; }, timeout)) continue;
  return responses;
}

json::array ApiClient::List(const Collection& collection, Parameters parameters) {
  if (collection.path != kProjects.path) parameters = AddProject(std::move(parameters));
  return ListUnfiltered(collection, parameters);
}

json::array ApiClient::ListUnfiltered(const Collection& collection, const Parameters& parameters) {
  json::array items;
  for (std::string target = MakeTarget(collection.path, parameters); !target.empty();) {
    json::value page = Get(std::exchange(target, ""));
    for (json::value& item : page.at(collection.plural).as_array()) items.push_back(std::move(item));
    const json::value* const links = page.as_object().if_contains(fmt::format("{}_links", collection.plural));
    for (const json::value& link : links ? links->as_array() : json::array()) {
      const std::string href = GetText(link, "href");
      if (GetText(link, "rel") == "next") target = boost::urls::parse_uri(href).value().encoded_target();
    }
  }
  return items;
}

json::object ApiClient::Resolve(const Collection& collection, const std::string& name_or_id,
                                const std::vector<std::string>& fields) {
  if (name_or_id.empty()) throw CommandError(ExitCode::kUsage, fmt::format("the {} is empty", collection.singular));
  const bool is_id = collection.path == kProjects.path ? api::IsProjectId(name_or_id) : api::IsUuid(name_or_id);
  Parameters parameters = {{is_id ? "id" : "name", name_or_id}};
  for (const std::string& field : fields) parameters.emplace_back("fields", field);
  json::array matches = List(collection, parameters);
  if (matches.size() == 1) return std::move(matches.front().as_object());
  if (!matches.empty()) {
    throw CommandError(ExitCode::kFailure, fmt::format("{} {} are named '{}'; use an ID", matches.size(),
                                                       collection.plural, EscapeText(name_or_id)));
  }
  throw RefusedRequest(404, fmt::format("no {} has the name or ID '{}'", collection.singular, EscapeText(name_or_id)));
}

const std::string& ApiClient::GetProjectId() {
  if (!project_id_.empty()) return project_id_;
  if (!options_.project.empty()) return project_id_ = GetText(Resolve(kProjects, options_.project), "id");
  return project_id_ = FetchOwnProjectId();
}

std::string ApiClient::FetchOwnProjectId() { return GetText(Get("/v2.0/quotas/tenant").at("tenant"), "tenant_id"); }

std::string ApiClient::FetchOwnTokenId() {
  const json::object identity{{"methods", json::array(1, "token")}, {"token", json::object{{"id", token_}}}};
  const json::object login{{"auth", json::object{{"identity", identity}}}};
  return json::value_to<std::string>(Send("POST", "/v3/auth/tokens", login).body.at_pointer("/token/audit_ids/0"));
}

Parameters ApiClient::AddProject(Parameters parameters) {
  if (!options_.project.empty()) parameters.emplace_back("project_id", GetProjectId());
  return parameters;
}

}  // namespace epochwall::client

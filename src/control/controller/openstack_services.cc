#include "control/controller/openstack_services.h"

#include <fmt/format.h>

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>

#include "absl/strings/ascii.h"
#include "common/crypto.h"
#include "common/files.h"
#include "common/logging.h"
#include "control/api/request/api_error.h"
#include "control/controller/keystone_roles.h"
#include "control/sequencer/responses.h"

namespace epochwall::controller {
namespace {

namespace json = boost::json;
using Outcome = openstack::Validation::Outcome;

constexpr Duration kNovaTimeout = 30s;
constexpr size_t kBuiltInTokenLength = 64;
constexpr size_t kMaxKeystoneTokenLength = 4096;
constexpr std::string_view kAllowExpiredPrefix = openstack::TokenValidator::kAllowExpiredPrefix;

proto::KeystoneCredentials ReadCredentials(const std::string& path) {
  proto::KeystoneCredentials credentials;
  ReadJsonFile(path, credentials);
  return credentials;
}

// A project's built-in token, which is hexadecimal, never goes to Keystone.
bool MayBeKeystoneToken(std::string_view token) {
  if (token.size() == kBuiltInTokenLength && std::ranges::all_of(token, absl::ascii_isxdigit)) return false;
  return !token.empty() && token.size() <= kMaxKeystoneTokenLength && std::ranges::all_of(token, absl::ascii_isgraph);
}

std::optional<HttpResponse> ApplyValidation(const openstack::Validation& validation, api::ParsedRequest& request) {
  if (validation.outcome == Outcome::kInvalid) return api::MakeUnauthorizedResponse();
  if (validation.outcome == Outcome::kOverloaded)
    return api::MakeErrorResponse(429, "TooManyRequests", "Too many requests from this address wait for Keystone.");
  if (validation.outcome == Outcome::kUnavailable)
    return sequencer::MakeUnavailableResponse("Keystone has not validated the token", api::MayBeClientRetry(request));
  try {
    AuthorizeRequest(*validation.token, request);
    return std::nullopt;
  } catch (const api::ApiError& error) {
    return error.MakeResponse();
  }
}

HttpRequest MakeEventRequest(const std::vector<sequencer::PortEvent>& events) {
  json::array items;
  for (const sequencer::PortEvent& event : events) {
    items.push_back(
        {{"name", event.name}, {"server_uuid", event.instance_id}, {"tag", event.port_id}, {"status", "completed"}});
  }
  return {.method = "POST",
          .target = "/os-server-external-events",
          .body = json::serialize(json::object{{"events", std::move(items)}})};
}

void LogErrorChange(std::string_view service, const std::string& error, std::string& last_error) {
  if (error == std::exchange(last_error, error)) return;
  error.empty() ? spdlog::info("{} answers again", service)
                : spdlog::warn("a call to {} has failed: {}", service, error);
}

}  // namespace

OpenStackServices::OpenStackServices(Daemon& daemon, EventLoop& http_loop, api::OperatorTokens operator_tokens)
    : daemon_loop_(daemon.loop()),
      http_loop_(http_loop),
      operator_tokens_(std::move(operator_tokens)),
      session_(ReadCredentials(daemon.config().controller().keystone_file())),
      threads_(std::make_unique<boost::asio::thread_pool>(openstack::TokenValidator::kMaxLookupCount + 1)) {
  daemon.AddMetricsSource([this](MetricsWriter& writer) {
    for (size_t index = 0; const char* result : {"valid", "invalid", "unavailable"}) {
      writer.AddCounter("controller_keystone_lookups_total", "Tokens that Keystone was asked to validate",
                        static_cast<double>(lookup_counts_[index++]), {{"result", result}});
    }
  });
}

OpenStackServices::~OpenStackServices() {
  session_.Cancel();
  threads_->join();
}

// /v3 is the built-in Identity API, which knows only built-in tokens.
void OpenStackServices::Authenticate(api::ParsedRequest& request,
                                     std::function<void(std::optional<HttpResponse>)> finish) {
  const auto token = request.headers.find("x-auth-token");
  if (token == request.headers.end() || !MayBeKeystoneToken(token->second) ||
      !(request.target.starts_with("/v1/") || request.target.starts_with("/v2.0")) ||
      operator_tokens_.IsAccepted(request.token_digest())) {
    return finish(std::nullopt);
  }
  const auto service_token = request.headers.find("x-service-token");
  if (service_token == request.headers.end() || !MayBeKeystoneToken(service_token->second))
    return ValidateUserToken(request, /*allows_expired=*/false, std::move(finish));
  // The service's token cannot change this result, and Keystone may be down.
  if (auto info = validator_.FindValidToken(BootClock::now(), request.token_digest()))
    return finish(ApplyValidation({Outcome::kValid, std::move(info)}, request));
  // As in Neutron, a service may finish a request, such as a migration, after its user's token has expired.
  const auto validate_user = [this, &request, finish = std::move(finish)](const openstack::Validation& validation) {
    if (validation.outcome != Outcome::kValid && validation.outcome != Outcome::kInvalid)
      return finish(ApplyValidation(validation, request));
    const bool is_service = validation.outcome == Outcome::kValid && validation.token->is_service;
    // The validator is not reentrant.
    http_loop_.Post([=, this, &request] { ValidateUserToken(request, is_service, finish); });
  };
  validator_.Validate(BootClock::now(), {service_token->second, ComputeSha256(service_token->second),
                                         request.client_address, request.body.size(), validate_user});
  PollValidator();
}

void OpenStackServices::ValidateUserToken(api::ParsedRequest& request, bool allows_expired,
                                          std::function<void(std::optional<HttpResponse>)> finish) {
  const std::string prefix(allows_expired ? kAllowExpiredPrefix : "");
  validator_.Validate(
      BootClock::now(),
      {prefix + request.headers.at("x-auth-token"), prefix + request.token_digest(), request.client_address,
       request.body.size(), [&request, finish = std::move(finish)](const openstack::Validation& validation) {
         finish(ApplyValidation(validation, request));
       }});
  PollValidator();
}

void OpenStackServices::PollValidator() {
  if (const Instant deadline = validator_.Poll(BootClock::now()); deadline != Instant::max())
    validator_timer_.StartAt(deadline, [this] { PollValidator(); });
}

void OpenStackServices::LookUpToken(const std::string& token,
                                    std::function<void(Instant, openstack::Validation)> finish) {
  boost::asio::post(*threads_, [this, token, finish = std::move(finish)] {
    openstack::Validation validation;
    std::string error;
    try {
      const bool allows_expired = token.starts_with(kAllowExpiredPrefix);
      const std::string subject = token.substr(allows_expired ? kAllowExpiredPrefix.size() : 0);
      std::optional<openstack::TokenInfo> info = session_.ValidateToken(subject, allows_expired);
      validation.outcome = info ? Outcome::kValid : Outcome::kInvalid;
      if (info) validation.token = std::make_shared<openstack::TokenInfo>(std::move(*info));
    } catch (const std::exception& failure) {
      error = failure.what();
    }
    ++lookup_counts_[static_cast<size_t>(validation.outcome)];
    http_loop_.Post([this, finish, validation, error] {
      LogErrorChange("Keystone", error, keystone_error_);
      finish(BootClock::now(), validation);
      PollValidator();
    });
  });
}

void OpenStackServices::SendPortEvents(std::vector<sequencer::PortEvent> events, std::function<void(bool)> finish) {
  boost::asio::post(*threads_, [this, events = std::move(events), finish = std::move(finish)]() mutable {
    std::string error;
    try {
      // With 207, some of the instances do not exist or have no host, so nothing waits for their events.
      const int status = session_.Call("compute", MakeEventRequest(events), kNovaTimeout).status;
      if (status != 200 && status != 207) error = fmt::format("POST /os-server-external-events got status {}", status);
    } catch (const std::exception& failure) {
      error = failure.what();
    }
    daemon_loop_.Post([this, finish = std::move(finish), error] {
      LogErrorChange("Nova", error, nova_error_);
      finish(error.empty());
    });
  });
}

}  // namespace epochwall::controller

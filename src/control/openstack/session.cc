#include "control/openstack/session.h"

#include <fmt/format.h>

#include <boost/json.hpp>

#include "absl/strings/match.h"
#include "absl/strings/strip.h"
#include "absl/time/time.h"

namespace epochwall::openstack {
namespace {

namespace json = boost::json;

constexpr Duration kKeystoneTimeout = 5s;
// Also bounds the age of the service catalog.
constexpr Duration kMaxLoginAge = 5min;
constexpr Duration kLoginRetryDelay = 1s;

std::string MakeTokensUrl(const std::string& auth_url) {
  return std::string(absl::StripSuffix(absl::StripSuffix(auth_url, "/"), "/v3")) + "/v3/auth/tokens";
}

json::object IdentifyEntity(const std::string& id, const std::string& name, const std::string& domain_id,
                            const std::string& domain_name) {
  if (!id.empty()) return {{"id", id}};
  json::object domain;
  if (domain_id.empty() && !domain_name.empty()) {
    domain["name"] = domain_name;
  } else {
    domain["id"] = domain_id.empty() ? "default" : domain_id;
  }
  return {{"name", name}, {"domain", std::move(domain)}};
}

std::string FormatLoginBody(const proto::KeystoneCredentials::Auth& auth) {
  json::object body;
  const auto set_method = [&](const char* method, json::object fields) {
    body["identity"] = json::object{{"methods", json::array(1, method)}, {method, std::move(fields)}};
  };
  if (!auth.application_credential_id().empty()) {
    set_method("application_credential",
               {{"id", auth.application_credential_id()}, {"secret", auth.application_credential_secret()}});
  } else {
    json::object user = IdentifyEntity(auth.user_id(), auth.username(), auth.user_domain_id(), auth.user_domain_name());
    user["password"] = auth.password();
    set_method("password", {{"user", std::move(user)}});
    if (auth.system_scope().empty()) {
      body["scope"].emplace_object()["project"] =
          IdentifyEntity(auth.project_id(), auth.project_name(), auth.project_domain_id(), auth.project_domain_name());
    } else {
      body["scope"].emplace_object()["system"].emplace_object()["all"] = true;
    }
  }
  return json::serialize(json::object{{"auth", std::move(body)}});
}

std::string ReadText(const json::value& object, std::string_view field) {
  return std::string(object.at(field).as_string());
}

absl::Time ReadTime(const json::value& object, std::string_view field) {
  absl::Time time;
  if (!absl::ParseTime(absl::RFC3339_full, ReadText(object, field), &time, nullptr))
    throw std::invalid_argument(fmt::format("{} is not a time", field));
  return time;
}

Duration ReadLifetime(const json::value& token) {
  const absl::Time expiry = ReadTime(token, "expires_at");
  return absl::ToChronoTime(std::min(expiry, absl::FromChrono(WallClock::now() + 24h))) - WallClock::now();
}

TokenInfo ReadTokenInfo(const json::value& token) {
  const json::object& fields = token.as_object();
  TokenInfo info{.user_id = ReadText(token.at("user"), "id"),
                 .has_system_scope = fields.contains("system"),
                 .lifetime = ReadLifetime(token)};
  if (const json::value* project = fields.if_contains("project")) {
    info.project_id = ReadText(*project, "id");
    info.project_name = ReadText(*project, "name");
    info.name_version = fmt::format("{:016x}{:016x}", absl::ToUnixMicros(ReadTime(token, "issued_at")),
                                    absl::ToUnixMicros(absl::FromChrono(WallClock::now())));
    const json::value& domain = project->at("domain");
    if (ReadText(domain, "id") != "default") info.project_name += "@" + ReadText(domain, "name");
  }
  if (const json::value* roles = fields.if_contains("roles")) {
    for (const json::value& role : roles->as_array()) {
      const std::string name = ReadText(role, "name");
      info.is_admin |= absl::EqualsIgnoreCase(name, "admin");
      info.is_service |= absl::EqualsIgnoreCase(name, "service");
      info.is_member |= absl::EqualsIgnoreCase(name, "member");
      info.is_reader |= absl::EqualsIgnoreCase(name, "reader");
    }
  }
  return info;
}

// Passes the `token` object of `response` to `read`.
auto ReadTokenResponse(const HttpResponse& response, const auto& read) {
  try {
    return read(json::parse(response.body).at("token"));
  } catch (const std::exception& error) {
    throw ServiceError(fmt::format("Keystone's response does not describe a token: {}", error.what()));
  }
}

}  // namespace

const std::string& Session::Login::GetEndpoint(const std::string& service_type) const {
  if (const auto found = endpoints.find(service_type); found != endpoints.end()) return found->second;
  throw ServiceError(
      fmt::format("Keystone's catalog has no {} endpoint for this interface and region_name", service_type));
}

Session::Session(proto::KeystoneCredentials credentials)
    : credentials_(std::move(credentials)),
      tokens_url_(MakeTokensUrl(credentials_.auth().auth_url())),
      client_(credentials_.ca_certificates()) {}

Session::Login Session::LogIn() const {
  const HttpResponse response = client_.Send(
      {.method = "POST", .target = tokens_url_, .body = FormatLoginBody(credentials_.auth())}, kKeystoneTimeout);
  if (response.status / 100 != 2)
    throw ServiceError(fmt::format("the login at {} got status {}", tokens_url_, response.status));
  const std::string interface = credentials_.interface().empty() ? "public" : credentials_.interface();
  const std::string& region = credentials_.region_name();
  return ReadTokenResponse(response, [&](const json::value& token) {
    Login login{response.headers.at("x-subject-token"),
                {},
                BootClock::now() + std::clamp(ReadLifetime(token) / 2, kLoginRetryDelay, kMaxLoginAge)};
    for (const json::value& service : token.at("catalog").as_array()) {
      for (const json::value& endpoint : service.at("endpoints").as_array()) {
        if (ReadText(endpoint, "interface") != interface ||
            (!region.empty() && endpoint.at("region_id") != json::value(region)))
          continue;
        login.endpoints.emplace(ReadText(service, "type"), absl::StripSuffix(ReadText(endpoint, "url"), "/"));
      }
    }
    return login;
  });
}

std::shared_ptr<const Session::Login> Session::GetLogin() {
  const std::lock_guard lock(mutex_);
  if (login_ && BootClock::now() < login_->renewal_time) return login_;
  if (BootClock::now() < next_login_time_) throw ServiceError(login_error_);
  try {
    return login_ = std::make_shared<const Login>(LogIn());
  } catch (const ServiceError& error) {
    login_error_ = error.what();
    next_login_time_ = BootClock::now() + kLoginRetryDelay;
    throw;
  }
}

void Session::DiscardLogin(const std::shared_ptr<const Login>& login) {
  const std::lock_guard lock(mutex_);
  if (login_ == login) login_.reset();
}

// Without the header OpenStack-Identity-Access-Rules, Keystone rejects a token whose access rules nobody would enforce.
std::optional<TokenInfo> Session::ValidateToken(const std::string& token, bool allows_expired) {
  const std::string url = tokens_url_ + (allows_expired ? "?nocatalog&allow_expired=1" : "?nocatalog");
  HttpResponse response;
  for (int attempt = 0; attempt < 2; ++attempt) {
    const std::shared_ptr<const Login> login = GetLogin();
    const auto describe_token = [&](const std::string& subject) {
      return client_.Send({"GET", url, {{"X-Auth-Token", login->token}, {"X-Subject-Token", subject}}},
                          kKeystoneTimeout);
    };
    response = describe_token(token);
    if (response.status == 200) return ReadTokenResponse(response, ReadTokenInfo);
    if (response.status == 404) return std::nullopt;
    if (response.status != 401) break;
    // That can concern either token: Keystone also gives it for a user who has lost every role in the project.
    if (describe_token(login->token).status == 200) return std::nullopt;
    DiscardLogin(login);
  }
  throw ServiceError(fmt::format("the validation at {} got status {}", tokens_url_, response.status));
}

HttpResponse Session::Call(const std::string& service_type, HttpRequest request, Duration timeout) {
  std::shared_ptr<const Login> login = GetLogin();
  if (!login->endpoints.contains(service_type)) {  // It may have been registered since.
    DiscardLogin(login);
    login = GetLogin();
  }
  request.target = login->GetEndpoint(service_type) + request.target;
  request.headers["X-Auth-Token"] = login->token;
  HttpResponse response = client_.Send(request, timeout);
  if (response.status == 401) DiscardLogin(login);
  return response;
}

}  // namespace epochwall::openstack

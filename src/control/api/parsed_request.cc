#include "control/api/parsed_request.h"

#include <fmt/format.h>

#include <boost/url/authority_view.hpp>

#include "absl/strings/match.h"
#include "common/api_headers.h"
#include "common/crypto.h"
#include "control/api/request/api_error.h"

namespace epochwall::api {
namespace {

constexpr size_t kMaxPreparsedBytes = 1024;

std::string GetHeader(const HttpRequest& request, std::string_view name) {
  const auto header = request.headers.find(name);
  return header == request.headers.end() ? "" : header->second;
}

bool IsLogin(const HttpRequest& request) {
  const std::string_view path = std::string_view(request.target).substr(0, request.target.find('?'));
  return request.method == "POST" && (path == "/v3/auth/tokens" || path == "/v3/auth/tokens/");
}

std::string GetSecret(const HttpRequest& request) {
  if (!IsLogin(request)) return GetHeader(request, "x-auth-token");
  try {
    return Login::Parse(request.body).secret;
  } catch (const std::exception&) {
    return "";  // ParseCall reports the error.
  }
}

Call ParseCall(const HttpRequest& request) {
  if (request.body.size() > kMaxRequestBodyBytes) {
    ThrowTooLarge(fmt::format("The body has {} bytes; the limit is {}.", request.body.size(), kMaxRequestBodyBytes));
  }
  Call call = Call::Parse(request.method, request.target);
  call.if_match = GetHeader(request, "if-match");
  call.expected_relays = GetHeader(request, kExpectedRelaysHeader);
  call.subject_token = GetHeader(request, "x-subject-token");
  call.name_version = GetHeader(request, kNameVersionHeader);
  if (IsLogin(request)) call.login = std::make_shared<const Login>(Login::Parse(request.body));
  const std::string host = GetHeader(request, "host");
  if (!boost::urls::parse_authority(host)) ThrowInvalidInput("Host", host, "is not a host with an optional port");
  call.base_url = "https://" + host;
  return call;
}

}  // namespace

bool IsReadRequest(const HttpRequest& request) {
  return request.method == "GET" || request.method == "HEAD" || IsLogin(request);
}

bool IsKeyedWrite(const HttpRequest& request) {
  return !IsReadRequest(request) && request.headers.contains("idempotency-key");
}

bool MayBeClientRetry(const HttpRequest& request) { return IsKeyedWrite(request) && !HasGeneratedKey(request); }

proto::ClientLibrary IdentifyClientLibrary(const HttpRequest& request) {
  const std::string user_agent = GetHeader(request, "user-agent");
  // Ansible's collection needs version 1. Debian 12's `openstack` command has an older one, and needs no adaptation.
  if (absl::StrContains(user_agent, "openstacksdk/0.")) return proto::OTHER_CLIENT;
  if (absl::StrContains(user_agent, "openstacksdk/")) return proto::OPENSTACKSDK;
  return absl::StrContains(user_agent, "gophercloud/") ? proto::GOPHERCLOUD : proto::OTHER_CLIENT;
}

ParsedRequest::ParsedRequest(HttpRequest request)
    : HttpRequest(std::move(request)), token_digest_(ComputeSha256(GetSecret(*this))) {}

void ParsedRequest::Preparse() {
  if (target.size() + body.size() > kMaxPreparsedBytes) return;
  try {
    GetCall();
    GetIdempotencyKey();
    json_body_ = ParseBody(body);
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the part throws again at its next use.
  }
}

Call& ParsedRequest::GetCall() {
  if (!call_) call_ = ParseCall(*this);
  return *call_;
}

const std::optional<IdempotencyKey>& ParsedRequest::GetIdempotencyKey() {
  if (!idempotency_key_) idempotency_key_ = IdempotencyKey::FromRequest(*this);
  return idempotency_key_;
}

const json::value& ParsedRequest::GetJsonBody(json::value& storage) const {
  return json_body_ ? *json_body_ : storage = ParseBody(body);
}

}  // namespace epochwall::api

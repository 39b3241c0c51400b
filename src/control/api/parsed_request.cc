#include "control/api/parsed_request.h"

#include <fmt/format.h>

#include "common/crypto.h"
#include "control/api/request/api_error.h"

namespace epochwall::api {
namespace {

constexpr size_t kMaxPreparsedBytes = 1024;

std::string GetHeader(const HttpRequest& request, std::string_view name) {
  const auto header = request.headers.find(name);
  return header == request.headers.end() ? "" : header->second;
}

Call ParseCall(const HttpRequest& request) {
  if (request.body.size() > kMaxRequestBodyBytes) {
    ThrowTooLarge(fmt::format("The body has {} bytes; the limit is {}.", request.body.size(), kMaxRequestBodyBytes));
  }
  Call call = Call::Parse(request.method, request.target);
  call.if_match = GetHeader(request, "if-match");
  call.base_url = "https://" + GetHeader(request, "host");
  return call;
}

}  // namespace

ParsedRequest::ParsedRequest(HttpRequest request)
    : HttpRequest(std::move(request)), token_digest_(ComputeSha256(GetHeader(*this, "x-auth-token"))) {}

void ParsedRequest::Preparse() {
  if (target.size() + body.size() > kMaxPreparsedBytes) return;
  try {
    GetCall();
    GetIdempotencyKey();
    json_body_ = ParseBody(body);
  } catch (const ApiError&) {  // NOLINT(bugprone-empty-catch): the part throws again when the catalog asks for it.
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

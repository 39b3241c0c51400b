#include "control/api/request/api_error.h"

#include <fmt/format.h>

#include <boost/json.hpp>

#include "absl/strings/escaping.h"
#include "common/logging.h"

namespace epochwall::api {

HttpResponse MakeJsonResponse(int status, std::string body) {
  HttpResponse response{status, {}, std::move(body)};
  if (!response.body.empty()) response.headers["Content-Type"] = "application/json";
  return response;
}

HttpResponse MakeErrorResponse(int status, std::string_view type, std::string_view message) {
  const boost::json::object error{{"type", type}, {"message", message}, {"detail", ""}};
  HttpResponse response = MakeJsonResponse(status, serialize(boost::json::object{{"NeutronError", error}}));
  if (status == 429) response.headers["Retry-After"] = "1";
  return response;
}

HttpResponse ApiError::MakeResponse() const { return MakeErrorResponse(status, type, what()); }

HttpResponse MakeUnauthorizedResponse() {
  return MakeErrorResponse(401, "HTTPUnauthorized",
                           "The token (X-Auth-Token, or the secret of a login) is missing, unknown or expired.");
}

HttpResponse ReportInternalError(const std::exception& error) {
  spdlog::error("a request failed with an unexpected exception: {}", absl::CHexEscape(error.what()));
  return MakeErrorResponse(500, "HTTPInternalServerError", "The request failed; the controller's log has the cause.");
}

std::string Quote(std::string_view text) {
  constexpr size_t kMaxLength = 100;
  const std::string shown(text.substr(0, kMaxLength));
  return fmt::format("'{}{}'", absl::CHexEscape(shown), text.size() > kMaxLength ? "..." : "");
}

void ThrowBadRequest(const std::string& message) { throw ApiError(400, "HTTPBadRequest", message); }

void ThrowInvalidInput(std::string_view field, std::string_view value, std::string_view problem) {
  ThrowBadRequest(fmt::format("Invalid input for {}. Reason: {} {}.", field, Quote(value), problem));
}

void ThrowUnauthorized(const std::string& message) { throw ApiError(401, "HTTPUnauthorized", message); }

void ThrowForbidden(std::string_view action) {
  throw ApiError(403, "PolicyNotAuthorized", fmt::format("Only the operator may {}.", action));
}

void ThrowTooLarge(const std::string& message) { throw ApiError(413, "RequestTooLarge", message); }

}  // namespace epochwall::api

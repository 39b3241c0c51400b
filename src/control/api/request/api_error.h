// Refusals, in Neutron's format: {"NeutronError": {"type", "message", "detail"}}.
#pragma once

#include <stdexcept>
#include <string>
#include <string_view>

#include "common/http_message.h"

namespace epochwall::api {

// The request had no effect, and the controller that received it repeats it. Clients never see this status.
inline constexpr int kRepeatRequestStatus = 421;

struct ApiError : std::runtime_error {
  ApiError(int error_status, std::string error_type, const std::string& message)
      : std::runtime_error(message), status(error_status), type(std::move(error_type)) {}

  HttpResponse MakeResponse() const;

  int status;
  std::string type;
};

HttpResponse MakeJsonResponse(int status, std::string body);
HttpResponse MakeErrorResponse(int status, std::string_view type, std::string_view message);
HttpResponse MakeUnauthorizedResponse();
// Logs an exception that no request should cause, and returns a 500.
HttpResponse ReportInternalError(const std::exception& error);

// True for a 4xx that holds for every copy of a request with an Idempotency-Key. A 401 or a 429 refuses only one
// attempt: another may have taken effect, or still may.
constexpr bool IsFinalRefusal(int status) { return status / 100 == 4 && status != 401 && status != 429; }

// Returns the client's `text` in single quotes: shortened, with bytes other than printable ASCII escaped.
std::string Quote(std::string_view text);

[[noreturn]] void ThrowBadRequest(const std::string& message);
// "Invalid input for FIELD. Reason: 'VALUE' PROBLEM."
[[noreturn]] void ThrowInvalidInput(std::string_view field, std::string_view value, std::string_view problem);
[[noreturn]] void ThrowUnauthorized(const std::string& message);
[[noreturn]] void ThrowForbidden(std::string_view action);
[[noreturn]] void ThrowTooLarge(const std::string& message);

}  // namespace epochwall::api

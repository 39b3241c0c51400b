// Refusals, in Neutron's format: {"NeutronError": {"type", "message", "detail"}}.
#pragma once

#include <stdexcept>
#include <string>
#include <string_view>

#include "common/http_message.h"

namespace epochwall::api {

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

// Returns the client's `text` in single quotes: shortened, with bytes other than printable ASCII escaped.
std::string Quote(std::string_view text);

[[noreturn]] void ThrowBadRequest(const std::string& message);
// "Invalid input for FIELD. Reason: 'VALUE' PROBLEM."
[[noreturn]] void ThrowInvalidInput(std::string_view field, std::string_view value, std::string_view problem);
[[noreturn]] void ThrowUnauthorized(const std::string& message);
[[noreturn]] void ThrowForbidden(std::string_view action);
[[noreturn]] void ThrowTooLarge(const std::string& message);

}  // namespace epochwall::api

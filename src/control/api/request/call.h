// One API call: an HTTP request, or one operation of a transaction.
#pragma once

#include <initializer_list>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "control/api/request/field_reader.h"
#include "control/api/request/login.h"

namespace epochwall::api {

// Percent-encodes a path segment, or a query parameter's name or value.
std::string EncodeUrlComponent(std::string_view text);

struct Call {
  // Throws ApiError if `target` is not a path with an optional query.
  static Call Parse(std::string_view method, std::string_view target);

  // True if the path has exactly these segments; "*" matches any one.
  bool HasPath(std::initializer_list<std::string_view> pattern) const;
  std::vector<std::string> ListParameters(std::string_view name) const;
  std::optional<std::string> FindParameter(std::string_view name) const;
  // From 0 to `maximum`.
  std::optional<int64_t> FindIntegerParameter(std::string_view name, int64_t maximum = INT64_MAX - 1) const;
  void RefuseParametersExcept(std::initializer_list<std::string_view> names) const;
  // Returns the only field of the body, `{"NAME": ...}`.
  const json::value& GetBodyField(std::string_view name) const;
  [[noreturn]] void ThrowUnknownPath() const;
  [[noreturn]] void ThrowUnsupportedMethod() const;

  std::string method;
  std::string path;  // As sent.
  std::vector<std::string> segments;
  std::vector<std::pair<std::string, std::string>> parameters;
  const json::value* body = nullptr;   // Set for writes.
  std::shared_ptr<const Login> login;  // Set for a login.
  std::string if_match;
  std::string expected_relays;  // kExpectedRelaysHeader
  std::string subject_token;    // X-Subject-Token
  std::string name_version;     // kNameVersionHeader
  std::string base_url;         // "https://HOST"
  // For the DELETE of a host whose switch has reported its counters: keys and values. See store/removed_hosts.h.
  std::optional<std::vector<std::pair<std::string, std::string>>> host_share_rows;
};

}  // namespace epochwall::api

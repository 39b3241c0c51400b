// The body of a login, POST /v3/auth/tokens.
#pragma once

#include <vector>

#include "control/api/request/field_reader.h"

namespace epochwall::api {

// The body is parsed before its sender is authenticated.
inline constexpr size_t kMaxLoginBytes = 4096;

// The secret alone identifies the caller. Whatever else the body names must agree with it.
struct Login {
  // Throws ApiError if `body` is malformed or asks for something that no token has.
  static Login Parse(std::string_view body);

  std::string method;
  std::string secret;
  std::vector<std::string> project_ids;  // Of the user and of the scope.
  std::vector<std::string> project_names;
  std::optional<std::string> credential_id;
  std::optional<std::string> credential_name;
};

}  // namespace epochwall::api

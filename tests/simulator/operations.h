// Builders of API requests.
#pragma once

#include <fmt/format.h>

#include <boost/json/value.hpp>

namespace epochwall::simulator {

template <typename Kind>
std::string MakeId(Kind kind, size_t tenant = 0, size_t slot = 0, size_t detail = 0) {
  return fmt::format("{:04x}{:04x}-0000-4000-8{:03x}-{:012x}", static_cast<int>(kind), tenant, slot, detail);
}

inline boost::json::value MakeOperation(const char* method, const std::string& path,
                                        boost::json::value body = nullptr) {
  boost::json::object operation{{"method", method}, {"path", "/v2.0/" + path}};
  if (!body.is_null()) operation["body"] = std::move(body);
  return operation;
}

inline boost::json::value Wrap(const char* key, boost::json::value value) {
  return boost::json::object{{key, std::move(value)}};
}

}  // namespace epochwall::simulator

// Drives a catalog from tests, fuzz targets and benchmarks.
#pragma once

#include <fmt/format.h>

#include <boost/json.hpp>
#include <cctype>
#include <string>
#include <string_view>

#include "api/catalog.h"

namespace epochwall::api {

inline constexpr const char* kTestAdminToken = "admin-token";

inline CatalogOptions MakeTestOptions(std::string seed = "seed") {
  CatalogOptions options{kTestAdminToken, std::move(seed)};
  proto::Relay& relay = *options.initial_relays.add_relays();
  relay.set_name("relay-0");
  relay.set_address("127.0.0.1:1");
  return options;
}

inline std::string MakeTestId(uint64_t index) { return fmt::format("00000000-0000-4000-8000-{:012}", index); }

// Replaces each "$N" by MakeTestId(N).
inline std::string ExpandIds(std::string_view text) {
  std::string expanded;
  for (size_t offset = 0; offset < text.size();) {
    if (text[offset] != '$') {
      expanded += text[offset++];
      continue;
    }
    uint64_t index = 0;
    for (++offset; offset < text.size() && std::isdigit(static_cast<unsigned char>(text[offset])); ++offset) {
      index = index * 10 + (text[offset] - '0');
    }
    expanded += MakeTestId(index);
  }
  return expanded;
}

// `text` is "METHOD TARGET BODY", with "$N" for IDs.
inline HttpRequest MakeTestRequest(const std::string& token, std::string_view text, HttpHeaders headers = {}) {
  const auto take_word = [&] {
    const std::string_view word = text.substr(0, text.find(' '));
    text.remove_prefix(std::min(text.size(), word.size() + 1));
    return ExpandIds(word);
  };
  HttpRequest request{take_word(), take_word(), std::move(headers), ExpandIds(text)};
  request.headers["x-auth-token"] = token;
  request.headers["host"] = "api.test";
  return request;
}

inline RequestTime MakeTestTime(Duration elapsed) { return {Instant(elapsed), WallTime(1'800'000'000s + elapsed)}; }

// `pointer` is a JSON Pointer, such as "/project/token".
inline std::string ReadResponseText(const HttpResponse& response, std::string_view pointer) {
  return std::string(boost::json::parse(response.body).at_pointer(pointer).as_string());
}

}  // namespace epochwall::api

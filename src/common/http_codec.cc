#include "common/http_codec.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/beast/http/status.hpp>

#include "absl/strings/match.h"

namespace epochwall {
namespace {

// A line break in a caller's text would otherwise start a new header.
void AppendWithoutLineBreaks(std::string& output, std::string_view text) {
  std::replace_copy_if(
      text.begin(), text.end(), std::back_inserter(output), [](char byte) { return byte == '\r' || byte == '\n'; },
      ' ');
}

// Leaves out the headers that describe one hop, so that a received message can be forwarded as it is.
void AppendHeaders(std::string& output, const HttpHeaders& headers) {
  for (const auto& [name, value] : headers) {
    const auto is_named = [&name = name](const char* other) { return absl::EqualsIgnoreCase(name, other); };
    if (std::ranges::any_of(std::array{"connection", "content-length", "expect", "transfer-encoding"}, is_named)) {
      continue;
    }
    AppendWithoutLineBreaks(output, fmt::format("{}: {}", name, value));
    output += "\r\n";
  }
}

}  // namespace

std::string SerializeRequest(const HttpRequest& request, std::string_view host) {
  std::string output;
  AppendWithoutLineBreaks(output, request.method + " " + request.target);
  output += " HTTP/1.1\r\n";
  if (!request.headers.contains("host")) output += fmt::format("Host: {}\r\n", host);
  AppendHeaders(output, request.headers);
  return output.append(fmt::format("Content-Length: {}\r\n\r\n", request.body.size())).append(request.body);
}

std::string SerializeResponse(const HttpResponse& response, bool keep_alive, bool include_body) {
  namespace http = boost::beast::http;
  std::string output = fmt::format("HTTP/1.1 {} {}\r\n", response.status,
                                   std::string_view(http::obsolete_reason(http::int_to_status(response.status))));
  AppendHeaders(output, response.headers);
  if (!keep_alive) output += "Connection: close\r\n";
  if (response.status == 204) return output + "\r\n";
  output += fmt::format("Content-Length: {}\r\n\r\n", response.body.size());
  if (include_body) output += response.body;
  return output;
}

}  // namespace epochwall

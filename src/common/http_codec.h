// Internal to src/common: HTTP/1.1 parsing and serialization with Boost.Beast.
#pragma once

#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <optional>
#include <string>

#include "absl/strings/ascii.h"
#include "common/http_message.h"

namespace epochwall {

// Parses a sequence of messages from bytes as they arrive.
template <bool kIsRequest>
class HttpReader {
 public:
  using Parser = boost::beast::http::parser<kIsRequest, boost::beast::http::string_body>;

  static constexpr uint32_t kMaxHeaderBytes = 32768;

  void StartMessage(size_t max_body_bytes) {
    parser_.emplace();
    parser_->header_limit(kMaxHeaderBytes);
    parser_->body_limit(max_body_bytes);
  }

  // Consumes `data`, after any bytes left by earlier calls, up to the end of the current message.
  boost::system::error_code Feed(std::string_view data) {
    unparsed_.append(data);
    boost::system::error_code error;
    while (!error && !unparsed_.empty() && !parser_->is_done()) {
      unparsed_.erase(0, parser_->put(boost::asio::buffer(unparsed_), error));
    }
    if (error != boost::beast::http::error::need_more) return error;
    // Beast does not limit chunk extensions and trailers, and throws on a trailer of 64 KiB.
    return unparsed_.size() > kMaxHeaderBytes ? boost::beast::http::error::header_limit : boost::system::error_code();
  }

  // A repeated header's values are joined with commas.
  HttpHeaders GetHeaders() const {
    HttpHeaders headers;
    for (const auto& field : parser_->get()) {
      std::string& value = headers[absl::AsciiStrToLower(std::string(field.name_string()))];
      value.append(value.empty() ? "" : ", ").append(field.value());
    }
    return headers;
  }

  Parser& parser() { return *parser_; }

 private:
  std::optional<Parser> parser_;
  std::string unparsed_;
};

std::string SerializeRequest(const HttpRequest& request, std::string_view host);
std::string SerializeResponse(const HttpResponse& response, bool keep_alive, bool include_body);

}  // namespace epochwall

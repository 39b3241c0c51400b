#include "control/openstack/web_client.h"

#include <fmt/format.h>

#include <boost/asio/connect.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <boost/url/parse.hpp>

#include "absl/strings/ascii.h"

namespace epochwall::openstack {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;

constexpr size_t kMaxResponseBytes = 256 << 20;
constexpr Duration kCancellationCheckInterval = 50ms;

class Exchange {
 public:
  Exchange(asio::ssl::context& tls, const std::atomic<bool>& is_cancelled, Instant deadline)
      : is_cancelled_(is_cancelled), deadline_(deadline), stream_(context_, tls) {}

  HttpResponse Run(const boost::urls::url_view& url, const HttpRequest& request) {
    const std::string host = url.host_address();
    const auto addresses =
        tcp::resolver(context_).resolve(host, std::string(url.has_port() ? url.port() : url.scheme()));
    Await([&](auto finish) { asio::async_connect(stream_.next_layer(), addresses, finish); });
    stream_.next_layer().set_option(tcp::no_delay(true));
    if (url.scheme_id() == boost::urls::scheme::http) return Transfer(stream_.next_layer(), url, request);
    if (url.host_type() == boost::urls::host_type::name)
      SSL_set_tlsext_host_name(stream_.native_handle(), host.c_str());
    stream_.set_verify_mode(asio::ssl::verify_peer);
    stream_.set_verify_callback(asio::ssl::host_name_verification(host));
    Await([&](auto finish) { stream_.async_handshake(asio::ssl::stream_base::client, finish); });
    return Transfer(stream_, url, request);
  }

 private:
  // Asio's blocking calls have no timeout.
  void Await(const auto& start_operation) {
    std::optional<boost::system::error_code> result;
    start_operation([&result](const boost::system::error_code& error, const auto&...) { result = error; });
    for (context_.restart(); !result; context_.run_for(kCancellationCheckInterval)) {
      if (is_cancelled_ || BootClock::now() >= deadline_) throw boost::system::system_error(asio::error::timed_out);
    }
    if (*result) throw boost::system::system_error(*result);
  }

  HttpResponse Transfer(auto& stream, const boost::urls::url_view& url, const HttpRequest& request) {
    request_.method_string(request.method);
    request_.target(url.encoded_target());
    request_.set(http::field::host, url.encoded_host_and_port());
    request_.set(http::field::user_agent, "epochwall");
    request_.set(http::field::accept, "application/json");
    if (!request.body.empty()) request_.set(http::field::content_type, "application/json");
    for (const auto& [name, value] : request.headers) request_.set(name, value);
    request_.body() = request.body;
    request_.keep_alive(false);
    request_.prepare_payload();
    Await([&](auto finish) { http::async_write(stream, request_, finish); });
    parser_.body_limit(kMaxResponseBytes);
    Await([&](auto finish) { http::async_read(stream, buffer_, parser_, finish); });
    auto& message = parser_.get();
    HttpResponse response{.status = static_cast<int>(message.result_int()), .body = std::move(message.body())};
    for (const auto& field : message)
      response.headers[absl::AsciiStrToLower(std::string(field.name_string()))] = field.value();
    return response;
  }

  const std::atomic<bool>& is_cancelled_;
  const Instant deadline_;
  http::request<http::string_body> request_;
  http::response_parser<http::string_body> parser_;
  boost::beast::flat_buffer buffer_;
  asio::io_context context_;
  asio::ssl::stream<tcp::socket> stream_;
};

}  // namespace

struct WebClient::State {
  asio::ssl::context tls{asio::ssl::context::tls_client};
  std::atomic<bool> is_cancelled = false;
};

WebClient::WebClient(const std::string& ca_certificates) : state_(std::make_shared<State>()) {
  try {
    ca_certificates.empty() ? state_->tls.set_default_verify_paths()
                            : state_->tls.add_certificate_authority(asio::buffer(ca_certificates));
  } catch (const boost::system::system_error& error) {
    throw ServiceError("cacert has no certificate in PEM: " + error.code().message());
  }
}

HttpResponse WebClient::Send(const HttpRequest& request, Duration timeout) const {
  const auto url = boost::urls::parse_uri(request.target);
  if (!url || (url->scheme_id() != boost::urls::scheme::http && url->scheme_id() != boost::urls::scheme::https))
    throw ServiceError(fmt::format("{:?} is not an http or https URL", request.target));
  try {
    return Exchange(state_->tls, state_->is_cancelled, BootClock::now() + timeout).Run(*url, request);
  } catch (const boost::system::system_error& error) {
    throw ServiceError(fmt::format("{} {} failed: {}", request.method, request.target, error.code().message()));
  }
}

void WebClient::Cancel() { state_->is_cancelled = true; }

}  // namespace epochwall::openstack

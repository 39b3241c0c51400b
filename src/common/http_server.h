// An HTTP/1.1 server, with or without TLS, whose memory and sockets stay bounded under slow or hostile clients.
#pragma once

#include <functional>
#include <memory>

#include "common/event_loop.h"
#include "common/http_message.h"
#include "common/ip_address.h"
#include "common/tls_context.h"

namespace epochwall {

class HttpServer {
 public:
  // Call once, now or later, from any thread.
  using Responder = std::function<void(HttpResponse)>;
  using Handler = std::function<void(HttpRequest, Responder)>;

  struct Options {
    Endpoint address;
    TlsContext* tls = nullptr;  // Null: plain HTTP.
    size_t max_body_bytes = size_t{16} << 20;
    // Past either limit, the connection that has waited longest for its client is closed.
    size_t max_connection_count = 8192;
    size_t max_buffered_bytes = size_t{512} << 20;
    Duration io_timeout = 60s;  // For a handshake, one whole request (with the idle time before it) or one response.
    // For a request that never reaches the handler. By default the body is `message`, as plain text.
    HttpResponse (*make_refusal)(int status, const std::string& message) = nullptr;
  };

  // Throws if the address cannot be bound.
  HttpServer(EventLoop& loop, const Options& options, Handler handler);
  ~HttpServer();

  // Only before Drain.
  Endpoint GetLocalEndpoint() const;
  // Stops listening, closes each connection once its current request is answered or it has been idle for 1 s, and then
  // calls `callback`.
  void Drain(std::function<void()> callback);
  // Closes each connection that has been idle for 1 s since a response.
  void CloseIdleConnections();

  struct State;

 private:
  std::shared_ptr<State> state_;
};

}  // namespace epochwall

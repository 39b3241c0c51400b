// An asynchronous HTTP/1.1 client for one server, with a pool of keep-alive connections.
#pragma once

#include <functional>
#include <memory>

#include "common/event_loop.h"
#include "common/http_message.h"
#include "common/ip_address.h"
#include "common/tls_context.h"

namespace epochwall {

class HttpClient {
 public:
  using Callback = std::function<void(HttpResponse)>;
  // Returns a number that changes while bytes of a request or of its response are being transferred.
  using ProgressReader = std::function<int64_t()>;

  struct Options {
    Endpoint server;
    TlsContext* tls = nullptr;          // Null: plain HTTP. The server's certificate must name its IP address.
    uint32_t local_address = 0;         // IPv4 address to bind, unless 0.
    size_t max_connection_count = 256;  // Further requests queue, and their timeouts run meanwhile.
    // Computes handshakes on threads of its own. Only a client that opens many connections while it times others needs
    // that: journal/controller-throughput.md.
    bool offloads_handshakes = false;
    // A request also fails once it has made no progress for this long.
    Duration stall_timeout = Duration::max();
  };

  HttpClient(EventLoop& loop, const Options& options);
  // Drops outstanding requests without calling their callbacks.
  ~HttpClient();

  // Calls `callback` once, never inside this call. A request is never retried; see HttpResponse::status for failures.
  ProgressReader Send(HttpRequest request, Duration timeout, Callback callback);
  // Runs the loop until the response arrives. For command-line tools; not for use inside a handler.
  HttpResponse SendAndWait(HttpRequest request, Duration timeout);

  struct State;

 private:
  std::shared_ptr<State> state_;
};

}  // namespace epochwall

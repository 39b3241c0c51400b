// The API's TLS and HTTP, on a thread of their own. That thread also parses small requests, counts the responses
// and usually frees the requests, all of which would otherwise take the sequencer's time.
#pragma once

#include <map>
#include <mutex>
#include <optional>

#include "common/loop_thread.h"
#include "control/controller/forwarding.h"
#include "control/controller/openstack_services.h"

namespace epochwall::controller {

class ApiServer {
 public:
  // Calls `handler` on the daemon's loop. `http_loop` must outlive everything that holds one of its responders.
  // `openstack` is null without Keystone.
  ApiServer(Daemon& daemon, EventLoop& http_loop, Endpoint address, OpenStackServices* openstack,
            ForwardingServer::Handler handler);

  void Start() { thread_.emplace(http_loop_); }
  // See HttpServer::Drain. Calls `callback` on the daemon's loop.
  void Drain(std::function<void()> callback);
  void CloseIdleConnections();
  void WriteMetrics(MetricsWriter& writer) const;

 private:
  struct Exchange {
    api::ParsedRequest request;
    HttpServer::Responder respond;
    Instant start_time;
  };

  void HandleRequest(HttpRequest request, HttpServer::Responder respond);
  void PassToHandler(const std::shared_ptr<Exchange>& exchange);
  void FinishExchange(const Exchange& exchange, HttpResponse response);

  EventLoop& daemon_loop_;
  EventLoop& http_loop_;
  OpenStackServices* openstack_;
  ForwardingServer::Handler handler_;
  HttpServer server_;

  mutable std::mutex metrics_mutex_;
  std::map<int, uint64_t> response_counts_;  // By status.
  LatencyHistogram edit_latency_;

  std::optional<LoopThread> thread_;
};

}  // namespace epochwall::controller

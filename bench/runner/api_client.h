// A client for all controllers that retries, under one idempotency key, until a request's outcome is known.
//
// It must not turn a short outage into an overload. Abandoning a slow attempt would close its connection and cost a
// TLS handshake for every retry (journal/benchmark-method.md). So attempts stay open, a controller has a bounded number
// of them, the rest wait here, and a request is repeated elsewhere only if its controller answers nothing at all.
#pragma once

#include <boost/json/object.hpp>
#include <deque>
#include <map>
#include <memory>

#include "cli/cluster/cluster_directory.h"
#include "common/http_client.h"

namespace epochwall::bench {

inline constexpr int kTooManyRequests = 429;

struct ApiRequest {
  std::string method;
  std::string path;
  boost::json::object body;  // Empty: none.
};

class ApiClient {
 public:
  struct Options {
    Duration silence_timeout = 30s;  // Then a controller's open requests are repeated on the others.
    Duration total_timeout = 120s;
    bool retries_rate_limit = true;
    size_t connection_count = 64;  // For each controller.
  };
  // The response is the last attempt's. A status of 0 or 5xx means that the outcome is still unknown.
  using Callback = std::function<void(const HttpResponse&, uint32_t attempt_count)>;

  ApiClient(EventLoop& loop, const cluster::ClusterDirectory& directory, const Options& options);

  // Opens all connections now, so that later requests need no handshake. Ignores failures.
  void OpenConnections();
  void Send(const ApiRequest& request, const std::string& token, Callback callback);

  // Sends requests 0 to `count` - 1, `concurrency` at a time, and passes each body to `handle`. `make_request` returns
  // a request and its token. Throws CommandError unless all succeed.
  void SendAll(size_t count, size_t concurrency,
               const std::function<std::pair<ApiRequest, std::string>(size_t)>& make_request,
               const std::function<void(size_t, const boost::json::value&)>& handle);

 private:
  struct Call {
    HttpRequest request;
    Callback callback;  // Empty once it has been called.
    Instant deadline;
    uint32_t attempt_count = 0;
  };
  using CallPointer = std::shared_ptr<Call>;
  struct Server {
    std::string url;
    std::unique_ptr<HttpClient> client;
    size_t open_attempt_count = 0;
    bool has_failed = false;                           // Then it gets one attempt at a time until it answers.
    std::map<uint64_t, CallPointer> calls_by_attempt;  // Those that wait for this controller alone.
    Instant last_progress_time{};
    Instant last_failure_time{};
  };

  bool IsSilent(const Server& server, Instant now) const;
  bool HasFreeConnection(const Server& server) const;
  Server* ChooseServer(Instant now);
  void SendQueuedCalls();
  void HandleResponse(const CallPointer& call, Server& server, uint64_t attempt, const HttpResponse& response);
  void HandleTick();

  EventLoop& loop_;
  Options options_;
  TlsContext tls_;
  std::deque<CallPointer> queue_;
  std::vector<CallPointer> delayed_calls_;  // Queued again at the next tick.
  std::vector<Server> servers_;
  Timer tick_timer_;
  Server* active_server_ = nullptr;
  size_t next_server_ = 0;
  uint64_t key_prefix_;
  uint64_t key_count_ = 0;
  uint64_t attempt_count_ = 0;
};

inline bool IsSuccess(int status) { return status / 100 == 2; }
inline bool IsOutcomeUnknown(int status) { return status == 0 || status >= 500; }

}  // namespace epochwall::bench

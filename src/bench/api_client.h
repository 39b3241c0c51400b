// A client for all controllers that retries, under one idempotency key, until a request's outcome is known.
#pragma once

#include <boost/json/object.hpp>
#include <list>
#include <memory>

#include "cluster/cluster_directory.h"
#include "common/http_client.h"

namespace epochwall::bench {

struct ApiRequest {
  std::string method;
  std::string path;
  boost::json::object body;  // Empty: none.
};

class ApiClient {
 public:
  struct Options {
    Duration first_attempt_timeout = 30s;  // Each later attempt gets half as much again.
    Duration total_timeout = 120s;
    bool retries_rate_limit = true;
  };
  // The response is the last attempt's. A status of 0 or 5xx means that the outcome is still unknown.
  using Callback = std::function<void(const HttpResponse&, uint32_t attempt_count)>;

  ApiClient(EventLoop& loop, const cluster::ClusterDirectory& directory, const Options& options);

  void Send(const ApiRequest& request, const std::string& token, Callback callback);

  // Sends requests 0 to `count` - 1, `concurrency` at a time, and passes each body to `handle`. `make_request` returns
  // a request and its token. Throws CommandError unless all succeed.
  void SendAll(size_t count, size_t concurrency,
               const std::function<std::pair<ApiRequest, std::string>(size_t)>& make_request,
               const std::function<void(size_t, const boost::json::value&)>& handle);

 private:
  struct Server {
    std::unique_ptr<HttpClient> client;
    Instant avoided_until{};
  };
  struct Call {
    HttpRequest request;
    Callback callback;
    Instant deadline;
    Duration attempt_timeout;
    uint32_t attempt_count = 0;
    std::unique_ptr<Timer> retry_timer;
  };
  using CallPosition = std::list<Call>::iterator;

  Server& ChooseServer();
  void SendAttempt(CallPosition call);
  void HandleResponse(CallPosition call, Server& server, const HttpResponse& response);

  EventLoop& loop_;
  Options options_;
  TlsContext tls_;
  std::list<Call> calls_;
  std::vector<Server> servers_;
  size_t next_server_ = 0;
  uint64_t key_prefix_;
  uint64_t key_count_ = 0;
};

inline bool IsSuccess(int status) { return status / 100 == 2; }
inline bool IsOutcomeUnknown(int status) { return status == 0 || status >= 500; }

}  // namespace epochwall::bench

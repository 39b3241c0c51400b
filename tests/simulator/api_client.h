// An API client that repeats each request, under one idempotency key, until some controller answers it.
#pragma once

#include <boost/json/value.hpp>
#include <set>

#include "fleet.h"

namespace epochwall::simulator {

class ApiClient {
 public:
  // `epoch` is 0 for a read.
  using Callback = std::function<void(Epoch epoch, const boost::json::value& body)>;

  // Each client of a fleet needs its own `key_prefix`.
  explicit ApiClient(Fleet& fleet, const char* key_prefix = "call")
      : fleet_(fleet), world_(fleet.network.world()), key_prefix_(key_prefix) {}

  void Send(const std::string& method, const std::string& path, const boost::json::value& body, Callback callback);

  bool IsIdle() const { return pending_count_ == 0; }
  Epoch GetNewestEpoch() const { return epochs_.empty() ? 0 : *epochs_.rbegin(); }

 private:
  struct Call {
    HttpRequest request;
    Callback callback;  // Empty once answered.
    Epoch newest_epoch_at_start = 0;
    uint64_t attempt_count = 0;
  };

  void StartAttempt(const std::shared_ptr<Call>& call);
  void RetryAfter(Duration delay, const std::shared_ptr<Call>& call);
  void Finish(Call& call, const HttpResponse& response);

  Fleet& fleet_;
  World& world_;
  const char* key_prefix_;
  uint64_t call_count_ = 0;
  size_t pending_count_ = 0;
  size_t controller_index_ = 0;
  std::set<Epoch> epochs_;
};

}  // namespace epochwall::simulator

// Takes each client's request to the active controller, wherever that is, and hides a failover where it safely can:
// a request is sent again if it is known to have had no effect, is a read, or has an Idempotency-Key. A write
// without a key gets one here, because Terraform and other OpenStack clients cannot repeat a write safely.
#pragma once

#include <deque>

#include "control/controller/forwarding.h"
#include "control/sequencer/replicated_log.h"

namespace epochwall::controller {

class RequestRouter {
 public:
  // `submit` passes a request to this process's sequencer.
  RequestRouter(EventLoop& loop, const sequencer::ReplicatedLog& log, ForwardingServer::Handler submit);

  void AddPeer(const std::string& name, std::unique_ptr<ForwardingClient> client, std::string api_url);
  // Starts no attempt after `deadline`, and soon after it gives up a repeated one unless the log advances.
  void Route(SharedRequest request, HttpServer::Responder respond, Instant deadline);
  // Runs periodically. A call when the active controller changes saves the wait.
  void RetryRequests();
  bool IsControllerSilent(const std::string& name) const;
  std::vector<std::string> ListSilentControllers() const;
  // Whether this controller and the peers that it hears include a majority that does not hear the controller `name`.
  bool IsSilentForMajority(const std::string& name) const;
  // Whether a majority of the controllers are silent or report that they do not hear this one, which is `own_name`.
  bool MayBeSilentForMajority(const std::string& own_name) const;
  // Whether a peer has not announced kStoreFormatVersion. An unreachable one may be outdated.
  bool HasOutdatedController() const;

 private:
  struct RoutedRequest {
    SharedRequest request;
    HttpServer::Responder respond;
    Instant deadline;              // For starting an attempt.
    bool may_have_effect = false;  // An earlier attempt at a write had an unknown outcome.
    bool is_repeated = false;
  };
  // Empty once it has had a response.
  using Attempt = std::optional<RoutedRequest>;
  struct Peer {
    std::unique_ptr<ForwardingClient> client;
    std::string api_url;
    Instant last_active_time;
  };

  // Returns a responder that first waits for the enforcement of a successful write.
  HttpServer::Responder AddEnforcementWait(const api::ParsedRequest& write, HttpServer::Responder respond);
  void Dispatch(RoutedRequest routed);
  void HandleResponse(RoutedRequest routed, HttpResponse response);
  void ScheduleRetry();
  void EndOverdueAttempts(Instant now);

  EventLoop& loop_;
  const sequencer::ReplicatedLog& log_;
  ForwardingServer::Handler submit_;
  std::map<std::string, Peer> peers_;
  std::deque<RoutedRequest> waiting_requests_;
  std::vector<std::shared_ptr<Attempt>> repeated_attempts_;
  uint64_t head_sequence_ = 0;
  Instant head_change_time_;  // Sampled only while there are repeated attempts.
  Timer retry_timer_;
  bool is_retry_scheduled_ = false;
};

}  // namespace epochwall::controller

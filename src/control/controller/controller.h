// The controller daemon: connects the sequencer to etcd, the relays, the other controllers and the API's clients.
//
// One thread runs the sequencer, and everything that only encrypts and copies runs elsewhere: the clients' TLS and
// HTTP, so that large bodies and slow connections do not delay commits; the links to the relays; and the etcd calls.
// So do large requests, and the upkeep of the policy that the controller holds for relays and queries.
#pragma once

#include "control/controller/api_server.h"
#include "control/controller/attachment_endpoint.h"
#include "control/controller/certificate_monitor.h"
#include "control/controller/enforcement_sampler.h"
#include "control/controller/etcd_store.h"
#include "control/controller/isolation_detector.h"
#include "control/controller/leader_placement.h"
#include "control/controller/link_thread.h"
#include "control/controller/node_removal.h"
#include "control/controller/request_router.h"
#include "control/controller/thread_pool_executor.h"
#include "control/controller/worker_thread.h"
#include "control/sequencer/sequencer.h"

namespace epochwall::controller {

class Controller {
 public:
  explicit Controller(Daemon& daemon);
  ~Controller() {
    policy_worker_.Stop();
    executor_.Stop();
  }

  // For a planned stop. Runs the loop until another controller has taken over and the open requests are answered.
  void HandOver();
  bool IsRemoved() const { return node_removal_.is_removed(); }

 private:
  void LoadOperatorTokens();
  void HandleClientRequest(SharedRequest request, HttpServer::Responder respond);
  bool IsOperator(api::ParsedRequest& request) const;
  void ServeHealth(HttpServer::Responder respond);
  void Route(SharedRequest request, HttpServer::Responder respond);
  void Submit(SharedRequest request, HttpServer::Responder respond);
  void SubmitToSequencer(SharedRequest request, HttpServer::Responder respond);
  void SendPortEvents(std::vector<sequencer::PortEvent> events, std::function<void(Instant, bool)> finish);
  void PostToSequencer(std::function<void()> task);
  void HandleStoreResult();
  void CheckState();
  void CheckReadiness();
  void WriteMetrics(MetricsWriter& writer) const;

  Daemon& daemon_;
  api::OperatorTokens operator_tokens_;
  uint64_t token_fingerprint_ = 0;
  AttachmentEndpoint attachment_endpoint_{daemon_.loop(), operator_tokens_, std::bind_front(&Controller::Route, this)};
  // Outlives everything that holds a responder.
  EventLoop http_loop_;
  std::unique_ptr<OpenStackServices> openstack_;  // Null without Keystone.
  LinkThread relay_links_;
  EtcdStore store_;
  WorkerThread policy_worker_;
  ThreadPoolExecutor executor_;
  sequencer::Sequencer sequencer_;
  EnforcementSampler enforcement_sampler_{sequencer_.log(), std::bind_front(&Controller::PostToSequencer, this)};
  LeaderPlacement leader_placement_;
  CertificateMonitor certificate_monitor_;
  ForwardingServer forwarding_server_;
  RequestRouter router_;
  IsolationDetector isolation_detector_{daemon_, sequencer_.log(), router_};
  NodeRemoval node_removal_{daemon_, store_, router_};
  ApiServer api_server_;
  Timer spare_link_timer_{daemon_.loop()};
  Timer readiness_timer_{daemon_.loop()};

  uint64_t unready_check_count_ = 0;  // Consecutive.
  std::string logged_state_;
  bool is_api_drained_ = false;
};

}  // namespace epochwall::controller

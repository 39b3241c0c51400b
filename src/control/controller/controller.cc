#include "control/controller/controller.h"

#include <fmt/format.h>

#include "common/cpu_time.h"
#include "common/crypto.h"
#include "common/logging.h"
#include "common/stopping_problem.h"
#include "common/token_files.h"
#include "control/api/request/api_error.h"
#include "control/api/resources/keystone_projects.h"
#include "control/controller/fleet_endpoints.h"
#include "control/controller/health_endpoint.h"
#include "control/controller/keystone_roles.h"
#include "control/controller/upgrade_endpoint.h"
#include "control/inspection/endpoints.h"
#include "protocol/replication/removed_nodes.h"

namespace epochwall::controller {
namespace {

constexpr Duration kRoutingTimeout = 4s;
constexpr Duration kReadinessCheckInterval = 250ms;
// After a pause this process is briefly not ready, and requests may wait in the sockets of idle connections.
constexpr uint64_t kMinUnreadyCheckCount = 3;
// The steps of a planned stop.
constexpr Duration kResignationTimeout = 250ms;
constexpr Duration kLinkDrainTimeout = 250ms;
constexpr Duration kApiDrainTimeout = 2s;

const proto::ControllerConfig::Peer& FindOwnEntry(const proto::NodeConfig& config) {
  const auto& peers = config.controller().controllers();
  const auto found = std::ranges::find(peers, config.name(), &proto::ControllerConfig::Peer::name);
  if (found == peers.end()) {
    throw std::invalid_argument(
        fmt::format("controller.controllers does not include this node's name '{}'", config.name()));
  }
  return *found;
}

sequencer::LogOptions MakeLogOptions(const proto::NodeConfig& config, const api::OperatorTokens& operator_tokens,
                                     const RequestRouter* router, const IsolationDetector* isolation_detector,
                                     WorkerThread& worker) {
  sequencer::LogOptions options{.cluster_id = config.cluster_id(), .controller_name = config.name(), .worker = &worker};
  options.catalog.admin_token = operator_tokens;
  options.catalog.uses_keystone = !config.controller().keystone_file().empty();
  options.catalog.random_seed = GenerateRandomBytes(32);
  *options.catalog.initial_relays.mutable_relays() = config.relays();
  const uint32_t underlay_mtu = config.controller().underlay_mtu();
  if (underlay_mtu != 0 && underlay_mtu < kMinUnderlayMtu) {
    throw std::invalid_argument(
        fmt::format("controller.underlay_mtu is {}; expected at least {}", underlay_mtu, kMinUnderlayMtu));
  }
  options.catalog.max_network_mtu = GetMaxNetworkMtu(underlay_mtu);
  if (config.controller().checkpoint_log_bytes() != 0) {
    options.checkpoint.min_log_bytes = config.controller().checkpoint_log_bytes();
  }
  options.is_controller_silent = [router](const std::string& name) { return router->IsControllerSilent(name); };
  options.has_outdated_controller = [router] { return router->HasOutdatedController(); };
  options.is_active_controller_isolated = [isolation_detector] {
    return isolation_detector->IsActiveControllerIsolated();
  };
  options.read_cpu_time = GetThreadCpuTime;
  return options;
}

std::optional<HttpResponse> CheckSwitchCertificate(sequencer::ReplicatedLog& log, const HttpRequest& request) {
  if (request.peer_role != kSwitchRole) return std::nullopt;
  if (!log.replica().IsLoaded())
    return api::MakeErrorResponse(503, "ServiceUnavailable", "The controller is loading the policy from etcd.");
  const std::string refusal =
      replication::DescribeRemoval(log.replicator().store(), request.peer_name, request.peer_instance_id);
  if (refusal.empty()) return std::nullopt;
  return api::MakeErrorResponse(403, "NodeRemoved", refusal + ".");
}

}  // namespace

Controller::Controller(Daemon& daemon)
    : daemon_(daemon),
      openstack_(daemon.config().controller().keystone_file().empty()
                     ? nullptr
                     : std::make_unique<OpenStackServices>(daemon, http_loop_, operator_tokens_)),
      relay_links_(daemon),
      store_(daemon.loop(), daemon.config(), [this] { HandleStoreResult(); }),
      executor_(daemon.loop(), [this] { relay_links_.RequestPoll(); }),
      sequencer_(MakeLogOptions(daemon.config(), operator_tokens_, &router_, &isolation_detector_, policy_worker_),
                 store_, relay_links_, executor_),
      leader_placement_(daemon, store_, sequencer_.log()),
      certificate_monitor_(daemon, sequencer_.log().replicator()),
      forwarding_server_(
          daemon, Endpoint::ParseField("link_address", FindOwnEntry(daemon.config()).link_address()),
          std::bind_front(&Controller::Submit, this),
          [this](const std::string& name) { return node_removal_.removed_names().contains(name); },
          [this] { return router_.ListSilentControllers(); }),
      router_(daemon.loop(), sequencer_.log(), std::bind_front(&Controller::Submit, this)),
      api_server_(daemon, http_loop_, Endpoint::ParseField("api_address", FindOwnEntry(daemon.config()).api_address()),
                  openstack_.get(), std::bind_front(&Controller::HandleClientRequest, this)) {
  for (const auto& peer : daemon.config().controller().controllers()) {
    if (peer.name() == daemon.config().name()) continue;
    const auto handle_exit = [this, name = peer.name()] {
      sequencer_.log().NoteControllerExit(BootClock::now(), name);
      relay_links_.RequestPoll();
    };
    router_.AddPeer(
        peer.name(),
        std::make_unique<ForwardingClient>(daemon, Endpoint::ParseField("link_address", peer.link_address()),
                                           handle_exit, [this] { node_removal_.HandleOwnRemoval(); }),
        "https://" + peer.api_address());
  }
  if (openstack_) sequencer_.port_notifier().SetSender(std::bind_front(&Controller::SendPortEvents, this));
  sequencer_.AddExtension(MakeFleetEndpoints(sequencer_.log()));
  sequencer_.AddExtension(MakeUpgradeEndpoint(sequencer_.log()));
  sequencer_.AddExtension(inspection::MakeEndpoints(sequencer_, std::bind_front(&Controller::PostToSequencer, this)));
  daemon.SetHealthCheck([this] {
    return GetReceivedStopSignal() != 0 ? kStoppingProblem : sequencer_.log().DescribeProblem(BootClock::now());
  });
  daemon.AddMetricsSource([this](MetricsWriter& writer) {
    WriteMetrics(writer);
    WriteHealthMetrics(sequencer_.log(), writer);
  });
  daemon.AddReloadHandler([this] { store_.client().Reconnect(); });
  daemon.AddReloadHandler([this] { LoadOperatorTokens(); });
  LoadOperatorTokens();
  relay_links_.Start(sequencer_);
  spare_link_timer_.StartPeriodic(LinkThread::kSpareLinkInterval, [this] {
    sequencer::ReplicatedLog& log = sequencer_.log();
    relay_links_.UpdateSpareLinks(log.IsActive() ? std::vector<proto::Relay>() : log.replicator().relays());
  });
  readiness_timer_.StartPeriodic(kReadinessCheckInterval, [this] { CheckReadiness(); });
  api_server_.Start();
}

void Controller::HandOver() {
  EventLoop& loop = daemon_.loop();
  sequencer_.log().Resign();
  relay_links_.RequestPoll();
  loop.RunUntil([this] { return sequencer_.log().HasResigned(); }, kResignationTimeout);
  forwarding_server_.AnnounceResignation();
  api_server_.Drain([this] { is_api_drained_ = true; });
  loop.RunUntil([this] { return !forwarding_server_.HasLinks(); }, kLinkDrainTimeout);
  loop.RunUntil([this] { return is_api_drained_; }, kApiDrainTimeout);
}

void Controller::LoadOperatorTokens() {
  const std::string& token_file = daemon_.config().controller().admin_token_file();
  const std::string token = ReadOperatorToken(token_file);
  const std::vector<std::string> accepted_tokens = ReadAcceptedTokens(token_file);
  operator_tokens_.Replace(token, accepted_tokens);
  token_fingerprint_ = ComputeTokenFingerprint(token, accepted_tokens);
}

void Controller::HandleClientRequest(SharedRequest request, HttpServer::Responder respond) {
  if (IsPingRequest(*request)) return respond(AnswerPing(sequencer_.log()));
  if (IsAttachmentRequest(*request)) {
    if (std::optional<HttpResponse> refusal = CheckSwitchCertificate(sequencer_.log(), *request))
      return respond(*std::move(refusal));
    return attachment_endpoint_.Serve(*request, std::move(respond));
  }
  if (!IsHealthRequest(*request) && !IsRemovalRequest(*request)) return Route(std::move(request), std::move(respond));
  if (!IsOperator(*request)) return respond(api::MakeUnauthorizedResponse());
  if (IsRemovalRequest(*request)) return node_removal_.Serve(*request, std::move(respond));
  ServeHealth(std::move(respond));
}

// The operator's token is configuration, so checking it needs no current catalog.
bool Controller::IsOperator(api::ParsedRequest& request) const {
  return operator_tokens_.IsAccepted(request.token_digest()) || api::IsKeystoneOperator(request);
}

void Controller::ServeHealth(HttpServer::Responder respond) {
  store_.FetchMemberStatuses([this, respond = std::move(respond)](const EtcdStore::MemberStatuses& statuses) {
    respond(DescribeHealth(daemon_, sequencer_.log(), statuses, certificate_monitor_, token_fingerprint_, router_));
  });
}

void Controller::Route(SharedRequest request, HttpServer::Responder respond) {
  if (sequencer::ReplicatedLog& log = sequencer_.log(); !log.IsActive()) {
    if (const auto caller = log.replica().catalog().Authenticate(*request, WallClock::now()))
      request->sender = caller->tenant;
  }
  router_.Route(std::move(request), std::move(respond), BootClock::now() + kRoutingTimeout);
}

void Controller::Submit(SharedRequest request, HttpServer::Responder respond) {
  if (IsActiveHealthRequest(*request))
    return IsOperator(*request) ? ServeHealth(std::move(respond)) : respond(api::MakeUnauthorizedResponse());
  if (std::optional<RefusedRetry> retry = FindRefusedRetry(*request)) {
    // The lookup gets 401 if the project has no row, and therefore no key.
    return SubmitToSequencer(retry->key_lookup, [refusal = retry->refusal, respond](const HttpResponse& response) {
      respond(response.status == api::kUnusedKeyStatus || response.status == 401 ? refusal : response);
    });
  }
  const std::optional<proto::KeystoneCaller> caller = api::FindKeystoneCaller(*request);
  std::optional<HttpRequest> registration =
      caller ? api::MakeProjectRegistration(sequencer_.log().replica().catalog().GetRows(), *caller) : std::nullopt;
  if (!registration) return SubmitToSequencer(std::move(request), std::move(respond));
  registration->headers["x-auth-token"] = operator_tokens_.GetCurrentToken();
  SubmitToSequencer(std::make_shared<api::ParsedRequest>(std::move(*registration)),
                    [=, this](const HttpResponse& response) {
                      daemon_.loop().Post([=, this] {
                        if (sequencer_.log().replica().catalog().Authenticate(*request, WallClock::now()))
                          return SubmitToSequencer(request, respond);
                        respond(response.status >= 400 ? response : sequencer::MakeNotActiveResponse());
                      });
                    });
}

void Controller::SendPortEvents(std::vector<sequencer::PortEvent> events, std::function<void(Instant, bool)> finish) {
  openstack_->SendPortEvents(std::move(events), [this, finish = std::move(finish)](bool is_delivered) {
    finish(BootClock::now(), is_delivered);
    relay_links_.RequestPoll();
  });
}

void Controller::SubmitToSequencer(SharedRequest request, HttpServer::Responder respond) {
  if (IsExpired(*request)) return respond(sequencer::MakeNotActiveResponse());
  const Instant submit_time = BootClock::now();
  sequencer_.Submit({submit_time, WallClock::now()}, std::move(request),
                    [this, submit_time, respond = std::move(respond)](Instant, HttpResponse response) {
                      enforcement_sampler_.HandleResponse(submit_time, response);
                      respond(std::move(response));
                    });
  relay_links_.RequestPoll();
}

void Controller::PostToSequencer(std::function<void()> task) {
  daemon_.loop().Post([this, task = std::move(task)] {
    task();
    relay_links_.RequestPoll();
  });
}

void Controller::HandleStoreResult() {
  relay_links_.RequestPoll();
  daemon_.loop().Post([this] { CheckState(); });  // After the poll, which consumes a read.
}

void Controller::CheckState() {
  const sequencer::ReplicatedLog& log = sequencer_.log();
  const std::string problem = log.DescribeProblem(BootClock::now());
  const std::string state = problem.empty() ? "the active controller is " + log.GetActiveController() : problem;
  if (state == std::exchange(logged_state_, state)) return;
  spdlog::log(problem.empty() ? spdlog::level::info : spdlog::level::warn, "{}", state);
  router_.RetryRequests();
}

// A load balancer cannot move a TLS session, but chooses a ready controller for the client's next one.
void Controller::CheckReadiness() {
  unready_check_count_ = sequencer_.log().IsReady(BootClock::now()) ? 0 : unready_check_count_ + 1;
  if (unready_check_count_ >= kMinUnreadyCheckCount) api_server_.CloseIdleConnections();
}

void Controller::WriteMetrics(MetricsWriter& writer) const {
  api_server_.WriteMetrics(writer);
  sequencer_.WriteMetrics(writer);
  enforcement_sampler_.WriteMetrics(writer);
  store_.WriteMetrics(writer);
  certificate_monitor_.WriteMetrics(writer);
  node_removal_.WriteMetrics(writer);
}

}  // namespace epochwall::controller

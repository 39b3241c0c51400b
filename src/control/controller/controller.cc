#include "control/controller/controller.h"

#include <fmt/format.h>

#include "absl/strings/ascii.h"
#include "common/crypto.h"
#include "common/files.h"
#include "common/logging.h"
#include "control/controller/fleet_endpoints.h"
#include "control/controller/health_endpoint.h"
#include "control/inspection/endpoints.h"

namespace epochwall::controller {
namespace {

constexpr Duration kRoutingTimeout = 4s;

const proto::ControllerConfig::Peer& FindOwnEntry(const proto::NodeConfig& config) {
  const auto& peers = config.controller().controllers();
  const auto found = std::ranges::find(peers, config.name(), &proto::ControllerConfig::Peer::name);
  if (found == peers.end()) {
    throw std::invalid_argument(
        fmt::format("controller.controllers does not include this node's name '{}'", config.name()));
  }
  return *found;
}

sequencer::LogOptions MakeLogOptions(const proto::NodeConfig& config, const RequestRouter* router,
                                     WorkerThread& worker) {
  sequencer::LogOptions options{.cluster_id = config.cluster_id(), .controller_name = config.name(), .worker = &worker};
  const std::string& token_file = config.controller().admin_token_file();
  options.catalog.admin_token = ReadTextFile(token_file);
  absl::StripAsciiWhitespace(&options.catalog.admin_token);
  if (options.catalog.admin_token.empty()) {
    throw std::invalid_argument(fmt::format("admin_token_file {} is empty", token_file));
  }
  options.catalog.random_seed = GenerateRandomBytes(32);
  *options.catalog.initial_relays.mutable_relays() = config.relays();
  if (config.controller().checkpoint_log_bytes() != 0) {
    options.checkpoint.min_log_bytes = config.controller().checkpoint_log_bytes();
  }
  options.is_controller_silent = [router](const std::string& name) { return router->IsControllerSilent(name); };
  return options;
}

}  // namespace

Controller::Controller(Daemon& daemon)
    : daemon_(daemon),
      relay_links_(daemon),
      store_(daemon.loop(), daemon.config(), [this] { HandleStoreResult(); }),
      executor_(daemon.loop(), [this] { relay_links_.RequestPoll(); }),
      sequencer_(MakeLogOptions(daemon.config(), &router_, policy_worker_), store_, relay_links_, executor_),
      leader_placement_(daemon, store_, sequencer_.log()),
      certificate_monitor_(daemon, sequencer_.log().replicator()),
      forwarding_server_(daemon, Endpoint::ParseField("link_address", FindOwnEntry(daemon.config()).link_address()),
                         std::bind_front(&Controller::Submit, this)),
      router_(daemon.loop(), sequencer_.log(), std::bind_front(&Controller::Submit, this)),
      api_server_(daemon, http_loop_, Endpoint::ParseField("api_address", FindOwnEntry(daemon.config()).api_address()),
                  std::bind_front(&Controller::HandleClientRequest, this)) {
  for (const auto& peer : daemon.config().controller().controllers()) {
    if (peer.name() == daemon.config().name()) continue;
    router_.AddPeer(
        peer.name(),
        std::make_unique<ForwardingClient>(daemon, Endpoint::ParseField("link_address", peer.link_address())),
        "https://" + peer.api_address());
  }
  sequencer_.AddExtension(MakeFleetEndpoints(sequencer_.log()));
  sequencer_.AddExtension(inspection::MakeEndpoints(sequencer_, [this](std::function<void()> task) {
    daemon_.loop().Post([this, task = std::move(task)] {
      task();
      relay_links_.RequestPoll();
    });
  }));
  daemon.SetHealthCheck([this] { return sequencer_.log().DescribeProblem(BootClock::now()); });
  daemon.AddMetricsSource([this](MetricsWriter& writer) { WriteMetrics(writer); });
  daemon.AddReloadHandler([this] { store_.client().Reconnect(); });
  relay_links_.Start(sequencer_);
  api_server_.Start();
}

void Controller::HandleClientRequest(SharedRequest request, HttpServer::Responder respond) {
  if (IsHealthRequest(*request)) {
    return respond(DescribeHealth(*request, daemon_, sequencer_.log(), store_, certificate_monitor_));
  }
  router_.Route(std::move(request), std::move(respond), BootClock::now() + kRoutingTimeout);
}

void Controller::Submit(SharedRequest request, HttpServer::Responder respond) {
  sequencer_.Submit({BootClock::now(), WallClock::now()}, std::move(request),
                    [respond = std::move(respond)](Instant, HttpResponse response) { respond(std::move(response)); });
  relay_links_.RequestPoll();
}

void Controller::HandleStoreResult() {
  relay_links_.RequestPoll();
  const sequencer::ReplicatedLog& log = sequencer_.log();
  const std::string problem = log.DescribeProblem(BootClock::now());
  const std::string state = problem.empty() ? "the active controller is " + log.GetActiveController() : problem;
  if (state == std::exchange(logged_state_, state)) return;
  spdlog::log(problem.empty() ? spdlog::level::info : spdlog::level::warn, "{}", state);
}

void Controller::WriteMetrics(MetricsWriter& writer) const {
  api_server_.WriteMetrics(writer);
  sequencer_.WriteMetrics(writer);
  store_.WriteMetrics(writer);
  certificate_monitor_.WriteMetrics(writer);
}

}  // namespace epochwall::controller

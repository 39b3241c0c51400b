#include "common/crypto.h"
#include "common/daemon.h"
#include "common/logging.h"
#include "control/relay/leaf.h"
#include "control/relay/relay.h"
#include "protocol/replication/link_driver.h"

namespace epochwall::relay {
namespace {

constexpr unsigned kMaxSendThreadCount = 4;

// `Core` is Relay or Leaf.
template <typename Core>
void RunCore(Daemon& daemon, const typename Core::Options& options) {
  const Endpoint address = Endpoint::ParseField("relay.listen_address", daemon.config().relay().listen_address());
  replication::LinkDriver driver(daemon.loop(), daemon.tls(), daemon.local_address(),
                                 std::min(kMaxSendThreadCount, std::thread::hardware_concurrency()));
  Core core(options, driver);
  driver.Start(core);
  driver.Listen(address);

  daemon.AddMetricsSource([&](MetricsWriter& writer) { core.WriteMetrics(BootClock::now(), writer); });
  daemon.SetHealthCheck([&] { return core.DescribeProblem(BootClock::now()); });
  std::optional<std::string> logged_problem;
  Timer log_timer(daemon.loop());
  log_timer.StartPeriodic(500ms, [&] {
    const std::string problem = core.DescribeProblem(BootClock::now());
    if (std::exchange(logged_problem, problem) == problem) return;
    if (!problem.empty()) {
      spdlog::warn("{}", problem);
    } else if constexpr (std::is_same_v<Core, Relay>) {
      spdlog::info("granting leases at epoch {}", core.head().epoch);
    } else {
      spdlog::info("passing on leases from {}", core.GetUpstreamName());
    }
  });
  daemon.Run();
}

void RunRelay(Daemon& daemon) {
  const proto::NodeConfig& config = daemon.config();
  const std::vector<proto::Relay> relays(config.relays().begin(), config.relays().end());
  if (config.relay().is_leaf()) return RunCore<Leaf>(daemon, {config.cluster_id(), config.name(), relays});
  RunCore<Relay>(daemon, {config.cluster_id(), config.name(), relays, GenerateRandomNumber()});
}

}  // namespace
}  // namespace epochwall::relay

int main(int argc, char** argv) {
  return epochwall::RunDaemonMain(argc, argv, "Streams policy to switches and grants their leases",
                                  epochwall::relay::RunRelay);
}

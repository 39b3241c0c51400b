#include "common/crypto.h"
#include "common/daemon.h"
#include "common/logging.h"
#include "control/relay/relay.h"
#include "protocol/replication/link_driver.h"

namespace epochwall::relay {
namespace {

constexpr unsigned kMaxSendThreadCount = 4;

void RunRelay(Daemon& daemon) {
  const proto::NodeConfig& config = daemon.config();
  const Endpoint address = Endpoint::ParseField("relay.listen_address", config.relay().listen_address());
  replication::LinkDriver driver(daemon.loop(), daemon.tls(), daemon.local_address(),
                                 std::min(kMaxSendThreadCount, std::thread::hardware_concurrency()));
  Relay relay({.cluster_id = config.cluster_id(),
               .name = config.name(),
               .relays = {config.relays().begin(), config.relays().end()},
               .seed = GenerateRandomNumber()},
              driver);
  driver.Start(relay);
  driver.Listen(address);

  daemon.AddMetricsSource([&](MetricsWriter& writer) { relay.WriteMetrics(BootClock::now(), writer); });
  daemon.SetHealthCheck([&] { return relay.DescribeProblem(BootClock::now()); });
  std::optional<std::string> logged_problem;
  Timer log_timer(daemon.loop());
  log_timer.StartPeriodic(500ms, [&] {
    const std::string problem = relay.DescribeProblem(BootClock::now());
    if (std::exchange(logged_problem, problem) == problem) return;
    if (problem.empty()) {
      spdlog::info("granting leases at epoch {}", relay.head().epoch);
    } else {
      spdlog::warn("{}", problem);
    }
  });
  daemon.Run();
}

}  // namespace
}  // namespace epochwall::relay

int main(int argc, char** argv) {
  return epochwall::RunDaemonMain(argc, argv, "Streams policy to switches and grants their leases",
                                  epochwall::relay::RunRelay);
}

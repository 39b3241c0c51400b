#include <sched.h>

#include "common/crypto.h"
#include "common/daemon.h"
#include "common/logging.h"
#include "common/priority.h"
#include "control/relay/leaf.h"
#include "control/relay/relay.h"
#include "protocol/lease/timings.h"
#include "protocol/replication/link_driver.h"

namespace epochwall::relay {
namespace {

constexpr unsigned kMaxSendThreadCount = 4;

// A leaf shares its machine with the switches that it wakes. At an ordinary priority the first of them preempt it, and
// the others get the edit milliseconds later: journal/relay-tree.md. Threads that it starts, such as those for the
// handshakes of unauthenticated clients, do not inherit the priority.
bool TrySetRealTimePriority() {
  const sched_param parameters{.sched_priority = 1};
  if (sched_setscheduler(0, SCHED_FIFO | SCHED_RESET_ON_FORK, &parameters) == 0) return true;
  spdlog::info("SCHED_FIFO needs RLIMIT_RTPRIO 1 or CAP_SYS_NICE; without it, edits are slower on a busy machine");
  return false;
}

// `Core` is Relay or Leaf.
template <typename Core>
void RunCore(Daemon& daemon, const typename Core::Options& options, unsigned max_send_thread_count) {
  const Endpoint address = Endpoint::ParseField("relay.listen_address", daemon.config().relay().listen_address());
  replication::LinkDriver driver(daemon.loop(), daemon.tls(), daemon.local_address(),
                                 std::min(max_send_thread_count, std::thread::hardware_concurrency()));
  driver.EnableDatagrams(std::is_same_v<Core, Leaf>);
  Core core(options, driver);
  driver.Start(core);
  driver.Listen(address);

  daemon.AddMetricsSource([&](MetricsWriter& writer) {
    core.WriteMetrics(BootClock::now(), writer);
    driver.WriteMetrics(writer);
  });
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
  if (config.relay().is_leaf()) {
    const bool has_hedging = !config.relay().has_hedging() || config.relay().hedging();
    // A real-time thread must not wait for ordinary ones.
    return RunCore<Leaf>(daemon,
                         {config.cluster_id(),
                          config.name(),
                          relays,
                          has_hedging,
                          {config.near_relays().begin(), config.near_relays().end()}},
                         TrySetRealTimePriority() ? 1 : kMaxSendThreadCount);
  }
  RaiseProcessPriority();
  RunCore<Relay>(daemon,
                 {config.cluster_id(), config.name(), relays, GenerateRandomNumber(), {}, lease::kSwitchReconnectTime},
                 kMaxSendThreadCount);
}

}  // namespace
}  // namespace epochwall::relay

int main(int argc, char** argv) {
  return epochwall::RunDaemonMain(argc, argv, "Streams policy to switches and grants their leases",
                                  epochwall::relay::RunRelay);
}

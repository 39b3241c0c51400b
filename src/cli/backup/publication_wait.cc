#include "cli/backup/publication_wait.h"

#include <future>
#include <thread>

#include "cli/backup/relay_reader.h"
#include "common/command_error.h"
#include "common/event_loop.h"
#include "common/http_client.h"

namespace epochwall::backup {
namespace {

constexpr Duration kProbeTimeout = 5s;
constexpr Duration kPublicationTimeout = 5min;
constexpr Duration kPollInterval = 50ms;

// Any status counts, because the request has no token.
bool ProbeController(const proto::NodeConfig& config, const std::string& api_address) {
  EventLoop loop;
  TlsContext tls(config.tls());
  HttpClient client(loop, {.server = Endpoint::ParseField("api_address", api_address), .tls = &tls});
  return client.SendAndWait({"GET", "/"}, kProbeTimeout).status != 0;
}

bool IsAnyControllerRunning(const proto::NodeConfig& config) {
  std::vector<std::future<bool>> probes;
  for (const proto::ControllerConfig::Peer& peer : config.controller().controllers())
    probes.push_back(std::async(std::launch::async, ProbeController, std::cref(config), peer.api_address()));
  return std::ranges::any_of(probes, [](std::future<bool>& probe) { return probe.get(); });
}

}  // namespace

Notes WaitForPublication(const proto::NodeConfig& config, const api::Catalog& restored) {
  const proto::RelaySet relays = restored.GetRelays();
  const Instant deadline = BootClock::now() + kPublicationTimeout;
  // A controller that loads a large policy may miss a probe.
  constexpr int kMaxMissedProbeCount = 3;
  for (int missed_probe_count = 0; BootClock::now() < deadline; std::this_thread::sleep_for(kPollInterval)) {
    const RelaySurvey survey(config, relays);
    if (survey.HasMajorityAtEpoch(relays, restored.GetHeadEpoch())) return {};
    if (!survey.HasAnsweringMajority(relays))
      return {"The restored policy is not enforced until a controller and a majority of the relays run."};
    missed_probe_count = IsAnyControllerRunning(config) ? 0 : missed_probe_count + 1;
    if (missed_probe_count == kMaxMissedProbeCount)
      return {"No controller runs, so the switches enforce the previous policy until one has started."};
  }
  throw CommandError(ExitCode::kWaitFailed,
                     fmt::format("the policy is restored, but a majority of the relays lack it after {} s, so the "
                                 "switches may still enforce the previous one; see `epochwall status`",
                                 ToSeconds(kPublicationTimeout)));
}

}  // namespace epochwall::backup

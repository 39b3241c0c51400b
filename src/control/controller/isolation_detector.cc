#include "control/controller/isolation_detector.h"

namespace epochwall::controller {
namespace {

constexpr Duration kCheckInterval = 100ms;
constexpr Duration kProbeLifetime = 1s;

}  // namespace

IsolationDetector::IsolationDetector(Daemon& daemon, sequencer::ReplicatedLog& log, const RequestRouter& router)
    : daemon_(daemon), log_(log), router_(router), timer_(daemon.loop()) {
  timer_.StartPeriodic(kCheckInterval, [this] { ProbeRelays(); });
}

bool IsolationDetector::IsSuspected() const {
  const std::string& name = log_.GetActiveController();
  return !name.empty() && name != daemon_.config().name() && router_.IsSilentForMajority(name);
}

void IsolationDetector::ProbeRelays() {
  const bool is_suspected = IsSuspected();
  if (is_suspected && !probes_.empty() && BootClock::now() < probe_time_ + kProbeLifetime) return;
  probes_.clear();
  reached_relay_count_ = 0;
  if (!is_suspected) return;
  probe_time_ = BootClock::now();
  for (const proto::Relay& relay : log_.replicator().relays()) {
    const std::optional<Endpoint> address = Endpoint::Parse(relay.address());
    probes_.push_back(address ? MessageLink::Connect(daemon_.loop(), daemon_.tls(), daemon_.local_address(), *address,
                                                     {.on_open = [this] { ++reached_relay_count_; }})
                              : nullptr);
  }
}

}  // namespace epochwall::controller

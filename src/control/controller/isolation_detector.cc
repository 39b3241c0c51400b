#include "control/controller/isolation_detector.h"

#include "common/logging.h"

namespace epochwall::controller {
namespace {

constexpr Duration kCheckInterval = 100ms;
constexpr Duration kProbeLifetime = 1s;
// A standby's first takeover is due 500 ms after the link has become silent.
constexpr Duration kFirstPauseDelay = 350ms;
constexpr Duration kPauseDuration = 500ms;
constexpr Duration kMinPauseInterval = 1500ms;
constexpr Duration kMaxPauseInterval = 60s;
// In one kCheckInterval. Fewer edits leave gaps between their writes.
constexpr Epoch kMinBusyEditCount = 3;

}  // namespace

IsolationDetector::IsolationDetector(Daemon& daemon, sequencer::ReplicatedLog& log, const RequestRouter& router)
    : daemon_(daemon), log_(log), router_(router), timer_(daemon.loop()) {
  timer_.StartPeriodic(kCheckInterval, [this] {
    ProbeRelays();
    PauseIfIsolated();
  });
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

void IsolationDetector::PauseIfIsolated() {
  const Instant now = BootClock::now();
  const Epoch epoch = log_.replica().position().epoch;
  const bool is_busy = epoch >= std::exchange(checked_epoch_, epoch) + kMinBusyEditCount;
  if (!log_.IsActive() || !router_.MayBeSilentForMajority(daemon_.config().name())) {
    next_pause_time_ = Instant::max();
    log_.PauseExecution(Instant::min());
  } else if (next_pause_time_ == Instant::max()) {
    next_pause_time_ = now + kFirstPauseDelay;
    pause_interval_ = kMinPauseInterval;
  } else if (is_busy && now >= next_pause_time_) {
    spdlog::warn("pausing requests for {} ms, so that a standby can take over: most controllers are unreachable",
                 kPauseDuration / 1ms);
    log_.PauseExecution(now + kPauseDuration);
    next_pause_time_ = now + pause_interval_;
    pause_interval_ = std::min(2 * pause_interval_, kMaxPauseInterval);
  }
}

}  // namespace epochwall::controller

#include "switch/pipeline/peer_outages.h"

#include "switch/pipeline/path_monitor.h"

namespace epochwall::datapath {
namespace {

constexpr Duration kTickInterval = 500ms;
// A peer is probed at each tick once its last answer is this old.
constexpr Duration kProbeInterval = 2s;
// Covers several probes, so that a lossy path does not keep entries for ever.
constexpr Duration kOutageTimeout = 5s;
// Several passes of the sweeper.
constexpr Duration kWatchTimeout = 30s;

}  // namespace

uint32_t PeerOutages::GetLastOutage(Endpoint peer) const {
  const auto found = watches_.find(peer);
  return found != watches_.end() ? found->second.last_outage : 0;
}

void PeerOutages::WatchPeer(Endpoint peer) {
  requested_peers_.insert(peer);
  tick_time_ = std::min(tick_time_, context_.now + kTickInterval);
}

void PeerOutages::Tick(PathMonitor& paths) {
  const Instant now = context_.now;
  if (now < tick_time_) return;
  for (const Endpoint peer : std::exchange(requested_peers_, {}))
    watches_.try_emplace(peer, Watch{.start_time = now}).first->second.expiry = now + kWatchTimeout;
  std::erase_if(watches_, [&](const auto& item) { return item.second.expiry <= now; });
  for (auto& [peer, watch] : watches_) {
    const Instant answer_time = paths.DescribePath(now, {}, peer).answer_time;
    if (answer_time + kProbeInterval <= now) paths.SendRequest(peer);
    if (std::max(answer_time, watch.start_time) + kOutageTimeout <= now)
      watch.last_outage = context_.pages.progress().clock;
  }
  tick_time_ = watches_.empty() ? Instant::max() : now + kTickInterval;
}

}  // namespace epochwall::datapath

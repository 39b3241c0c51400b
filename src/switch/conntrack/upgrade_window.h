// The time for which a connection of release 0.3.0 may exist without its pin: from the end of the upgrade until such a
// pin would have expired. pipeline/pin_recovery.h uses it.
//
// A wiped table has no record of the upgrade, so a port's host and its holders exchange the remaining time whenever a
// stream opens. Every restore then knows it before it returns an entry.
#pragma once

#include <algorithm>

#include "switch/conntrack/lifetime.h"
#include "switch/conntrack/page_store.h"

namespace epochwall::conntrack {

inline constexpr uint32_t kLossLifetimeSeconds = 2 * kRepliedTimeoutSeconds;  // As in release 0.3.0.
inline constexpr uint32_t kUpgradeWindowSeconds = kLossLifetimeSeconds + kTcpEstablishedTimeoutSeconds;

inline uint32_t GetUpgradeWindowSeconds(const PageStore::Progress& progress) {
  const uint32_t clock = progress.clock;
  return std::max<uint32_t>(progress.upgrade_window_end, clock) - clock;
}

// A datagram flow's window is shorter by the difference of the timeouts.
inline bool IsInUpgradeWindow(const PageStore::Progress& progress, bool is_tcp) {
  return GetUpgradeWindowSeconds(progress) > (is_tcp ? 0 : kTcpEstablishedTimeoutSeconds);
}

inline void RenewUpgradeWindow(PageStore::Progress& progress) {
  progress.upgrade_window_end = progress.clock + kUpgradeWindowSeconds;
}

// Adopts a peer's GetUpgradeWindowSeconds(), less 1 s, so that the clocks' rounding cannot prolong the window.
inline void MergeUpgradeWindow(PageStore::Progress& progress, uint64_t peer_seconds) {
  const auto seconds = static_cast<uint32_t>(std::min<uint64_t>(peer_seconds, kUpgradeWindowSeconds));
  if (seconds > GetUpgradeWindowSeconds(progress) + 1) progress.upgrade_window_end = progress.clock + seconds - 1;
}

}  // namespace epochwall::conntrack

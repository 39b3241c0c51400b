// Flow control for one shard's streams. After a wipe every port has work at once, and if all of them started it, each
// answer would wait so long that its request is repeated, or its holder counts as silent.
#pragma once

#include <algorithm>
#include <map>
#include <optional>

#include "absl/container/btree_set.h"
#include "common/clock.h"
#include "common/ids.h"
#include "switch/replica/congestion_window.h"

namespace epochwall::replica {

// The streams to one holder.
struct HolderLink {
  struct Waiter {
    auto operator<=>(const Waiter&) const = default;

    bool needs_room = false;     // In the congestion window.
    bool is_background = false;  // No packet waits for it.
    Instant since;
    PortId port{};  // So all holders serve the same ports at about the same time.
  };

  HolderLink(size_t window_size, Duration& min_round_trip) : congestion(window_size, min_round_trip) {}

  CongestionWindow congestion;
  size_t stream_count = 0;
  // These have a round outstanding. A silent one counts for 2 s, or the retries to a slow holder would keep it slow.
  size_t active_count = 0;
  size_t silent_count = 0;  // These repeat a round.
  absl::btree_set<Waiter> waiters;
  Instant answer_time = Instant::min();
  Instant attempt_time = Instant::min();
  Instant echo_request_time = Instant::min();
  size_t repeated_size = 0;                        // Of the requests that were repeated at `echo_request_time`.
  Instant answered_request_time = Instant::min();  // The latest first attempt of any answered round.
  // Set while a stream is silent and no stream gets answers. The waiters then count as silent too.
  std::optional<Instant> silence_start;
  // After Stream::RestartAttempts, the waiters have failed only once the link has had this many further attempts.
  int owed_attempt_count = 0;
  Instant next_owed_attempt = Instant::min();  // Earlier ones, by other streams, do not count.
  // Set by a push that takes too long. A later one that does not resets it, if it began at this time or after it.
  std::optional<Instant> late_until;
  Instant late_since = Instant::min();  // Without interruption.
};

struct StreamWindow {
  static constexpr size_t kMaxLargeRoundCount = 6;

  // All shards share one socket.
  explicit StreamWindow(size_t shard_count = 1) : max_active_count(std::max<size_t>(256 / shard_count, 16)) {}

  bool HasRoomForLargeRound() const { return large_round_count < kMaxLargeRoundCount; }
  bool HasSilentStream() const {
    return std::ranges::any_of(
        links, [](const auto& item) { return item.second.silent_count > 0 || item.second.silence_start; });
  }
  // Most holders are slow at once, so the cause is probably this switch's own machine.
  bool AreMostLinksSlow() const {
    const size_t slow_count =
        std::ranges::count_if(links, [](const auto& item) { return item.second.congestion.IsSlow(); });
    return slow_count > 0 && 2 * slow_count >= links.size();
  }
  // If every link is congested, this switch's machine probably is, so a new link starts no faster than the others.
  HolderLink& GetOrAddLink(HostNumber host) {
    size_t window_size = links.empty() ? CongestionWindow::kInitialSize : 0;
    std::optional<Instant> late_until = links.empty() ? std::nullopt : links.begin()->second.late_until;
    for (const auto& [other_host, link] : links) {
      window_size = std::max(window_size, link.congestion.size());
      late_until = std::min(late_until, link.late_until);
    }
    const auto [position, is_new] =
        links.try_emplace(host, std::min(window_size, CongestionWindow::kInitialSize), min_round_trip);
    if (is_new) position->second.late_until = late_until;
    return position->second;
  }
  // A waiting port that would be admitted now.
  std::optional<PortId> FindAdmissiblePort(Instant now) const {
    if (waiter_count == 0) return std::nullopt;
    for (const auto& [host, link] : links) {
      if (!link.waiters.empty() && link.active_count < max_active_count &&
          (!link.waiters.begin()->needs_room || link.congestion.HasRoom(now)))
        return link.waiters.begin()->port;
    }
    return std::nullopt;
  }

  // For each link. A stream that continues its work is always admitted, so that ports finish one after another.
  size_t max_active_count;
  size_t large_round_count = 0;  // Outstanding rounds of many messages.
  size_t waiter_count = 0;
  Duration min_round_trip = Duration::max();
  std::map<HostNumber, HolderLink> links;
};

}  // namespace epochwall::replica

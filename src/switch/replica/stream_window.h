// Flow control for one shard's streams. After a wipe every port has work at once, and if all of them started it, each
// answer would wait so long that its request is repeated, or its holder counts as silent.
#pragma once

#include <algorithm>
#include <map>
#include <optional>

#include "absl/container/btree_set.h"
#include "common/clock.h"
#include "common/ids.h"

namespace epochwall::replica {

// The streams to one holder.
struct HolderLink {
  struct Waiter {
    auto operator<=>(const Waiter&) const = default;

    bool is_background = false;  // No packet waits for it.
    Instant since;
    PortId port{};  // So all holders serve the same ports at about the same time.
  };

  size_t stream_count = 0;
  // These have a round outstanding. A silent one counts for 2 s, or the retries to a slow holder would keep it slow.
  size_t active_count = 0;
  size_t silent_count = 0;  // These repeat a round.
  absl::btree_set<Waiter> waiters;
  Instant answer_time = Instant::min();
  Instant answered_request_time = Instant::min();  // The latest first attempt of any answered round.
  // Set while a stream is silent and no stream gets answers. The waiters then count as silent too.
  std::optional<Instant> silence_start;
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
  // A waiting port that would be admitted now.
  std::optional<PortId> FindAdmissiblePort() const {
    if (waiter_count == 0) return std::nullopt;
    for (const auto& [host, link] : links) {
      if (!link.waiters.empty() && link.active_count < max_active_count) return link.waiters.begin()->port;
    }
    return std::nullopt;
  }

  // For each link. A stream that continues its work is always admitted, so that ports finish one after another.
  size_t max_active_count;
  size_t large_round_count = 0;  // Outstanding rounds of many messages.
  size_t waiter_count = 0;
  std::map<HostNumber, HolderLink> links;
};

}  // namespace epochwall::replica

// Decides when the active controller asks to be replaced because it hears from no majority of the relays. Its
// heartbeat in etcd goes on, so no standby would notice.
#pragma once

#include <algorithm>
#include <map>

#include "common/clock.h"
#include "protocol/replication/link.h"

namespace epochwall::sequencer {

class RelayMonitor {
 public:
  void NoteMessage(Instant now, replication::LinkId link) {
    message_times_[link] = std::max(message_times_[link], now);
  }
  // The relay counts as heard until it should have loaded the snapshot, for which a successor would wait too.
  void NoteSnapshot(Instant now, replication::LinkId link, size_t byte_count) {
    NoteMessage(now + kSnapshotTimePerByte * byte_count, link);
  }
  void NoteActivation(Instant now, bool follows_takeover_request) {
    request_time_ = now + (follows_takeover_request ? kRepeatedTakeoverDelay : kConnectTimeout);
  }

  // Call this at least once in each heartbeat interval.
  bool ShouldRequestTakeover(Instant now, size_t relay_count) {
    std::erase_if(message_times_, [&](const auto& entry) { return now >= entry.second + kSilenceTimeout; });
    if (message_times_.size() > relay_count / 2) request_time_ = now + kTakeoverDelay;
    return now >= request_time_;
  }
  // A takeover must name the current head, so it loses to a stream of writes. Those pause for half of the time; in the
  // other half reads are served, in case no standby runs.
  bool ShouldPauseWrites(Instant now) const {
    return now >= request_time_ && (now - request_time_) % (2 * kWritePause) < kWritePause;
  }

 private:
  static constexpr Duration kWritePause = 1s;
  // Relays report every 100 ms. The delay lets their messages catch up after a pause of this process.
  static constexpr Duration kSilenceTimeout = 250ms;
  static constexpr Duration kTakeoverDelay = 200ms;
  // If the predecessor could not reach the relays either, they are probably down, and a takeover helps little.
  static constexpr Duration kRepeatedTakeoverDelay = 2s;
  static constexpr Duration kConnectTimeout = 500ms;
  static constexpr Duration kSnapshotTimePerByte = 200ns;  // Loading takes a quarter of this.

  std::map<replication::LinkId, Instant> message_times_;
  Instant request_time_;
};

}  // namespace epochwall::sequencer

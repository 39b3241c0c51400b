// Finds the tunnel paths that lose packets, by asking peers how many they have received from this switch.
//
// An idle switch asks nothing, and a busy one asks one peer per interval however many it has, starting with those that
// send nothing back. A request overtakes queued packets, so an answer is compared with what had been sent before the
// previous answer. The difference counts as lost only if the peer neither restarted nor overflowed a socket meanwhile,
// and if a later answer shows that the packets were not merely delayed. Under steady traffic, counts alone cannot show
// that, so the peer also reports when it last received a delayed packet. See journal/peer-counters.md.
#pragma once

#include <map>

#include "absl/container/flat_hash_map.h"
#include "absl/container/inlined_vector.h"
#include "protocol/replication/rate_limiter.h"
#include "switch/pipeline/drop_log.h"
#include "switch/pipeline/peer_counters.h"

namespace epochwall::datapath {

class PathMonitor {
 public:
  PathMonitor(Context& context, DropLog& drops);

  void RecordSent(TenantId tenant, Endpoint peer, uint64_t packet_count);
  void RecordReceived(const ReceivedPackets& packets);
  void RecordOverflow(uint64_t packet_count);

  void SendRequest(Endpoint peer);
  bool HandleMessage(Endpoint peer, MessageType type, packet::Reader body);
  void Tick();
  Instant GetNextDeadline() const { return tick_time_; }

  // Tenant 0 means the whole switch.
  PathView DescribePath(Instant now, TenantId tenant, Endpoint peer) const;
  std::vector<PathView> ListPaths(Instant now, TenantId tenant) const;

 private:
  using TenantCounts = absl::InlinedVector<std::pair<TenantId, uint64_t>, 2>;

  // Packets that are missing at the peer, but may still arrive.
  struct SuspectedLoss {
    int64_t gap = 0;  // Sent less received.
    Instant deadline;
    TenantCounts counts;
    bool follows_silence = false;
    uint64_t sent_count = 0;  // Up to the last of those packets.
  };

  struct Path {
    PeerCounters* counters = nullptr;
    Instant send_time{};
    TenantCounts counts;           // Sent since the checkpoint.
    TenantCounts previous_counts;  // Sent between the last two.
    bool is_pending = false;       // It is in `pending_`.

    // The last answer that was compared, and what had been sent before its request.
    Instant checkpoint_time{};
    uint64_t checkpoint_count = 0;
    // Sent less received, as far as it is explained. It is valid unless the peer's count was disturbed after that time.
    int64_t explained_gap = 0;
    Instant explained_time = Instant::min();
    std::vector<SuspectedLoss> suspected_losses;  // With rising gaps and deadlines.

    // The peer's clock less this switch's, as its last request showed it.
    std::optional<Duration> clock_offset;
    std::optional<Instant> delayed_packet_time;

    Instant request_time{};
    uint64_t seen_received_count = 0;  // At the last tick.
    Instant receive_time{};            // Of the tick that saw it change.
    Instant answer_time = Instant::min();
    Instant first_unanswered_time{};
    int unanswered_count = 0;
    Instant recovery_time = Instant::min();  // Of the answer that ended a silence.
    Instant loss_time = Instant::min();
  };

  static bool IsSilent(Instant now, const Path& path);
  static bool NeedsConfirmation(Instant now, const Path& path);
  Path& GetPath(Endpoint peer);
  void CompareCounts(Path& path, uint64_t received_count, Instant disturbance_time, bool delays_packets);
  void RecordLoss(Path& path, const SuspectedLoss& loss);

  Context& context_;
  DropLog& drops_;
  PeerCounterStore store_;
  std::map<Endpoint, Path> paths_;
  absl::flat_hash_map<Endpoint, Path*> index_;
  std::vector<Path*> pending_;  // Those with packets that no answer has covered.
  Instant tick_time_ = Instant::max();
  Instant next_request_time_{};
  // For repeated requests. A lost zone or a congested machine leaves hundreds of paths without an answer.
  replication::RateLimiter retry_limiter_{250ms, 32};
  Instant disturbance_time_;  // Of this switch's start, or of its tunnel sockets' last overflow.
};

}  // namespace epochwall::datapath

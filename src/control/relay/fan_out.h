// Decides when each subscribed switch gets its next update.
//
// An edit marks its scope, the scope marks its hosts' streams, and marked streams are served first in, first out, a few
// per Poll, so that quorum leases and acknowledgements run in between. An isolated edit goes out at once. Two
// token buckets turn bursts into fewer, larger updates: one per scope, so that a tenant's burst does not fill the queue
// ahead of its neighbours, and one for the relay. Streams that need snapshots to be built wait in a queue of their own.
//
// An edit marks only the hosts on which it can change a verdict (protocol/policy/edit_reach.h). The others get it with
// their next grant, or sooner with another edit, a query or a controller's wait for enforcement. The same goes for most
// port edits during a burst (port_edit_deferrer.h).
//
// A lease request waits in the same queue, where a newer one replaces it. So however far the relay falls behind, it
// owes each switch one message, and that message has a current grant.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>

#include "absl/container/flat_hash_map.h"
#include "common/metrics.h"
#include "control/relay/backlog_allowance.h"
#include "control/relay/leaf_transport.h"
#include "control/relay/switch_stream.h"
#include "protocol/replication/messages.h"
#include "protocol/replication/rate_limiter.h"

namespace epochwall::relay {

class FanOut {
 public:
  // A hedge stream gets only what fits into a shared update, and skips the rest.
  enum class Kind { kSubscriptions, kHedges };

  FanOut(Kind kind, replication::Replica& replica, LeafTransport& transport, replication::FragmentSender& sender);

  // A host has at most one stream.
  void AddStream(Instant now, replication::LinkId link, const proto::Subscription& subscription);
  void RemoveStream(replication::LinkId link);
  // Returns LinkId::kNone if the host has no stream.
  replication::LinkId FindLink(const std::string& host_id) const;

  // The edits of `deferred_tenants` are urgent only on the hosts of their ports.
  void HandleRecord(Instant now, const proto::LogRecord& record, const policy::CommitResult& result,
                    std::span<const TenantId> deferred_tenants);
  // The size from which a tenant's port edits may be deferred on all streams.
  size_t GetMinDeferringPortCount() const;
  // The replica has loaded a snapshot.
  void ReindexHosts(Instant now);
  // Call when something that held the stream back may have ended.
  void ResumeStream(Instant now, replication::LinkId link);
  // Sends the edits that the switch lacks now, or a watermark, if the stream can take an update.
  void FlushStream(Instant now, replication::LinkId link);
  // Queues an update, if the switch lacks an edit.
  void RequestUpdate(Instant now, replication::LinkId link);
  // A lower bound.
  void SetCommittedEpoch(Epoch epoch) { committed_epoch_ = epoch; }
  // The relay's thread has reached this turn `delay` late.
  void AddTurnDelay(Duration delay);
  void WatchEpoch(Instant now, replication::LinkId link, Epoch epoch);
  // The same for every host that `epoch` affects.
  void WatchAffectedHosts(Instant now, Epoch epoch);
  // Returns true if a controller is waiting for this report.
  bool HandleReport(Instant now, replication::LinkId link, const proto::SwitchReport& report);
  // The grant goes with the update or watermark that reaches the head, if the stream can take one. Returns false if
  // `link` has no stream.
  bool QueueGrant(Instant now, replication::LinkId link, uint64_t nonce);

  // Sends a bounded number of updates, and returns when to call again. `grant` is GrantMessage::shared_bytes.
  Instant Poll(Instant now, std::string_view grant = {}, bool lacks_records = false);
  // How long the first stream in the queue has waited.
  Duration GetQueueDelay(Instant now) const;
  size_t GetStreamCount() const { return streams_.size(); }
  uint64_t update_count() const { return update_count_; }
  // Does a bounded slice of work on snapshots. Returns false if there was none to do.
  bool ContinueSnapshots(Instant now);
  // The same for preloads, whose streams take turns.
  bool ContinuePreloads(Instant now);
  // The sender has no more messages queued for `link`.
  void ResumePreload(replication::LinkId link);
  void WriteMetrics(MetricsWriter& writer) const;

 private:
  struct Stream {
    replication::LinkId link;
    HostNumber host{};                 // 0 while the host is not registered.
    std::optional<Instant> marked_at;  // Since when it may lack an edit.
    uint64_t nonce = 0;                // Of the latest lease request, until it is answered.
    size_t uncounted_byte_count = 0;   // Of shared updates that the sender has not been told of.
    bool is_queued = false;
    bool awaits_snapshots = false;
    bool is_in_preload_queue = false;
    BacklogAllowance backlog;
    SwitchStream state;
  };
  struct QueueEntry {
    replication::LinkId link;
    Instant queued_at;
  };
  struct ScopeSchedule {
    replication::RateLimiter limiter;
    std::optional<Instant> marked_at;
    policy::EditReach reach;
  };

  Stream* FindStream(replication::LinkId link);
  Stream* FindStreamOfHost(HostNumber host);
  // In a reproducible order.
  std::vector<Stream*> ListStreams();
  std::vector<Stream*> ListStreamsOfScope(ScopeId scope);
  void IndexHost(Stream& stream);
  void HandleHostChange(Instant now, HostNumber number);
  void EnqueueStream(Instant now, Stream& stream);
  void MarkStream(Instant marked_at, Stream& stream);
  void MarkScope(Instant now, ScopeId scope, const policy::EditReach& reach);
  void MarkHosts(Instant marked_at, ScopeId scope, const policy::EditReach& reach);
  void MarkStreamsOfDueScopes(Instant now);
  bool CanSend(const Stream& stream) const;
  replication::LinkBudget GetBudget(Instant now, Stream& stream);
  // Returns true if an update went out at once, with `grant` appended.
  bool SendUpdate(Instant now, Stream& stream, const GrantMessage& grant, bool sends_watermark);
  SwitchStream::Listing SendSharedUpdate(Instant now, Stream& stream, const GrantMessage& grant, bool sends_watermark);
  bool SendHedge(Instant now, Stream& stream);
  void SendBuiltUpdate(Instant now, Stream& stream, absl::Cord update, const replication::LinkBudget& budget);
  void CountUpdate(Instant now, Stream& stream, size_t byte_count);

  Kind kind_;
  replication::Replica& replica_;
  LeafTransport& transport_;
  replication::FragmentSender& sender_;
  OverlapCache overlaps_;
  absl::flat_hash_map<replication::LinkId, std::unique_ptr<Stream>> streams_;
  absl::flat_hash_map<std::string, replication::LinkId> links_by_host_id_;
  absl::flat_hash_map<HostNumber, Stream*> streams_by_host_;

  absl::flat_hash_map<ScopeId, ScopeSchedule> schedules_;
  std::multimap<Instant, ScopeId> due_scopes_;
  std::map<size_t, size_t> stream_counts_by_port_count_;  // By the port count from which they accept deferred edits.
  std::deque<std::pair<Instant, Epoch>> recent_epochs_;   // For hedges: those that a grant may not have delivered yet.
  DeltaUpdate delta_update_;                              // Reused for its capacity.
  std::deque<QueueEntry> update_queue_;
  std::deque<replication::LinkId> snapshot_queue_;
  std::deque<replication::LinkId> preload_queue_;
  replication::RateLimiter update_limiter_;
  Epoch committed_epoch_ = 0;
  Duration turn_delay_{};        // A moving average.
  size_t poll_token_count_ = 0;  // Used in this Poll.

  uint64_t update_count_ = 0;
  uint64_t update_byte_count_ = 0;
  LatencyHistogram update_delay_;
};

}  // namespace epochwall::relay

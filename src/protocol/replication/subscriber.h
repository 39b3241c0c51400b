// The switch's end of the control links: keeps the policy current and the leases renewed.
//
// Normally there is one link, to the relay that rendezvous hashing prefers for this host. When it stops granting fresh
// leases, the subscriber opens a link to the next and then to all others without closing it, and moves the subscription
// to the first that grants one. The new relay resumes from the epoch and scopes that the switch holds. The same
// make-before-break step returns the switch to its preferred relay later. Leaves rank above all voting relays.
// A preload overrides the ranking: a relay that lacks the switch's epoch cannot finish every one.
//
// If the switch's own machine is slow, no relay's grants are fresh. It then moves only to one whose grants are clearly
// ahead (round_trip_meter.h), and keeps the other links open for that comparison.
//
// A switch that bypasses its leaf needs its own copy of every update, so it stays while the leaf says that its grants
// are merely late, even without a lease, and returns as soon as the leaf works. See journal/relay-overload.md.
//
// A standby link makes the usual failover faster: when its relay reports the serving one silent, and that one does not
// answer a ping, the subscription moves at once. Every call is made on one thread.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <random>
#include <string>
#include <vector>

#include "common/metrics.h"
#include "proto/control.pb.h"
#include "protocol/lease/nonce_table.h"
#include "protocol/policy/claim_request.h"
#include "protocol/policy/placement.h"
#include "protocol/replication/link.h"
#include "protocol/replication/liveness_probe.h"
#include "protocol/replication/messages.h"
#include "protocol/replication/query_routes.h"
#include "protocol/replication/round_trip_meter.h"
#include "protocol/replication/standby_link.h"
#include "protocol/replication/update_queue.h"

namespace epochwall::replication {

// A smaller tenant has too few hosts for its port edits to be a load. See control/relay/port_edit_deferrer.h.
inline constexpr size_t kMinDeferringPortCount = 1024;

class Subscriber final : public LinkEndpoint {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;

    // Applies `update` atomically, then calls FinishUpdate or FailUpdate, inside this call or later. Updates that
    // arrive meanwhile are merged into the next. The epoch never decreases, and may stay the same.
    virtual void ApplyUpdate(Instant now, QueuedUpdate update) = 0;
    // Runs and destroys `work`, which may take seconds, then calls `finish` unless it is empty.
    virtual void RunPreloadWork(Instant now, std::function<void()> work, std::function<void(Instant)> finish) = 0;
    // The same for a lagging tenant, which must not wait for a build that an earlier relay has started.
    virtual void RunLagWork(Instant now, std::function<void()> work, std::function<void(Instant)> finish) {
      RunPreloadWork(now, std::move(work), std::move(finish));
    }
    // A relay's lease, for LeaseSet::Add. Its epoch may be above the applied one.
    virtual void AddLease(Instant now, lease::Lease lease) = 0;
    // Calls SendAnswer, inside this call or later.
    virtual void HandleQuery(Instant now, uint64_t query_id, std::string_view payload) = 0;
    // A copy of the applied version. Without one, a lagging tenant's deltas are built by ApplyUpdate.
    virtual std::unique_ptr<policy::Scope> CopyScope(ScopeId /*id*/) { return nullptr; }
    virtual uint64_t GetConnectionCount() = 0;
    virtual void AddPortReport(proto::SwitchReport& /*report*/) {}
    // Called once, if Options::needs_start_epoch. No later epoch was committed when this process started. `epoch` may
    // be above the applied one, and need not be committed yet.
    virtual void SetStartEpoch(Instant /*now*/, Epoch /*epoch*/) {}
    // Every epoch up to `epoch` is committed. It rises with each call, and may be above the applied one.
    virtual void SetCommittedEpoch(Instant /*now*/, Epoch /*epoch*/) {}
  };

  struct Options {
    std::string cluster_id;
    std::string host_id;
    std::vector<proto::Relay> relays;  // The cached policy's relay set, or else the configured one.
    uint64_t seed = 0;                 // Must differ between starts.
    // What the policy cache holds: the last cached update's position, and every scope as of that position.
    Position position;
    std::vector<ScopeId> scopes;
    // The configured set. It is tried after `relays` until the first update, in case all of those have been replaced.
    std::vector<proto::Relay> fallback_relays;
    // In bytes. The update of a larger message has deferred deltas.
    size_t max_decoded_size = SIZE_MAX;
    bool needs_start_epoch = false;
    size_t min_preload_item_count = 0;  // As in proto::Subscription.
    std::vector<proto::Relay> leaves;
    proto::PendingDeltas pending_deltas;        // As of `position`.
    std::vector<ScopeId> partial_groups;        // Among `scopes`.
    size_t min_lag_bytes = 0;                   // As in proto::Subscription.
    std::map<TenantId, Epoch> lagging_tenants;  // As of `position`.
    size_t min_deferring_port_count = 0;        // As in proto::Subscription.
    std::vector<std::string> near_relays;       // As in proto::NodeConfig.
  };

  Subscriber(Options options, LinkTransport& transport, Owner& owner);

  void FinishUpdate(Instant now);
  // The update could not be applied, and the applied epoch stays. Snapshots of all scopes will follow.
  void FailUpdate(Instant now);
  // Call before FinishUpdate. Reports describe the state before that update until the hold is released.
  void HoldReports();
  // Releases the oldest `hold_count` holds, and sends the report that the relay has requested for their updates.
  void ReleaseReports(size_t hold_count);
  void SendAnswer(uint64_t query_id, std::string payload);
  // Asks for the edits that the relay has deferred. May be lost.
  void RequestUpdate();
  // May be lost or ignored. The result arrives as an update.
  void RequestPlacement(const policy::PlacementRequest& request);
  void RequestClaims(std::span<const policy::ClaimRequest> requests);

  void HandleMessage(Instant now, LinkId link, std::string_view message) override;
  void HandleClose(Instant now, LinkId link) override;
  Instant Poll(Instant now) override;

  // As of the last received update, which may not be applied yet.
  bool HasLaggingTenant() const { return !updates_.received().lagging_tenants.empty(); }
  // Empty while there is no subscription.
  std::string GetRelayName() const;
  // What is wrong, or an empty string.
  std::string DescribeProblem(Instant now) const;
  void WriteMetrics(MetricsWriter& writer) const;

 private:
  struct Link {
    proto::Relay relay;
    Instant deadline;                       // Without a message by then, the link may be replaced.
    Instant lease_expiry = Instant::min();  // Of its last grant.
    MessageDecoder decoder;
    // The relay has granted a lease, but has not shown that it has the switch's epoch. It sends no later one until it
    // has.
    bool is_behind = false;
    bool has_sent_update = false;
    bool has_fresh_lease = true;  // As of its last answer to a renewal, however late that arrived.
    bool has_answered = false;
    bool accepts_fragments = false;    // As in its last query.
    bool accepts_compression = false;  // The same.
    RoundTripMeter round_trips;
    int renewal_count = 0;
  };

  // The part of a report from which the controller decides whether an epoch is enforced.
  struct Progress {
    Epoch epoch = 0;
    std::vector<ScopeId> missing_scopes;
    std::map<TenantId, Epoch> lagging_tenants;
  };
  struct ReportHold {
    Progress previous;
    bool needs_report = false;  // At the release.
  };

  // The policy cache does not show whether the previous process was preloading.
  bool MayLackTenant() const { return !has_received_update_ || IsLoading(); }
  bool IsLoading() const { return !updates_.received().pending_scopes.empty() || HasLaggingTenant(); }
  void AddSubscription(LinkId link, proto::ControlMessage& message);
  bool HandleUpdate(Instant now, proto::PolicyUpdate update);
  void ReportCommittedEpoch(Instant now);
  void ApplyQueuedUpdate(Instant now);
  Progress GetAppliedProgress() const;
  void AddReport(proto::ControlMessage& message);
  void SendReport();

  // In subscriber_failover.cc.
  void SetRelays(std::vector<proto::Relay> relays);
  size_t GetRank(const std::string& relay_name) const;
  bool IsLeafLink(LinkId link) const;
  bool IsFresh(Instant now) const;
  bool IsSlow() const;
  // Whether a preload is arriving on a slow link, from a relay that has fresh leases.
  bool IsReceivingSlowly() const;
  Duration GetFailoverTimeout() const;
  void DeferFailover(Instant time, bool is_receiving);
  bool IsPreloadStalled() const;
  void HandleLeafNotice(Instant now, LinkId link);
  void TryNextRelay(Instant now);
  void ScheduleRebalance(Instant now);
  void Rebalance(Instant now);
  void OpenLink(Instant now, const proto::Relay& relay);
  void StartSession(Instant now, LinkId link, const proto::Relay& relay);
  void RestartSession(Instant now, LinkId link);
  void LeaveSilentRelay(Instant now);
  void CloseLink(Instant now, LinkId link);
  void CloseOtherLinks();
  void ConfirmSubscription(Instant now, bool is_rebalancing);
  void MoveSubscription(Instant now, LinkId link);

  // In subscriber_leases.cc.
  void CountLapse(Instant now);
  void SendRenewals(Instant now);
  void AddRenewal(Instant now, LinkId link, proto::ControlMessage& message);
  void HandleGrant(Instant now, LinkId link, const proto::LeaseGrant& grant);

  // In subscriber_preloads.cc.
  bool HandlePreloadPiece(Instant now, proto::PreloadPiece& piece);
  void FinishPreload(Instant now);
  // Keeps an unfinished preload's bytes for the next relay.
  void SaveResumablePreload();
  // Returns false if `piece` continues a preload that is not saved.
  bool StartPreload(const proto::PreloadPiece& piece);
  void DiscardPreload(Instant now);
  void DiscardSuspendedPreloads(Instant now, std::span<const uint64_t> kept_ids = {});
  uint64_t GetBuiltPreloadId() const;

  Options options_;  // `relays` is in order of preference, and starts with `leaves`.
  LinkTransport& transport_;
  Owner& owner_;
  std::mt19937_64 random_;
  lease::NonceTable nonces_;

  std::map<LinkId, Link> links_;
  LinkId subscribed_link_ = LinkId::kNone;
  size_t fallback_count_ = 0;  // At the end of `options_.relays`.
  size_t next_relay_index_ = 0;
  size_t closed_link_count_ = 0;       // Since the last fresh grant.
  bool has_fresh_grant_ = false;       // Since the last renewal was sent.
  bool may_extend_freshness_ = false;  // No renewal has been late since the last fresh grant.
  int abandoned_transfer_count_ = 0;   // Moves that restarted a large message or preload that has yet to arrive.
  Instant fresh_until_ = Instant::min();
  Instant next_attempt_ = Instant::min();
  Instant leaf_notice_time_ = Instant::min();  // Of the subscribed link's last `is_overloaded`.
  std::optional<Instant> search_deadline_;     // Set from the first attempt until a fresh grant.
  Instant next_renewal_ = Instant::min();
  Instant next_rebalance_ = Instant::min();
  std::string last_refusal_;
  StandbyLink standby_;
  LivenessProbe probe_;
  LinkId silent_link_ = LinkId::kNone;  // It has failed the probe, and has sent nothing since.

  UpdateQueue updates_;
  bool has_received_update_ = false;
  std::vector<ReportHold> report_holds_;  // Oldest first.
  enum class PreloadState { kReceiving, kBuilding, kBuilt };
  std::shared_ptr<Preload> preload_;
  PreloadState preload_state_ = PreloadState::kReceiving;
  std::vector<std::shared_ptr<Preload>> suspended_preloads_;
  std::shared_ptr<Preload> resumable_preload_;  // Has one resume point.
  uint64_t report_count_ = 0;
  QueryRoutes query_routes_;
  FragmentSender answer_sender_{transport_};
  Epoch committed_epoch_ = 0;
  Epoch reported_committed_epoch_ = 0;
  uint64_t placement_nonce_ = 0;

  // For logs and metrics.
  LinkId confirmed_link_ = LinkId::kNone;  // The last subscribed link that had a grant.
  std::optional<Instant> lease_expiry_;
  bool has_lapsed_ = false;
  uint64_t lapse_count_ = 0;
  uint64_t subscription_count_ = 0;
  uint64_t silent_relay_count_ = 0;
};

}  // namespace epochwall::replication

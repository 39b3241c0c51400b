// Decides which listings this switch asks the controller to add and to remove.
//
// The host's holders converge on the best-ranked hosts that answer. A holder has failed if it is silent while a packet
// or a restore waits for it, or for 5 minutes. A port gives up a failed holder's replica only once two others are
// filled, or one if the cluster has at most four hosts. Until then it keeps that holder as an exception, so that it
// does not delay the other ports. A port's exceptions are delisted once the host's own holders are filled.
//
// A holder that is silent for a few seconds is overdue. It leaves only once three others are filled, so that a host on
// either side of a partition gives up no copy that it has not replaced.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "protocol/replication/rate_limiter.h"
#include "switch/replica/replicated_port.h"

namespace epochwall::replica {

class HolderPlanner {
 public:
  // `unallocated_ports` have a placement, but no partition.
  HolderPlanner(Context& context, std::map<PortId, ReplicatedPort>& ports, const std::set<PortId>& unallocated_ports)
      : context_(context), ports_(ports), unallocated_ports_(unallocated_ports) {}

  // The hosts have changed. No working holder is delisted until SetCandidates.
  void MarkCandidatesOutdated() { are_candidates_current_ = false; }
  void SetCandidates(std::vector<HostNumber> candidates);
  // `ping_time` is what the pong echoes of the ping. Release 0.3.0 echoes nothing.
  void HandlePong(HostNumber host, std::optional<Instant> ping_time = std::nullopt);
  void RequestPlan() { needs_plan_ = true; }
  // `is_congested` means that most holders are slow.
  void Tick(bool has_silent_stream, bool is_congested);
  Instant GetNextDeadline() const;
  std::optional<policy::PlacementRequest> TakeRequest() { return std::exchange(request_, std::nullopt); }
  // Hosts that should be holders, but are not listed, not filled or lagging.
  size_t CountMissingHolders();
  // The host has never had holders, although there are candidates.
  bool AwaitsFirstHolders() const;

 private:
  // A listed host, over all ports.
  struct HolderState {
    bool has_failed = false;
    bool is_overdue = false;
    bool is_dispensable = false;   // For any port.
    bool needs_delisting = false;  // It has failed for a port that cannot renew its listing instead.
    bool is_filled = true;
    Duration silence{};                   // The longest of any port.
    bool blocks_restore = false;          // It has failed unread, for a port that can do without it.
    bool blocks_other_port = false;       // It has failed for a port that can do without it.
    std::vector<PortId> dependent_ports;  // These have too few other replicas.
  };
  using HolderStates = std::map<HostNumber, HolderState>;
  struct Probe {
    Instant usable_until = Instant::min();
    Instant avoided_until = Instant::min();
    Instant slow_until = Instant::min();
    Duration round_trip{};  // Of the last pong.
    int unanswered_ping_count = 0;
    bool was_delisted = false;      // Since its last failure.
    bool has_failed_again = false;  // Soon after it was listed anew.
  };

  // Whether a replica on `host` is not filled, or is lagging.
  bool HasOutdatedReplica(HostNumber host);
  void PingSilentHosts();
  void PingOtherZones();
  void MakePlan(const policy::HostPlacement& placement);
  bool HasFailed(const Stream& stream) const;
  bool IsOverdue(const Stream& stream) const;
  HolderStates SummarizeHolders(const policy::HostPlacement& placement) const;
  Instant GetSettlingEndTime() const;
  std::vector<HostNumber> ChooseHolders(const HolderStates& listed, bool is_first_choice);
  std::vector<HostNumber> PlanHolders(const HolderStates& listed, bool is_first_choice);
  void FindSilentHosts();
  size_t GetMinHolderCount() const;
  bool ArePortsRestored() const;
  void SelectProbingPort();
  bool NeedsDeferral(const ReplicatedPort& port, const Stream& stream) const;
  size_t CountOtherHolders(const ReplicatedPort& port, const Stream& stream) const;
  // Whether the port can do without the replica that a deferred holder discards when it is listed anew.
  bool CanEndDeferral(const ReplicatedPort& port, const Stream& stream, const std::vector<HostNumber>& holders) const;
  bool PrefersRenewal(const ReplicatedPort& port, const Stream& stream) const;
  bool IsDispensable(const ReplicatedPort& port, const Stream& stream) const;
  void PlanDelistings(const ReplicatedPort& port, const HolderStates& listed, policy::PlacementRequest& request) const;

  Context& context_;
  std::map<PortId, ReplicatedPort>& ports_;
  const std::set<PortId>& unallocated_ports_;
  std::vector<HostNumber> candidates_;
  bool are_candidates_current_ = false;
  std::map<HostNumber, Probe> probes_;
  std::set<HostNumber> silent_hosts_;  // For any port, at the last plan. An idle port's stream would not notice.
  PortId probing_port_{};
  Instant recovery_time_ = Instant::min();  // Of the last pong that ended a candidate's silence.
  bool needs_plan_ = false;
  bool awaits_plan_end_time_ = false;  // The next Tick provides it.
  PortId last_outdated_port_{};  // HasOutdatedReplica starts here, so that polling costs little while replicas fill.
  int ping_count_ = 0;           // Rounds since a holder last failed.
  Instant next_ping_ = Instant::min();
  // Lets a failure have its quick rounds, but not a switch whose own machine loses datagrams repeat them.
  replication::RateLimiter ping_limiter_{80ms, 100};
  Instant next_commit_ping_ = Instant::min();
  size_t commit_ping_count_ = 0;
  Instant next_zone_ping_ = Instant::min();
  Instant earliest_plan_ = Instant::min();
  // For plans that request nothing new. Each retry to a silent holder asks for one, and so does each waiting packet.
  replication::RateLimiter plan_limiter_{100ms, 50};
  int token_cost_ = 1;  // Of a plan or a ping.
  // Set by a long plan that had nothing to do. Only silence, or a change of hosts or holders, causes an earlier one.
  Instant idle_until_ = Instant::min();
  Epoch idle_placement_epoch_ = 0;
  Instant next_plan_ = Instant::max();
  Instant next_request_ = Instant::min();
  // The last request's holders_epoch and first delisted port. Both stay the same until it takes effect.
  std::pair<Epoch, PortId> last_request_key_;
  std::optional<policy::PlacementRequest> request_;
};

}  // namespace epochwall::replica

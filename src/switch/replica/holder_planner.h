// Decides which listings this switch asks the controller to add and to remove.
//
// The host's holders converge on the best-ranked hosts that answer. A holder has failed if it is silent while a packet
// or a restore waits for it, or for 5 minutes. Unless two others are filled, its replacement is filled first. A
// migrated port's exceptions are delisted once the host's own holders are filled. A port that may need a failed
// holder's replica keeps that holder as an exception, so that it does not delay the other ports.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "switch/replica/replicated_port.h"

namespace epochwall::replica {

class HolderPlanner {
 public:
  HolderPlanner(Context& context, std::map<PortId, ReplicatedPort>& ports) : context_(context), ports_(ports) {}

  void SetCandidates(std::vector<HostNumber> candidates);
  void HandlePong(HostNumber host);
  void RequestPlan() { needs_plan_ = true; }
  void Tick();
  Instant GetNextDeadline() const { return needs_plan_ ? earliest_plan_ : next_plan_; }
  std::optional<policy::PlacementRequest> TakeRequest() { return std::exchange(request_, std::nullopt); }
  // Hosts that should be holders, but are not listed or not filled.
  size_t CountMissingHolders() const;
  // The host has never had holders, although there are candidates.
  bool AwaitsFirstHolders() const;

 private:
  // A listed host, over all ports.
  struct HolderState {
    bool is_silent = false;
    bool has_failed = false;
    bool is_filled = true;
    bool delays_restore = false;
    bool blocks_other_port = false;       // It has failed for a port that can do without it.
    std::vector<PortId> dependent_ports;  // For these it is unread, and may have the only copy of an entry.
  };
  using HolderStates = std::map<HostNumber, HolderState>;
  struct Probe {
    Instant usable_until = Instant::min();
    Instant avoided_until = Instant::min();
    int unanswered_ping_count = 0;
  };

  bool HasFailed(const Stream& stream) const;
  HolderStates SummarizeHolders(const policy::HostPlacement& placement) const;
  std::vector<HostNumber> ChooseHolders(const HolderStates& listed, bool is_first_choice);
  std::vector<HostNumber> PlanHolders(const HolderStates& listed, bool is_first_choice);
  bool HasEnoughReplicas(const ReplicatedPort& port, const std::vector<HostNumber>& planned_holders) const;
  void PlanDelistings(const ReplicatedPort& port, const HolderStates& listed, policy::PlacementRequest& request) const;

  Context& context_;
  std::map<PortId, ReplicatedPort>& ports_;
  std::vector<HostNumber> candidates_;
  std::map<HostNumber, Probe> probes_;
  bool needs_plan_ = false;
  int ping_count_ = 0;  // Rounds since a holder last failed.
  Instant next_ping_ = Instant::min();
  Instant earliest_plan_ = Instant::min();
  Instant next_plan_ = Instant::max();
  Instant next_request_ = Instant::min();
  Epoch last_request_epoch_ = 0;
  std::optional<policy::PlacementRequest> request_;
};

}  // namespace epochwall::replica

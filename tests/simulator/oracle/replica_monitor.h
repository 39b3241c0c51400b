// Decides from the outages and the log when a port's restore must have ended, and checks that replication completes.
//
//   replication  A holder that has been available to a restored host for 1 s has exactly the table's entries, but for
//                those that changed since. In a healthy fleet each port has three holders besides its host,
//                and with zone labels one in each other zone.
//   retention    A restore abandons a holder only if it could read two complete replicas (one of two holders). An
//                unrestored port keeps its previous binding's holders for 1.8 s.
#pragma once

#include "ledger.h"

namespace epochwall::simulator {

class ReplicaMonitor {
 public:
  struct PortState {
    RealTime restore_started_at{};           // The last wipe of the port's host, or change of its binding.
    RealTime restored_at = RealTime::max();  // When that restore must have ended.
    SwitchSet complete_replicas;             // The listed holders that must have one.
    SwitchSet synchronized_holders;
    SwitchSet readable_replicas;  // Complete at a step of this restore in which they could answer the host.
  };

  explicit ReplicaMonitor(const OracleContext& context) : context_(context) {}

  void ObserveStep(const SwitchNode& node);
  void HandleWipe(const SwitchNode& node);
  void HandlePlacementChange(PortId port, const PortPlacement& previous);
  // For a delisting that lost an entry. Reports a violation if the host cannot have read enough complete replicas.
  void CheckAbandonment(PortId port, const PortPlacement& previous, SwitchSet unread_holders) const;
  // Call every 100 ms.
  void Update();

  const PortState& GetState(PortId port) const;
  // The holders that had to answer the port's host throughout `interval`. Absent unless that host had to be connected
  // to a relay and know the placement.
  std::optional<SwitchSet> FindAvailableHolders(PortId port, Interval interval) const;
  // Whether the port's host must follow its committed holders while a change of them is uncommitted, and all of those
  // had to answer. A switch that was wiped since the change knows only the uncommitted holders.
  bool AreCommittedHoldersAvailable(PortId port, Interval interval) const;
  // When a packet that a switch got at `time` can no longer wait for the holders of `port`.
  RealTime GetHoldEnd(PortId port, RealTime time) const;

 private:
  std::optional<SwitchSet> FindAvailableHolders(const PortPlacement& placement, Interval interval) const;
  bool MustBeRestored(PortId port) const;
  void CheckDelistingDelay(PortId port, const PortPlacement& previous) const;
  void CheckHolderCounts() const;
  void CheckReplicas(const Connection& connection, Side side) const;

  const OracleContext& context_;
  std::map<PortId, PortState> ports_;
  std::map<PortId, RealTime> unrestored_binding_times_;  // Of the bindings whose table has never been restored.
};

}  // namespace epochwall::simulator

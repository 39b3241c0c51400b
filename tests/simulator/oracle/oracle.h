// Checks a run against the promises in docs/guarantees.md and the specification in docs/connections.md.
//
// A connection's true orientation follows from what its VMs did, and the allowed orientations from what the API's
// clients wrote. The switches' tables show only which copies of an entry exist. A missing copy excuses a packet only
// because RetentionTracker and ReplicaMonitor check that copies vanish for a permitted reason and are made in time.
#pragma once

#include "liveness_checker.h"
#include "retention_tracker.h"
#include "safety_checker.h"

namespace epochwall::simulator {

class Oracle final : private PacketObserver {
 public:
  // Reports violations to the world.
  Oracle(Fleet& fleet, Editor& editor, Vms& vms);

  // Call every 100 ms.
  void Update() { replicas_.Update(); }
  void HandleWipe(const SwitchNode& node);
  // Call LivenessChecker::kMaxDeliveryTime after the last packet.
  void Finish() const { liveness_.CheckRequiredPackets(); }

  size_t GetRequiredCount() const { return liveness_.GetRequiredCount(); }
  size_t GetRestoredCount() const { return liveness_.restored_count(); }
  size_t GetForbiddenCount() const { return safety_.forbidden_count(); }

 private:
  void ObserveSend(size_t packet) override;
  void ObserveInput(size_t packet, const SwitchNode& node, bool is_from_vm) override;
  Openers ObserveDelivery(size_t packet, const SwitchNode& node, PortId port) override;
  void ObserveDeferredDelivery(size_t packet, const SwitchNode& node, PortId port, Openers openers) override;

  void ObserveStep(const SwitchNode& node);
  void RegisterNewPort(Editor& editor, PortId id) const;
  // The connections to whose other ports the sender's switch may route the packet. Empty if it may drop it instead.
  std::vector<Connection*> ListDestinations(const SentPacket& sent);
  bool IsBlockedAtReceiver(const SentPacket& sent, const Connection& connection, const SwitchNode& node) const;
  void RecordActivity(End& end, size_t host, const SentPacket& sent) const;

  Ledger ledger_;
  PlacementLog placements_;
  OracleContext context_;
  RetentionTracker retention_{context_};
  ReplicaMonitor replicas_{context_};
  SafetyChecker safety_{context_};
  RouteChecker routes_{context_, replicas_};
  LivenessChecker liveness_{context_, replicas_, routes_};
  std::pair<Connection*, size_t> processed_datagram_;  // From a VM, in a switch's current step.
  End* refusing_end_ = nullptr;                        // Of a datagram from the tunnel, in that step.
};

}  // namespace epochwall::simulator

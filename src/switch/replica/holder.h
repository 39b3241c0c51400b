// Serves the replicas that this switch holds for other hosts' ports.
//
// A holder fences writers. It serves only the last binding that it applied, each stream's token invalidates
// the earlier ones, and pushes apply in order. So once a port's host has read a replica, nothing else changes it.
// The port's other holders read with a separate, shared token, to refill their own replicas.
#pragma once

#include <map>
#include <set>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "switch/replica/replica_refill.h"

namespace epochwall::replica {

class Holder {
 public:
  explicit Holder(Context& context) : context_(context) {}

  void PutReplica(Partition& partition, const policy::Placement& placement);
  // The replica stays, but the policy no longer has its placement.
  void ErasePlacement(PortId port) { replicas_.at(port).placement.reset(); }
  void EraseReplica(PortId port);
  bool HasReplica(PortId port) const { return replicas_.contains(port); }

  // Returns false if `body` is malformed.
  bool HandleMessage(Endpoint peer, MessageType type, packet::Reader body);
  // Instead of HandleMessage, if this switch has no entry of the port.
  bool ReportAbsence(Endpoint peer, packet::Reader body);
  // For another holder's answer to a ReplicaRefill. `body` follows the port's number.
  bool HandleAnswer(Endpoint peer, MessageType type, PortId port, packet::Reader body);
  void Tick();
  Instant GetNextDeadline() const;
  size_t CountIncompleteReplicas();
  // Replicas that a wipe has emptied are incomplete, and still arriving.
  bool IsRefilling() const;

 private:
  struct Replica {
    Partition* partition = nullptr;
    HostNumber host{};
    Epoch binding = 0;
    Epoch listing = 0;
    std::unique_ptr<policy::Placement> placement;  // While it is unfilled, and the policy has one.
    // Of the current stream.
    uint64_t nonce = 0;
    uint64_t token = 0;
    uint64_t writer = 0;
    uint64_t next_sequence = 0;
    uint64_t layout_version = 0;
    std::map<uint64_t, packet::Bytes> early_pushes;  // Bodies that have overtaken an earlier one, by sequence number.
    // Of the other holders' streams.
    uint64_t copy_token = 0;
    uint64_t copy_layout_version = 0;
    // Set by the first fill request round after the host's last message, whose own time may precede a pause.
    std::optional<Instant> silence_start;
  };

  // Of a host that has unfilled replicas here.
  struct HostState {
    Instant fill_time = Instant::min();   // When it last opened or wrote to one.
    Instant slow_until = Instant::min();  // It has opened one whose refill had begun.
  };
  struct Push;

  bool CanServe(PortId port, Epoch binding) const;
  bool IsEmptiedByWipe(const Replica& replica) const;
  void RecordFillProgress(const Replica& replica, Duration timeout);
  void UpdateRefill(Replica& replica, const policy::Placement& placement);
  Instant GetRefillDeadline() const { return refill_cursor_ ? next_refill_slice_ : next_refill_run_; }
  void RunRefillSlice();
  void RunFillRequestSlice();
  void RequestFill(PortId port);
  // Returns true if the replica is complete.
  bool RunRefill(PortId port, ReplicaRefill& refill);
  void SendFillRequest(PortId port);
  void SendAbsence(Endpoint peer, PortId port, uint64_t token);
  bool HandleOpen(Endpoint peer, PortId port, Replica& replica, uint64_t nonce, packet::Reader body);
  bool HandleCopyRequest(Endpoint peer, MessageType type, Replica& replica, uint64_t token, packet::Reader body);
  bool HandlePush(Endpoint peer, PortId port, Replica& replica, packet::Reader body);
  // Returns false if the storage is full.
  bool ApplyPush(Replica& replica, const Push& push);
  bool HandleRead(Endpoint peer, const Partition& partition, uint64_t token, packet::Reader body);
  bool HandleLookup(Endpoint peer, PortId port, const Replica& replica, packet::Reader body);
  // Skips SYN entries, and tombstones without a pin. Returns false if `message` has no room.
  bool WriteRecord(MessageWriter& message, Slot slot) const;

  Context& context_;
  absl::flat_hash_map<PortId, Replica> replicas_;
  absl::flat_hash_set<PortId> incomplete_ports_;  // May include complete replicas.
  std::set<PortId> unfilled_ports_;               // Replicas that their ports' hosts have yet to fill.
  StreamWindow refill_window_;
  std::map<PortId, ReplicaRefill> refills_;
  Instant next_refill_run_ = Instant::max();
  std::optional<PortId> refill_cursor_;  // The next port of an unfinished run.
  Instant next_refill_slice_;
  absl::flat_hash_map<HostNumber, HostState> hosts_;
  Instant fill_progress_deadline_ = Instant::min();
  // The bindings of opens that came before this switch could serve them. It asks for them again when it can.
  std::map<PortId, Epoch> early_opens_;
  Instant next_fill_request_ = Instant::max();
  Duration fill_request_interval_{};
  PortId fill_request_cursor_{};  // The first port of the next slice.
  // Without room for a push, this switch stays silent for a while, so that the port's host chooses another holder.
  Instant silent_until_ = Instant::min();
};

}  // namespace epochwall::replica

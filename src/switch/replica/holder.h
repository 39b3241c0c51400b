// Serves the replicas that this switch holds for other hosts' ports.
//
// A holder fences writers. It serves only the last binding that it applied, each stream's token invalidates
// the earlier ones, and pushes apply in order. So once a port's host has read a replica, nothing else changes it.
#pragma once

#include <map>
#include <set>

#include "absl/container/flat_hash_map.h"
#include "switch/replica/context.h"

namespace epochwall::replica {

class Holder {
 public:
  explicit Holder(Context& context) : context_(context) {}

  void PutReplica(Partition& partition, const policy::Placement& placement);
  void EraseReplica(PortId port);
  bool HasReplica(PortId port) const { return replicas_.contains(port); }

  // Returns false if `body` is malformed.
  bool HandleMessage(Endpoint peer, MessageType type, packet::Reader body);
  void Tick();
  Instant GetNextDeadline() const;
  // Incomplete replicas that their ports' hosts have not begun to fill.
  size_t CountUnfilledReplicas() const { return unfilled_ports_.size(); }

 private:
  struct Replica {
    Partition* partition = nullptr;
    HostNumber host{};
    Epoch binding = 0;
    Epoch listing = 0;
    // Of the current stream.
    uint64_t nonce = 0;
    uint64_t token = 0;
    uint64_t writer = 0;
    uint64_t next_sequence = 0;
    uint64_t layout_version = 0;
  };

  bool CanServe(PortId port, Epoch binding) const;
  void SendFillRequest(PortId port);
  bool HandleOpen(Endpoint peer, PortId port, Replica& replica, uint64_t nonce, packet::Reader body);
  bool HandlePush(Endpoint peer, PortId port, Replica& replica, packet::Reader body);
  bool HandleRead(Endpoint peer, PortId port, const Replica& replica, packet::Reader body);
  bool HandleLookup(Endpoint peer, PortId port, const Replica& replica, packet::Reader body);
  // Skips notes and tombstones. Returns false if `message` has no room.
  bool WriteConnection(MessageWriter& message, Slot slot) const;

  Context& context_;
  absl::flat_hash_map<PortId, Replica> replicas_;
  std::set<PortId> unfilled_ports_;
  // The bindings of opens that came before this switch could serve them. It asks for them again when it can.
  std::map<PortId, Epoch> early_opens_;
  Instant next_fill_request_ = Instant::max();
  Duration fill_request_interval_{};
  // Without room for a push, this switch stays silent for a while, so that the port's host chooses another holder.
  Instant silent_until_ = Instant::min();
};

}  // namespace epochwall::replica

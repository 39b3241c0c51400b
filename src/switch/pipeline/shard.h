// The pipeline for a subset of the ports, with their entries, held packets and replicas.
#pragma once

#include "common/prefetch_list.h"
#include "switch/pipeline/egress.h"
#include "switch/pipeline/ordered_inbox.h"
#include "switch/pipeline/sweeper.h"

namespace epochwall::datapath {

// Its caller has the context's mutex, or exclusive access.
class alignas(64) Shard {
 public:
  Shard(SharedState& shared, size_t index, uint32_t max_entries) : core(shared, index, max_entries), sweeper(core) {}

  // Empties `ordered_inbox`, and then `inbox`.
  void ProcessInbox(Inbox& inbox);
  void ReplayPacket(const HeldPacket& held, packet::ByteSpan bytes);
  void Tick();
  // Releases waiting packets and sends the pushes that others wait for, without the delay of another wake-up.
  void FinishCall();
  Instant GetNextDeadline() const;

  Core core;
  Sweeper sweeper;
  OrderedInbox ordered_inbox;  // Needs no lock of this shard.
  void ListHotMemory(PrefetchList& list) const {
    list.AddObjects(core, sweeper, ordered_inbox);
    // Both start with their batches.
    list.AddBytes(&ingress_, 4 * PrefetchList::kLineSize);
    list.AddBytes(&egress_, 3 * PrefetchList::kLineSize);
  }

 private:
  bool HandleMessage(const PeerMessage& message);

  Ingress ingress_{core};
  Egress egress_{core, ingress_};
};

}  // namespace epochwall::datapath

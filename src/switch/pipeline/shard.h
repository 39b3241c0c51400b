// The pipeline for a subset of the ports, with their entries, held packets and replicas.
#pragma once

#include "switch/pipeline/outbound.h"
#include "switch/pipeline/sweeper.h"

namespace epochwall::datapath {

// Its caller has the context's mutex, or exclusive access.
class alignas(64) Shard {
 public:
  Shard(SharedState& shared, size_t index, uint32_t max_entries)
      : core(shared, index, max_entries), sweeper(core, shared) {}

  // Empties `inbox`.
  void ProcessInbox(Inbox& inbox);
  void ReplayPacket(const HeldPacket& held, packet::ByteSpan bytes);
  void Tick();
  // Releases waiting packets and sends the pushes that others wait for, without the delay of another wake-up.
  void FinishCall();
  Instant GetNextDeadline() const;

  Core core;
  Sweeper sweeper;

 private:
  bool HandleMessage(const PeerMessage& message);

  Inbound inbound_{core};
  Outbound outbound_{core, inbound_};
};

}  // namespace epochwall::datapath

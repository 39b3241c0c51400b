// The pipeline for a subset of the ports, with their entries, held packets and replicas.
#pragma once

#include "common/prefetch_list.h"
#include "switch/pipeline/edge.h"
#include "switch/pipeline/egress.h"
#include "switch/pipeline/shard_backlog.h"
#include "switch/pipeline/shard_lock.h"
#include "switch/pipeline/sweeper.h"

namespace epochwall::datapath {

struct PolicyUpdate {
  std::shared_ptr<const policy::PolicyView> snapshot;
  TenantChanges changes;  // Since the last snapshot that the shard has adopted.
};

// Except where stated, its caller has `lock`.
class alignas(64) Shard {
 public:
  Shard(SharedState& shared, size_t index, uint32_t max_entries)
      : adopted_epoch(shared.store.applied_epoch()),
        core(shared, index, max_entries, backlog),
        sweeper(core),
        index_(index),
        shared_(shared) {}

  // Takes what the control thread has published. It precedes all other work under the lock.
  void AdoptSnapshots();
  // Follows the adoption of a snapshot.
  void RefreshTenants(const TenantChanges& changes);
  // Something that held packets may be waiting for has changed.
  void RequestReplay();
  // Empties `inbox`, except for local messages that its packets queue for this shard.
  void ProcessInbox(Inbox& inbox);
  void ReplayPacket(const HeldPacket& held, packet::ByteSpan bytes);
  void Tick();
  // Releases waiting packets and sends the pushes that others wait for, without the delay of another wake-up.
  void FinishCall();
  // Returns when Tick is next due.
  Instant PublishDeadline();

  // These need no lock.
  Instant GetPublishedDeadline() const { return backlog.IsEmpty() ? deadline_.load() : Instant::min(); }
  size_t index() const { return index_; }
  uint64_t GetBit() const { return uint64_t{1} << index_; }
  ShardLock lock;
  ShardBacklog backlog;
  ExchangeSlot<lease::LeaseSet> new_leases;
  ExchangeSlot<PolicyUpdate> new_policy;
  std::atomic<Epoch> adopted_epoch;  // Of its snapshot. No packet is being judged at an earlier one.

  Core core;
  Sweeper sweeper;
  void ListHotMemory(PrefetchList& list) const {
    list.AddObjects(lock, new_leases, new_policy, core, sweeper, deadline_, index_);
    list.AddBytes(&backlog, 1);
    list.AddObjects(ingress_, egress_);
  }

 private:
  bool HandleMessage(const PeerMessage& message);

  std::atomic<Instant> deadline_{};
  alignas(64) const size_t index_;
  SharedState& shared_;
  Epoch refreshed_epoch_ = adopted_epoch;  // The applied epoch at the last RefreshTenants.
  const std::unique_ptr<Edge> edge_ = shared_.edge ? std::make_unique<Edge>(core, *shared_.edge) : nullptr;
  Ingress ingress_{core};
  Egress egress_{core, ingress_};
};

}  // namespace epochwall::datapath

// Primary-backup replication of connection entries, with the policy log as the configuration master.
//
// The invariant is that every listed copy of an entry has the orientation that its port last recorded. A copy may be
// missing, but is never stale, so a restore merges whatever it finds. Four rules keep that true:
//   - A switch keeps a partition only while it has been the port's table or a listed replica without interruption.
//   - A port's host acts on a placement only once it is committed. A switch without a table first applies every epoch
//     that was committed before it started, and so knows each placement on which its predecessor acted.
//     A delisted holder serves its replica until the commit, because the port's host awaits it until then.
//   - A new table creates no entry for a key until every holder has answered for it or is delisted.
//   - A key changes its orientation only after every holder has deleted the old entry or is delisted.
// TCP handshakes are exempt from the last two for a deferred holder, whose TCP entries they override (deferral.h).
// replica_refill.h says why these still suffice when holders copy from each other.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <span>

#include "absl/container/flat_hash_set.h"
#include "common/prefetch_list.h"
#include "switch/conntrack/imported_entry.h"
#include "switch/replica/holder.h"
#include "switch/replica/holder_planner.h"
#include "switch/replica/saved_placements.h"

namespace epochwall::replica {

class Replicator {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;

    // `port` stays valid until HandleUnbinding.
    virtual void HandleBinding(PortId id, ReplicatedPort& port) = 0;
    virtual void HandleUnbinding(PortId id) = 0;
    // An Await function of the port may now return true.
    virtual void HandleProgress(PortId id) = 0;
  };

  // `context` is for the work that concerns all shards.
  Replicator(Context& context, absl::FunctionRef<Context&(size_t)> get_shard_context, Listener& listener,
             std::span<const conntrack::ImportedEntry> imported_entries);

  bool NeedsStartEpoch() const { return context_.pages.progress().start_epoch == 0; }
  void SetStartEpoch(Epoch epoch);
  void SetCommittedEpoch(Epoch epoch);
  // Otherwise SetCommittedEpoch changes nothing that a shard reads.
  bool HasUncommittedPlacements() const { return !uncommitted_ports_.empty(); }
  // For another switch's committed epoch, which this switch's relay may not know.
  void AdoptCommittedEpoch(Epoch epoch);
  void HandlePolicyChange(const policy::CommitResult& result);
  // For a shard that has been outdated. Like a switch that has missed some epochs, it sees only the last placements.
  void ApplyPostponedPlacements(size_t shard_index);
  // Until the policy is new enough for the table, this switch serves no replicas and changes no partition's role.
  bool is_active() const { return is_active_; }
  void ActivateIfReady();

  // `ping_time` is what the pong echoes of the ping. Release 0.3.0 echoes nothing.
  void HandlePong(HostNumber host, std::optional<Instant> ping_time);
  void Tick();
  Instant GetNextDeadline() const;

  // Calls of the next six for different shards may run in parallel.
  // Whether HandleMessage may change the set of partitions, and so must run alone.
  bool NeedsExclusiveAccess(MessageType type, PortId id) const {
    return type == MessageType::kOpen && shards_[context_.table.GetShardIndex(id)].deferred_delistings.contains(id);
  }
  // For the messages between a port's host and its holders. Returns false if `body` is malformed.
  bool HandleMessage(Endpoint peer, MessageType type, packet::Reader body);
  // Schedules the table's changes, and runs a few of the streams that are due.
  void RunStreams(size_t shard_index);
  void TickShard(size_t shard_index) { shards_[shard_index].holder.Tick(); }
  Instant GetShardDeadline(size_t shard_index) const;
  // Whether HolderPlanner::RequestPlan is due.
  bool TakePlanRequest(size_t shard_index) { return std::exchange(shards_[shard_index].scheduler.needs_plan, false); }

  // Includes the ports whose tenant's policy has not arrived.
  bool HasRestoringPort();
  bool IsRefilling() const;
  bool HasBlockingHolder();
  size_t CountIncompleteReplicas();
  bool HasPendingImport() const;
  HolderPlanner& planner() { return planner_; }
  void ListHotMemory(PrefetchList& list) const {
    const Shard& shard = shards_.front();
    list.AddObjects(is_active_, shards_, shard, next_allocation_, planner_);
    if (!shard.scheduler.due_ports.empty()) list.AddObjects(*shard.scheduler.due_ports.begin());
  }

 private:
  struct alignas(64) Shard {
    explicit Shard(Context& context) : context(context) {}

    Context& context;
    Scheduler scheduler{.window = StreamWindow(context.table.shard_count())};
    Holder holder{context};
    // Only the control thread changes the rest.
    absl::flat_hash_map<PortId, ReplicatedPort*> ports;  // Of `ports_`, for each message and each run.
    // Those that the listener has. The others are replicated, but lack their policy.
    absl::flat_hash_set<PortId> served_ports;
    std::map<PortId, Epoch> deferred_delistings;  // Each replica is served until this epoch is committed.
    std::map<PortId, std::vector<Record>> imported_records;
    std::map<PortId, Epoch> postponed_placements;  // With the applied epoch of the last change.
  };

  Shard& GetShard(PortId id) { return shards_[context_.table.GetShardIndex(id)]; }
  ReplicatedPort* FindPort(PortId id) const;
  bool CanActivate() const;
  void ServeUnchangedTables();
  bool IsServed(PortId id) { return GetShard(id).served_ports.contains(id); }
  void ApplyPlacement(PortId id) { ApplyPlacement(id, context_.GetAppliedEpoch()); }
  // If the port has no placement, it has had none since `applied_epoch`.
  void ApplyPlacement(PortId id, Epoch applied_epoch);
  bool HasHadEarlierTable() const;
  void ImportAsReplica(Partition& partition, Epoch listing, Epoch binding);
  void PutReplica(Partition& partition, const policy::Placement& placement);
  bool DeferDelisting(Partition& partition, const policy::Placement& placement);
  void AcceptNewListing(packet::Reader open_body);
  void StopServing(PortId id);
  void ErasePort(PortId id);
  void BindPort(Partition& partition, const policy::Placement& placement);
  ReplicatedPort& AddPort(Partition& partition);

  Context& context_;
  Listener& listener_;
  Instant start_time_ = context_.now;
  bool is_active_ = false;
  const bool has_imported_entries_;
  Epoch import_epoch_ = policy::kInitialBinding;
  std::deque<Shard> shards_;
  std::map<PortId, ReplicatedPort> ports_;
  absl::btree_set<PortId> restoring_ports_;  // Includes each of `ports_` that is not restored or not served.
  SavedPlacements saved_placements_{context_.pages};
  std::set<PortId> uncommitted_ports_;
  std::set<PortId> unallocated_ports_;  // The storage had no room for their partitions.
  Instant next_allocation_ = Instant::max();
  HolderPlanner planner_{context_, ports_, unallocated_ports_};
};

}  // namespace epochwall::replica

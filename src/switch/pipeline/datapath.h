// One switch's packet processing and switch-to-switch protocols, without I/O.
//
// Every packet is judged against one verdict for its whole connection. An edit never touches the table: a packet that
// finds its entry's verdict older than the tenant's last change reclassifies it. The tunnel header carries the
// sender's verdict as a stamp, "allowed at this epoch", and the newer epoch wins:
//
//                          receiver allows     receiver denies
//   stamp is newer         deliver             adopt the stamp and deliver; replies pass too
//   stamp is not newer     deliver             drop; the entry stays as blocked
//
// Delivery then needs a lease for the entry's epoch, and opening a connection needs a relay's lease.
//
// A verdict depends on who opened the connection, which a mid-stream packet does not show. So each end records what its
// own VM did, never copies an entry from the other end, and has its entries replicated (replica/replicator.h). A
// same-host connection has two entries, and takes the same path as any other, less the tunnel.
//
// Each worker's thread may call the methods that take a `worker_index`; all others are for the control thread
// (dispatcher.h). Every method that takes a Time may write to its worker's Output. The queries that read one tenant's
// drops, rule hits or connections throw ShardStalled instead of waiting for a paused worker.
#pragma once

#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "absl/functional/function_ref.h"
#include "common/prefetch_list.h"
#include "protocol/lease/lease_set.h"
#include "protocol/policy/claim_request.h"
#include "protocol/policy/store.h"
#include "switch/conntrack/table.h"
#include "switch/packet/tunnel_key.h"
#include "switch/pipeline/config.h"
#include "switch/pipeline/io.h"
#include "switch/pipeline/reports.h"
#include "switch/pipeline/scan_cursor.h"
#include "switch/pipeline/shard_lock.h"

namespace epochwall::proto {
class PendingPackets;
}

namespace epochwall::datapath {

class Dispatcher;
class Shard;
class UsageStore;

struct TableVersion {
  PortId port{};
  Epoch binding = 0;
  uint64_t version = 0;
  uint64_t delivery_barrier = 0;  // Follows the frames that earlier versions allowed.
};

class Datapath {
 public:
  // Locks every shard, on the control thread. It may nest.
  class ExclusiveAccess {
   public:
    struct ForUpdate {};

    // These two wait for a stalled worker, so they are only for starting and stopping.
    explicit ExclusiveAccess(const Datapath& datapath);
    ExclusiveAccess(const Datapath& datapath, Time time);
    ExclusiveAccess(const Datapath& datapath, std::try_to_lock_t /*tag*/);
    // For HandlePolicyChange. It omits stalled shards, so it fails only for a datapath that is not active.
    ExclusiveAccess(const Datapath& datapath, Time time, ForUpdate /*tag*/);
    ExclusiveAccess(const ExclusiveAccess&) = delete;
    ~ExclusiveAccess();

    explicit operator bool() const { return is_locked_; }

   private:
    Dispatcher& dispatcher_;
    bool is_locked_;
  };

  // Attaches to the entries in `storage`, or formats it. All four references must outlive the datapath. `store` may
  // be empty. Leases from peer switches are added to `leases`. Throws std::runtime_error if `storage` cannot grow to
  // hold a header.
  Datapath(const Config& config, const policy::Store& store, lease::LeaseSet& leases, conntrack::Storage& storage,
           Output& output, Time time);
  ~Datapath();

  // The most that a datapath with `max_entries` asks of its Storage, including the replicas that it holds for others.
  // It suffices for `partition_count` ports and replicas, however few entries each has.
  static size_t GetMaxStorageSize(uint32_t max_entries, size_t partition_count = 65'536);

  void ProcessVmFrames(Time time, std::span<const Datagram> frames, size_t worker_index = 0);
  void ProcessTunnelDatagrams(Time time, std::span<const Datagram> datagrams, size_t worker_index = 0);
  void RecordSentPackets(std::span<const SentPackets> counts, size_t worker_index = 0);
  // Does not write to the Output.
  void RecordIoDrop(Time time, const IoDrop& drop, size_t worker_index = 0);
  // As LeaseSet::GetDeliveryExpiry.
  Instant GetDeliveryExpiry(Epoch effective_epoch, size_t worker_index = 0) const;
  // As datapath::RevalidateDelivery. For threads that are not workers.
  DeliveryVerdict RevalidateDelivery(Instant now, const DeliveryRecord& record) const;
  // Calls `work`, which must not send, unless the port's shard is stalled. For any thread that has locked no shard.
  void TryLockShard(PortId port, absl::FunctionRef<void(Shard&)> work) const;
  // The worker's packets and messages since the last call have made Tick due at this time at the earliest.
  Instant TakeWorkerDeadline(size_t worker_index);

  // False for most edits: those that change no host, placement or port of this host.
  bool NeedsExclusiveAccess(const policy::DecodedUpdate& update) const;
  // Must follow each Store::AdvanceTo.
  void HandleWatermark(Time time);
  // No worker is judging a packet at an earlier epoch, or will.
  Epoch GetMinShardEpoch() const;
  // Must follow each Store::Commit before any other call, and under the same ExclusiveAccess if that is needed.
  void HandlePolicyChange(Time time, const policy::CommitResult& result);
  // Must follow each change of the leases.
  void HandleLease(Time time);
  // A switch without a table does nothing until it has applied `epoch`, that of a quorum lease taken after its start.
  bool NeedsStartEpoch() const;
  void SetStartEpoch(Time time, Epoch epoch);
  // Whether the applied epoch has reached the start epoch and every placement that the table has followed.
  bool IsActive() const;
  void SetCommittedEpoch(Time time, Epoch epoch);
  // The frames for a port with an Ethernet device have kEthernetFrameFlag and a header.
  void SetEthernetDevice(PortId port, bool is_attached);
  // As the ClaimRequester's.
  void AddMissedAnnouncement(PortId port, const IpAddress& address, std::optional<Instant> vrrp_expiry);
  // The last three of these four are only for a gateway. See gateway_services.h.
  void SetHasPendingTenants(bool has_pending_tenants);
  void SetHasUplink(std::optional<bool> has_uplink);
  void RecordStalledWorker(Instant now);
  RoutePreference UpdateRoutePreference(Instant now);
  // What Tick has decided to ask the controller. It decides so again until the policy shows the result.
  std::optional<policy::PlacementRequest> TakePlacementRequest();
  // The same for the VMs' address announcements. Call it when Tick is due.
  std::vector<policy::ClaimRequest> TakeClaimRequests(Instant now);
  // The same for Subscriber::RequestUpdate.
  bool TakeUpdateRequest(Instant now);
  // Does a bounded slice of background work. Calling it early is harmless.
  void Tick(Time time);
  // When Tick is next due, which may be in the past. Any other non-const call may move it earlier.
  Instant GetNextDeadline() const;
  void SetKeys(std::span<const packet::TunnelKey> keys);
  // Asks `peer` for its packet count now. PathView::answer_time shows the answer.
  void ProbePath(Time time, Endpoint peer);

  // For a handover to another process. The first is conntrack::Table's.
  void TrackPageChanges();
  void ExportPendingPackets(proto::PendingPackets& packets) const;
  void ImportPendingPackets(Time time, const proto::PendingPackets& packets);

  Counters GetCounters() const;
  Status GetStatus() const;
  // Omits `missing_replica_count`, which takes a visit of every port. While a worker is stalled, both repeat
  // the last known state of the replicas.
  Status GetHealthStatus() const;
  bool IsTableRestored(const conntrack::Partition& partition) const;
  // With several workers, only the usage and the partitions' roles may be read without ExclusiveAccess.
  const conntrack::Table& GetTable() const;
  conntrack::PageStore& GetPages();
  TunnelTotals GetTunnelTotals() const;
  // Those whose device is lost, or is absent while packets arrive for it.
  std::vector<PortId> ListPortsWithoutDevice(Instant now) const;
  // In these five, tenant 0 means the whole switch.
  PathView DescribePath(Instant now, TenantId tenant, Endpoint peer) const;
  std::vector<PathView> ListPaths(Instant now, TenantId tenant) const;
  DropCounts GetDropCounts(TenantId tenant = {}) const;
  // The last 64 drops of each tenant, less those up to `after_sequence`; oldest first.
  std::vector<DropSample> ListDrops(TenantId tenant, uint64_t after_sequence) const;
  // The connections that each rule admitted, refused, blocked or unblocked. Only one host counts each.
  // In no order, and possibly with deleted rules.
  std::vector<RuleHits> ListRuleHits(TenantId tenant) const;
  // Those with a port here, and those that had one and have drops, rule hits or usage.
  std::vector<TenantId> ListCountedTenants() const;
  const UsageStore& GetUsage() const;
  // As PortTable::HasCounters.
  bool HasCounters(TenantId tenant, uint64_t project_fingerprint) const;

  // Visits the entries of `tenant` (0: all) in the next `slot_count` slots. Start with a null `cursor`; returns the
  // next cursor, or null at the end. Packets may be processed between calls. 2,000 slots take well under a millisecond.
  ScanCursor ScanConnections(TenantId tenant, ScanCursor cursor, uint32_t slot_count,
                             absl::FunctionRef<void(const ConnectionView&)> visit) const;
  // The same, but deletes this end of each connection for which `should_delete` returns true.
  ScanCursor DeleteConnections(Time time, TenantId tenant, ScanCursor cursor, uint32_t slot_count,
                               absl::FunctionRef<bool(const ConnectionView&)> should_delete);
  // Sends those of `queries` that have no answer yet.
  void SendListingQueries(Time time, const std::shared_ptr<ListingQueries>& queries);
  // The current versions of the tables of `tenant`.
  std::vector<TableVersion> ListTableVersions(Time time, TenantId tenant);
  // Removes each of `versions` whose deletions every holder has acknowledged, and whose barrier has passed. Until it is
  // empty, call again at least every 50 ms; silent holders are delisted meanwhile.
  void PollDeletions(Time time, std::vector<TableVersion>& versions);
  // What would happen to a packet with `tuple` from the VM at `source_port`. A TCP packet is taken to be mid-stream if
  // its connection has an entry and is not closed, and a SYN otherwise. Changes no entry. `header` is from the source's
  // switch; without it, both ends are taken to agree.
  TraceResult TracePacket(Instant now, PortId source_port, const packet::Tuple& tuple,
                          const std::optional<TracedHeader>& header = {}, uint16_t icmp_type_and_code = 0,
                          PortId next_hop = {});
  void ListHotMemory(PrefetchList& list) const;

 private:
  void ApplyPendingEpochs(Time time);
  Status ReadStatus(bool counts_replicas) const;

  std::unique_ptr<Dispatcher> dispatcher_;
  bool may_lack_updates_ = false;  // That a predecessor had applied.
  // As last read.
  mutable Status status_;
  mutable std::vector<DropCounts> shard_drop_counts_;
};

}  // namespace epochwall::datapath

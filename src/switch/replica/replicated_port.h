// One bound port's table and its streams: what the holders have returned, and what they have acknowledged.
#pragma once

#include <map>
#include <vector>

#include "absl/container/btree_set.h"
#include "absl/container/flat_hash_set.h"
#include "absl/container/inlined_vector.h"
#include "switch/replica/stream.h"

namespace epochwall::replica {

// What the ports of one shard share.
struct Scheduler {
  absl::btree_set<std::pair<Instant, PortId>> due_ports;
  StreamWindow window;
  std::deque<PortId> window_waiters;
  absl::btree_set<PortId> blocked_ports;  // Includes each port for which HasBlockingHolder is true.
  Instant next_flush = Instant::min();    // Common to all ports, so that their pushes share datagrams.
  bool needs_plan = false;                // A holder's state has changed.
  // While no holder of a port answers, pings tell their failure from that of this host's link.
  Instant ping_time = Instant::min();
  absl::flat_hash_set<Endpoint> pinged_peers;  // The other ends of waiting opens, since then.
  Instant timely_pong_time = Instant::min();
  std::map<HostNumber, Instant> holder_pong_times;
  Instant other_zone_ping_time = Instant::min();  // Of the latest ping that a switch of another zone has answered.
};

class ReplicatedPort {
 public:
  ReplicatedPort(Context& context, Scheduler& scheduler, Partition& partition);
  ReplicatedPort(const ReplicatedPort&) = delete;
  ~ReplicatedPort();

  // For the packet path. Each Poll function returns true if there is nothing to wait for. Otherwise it starts the
  // exchange, and the caller calls it again at least every kPollInterval while its packet waits.
  static constexpr Duration kPollInterval = 50ms;
  bool IsRestored() const { return partition_.header->is_restored; }
  // Until every holder has answered for `key`, the lack of an entry proves nothing.
  bool PollRestore(const conntrack::Key& key);
  // The same for a TCP handshake, which replaces any entry of its key, and so needs no deferred holder's answer.
  bool PollRestoreForHandshake(const conntrack::Key& key);
  // For a SYN that would reverse an entry, until no table of an earlier binding can record a later handshake, which the
  // answer to that SYN would replace.
  bool PollEarlierTables(const conntrack::Key& key);
  // For two other switches to store the connection in `slot`, and then as PollLateHolders.
  bool PollReplication(Slot slot);
  // For a new connection, while holders are late: until so many have its entry, or will within 100 ms, that it survives
  // three wipes. `peer` is the switch that has the other end's entry, if that is another one.
  bool PollLateHolders(Slot slot, Endpoint peer = {});
  // For so many holders to store the entry in `slot` that every restore reads it: all but one, and at least two.
  bool PollRestoreQuorum(Slot slot);
  // The same, but no failed holder is awaited.
  bool PollWorkingQuorum(Slot slot);
  // For every holder to overwrite or delete its earlier copy of the entry in `slot`.
  bool PollDeletion(Slot slot);
  // For every undeferred holder to store the override in `slot`. A silent one may be deferred too.
  bool PollOverride(Slot slot);
  // For every holder to delete each connection that the table had deleted by `version`.
  bool PollDeletions(uint64_t version);
  // Lets the planner replace the holders that are silent within `duration`, as if a packet waited for them.
  void MarkAllHoldersAwaited(Duration duration);
  // The admission epoch that makes a TCP key's pin an override, or 0 if handshakes need none. See deferral.h.
  Epoch override_epoch() const { return override_epoch_; }
  bool MayNeedOverrides() const { return override_epoch_ != 0 || !has_placement_; }
  bool IsDeletedEverywhere(const Entry& tombstone) const;
  // Pushes every change so far without waiting for more.
  void Flush();
  // Every holder answers, however slowly, or the controller has been asked to end the wait for one.
  bool IsProgressing() const;
  bool IsScanning() const;
  // The sum of Stream::progress_count.
  uint64_t GetProgressCount() const;

  // For Replicator.
  void SetPlacement(const policy::Placement& placement);
  // `records` are installed at the end of the restore, unless a holder had a complete replica.
  void SetImportedRecords(std::vector<Record> records) { imported_records_ = std::move(records); }
  std::vector<Record> TakeImportedRecords() { return std::exchange(imported_records_, {}); }
  // The TCP entries that this switch had as a deferred holder. They are merged once they prove valid.
  void SetOwnDeferredRecords(std::vector<Record> records) { own_deferred_records_ = std::move(records); }
  // A holder that has not been replaced during a long, recent wait is still silent.
  bool HasBlockingHolder() const;
  void HandleChange();
  bool HandleMessage(Endpoint peer, MessageType type, packet::Reader body);
  void Run();
  void RunAfterWindowWait();

  // For HolderPlanner.
  // Another switch has answered. If every holder is silent, this switch may have been cut off, so all are tried again.
  void HandleContact();
  void RecordDelistingRequest() { delisting_request_time_ = context_.now; }
  void SetProbeInterval(Duration interval);
  bool HasWaitingHandshake() const { return !IsRestored() && context_.now < handshake_awaited_until_; }
  bool AwaitsOtherZone() const { return context_.now < other_zone_awaited_until_; }
  // A holder that answers has not been read completely.
  bool IsReading() const;
  bool HasPendingImport() const { return !imported_records_.empty(); }
  const std::optional<policy::Listing>& own_listing() const { return own_listing_; }
  bool has_placement() const { return has_placement_; }
  // Enough complete replicas have been read to do without a silent holder's.
  bool CanAbandonHolder() const;
  // The restore needs a further answer from this silent holder, and enough of the answering ones were complete.
  bool CanAbandonReadHolder(const Stream& stream) const;
  const std::map<HostNumber, Stream>& streams() const { return streams_; }
  Partition& partition() const { return partition_; }

 private:
  // Which holders a wait concerns.
  enum class Holders : uint8_t { kAll, kUndeferred };

  template <typename Predicate>
  size_t CountStreams(Holders holders, Predicate predicate) const {
    return CountStreams(
        [&](const Stream& stream) { return IsAmong(holders, stream) && std::invoke(predicate, stream); });
  }
  static bool IsAmong(Holders holders, const Stream& stream) {
    return holders == Holders::kAll || stream.listing.deferred_by == 0;
  }
  template <typename Predicate>
  size_t CountStreams(Predicate predicate) const {
    return std::ranges::count_if(streams_, [&](const auto& item) { return std::invoke(predicate, item.second); });
  }
  size_t CountCompleteReplicas() const;
  size_t GetRequiredCompleteCount() const;
  // Those whose acknowledgements count.
  size_t CountAnsweringHolders() const;
  size_t GetRequiredAckCount() const;
  // The holders that PollLateHolders still needs for the change with `version`.
  struct Shortfall {
    size_t count = 0;
    size_t answering_count = 0;  // Of the late holders that lack the change.
  };
  Shortfall CountLateHolders(uint64_t version, Endpoint peer) const;
  bool CountsForOpen(const Stream& stream, Endpoint peer) const;
  // The late holders that count for an open, and lack the change with `version`.
  struct LateHolders {
    absl::InlinedVector<HostNumber, policy::kMaxHolderCount> hosts;
    Instant failure_time;  // All had failed by then. It is in the future while one of them is not silent.
  };
  LateHolders ListLateHolders(uint64_t version, Endpoint peer) const;
  // Whether several of those may be running beyond a partition, where the port could be restored from them alone.
  bool MayBePartitioned(uint64_t version, Endpoint peer) const;
  bool MayBeZoneIsolated(const LateHolders& late) const;
  // Has the planner ping other zones, if MayBeZoneIsolated and those holders are silent.
  void ProbeOtherZones(uint64_t version, Endpoint peer);
  bool PollQuorum(Slot slot, bool awaits_failed_holders);
  bool HasAnsweringHolder() const;
  // Whether another switch answers, and has done so for long enough that each working holder would have too.
  bool IsOwnLinkWorking() const;
  void UpdateContactTime();
  // Also pings the holders and `peer`, if no switch is known to answer.
  void ProbeOwnLink(Endpoint peer);
  // Only this table can allow copies by a holder that it need not read, and it does so only once it is restored.
  bool MayCopy(const Stream& stream) const { return IsRestored() || stream.needs_read(); }
  // No holder has copied entries since its last answer, or can copy those of a delisted holder.
  bool AreAnswersCurrent(Holders holders = Holders::kAll) const;
  bool IsAnswerCurrent(const Stream& stream) const;
  bool PollLookup(const conntrack::Key& key, Holders holders);
  bool IsDeletedAt(Holders holders, const Entry& tombstone) const;
  bool PollCurrentAnswers(Holders holders, Duration duration = 4 * kPollInterval);
  void MarkAwaited(Stream& stream, Duration duration = 4 * kPollInterval);
  // Like MarkAwaited, for a wait that only the holder's answer or its delisting ends.
  void MarkNeeded(Stream& stream, Duration duration = 4 * kPollInterval);
  // If a holder would get the entry only from the scan.
  void LogEntryAgain(Slot slot);
  void ExpediteEntry(Slot slot);
  void AnnounceListings();
  Validity GetValidity(const policy::Listing& listing) const;
  void UpdateValidities();
  void HandleReadProgress();
  void FinishRestoreIfRead();
  void ScheduleRun(Instant time);

  Context& context_;
  Scheduler& scheduler_;
  Partition& partition_;
  const PortId id_;
  std::vector<Record> imported_records_;
  std::vector<Record> own_deferred_records_;
  Epoch override_epoch_ = 0;
  Epoch witnessed_since_ = lease::kInfiniteEpoch;  // The table has every override from this epoch on.
  LookupQueue lookups_;
  std::map<HostNumber, Stream> streams_;  // One for each holder but this switch.
  bool has_placement_ = false;
  std::optional<policy::Listing> own_listing_;
  Instant delisting_time_ = Instant::min() + 1ns;  // Or that of a deferral. Later than any missing answer.
  uint64_t deleted_version_ = 0;                   // No holder has or can copy a connection that was deleted by then.
  bool awaits_window_ = false;
  Instant due_time_ = Instant::max();
  Instant flush_time_ = Instant::max();
  Instant earliest_attempt_restart_ = Instant::min();
  std::optional<Instant> unanswered_since_;  // No holder has answered since.
  Instant contact_since_ = Instant::max();   // Other switches have answered since.
  Instant handshake_awaited_until_ = Instant::min();
  Instant other_zone_awaited_until_ = Instant::min();
  Instant delisting_request_time_ = Instant::min();
  Duration probe_interval_ = Stream::kProbeInterval;
};

}  // namespace epochwall::replica

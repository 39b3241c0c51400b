// A whole switch without I/O: the policy, its cache, the leases, the relay subscription, the datapath and queries.
//
// All of it but the other workers' packets runs on worker 0's thread, so an ordinary edit is read from the relay's link
// and enforced within one wake-up, and a packet never sees half an epoch. Only work that could stall forwarding goes to
// the Environment's background queues: building large updates, freeing them, and everything that touches the cache
// file.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "common/prefetch_list.h"
#include "protocol/replication/subscriber.h"
#include "switch/core/cache_writer.h"
#include "switch/core/cached_policy.h"
#include "switch/core/port_monitor.h"
#include "switch/core/query_service.h"
#include "switch/core/update_log.h"
#include "switch/pipeline/datapath.h"

namespace epochwall::proto {
class CoreState;
}

namespace epochwall::vswitch {

class SwitchCore final : public replication::LinkEndpoint, private replication::Subscriber::Owner {
 public:
  struct Options {
    std::vector<proto::Relay> ListRelays(const policy::Store& store) const;

    datapath::Config datapath;
    std::vector<proto::Relay> relays;  // Used unless the cached policy names a relay set.
    // An update with more changes and address group members than this is built in the background.
    size_t max_inline_update_size = 256;
    size_t min_preload_item_count = 4096;                // About 2 ms of building. See protocol/replication/preload.h.
    size_t min_lag_bytes = replication::kFragmentBytes;  // See control/relay/lagging_tenants.h.
    std::vector<proto::Relay> leaves;
    std::vector<std::string> near_relays;
  };
  // All must outlive the core.
  struct Dependencies {
    conntrack::Storage& state_file;
    CacheFile& cache_file;
    datapath::Output& output;
    replication::LinkTransport& transport;
    Environment& environment;
  };

  // Loads the policy cache, unless `policy` has, and attaches to the state file. Call Poll next.
  SwitchCore(Instant now, const Options& options, const Dependencies& dependencies,
             std::unique_ptr<CachedPolicy> policy = nullptr);

  // A handover. The predecessor calls TrackPageChanges before its successor reads the table, and ExportState while no
  // cache write is queued.
  void TrackPageChanges() { datapath_.TrackPageChanges(); }
  void VerifyCacheFile() { cache_writer_.VerifyFile(); }
  void ExportState(Instant now, proto::CoreState& state);
  // The successor advances `policy` to the applied epoch, which fails unless it has loaded every applied change. It
  // constructs its core from `policy`, and imports `state`, for which it asked at `request_time`.
  static bool AdoptPosition(const proto::CoreState& state, CachedPolicy& policy);
  void ImportState(Instant now, Instant request_time, const proto::CoreState& state);
  // For what the previous process has left with the socket keeper.
  void ImportPendingPackets(Instant now, const proto::PendingPackets& packets) {
    datapath_.ImportPendingPackets(MakeTime(now), packets);
  }

  // Methods with a `worker_index` are for that worker's thread. After these two, Poll is due at GetNextDeadline or,
  // for other workers than 0, by TakeWorkerDeadline.
  void ProcessVmFrames(Instant now, std::span<const datapath::Datagram> frames, size_t worker_index = 0);
  void ProcessTunnelDatagrams(Instant now, std::span<const datapath::Datagram> datagrams, size_t worker_index = 0);
  Instant TakeWorkerDeadline(size_t worker_index) { return datapath_.TakeWorkerDeadline(worker_index); }

  void HandleMessage(Instant now, replication::LinkId link, std::string_view message) override;
  void HandleClose(Instant now, replication::LinkId link) override;
  // Also does the datapath's and the queries' background work, so it may write to the Output.
  Instant Poll(Instant now) override;
  Instant GetNextDeadline() const;

  void SetKeys(std::span<const packet::TunnelKey> keys) { datapath_.SetKeys(keys); }
  void RecordSentPackets(std::span<const datapath::SentPackets> counts, size_t worker_index = 0) {
    datapath_.RecordSentPackets(counts, worker_index);
  }
  void RecordIoDrop(Instant now, const datapath::IoDrop& drop, size_t worker_index = 0) {
    datapath_.RecordIoDrop(MakeTime(now), drop, worker_index);
  }
  // One sentence for each thing that is wrong.
  std::vector<std::string> ListProblems(Instant now) const;
  // Lets the daemon add what only it knows to the answer to a StatusQuery.
  void SetStatusSource(std::function<void(proto::StatusAnswer&)> source) { status_source_ = std::move(source); }

  const policy::Store& store() const { return store_; }
  const CacheWriter& cache_writer() const { return cache_writer_; }
  const lease::LeaseSet& leases() const { return leases_; }
  const datapath::Datapath& datapath() const { return datapath_; }
  datapath::Datapath& datapath() { return datapath_; }
  const PathQueries& paths() const { return paths_; }
  const replication::Subscriber& subscriber() const { return subscriber_; }
  void ListHotMemory(PrefetchList& list) const;

 private:
  using ExclusiveAccess = datapath::Datapath::ExclusiveAccess;
  struct PendingUpdate;
  // A worker may still send frames that were judged before an update, until every shard has adopted `next_epoch`
  // and `barrier` has passed. The subscriber has a report hold for each.
  struct UnsentEpoch {
    Epoch next_epoch = 0;
    std::vector<TenantId> edited_tenants;  // Sorted.
    std::optional<uint64_t> barrier;
  };

  void ApplyUpdate(Instant now, replication::QueuedUpdate queued) override;
  void RunPreloadWork(Instant now, std::function<void()> work, std::function<void(Instant)> finish) override;
  void RunLagWork(Instant now, std::function<void()> work, std::function<void(Instant)> finish) override;
  void AddLease(Instant now, lease::Lease lease) override;
  void HandleQuery(Instant now, uint64_t query_id, std::string_view payload) override;
  std::unique_ptr<policy::Scope> CopyScope(ScopeId id) override;
  uint64_t GetConnectionCount() override;
  void AddPortReport(proto::SwitchReport& report) override;
  void SetStartEpoch(Instant now, Epoch epoch) override { datapath_.SetStartEpoch(MakeTime(now), epoch); }
  void SetCommittedEpoch(Instant now, Epoch epoch) override { datapath_.SetCommittedEpoch(MakeTime(now), epoch); }

  // Applies the updates that the policy cache lacks, and returns the resulting position.
  replication::Position ReplayUpdateLog(Instant now);
  replication::Subscriber::Options MakeSubscriberOptions(const Options& options,
                                                         const replication::Position& position) const;
  void ApplyWatermark(Instant now, proto::PolicyUpdate update);
  // Writes one slice to the update log, and commits the update after the last.
  void LogAndCommitUpdate(Instant now, const std::shared_ptr<PendingUpdate>& pending);
  void CommitUpdate(Instant now, const std::shared_ptr<PendingUpdate>& update);
  void UpdateReportLimit();
  void AppendToCache(Instant now, replication::QueuedUpdate queued);
  bool HasDevice(const policy::Port& port);
  proto::StatusAnswer GetStatus(Instant now) const;
  datapath::Time MakeTime(Instant now) const { return {now, environment_.GetWallTime()}; }

  Environment& environment_;
  datapath::Output& output_;
  const std::string host_id_;
  const size_t max_inline_update_size_;
  const Instant start_time_;
  const std::unique_ptr<CachedPolicy> policy_;
  policy::Store& store_ = policy_->store;
  lease::LeaseSet leases_;
  CacheWriter cache_writer_{*policy_};
  Instant last_cache_time_;
  datapath::Datapath datapath_;
  UpdateLog update_log_;
  std::shared_ptr<PendingUpdate> partly_logged_update_;
  std::shared_ptr<PendingUpdate> stalled_update_;  // Needs exclusive access, which a stalled worker prevented.
  PortMonitor port_monitor_{host_id_, store_, [this](const policy::Port& port) { return HasDevice(port); }};
  replication::Subscriber subscriber_;
  Instant subscriber_deadline_ = Instant::min();
  std::vector<UnsentEpoch> unsent_epochs_;  // Oldest first.
  PathQueries paths_{store_, datapath_, environment_};
  QueryService queries_;
  std::function<void(proto::StatusAnswer&)> status_source_;
};

}  // namespace epochwall::vswitch

// The controller's end of the control links: pushes records to the relays and decides which epoch is committed.
//
// The owner gives it every record that etcd has, also while it is a standby, and it keeps a replica for relays that
// have a gap. Only an active replicator connects. Nothing relies on there being just one: whatever a demoted controller
// sends is in etcd too. Every call is made on one thread, and the owner may call back from inside its own methods.
#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "common/metrics.h"
#include "protocol/replication/host_directory.h"
#include "protocol/replication/log_server.h"
#include "protocol/replication/placement_queue.h"
#include "protocol/replication/relay_links.h"
#include "protocol/replication/replica.h"

namespace epochwall::replication {

struct RelayStatus {
  std::string name;
  bool is_reachable = false;
  Epoch head_epoch = 0;
  uint32_t max_cluster_version = 0;
  std::vector<std::string> outdated_leaves;
};

// A relay or a switch whose position the controller's history lacks.
struct HistoryWitness {
  std::string name;
  Position position;
  bool is_diverged = false;
};

class Replicator final : public LinkEndpoint {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;

    // A majority of the relays hold `epoch` and all before it. Called at least once after each activation, even for 0.
    virtual void HandleCommit(Instant now, Epoch epoch) = 0;
    // Starts an etcd write (never a read, nor a write that has already started) and passes the log head that it returns
    // to FinishLeaseWrite. A failed write needs no report.
    virtual void StartLeaseWrite(Instant now, uint64_t write_id) = 0;
    // A relay has `records`, which follow the head. The owner writes them to etcd and then calls Append. If etcd
    // already has them, another controller is active. Repeated while a relay stays ahead.
    virtual void HandleMissingRecords(Instant now, std::vector<SealedRecord> records) = 0;
    // While this holds, no further copy of those records is requested or parsed.
    virtual bool HasRecordsFromRelay() const { return false; }
    // The relay at `link` is being sent a snapshot, and will be silent while it loads that.
    virtual void HandleSentSnapshot(Instant /*now*/, LinkId /*link*/, size_t /*byte_count*/) {}
  };

  struct Options {
    std::string cluster_id;
    std::vector<proto::Relay> relays;  // The configured set, until a put_relay_set replaces it.
    Worker* worker = nullptr;          // For the Replica.
    uint64_t seed = 0;                 // Must differ between processes.
  };

  Replicator(Options options, LinkTransport& transport, Owner& owner);

  // Continues from a checkpoint, given as one SNAPSHOT for every scope. Relays that are behind it, as all are after a
  // restore raised the generation, get a snapshot. This and Append throw policy::InvalidDelta.
  void Reset(Instant now, Position head, const policy::Deltas& snapshots);
  // `records` are in etcd and follow the head. They go out as one message, so pass a whole group commit.
  // A standby may leave `batch.message` empty.
  void Append(Instant now, std::vector<SealedRecord> records, PartBatch batch = {});
  // Activate once the head is etcd's.
  void SetActive(Instant now, bool is_active);
  // After activation, if etcd is known to have kept its records: waits only briefly for the relays beyond a majority.
  void ShortenReconciliation(Instant now);
  void FinishLeaseWrite(Instant now, uint64_t write_id, Epoch head_epoch);

  // Whether new records may be written to etcd: a majority of the relays have reported since activation, and no relay
  // or switch is ahead or diverged. The first HandleCommit comes when this first holds.
  bool CanWrite() const;
  // Returns the one with the highest epoch. Either etcd has lost records, or another controller is active.
  std::optional<HistoryWitness> FindWitness() const;
  bool HasPosition(const Position& position) const {
    return replica_.Compare(position) == Replica::Comparison::kMatches;
  }
  // Whether a record written now would probably commit at once.
  bool CanCommit(Instant now) const;
  // Why `relays` may not be the next relay set, or an empty string. Write it before checking another.
  std::string CheckRelaySetChange(Instant now, const std::vector<proto::Relay>& relays) const;
  // If `relays` has a majority only with the relay that it adds, connects to that. Returns true while
  // CheckRelaySetChange must wait for its answer.
  bool ProbeAddedRelay(Instant now, const std::vector<proto::Relay>& relays);

  const Position& head() const { return replica_.head(); }
  Epoch committed_epoch() const { return committed_epoch_; }
  // These two are as of the head, which may not be committed yet.
  std::optional<std::string_view> FindRecordSuffix(Epoch epoch) const { return replica_.FindRecordSuffix(epoch); }
  const policy::Store& store() const { return replica_.store(); }
  const std::vector<proto::Relay>& relays() const { return replica_.relays(); }
  HostDirectory& hosts() { return hosts_; }
  PlacementQueue& placement_queue() { return placement_queue_; }
  std::vector<RelayStatus> ListRelayStatuses(Instant now) const;
  // What is wrong (a diverged history, no majority), or an empty string.
  std::string DescribeProblem(Instant now) const;
  void WriteMetrics(MetricsWriter& writer) const;

  void HandleMessage(Instant now, LinkId link, std::string_view message) override;
  void HandleClose(Instant now, LinkId link) override;
  Instant Poll(Instant now) override;

 private:
  // What has been heard on one open link.
  struct Follower {
    std::optional<Position> head;
    std::optional<HistoryWitness> unmatched_switch;  // As of the relay's history, which may be behind.
    bool awaits_switches = false;
    uint32_t max_cluster_version = 0;
    std::vector<std::string> outdated_leaves;
    Instant heard_at = Instant::min();
    bool has_diverged_log = false;  // Found by asking a relay that is ahead for its records.
    bool has_trimmed_log = false;   // Likewise: it no longer has the record that follows the head.
    Instant next_log_request = Instant::min();
    // Quorum lease requests, each with the first write that can answer it.
    std::deque<std::pair<uint64_t, uint64_t>> head_requests;
  };

  Replica::Comparison CompareFollower(const Follower& follower) const;
  // The names of those of `relays` that do not answer, if the others are no majority.
  std::vector<std::string> ListNeededRelays(Instant now, const std::vector<proto::Relay>& relays) const;
  void UpdateCommit(Instant now);
  void SendHeartbeat(Instant now);
  bool CheckReconciliation(Instant now) const;
  void RequestMissingRecords(Instant now);
  void HandleLogAnswer(Instant now, LinkId link, proto::LogAnswer& answer);
  void StartLeaseWrite(Instant now);

  Owner& owner_;
  LinkTransport& transport_;
  Replica replica_;
  RelayLinks probe_links_;  // To the relay of ProbeAddedRelay.
  Instant probe_start_ = Instant::min();
  RelayLinks links_;
  FragmentSender sender_;
  LogServer log_server_;
  HostDirectory hosts_;
  PlacementQueue placement_queue_;

  std::map<LinkId, Follower> followers_;
  bool is_active_ = false;
  bool is_reconciled_ = false;
  Instant reconciliation_deadline_;
  Instant next_heartbeat_ = Instant::min();
  Epoch committed_epoch_ = 0;
  Epoch placement_epoch_ = 0;  // Of the last record that may change a placement.
  uint64_t last_write_id_ = 0;
  Instant next_lease_write_ = Instant::min();

  std::deque<std::pair<Epoch, Instant>> append_times_;
  LatencyHistogram commit_latency_;
};

}  // namespace epochwall::replication

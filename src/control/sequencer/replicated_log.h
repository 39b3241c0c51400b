// One controller's view of the log: follows it through a Standby, takes over, and appends to it while active.
//
// Every write is a compare-and-swap on the head, so at most one controller extends any given head, and "active" means
// only that the last write was this controller's. A write starts as soon as there is work and the
// WritePipeline admits it; the records that are executed meanwhile form the next one (group commit).
//
// The catalog runs ahead of the log, and a demoted controller does not know that it is. So whatever was computed from
// the catalog waits in AwaitCommit for two things: a write that started afterwards has found the head unchanged, and a
// majority of the relays hold the catalog's epoch.
#pragma once

#include "control/sequencer/checkpointer.h"
#include "control/sequencer/commit_waiters.h"
#include "control/sequencer/history_loader.h"
#include "control/sequencer/prefix_uploader.h"
#include "control/sequencer/relay_monitor.h"
#include "control/sequencer/standby.h"
#include "control/sequencer/write_pipeline.h"
#include "protocol/replication/replicator.h"

namespace epochwall::sequencer {

struct LogOptions {
  std::string cluster_id;
  std::string controller_name;
  api::CatalogOptions catalog;  // random_seed also makes this process's writes unique.
  CheckpointOptions checkpoint;
  size_t max_outstanding_writes = 4;
  Standby::SilenceCheck is_controller_silent;  // Optional. It speeds up a takeover.
  replication::Worker* worker = nullptr;       // Optional. It raises the highest edit rate.
  std::function<Duration()> read_cpu_time;     // Optional. Of the calling thread.
  // Optional. Whether another controller may be unable to read kStoreFormatVersion.
  std::function<bool()> has_outdated_controller;
  // Optional. Whether this controller should replace an active one that writes, but does not answer it.
  std::function<bool()> is_active_controller_isolated;
  // A request that needs more runs in the background. The default is about 0.3 ms, or 40 rules read or 15 written.
  uint64_t max_foreground_work = 12 << 10;
  std::function<WallTime()> read_wall_clock = WallClock::now;  // For the requests that the sequencer itself makes.
};

class ReplicatedLog final : private replication::Replicator::Owner, private WritePipeline::Owner {
 public:
  ReplicatedLog(const LogOptions& options, LogStore& store, replication::LinkTransport& transport, Executor& executor);

  // Whether the catalog may execute a request now.
  bool CanExecute(Instant now) const;
  // See Replicator::ProbeAddedRelay.
  bool ProbeAddedRelay(Instant now, const proto::LogRecord& record);
  // Queues the record that the catalog has just executed. If etcd or the relays cannot accept it, undoes it
  // and returns why. `prefix` is uploaded, or has at most one part.
  std::string Append(Instant now, proto::LogRecord record,
                     std::shared_ptr<const replication::RecordPrefix> prefix = nullptr);
  // Calls `callback` once, never inside this call. Only while active.
  void AwaitCommit(Instant now, CommitCallback callback);
  void HandleRelayMessage(Instant now, replication::LinkId link, std::string_view message);
  // Starts a takeover at once if the named controller is the active one.
  void NoteControllerExit(Instant now, std::string name) { standby_.NoteControllerExit(now, std::move(name)); }
  // Executes no further request, commits what it has executed, and then remains a standby.
  void Resign() { standby_.Resign(); }
  // Executes no request before `end_time`. Heartbeats and lease writes continue.
  void PauseExecution(Instant end_time) { pause_end_time_ = end_time; }
  Instant Poll(Instant now);

  bool HasResigned() const { return standby_.is_resigning() && !is_active_ && pipeline_.empty(); }
  bool IsActive() const { return is_active_; }
  uint64_t GetHeadSequence() const { return replica_.head().fields.sequence(); }
  bool IsOutOfSpace() const { return store_health_.is_out_of_space; }
  // Empty while none is known. It may have failed.
  const std::string& GetActiveController() const;
  // What keeps this controller from serving edits, or an empty string.
  std::string DescribeProblem(Instant now) const;
  // False while this controller can serve no request although another one might.
  bool IsReady(Instant now) const;
  void WriteMetrics(MetricsWriter& writer) const;

  // Rises whenever the catalog is returned to the store's epoch, as it is at the end of each active period.
  uint64_t undo_count() const { return undo_count_; }
  PrefixUploader& uploader() { return uploader_; }
  CatalogReplica& replica() { return replica_; }
  replication::Replicator& replicator() { return replicator_; }

 private:
  using Records = std::vector<replication::SealedRecord>;

  Instant PollStandby(Instant now);
  Instant PollActive(Instant now);
  // Waiters up to this number need no further write.
  uint64_t GetCoveredWriteNumber() const { return pipeline_.empty() ? finished_write_number_ : started_write_count_; }
  const Head& GetNewestHead() const { return pipeline_.empty() ? replica_.head() : pipeline_.newest().head; }
  // A checkpoint cannot begin between the parts of a record, so no upload begins while one waits.
  bool MayBeginUpload() const { return !checkpointer_.IsReadyToBegin(replica_.catalog(), GetNewestHead().fields); }
  bool CanWriteRecords() const { return replicator_.CanWrite() && !GetNewestHead().fields.has_history_loss(); }
  bool CanWriteParts() const;
  bool IsStoreSilent(Instant now) const;
  void MeasureComputation(Instant now);
  void QueueRecord(replication::SealedRecord sealed);
  void FinishRecoveryUpload();
  void StartWrite(Instant now);
  size_t AddRecords(proto::StoreHead& head, PendingWrite& write);
  void ConfirmActive(Instant now, const PendingWrite& write, bool follows_takeover_request);
  void SetActive(Instant now, bool is_active);
  void ReleaseWaiters(Instant now);
  void DiscardUnwritten(Instant now, Epoch attempted_epoch);

  void HandleAppliedWrite(Instant now, PendingWrite write, bool is_out_of_space) override;
  void HandleRejectedWrite(Instant now, PendingWrite write, Epoch attempted_epoch, StoreWriteResult result) override;
  void HandleCommit(Instant now, Epoch epoch) override;
  void StartLeaseWrite(Instant now, uint64_t write_id) override;
  void HandleMissingRecords(Instant now, Records records) override;
  void HandleSentSnapshot(Instant now, replication::LinkId link, size_t byte_count) override {
    relay_monitor_.NoteSnapshot(now, link, byte_count);
  }
  bool HasRecordsFromRelay() const override;

  std::string cluster_id_;
  std::string controller_name_;
  StoreHealth store_health_;
  CatalogReplica replica_;
  HistoryLoader history_loader_;
  replication::Replicator replicator_;
  Checkpointer checkpointer_;
  Standby standby_;
  RelayMonitor relay_monitor_;
  WritePipeline pipeline_;
  PrefixUploader uploader_;

  bool is_active_ = false;
  Instant pause_end_time_ = Instant::min();
  TakeoverCause takeover_cause_ = TakeoverCause::kVacancy;  // Of the last attempt.

  Records unwritten_records_;
  size_t unwritten_byte_count_ = 0;
  std::optional<replication::SealedRecord> recovered_record_;  // From a relay. It follows `tail_` once it is uploaded.
  uint64_t same_writer_count_ = 0;                             // For the next LogRecord.
  replication::Position tail_;                                 // Of the newest record, written or not.
  Epoch relay_set_change_epoch_ = 0;
  uint64_t undo_count_ = 0;
  uint64_t write_id_base_;
  std::function<Duration()> read_cpu_time_;
  Duration cpu_time_{};  // At the start of the last write.
  std::function<bool()> has_outdated_controller_;
  uint64_t started_write_count_ = 0;
  uint64_t finished_write_number_ = 0;
  Instant heartbeat_time_;
  std::vector<uint64_t> lease_write_ids_;
  std::optional<Epoch> committed_epoch_;
  CommitWaiters waiters_;

  struct Statistics {
    uint64_t activation_count = 0;
    std::map<TakeoverCause, uint64_t> takeover_counts;
    uint64_t written_record_count = 0;
    LatencyHistogram batch_wait;
    LatencyHistogram store_write;
    std::optional<Instant> first_unwritten_time;
  } statistics_;
};

}  // namespace epochwall::sequencer

#include "control/sequencer/replicated_log.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>

#include "common/crypto.h"
#include "common/epoch_trace.h"
#include "common/logging.h"
#include "control/sequencer/history_loss.h"
#include "protocol/replication/compression.h"

namespace epochwall::sequencer {
namespace {

// Past this much unwritten work, requests stay in the fair queue, where a newcomer can overtake a backlog.
constexpr size_t kMaxBatchBytes = size_t{256} << 10;
// During a slower write, requests stay in the queue too: from there they can move to a successor without a doubt.
constexpr Duration kStalledWriteTimeout = 100ms;
constexpr uint64_t kMaxHealthyLagEntryCount = 500;
constexpr Duration kStoreSilenceTimeout = 2s;
constexpr std::pair<TakeoverCause, const char*> kTakeoverCauseNames[] = {
    {TakeoverCause::kVacancy, "vacancy"}, {TakeoverCause::kRequest, "request"},
    {TakeoverCause::kExit, "exit"},       {TakeoverCause::kSilence, "silence"},
    {TakeoverCause::kStall, "stall"},     {TakeoverCause::kIsolation, "isolation"}};

uint64_t DeriveWriteIdBase(const std::string& random_seed) {
  uint64_t base = 0;
  std::memcpy(&base, ComputeSha256("write_id" + random_seed).data(), sizeof base);
  return base;
}

const proto::RelaySet* FindRelaySetChange(const api::Deltas& deltas) {
  for (const proto::ScopeDelta& delta : deltas) {
    if (delta.scope() != ToNumber(ScopeId::kCluster)) continue;
    for (const proto::Change& change : delta.changes()) {
      if (change.has_put_relay_set()) return &change.put_relay_set();
    }
  }
  return nullptr;
}

// Returns an empty string if one write can hold `record` with the parts of `prefix` that are not uploaded.
std::string CheckRecordSize(const proto::LogRecord& record, const replication::RecordPrefix* prefix) {
  static const replication::RecordPrefix::Parts kNoParts;
  const replication::RecordPrefix::Parts& parts = prefix == nullptr || prefix->is_uploaded ? kNoParts : prefix->parts;
  size_t byte_count = record.ByteSizeLong();
  for (const auto& part : parts) byte_count += part->size();
  if (byte_count <= kMaxStoredRecordBytes) return "";
  std::string bytes = replication::JoinParts(parts, record.SerializeAsString());
  replication::CompressValue(bytes);
  if (bytes.size() <= kMaxStoredRecordBytes) return "";
  return fmt::format("the log record has {} bytes after compression, and etcd stores at most {}", bytes.size(),
                     kMaxStoredRecordBytes);
}

std::vector<proto::Relay> ListRelays(const proto::RelaySet& set) { return {set.relays().begin(), set.relays().end()}; }

}  // namespace

ReplicatedLog::ReplicatedLog(const LogOptions& options, LogStore& store, replication::LinkTransport& transport,
                             Executor& executor)
    : cluster_id_(options.cluster_id),
      controller_name_(options.controller_name),
      replica_(options.cluster_id, options.catalog, /*defers_history=*/true),
      history_loader_(store, executor, replica_),
      replicator_({options.cluster_id, ListRelays(options.catalog.initial_relays), options.worker,
                   DeriveWriteIdBase(options.catalog.random_seed)},
                  transport, *this),
      checkpointer_(options.checkpoint),
      standby_(options.controller_name, options.is_controller_silent, options.is_active_controller_isolated, store,
               store_health_, replica_, replicator_, options.worker),
      pipeline_(store, *this, options.max_outstanding_writes),
      write_id_base_(DeriveWriteIdBase(options.catalog.random_seed)),
      read_cpu_time_(options.read_cpu_time),
      has_outdated_controller_(options.has_outdated_controller) {}

bool ReplicatedLog::CanExecute(Instant now) const {
  if (now < pause_end_time_) return false;
  if (GetNewestHead().fields.requests_takeover() && relay_monitor_.ShouldPauseWrites(now)) return false;
  return is_active_ && !standby_.is_resigning() && CanWriteRecords() && !HasRecordsFromRelay() &&
         unwritten_byte_count_ < kMaxBatchBytes &&
         (pipeline_.empty() || now < pipeline_.oldest().start_time + kStalledWriteTimeout);
}

bool ReplicatedLog::ProbeAddedRelay(Instant now, const proto::LogRecord& record) {
  const proto::RelaySet* const relay_set = FindRelaySetChange(record.deltas());
  return relay_set != nullptr && replicator_.ProbeAddedRelay(now, ListRelays(*relay_set));
}

std::string ReplicatedLog::Append(Instant now, proto::LogRecord record,
                                  std::shared_ptr<const replication::RecordPrefix> prefix) {
  if (std::string refusal = CheckRecordSize(record, prefix.get()); !refusal.empty()) {
    spdlog::error("undoing epoch {}: {}", tail_.epoch + 1, refusal);
    replica_.catalog().RollBack(tail_.epoch);
    return refusal;
  }
  if (const proto::RelaySet* relay_set = FindRelaySetChange(record.deltas())) {
    std::string refusal = relay_set_change_epoch_ > replica_.position().epoch
                              ? "another change of the relay set is being written"
                              : replicator_.CheckRelaySetChange(now, ListRelays(*relay_set));
    if (!refusal.empty()) {
      replica_.catalog().RollBack(tail_.epoch);
      return refusal;
    }
    relay_set_change_epoch_ = tail_.epoch + 1;
  }
  if (prefix == nullptr) uploader_.NoteSmallEdit(now);
  if (prefix != nullptr && !prefix->is_uploaded) {
    for (const auto& part : prefix->parts) unwritten_byte_count_ += part->size();
  }
  record.set_same_writer_count(same_writer_count_++);
  QueueRecord(replication::SealRecord(tail_, std::move(record), std::move(prefix)));
  // The catalog has the rows already, and freeing them after the commit would miss the processor's cache.
  google::protobuf::RepeatedPtrField<proto::RowChange>().Swap(unwritten_records_.back().record.mutable_rows());
  if (!statistics_.first_unwritten_time) statistics_.first_unwritten_time = now;
  TraceEpoch(EpochStage::kSequencerRead, tail_.epoch, now);
  TraceEpoch(EpochStage::kSealed, tail_.epoch);
  return "";
}

void ReplicatedLog::QueueRecord(replication::SealedRecord sealed) {
  tail_ = sealed.position;
  unwritten_byte_count_ += sealed.bytes.size();
  unwritten_records_.push_back(std::move(sealed));
}

void ReplicatedLog::AwaitCommit(Instant now, CommitCallback callback) {
  waiters_.Add(now, replica_.catalog().GetHeadEpoch(), started_write_count_ + 1, std::move(callback));
}

void ReplicatedLog::HandleRelayMessage(Instant now, replication::LinkId link, std::string_view message) {
  relay_monitor_.NoteMessage(now, link);
  replicator_.HandleMessage(now, link, message);
}

Instant ReplicatedLog::Poll(Instant now) {
  const Instant replicator_deadline = replicator_.Poll(now);
  const Instant role_deadline = is_active_ ? PollActive(now) : PollStandby(now);
  return std::min({replicator_deadline, role_deadline, history_loader_.Poll(now), waiters_.Poll(now)});
}

Instant ReplicatedLog::PollStandby(Instant now) {
  if (!pipeline_.empty()) return Instant::max();
  const std::optional<TakeoverCause> cause = standby_.FindDueTakeover(now);
  if (!cause) return standby_.Poll(now);
  takeover_cause_ = *cause;
  tail_ = replica_.position();
  StartWrite(now);
  return Instant::max();
}

Instant ReplicatedLog::PollActive(Instant now) {
  if (standby_.is_resigning() && pipeline_.empty() && waiters_.empty()) {
    uploader_.Clear();
    SetActive(now, false);
    DiscardUnwritten(now, replica_.position().epoch);
    standby_.NoteControllerExit(now, controller_name_);
    return now;
  }
  if (recovered_record_ && !uploader_.IsUploading(*recovered_record_->prefix)) FinishRecoveryUpload();
  const Instant repeat_time = pipeline_.Poll(now);
  const bool has_work = (!unwritten_records_.empty() && (CanWriteRecords() || HasRecordsFromRelay())) ||
                        CanWriteParts() || !lease_write_ids_.empty() ||
                        waiters_.NeedsWriteAfter(GetCoveredWriteNumber());
  const Instant idle_time = pipeline_.empty() ? heartbeat_time_ : Instant::max();
  const Instant start_time = has_work ? pipeline_.GetNextStartTime() : idle_time;
  if (now < start_time) return std::min(repeat_time, start_time);
  StartWrite(now);
  return repeat_time;
}

// One write with parts at a time: etcd then sets the pace, and an edit waits behind at most one.
bool ReplicatedLog::CanWriteParts() const {
  return (CanWriteRecords() || recovered_record_) && !standby_.is_resigning() && !pipeline_.HasParts() &&
         uploader_.HasParts(!uploader_.HasBegunUpload() || MayBeginUpload());
}

void ReplicatedLog::MeasureComputation(Instant now) {
  if (!read_cpu_time_) return;
  const Duration previous_time = std::exchange(cpu_time_, read_cpu_time_());
  if (is_active_) standby_.failure_detector().NoteComputation(now, cpu_time_ - previous_time);
}

void ReplicatedLog::StartWrite(Instant now) {
  MeasureComputation(now);
  const Head& previous = GetNewestHead();
  PendingWrite write{.request = {.expected_head = previous.bytes, .is_takeover = !is_active_},
                     .number = ++started_write_count_,
                     .start_time = now,
                     .lease_write_ids = std::exchange(lease_write_ids_, {}),
                     .is_takeover = !is_active_};
  heartbeat_time_ = now + kHeartbeatInterval;

  proto::StoreHead head = previous.fields;
  head.set_cluster_id(cluster_id_);
  head.set_sequence(head.sequence() + 1);
  head.set_write_id(write_id_base_ + write.number);
  head.set_active_controller(controller_name_);
  head.set_requests_takeover(is_active_ && relay_monitor_.ShouldRequestTakeover(now, replicator_.relays().size()));
  UpdateHistoryLoss(replicator_, head);
  const size_t log_byte_count = AddRecords(head, write);
  if (store_health_.is_out_of_space) uploader_.Clear();
  if (is_active_ && !store_health_.is_out_of_space) {
    checkpointer_.AddStep(now, replica_.catalog(), log_byte_count, !uploader_.HasBegunUpload(), head, write.request);
  }
  write.head = Head::Serialize(std::move(head), has_outdated_controller_ && has_outdated_controller_());
  write.request.puts.push_back({kHeadKey, write.head.bytes});
  pipeline_.StartWrite(std::move(write));
}

// Returns the size of the log entry that it added.
size_t ReplicatedLog::AddRecords(proto::StoreHead& head, PendingWrite& write) {
  if (CanWriteParts()) write.batch = uploader_.TakeParts(write.start_time, MayBeginUpload());
  const bool has_records = !unwritten_records_.empty() && (HasRecordsFromRelay() || CanWriteRecords());
  if (!has_records && write.batch.parts.empty()) return 0;
  write.records = std::exchange(unwritten_records_, {});
  unwritten_byte_count_ = 0;
  if (const auto first_time = std::exchange(statistics_.first_unwritten_time, {})) {
    statistics_.batch_wait.Observe(write.start_time - *first_time);
  }

  proto::LogEntry entry;
  if (!write.batch.parts.empty()) *entry.mutable_record_parts() = write.batch.message;
  for (const replication::SealedRecord& sealed : write.records) AddRecordToMessage(sealed, entry);
  write.request.puts.push_back({kLogEntries.GetKey(head.end_entry_index()), entry.SerializeAsString()});
  const size_t byte_count = write.request.puts.back().value.size();
  head.set_end_entry_index(head.end_entry_index() + 1);
  head.set_log_byte_count(head.log_byte_count() + byte_count);
  head.set_epoch(tail_.epoch);
  head.set_hash(tail_.hash);
  TraceEpoch(EpochStage::kStoreWriteStarted, tail_.epoch);
  return byte_count;
}

void ReplicatedLog::HandleAppliedWrite(Instant now, PendingWrite write, bool is_out_of_space) {
  store_health_.response_time = now;
  store_health_.is_out_of_space = is_out_of_space;
  statistics_.store_write.Observe(now - write.start_time);
  statistics_.written_record_count += write.records.size();
  if (!write.records.empty()) TraceEpoch(EpochStage::kStoreWriteEnded, write.records.back().position.epoch, now);
  const bool follows_takeover_request = replica_.head().fields.requests_takeover();
  replica_.ConsumeOwnWrite(std::move(write.head), write.records, write.batch);
  if (!write.records.empty() || !write.batch.parts.empty()) {
    replicator_.Append(now, std::move(write.records), std::move(write.batch));
  }
  ConfirmActive(now, write, follows_takeover_request);
}

void ReplicatedLog::HandleRejectedWrite(Instant now, PendingWrite write, Epoch attempted_epoch,
                                        StoreWriteResult result) {
  if (result.status == StoreWriteResult::Status::kUnknown) {
    // If this takeover did happen, a read will show this controller's name in the head.
    return standby_.failure_detector().NoteHeadChange(now);
  }
  store_health_.response_time = now;
  if (result.status == StoreWriteResult::Status::kTooLarge) {
    spdlog::error("undoing the epochs after {}: etcd refuses their write as too large", replica_.position().epoch);
    uploader_.Clear();
    return DiscardUnwritten(now, attempted_epoch);  // The next write shows whether the head is still this one's.
  }
  const bool was_out_of_space =
      std::exchange(store_health_.is_out_of_space, result.status == StoreWriteResult::Status::kOutOfSpace);
  uploader_.Clear();
  const bool was_takeover_requested = replica_.head().fields.requests_takeover();
  if (store_health_.is_out_of_space && result.head == replica_.head().bytes) {
    // An unchanged head confirms the catalog as well as a write would, so any controller can go on serving reads.
    if (tail_ != replica_.position()) DiscardUnwritten(now, attempted_epoch);
    return ConfirmActive(now, write, was_takeover_requested);
  }
  if (is_active_) {
    MeasureComputation(now);
    SetActive(now, false);
    DiscardUnwritten(now, attempted_epoch);
    // A full store stops the heartbeat, so a takeover then does not show that the grace period is too short.
    if (!was_takeover_requested && !was_out_of_space) standby_.failure_detector().NoteDemotion(now);
  }
  standby_.AdoptCurrentHead(now, std::move(result));
}

// `write` found the head that this controller knows.
void ReplicatedLog::ConfirmActive(Instant now, const PendingWrite& write, bool follows_takeover_request) {
  finished_write_number_ = write.number;
  if (!is_active_) {
    relay_monitor_.NoteActivation(now, follows_takeover_request);
    SetActive(now, true);
  }
  for (const uint64_t write_id : write.lease_write_ids) {
    replicator_.FinishLeaseWrite(now, write_id, replica_.position().epoch);
  }
  ReleaseWaiters(now);
}

void ReplicatedLog::SetActive(Instant now, bool is_active) {
  is_active_ = is_active;
  statistics_.activation_count += is_active;
  statistics_.takeover_counts[takeover_cause_] += is_active;
  committed_epoch_.reset();
  lease_write_ids_.clear();
  replicator_.SetActive(now, is_active);
  // A relay has probably failed with the predecessor's machine.
  if (is_active && takeover_cause_ == TakeoverCause::kSilence && standby_.HasSeenRecentWrite(now)) {
    replicator_.ShortenReconciliation(now);
  }
}

void ReplicatedLog::ReleaseWaiters(Instant now) {
  if (committed_epoch_) waiters_.Release(now, *committed_epoch_, finished_write_number_);
}

// Returns the catalog to the store's epoch. The records up to `attempted_epoch` may be in the store nevertheless.
void ReplicatedLog::DiscardUnwritten(Instant now, Epoch attempted_epoch) {
  tail_ = replica_.position();
  replica_.catalog().RollBack(tail_.epoch);
  if (recovered_record_) uploader_.RemovePrefix(*recovered_record_->prefix);
  recovered_record_.reset();
  same_writer_count_ = 0;
  unwritten_records_.clear();
  unwritten_byte_count_ = 0;
  relay_set_change_epoch_ = 0;
  ++undo_count_;
  statistics_.first_unwritten_time.reset();
  waiters_.Abort(now, attempted_epoch);
}

void ReplicatedLog::HandleCommit(Instant now, Epoch epoch) {
  committed_epoch_ = epoch;
  ReleaseWaiters(now);
}

void ReplicatedLog::StartLeaseWrite(Instant /*now*/, uint64_t write_id) {
  constexpr size_t kMaxLeaseWriteCount = 64;  // Requests pile up while etcd is down, and old ones are of no use.
  if (lease_write_ids_.size() == kMaxLeaseWriteCount) lease_write_ids_.erase(lease_write_ids_.begin());
  lease_write_ids_.push_back(write_id);
}

// etcd has lost records that a relay still has. They enter the catalog only once they are written again.
void ReplicatedLog::HandleMissingRecords(Instant now, Records records) {
  if (!is_active_ || (!pipeline_.empty() && pipeline_.newest().head.fields.epoch() > replica_.position().epoch)) return;
  if (tail_ != replica_.position()) DiscardUnwritten(now, replica_.position().epoch);
  same_writer_count_ = 0;
  for (replication::SealedRecord& sealed : records) {
    if (!sealed.Follows(tail_) || unwritten_byte_count_ >= kMaxBatchBytes) break;
    if (const auto prefix = replication::ExtractPrefix(sealed.bytes)) {
      prefix->id = write_id_base_ + started_write_count_;
      uploader_.AddPrefix(prefix);
      recovered_record_ = replication::ParseRecord(std::move(sealed.bytes), prefix);
      break;
    }
    QueueRecord(std::move(sealed));
  }
}

// If the upload was interrupted, the relay sends the record again.
void ReplicatedLog::FinishRecoveryUpload() {
  replication::SealedRecord sealed = *std::exchange(recovered_record_, std::nullopt);
  uploader_.RemovePrefix(*sealed.prefix);
  if (sealed.prefix->is_uploaded) QueueRecord(std::move(sealed));
}

bool ReplicatedLog::HasRecordsFromRelay() const {
  return recovered_record_ || tail_.epoch > replica_.catalog().GetHeadEpoch();
}

const std::string& ReplicatedLog::GetActiveController() const {
  return is_active_ ? controller_name_ : replica_.head().fields.active_controller();
}

bool ReplicatedLog::IsStoreSilent(Instant now) const {
  return !store_health_.response_time || now >= *store_health_.response_time + kStoreSilenceTimeout;
}

bool ReplicatedLog::IsReady(Instant now) const {
  return !IsStoreSilent(now) && (is_active_ || !standby_.IsActiveControllerUnreachable());
}

std::string ReplicatedLog::DescribeProblem(Instant now) const {
  if (!replica_.problem().empty()) return replica_.problem();
  if (IsStoreSilent(now))
    return is_active_ && pipeline_.has_lock_conflict() ? "a backup is being restored" : "etcd does not answer";
  if (store_health_.is_out_of_space) return "etcd is out of disk space or has reached its quota";
  if (!replica_.IsLoaded() || replica_.GetUnreadEntryCount() > kMaxHealthyLagEntryCount)
    return "loading the policy from etcd";
  if (!history_loader_.problem().empty()) return history_loader_.problem();
  if (std::string problem = replicator_.DescribeProblem(now); !problem.empty()) return problem;
  if (replica_.head().fields.has_history_loss()) return DescribeHistoryLoss(replica_.head().fields.history_loss());
  if (is_active_) return "";
  const std::string& active_controller = GetActiveController();
  if (active_controller.empty() || active_controller == controller_name_) return "no controller is active";
  return standby_.IsActiveControllerUnreachable() ? "cannot reach the active controller, " + active_controller : "";
}

void ReplicatedLog::WriteMetrics(MetricsWriter& writer) const {
  const proto::StoreHead& head = replica_.head().fields;
  writer.AddGauge("controller_active", "1 on the active controller", is_active_);
  writer.AddGauge("controller_out_of_space", "1 while etcd refuses writes for lack of space",
                  store_health_.is_out_of_space);
  writer.AddGauge("controller_cluster_version", "The cluster version", replicator_.store().GetClusterVersion());
  writer.AddGauge("controller_store_format_version", "The format version of the store", head.format_version());
  writer.AddGauge("controller_epoch", "The newest durable epoch in the catalog", replica_.position().epoch);
  writer.AddGauge("controller_checkpoint_epoch", "The epoch of the newest checkpoint", head.checkpoint().epoch());
  writer.AddGauge("controller_checkpoint_bytes", "The size of the newest checkpoint", head.checkpoint().byte_count());
  writer.AddGauge("controller_log_bytes", "The size of the log that a starting controller replays",
                  head.log_byte_count() - head.checkpoint().log_byte_offset());
  writer.AddGauge("controller_policy_checkpoint_bytes", "The size of the newest policy checkpoint",
                  head.policy().checkpoint().byte_count());
  writer.AddGauge("controller_history_loading", "1 while the history and idempotency results are being loaded",
                  !replica_.catalog().IsHistoryLoaded());
  writer.AddCounter("controller_activations_total", "Takeovers by this controller", statistics_.activation_count);
  for (const auto& [cause, name] : kTakeoverCauseNames) {
    const auto count = statistics_.takeover_counts.find(cause);
    writer.AddCounter("controller_takeovers_total", "Takeovers by this controller, by cause",
                      count == statistics_.takeover_counts.end() ? 0 : count->second, {{"cause", name}});
  }
  writer.AddCounter("controller_records_total", "Records written to etcd", statistics_.written_record_count);
  writer.AddCounter("controller_repeated_writes_total", "etcd writes that overtook another or had no result",
                    pipeline_.repeated_write_count());
  writer.AddHistogram("controller_batch_wait_seconds", "From executing a batch's first edit to starting its etcd write",
                      statistics_.batch_wait);
  writer.AddHistogram("controller_etcd_write_seconds", "One etcd write, with retries", statistics_.store_write);
  replicator_.WriteMetrics(writer);
}

}  // namespace epochwall::sequencer

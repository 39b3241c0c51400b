#include "cli/backup/backup.h"

#include <fmt/format.h>

#include "cli/backup/store_errors.h"
#include "common/crypto.h"
#include "control/etcd/restore_lock.h"

namespace epochwall::backup {
namespace {

using sequencer::StoreWriteResult;

// The epochs of later generations are no packet::CompactNumber, and are inexact as doubles.
constexpr uint64_t kMaxGeneration = 511;
// One restore must not use them up.
constexpr uint64_t kMaxGenerationStep = 64;

constexpr uint32_t kBackupFormatVersion = 5;  // See docs/formats.md, "Versions".
constexpr size_t kChecksumBytes = 32;
constexpr size_t kChunkBytes = size_t{256} << 10;
constexpr uint64_t kMaxChunkOffset = uint64_t{1} << (kGenerationShift - 1);
// How long an epoch may take from etcd to a relay.
constexpr Duration kReplicationTimeout = 3s;

// A backup has whole rows, but one may be too large for an etcd write.
std::vector<proto::CheckpointChunk> ScanChunks(const api::Catalog& catalog, bool splits_rows) {
  std::vector<proto::CheckpointChunk> chunks;
  std::string next_key;
  size_t value_offset = 0;
  do {
    chunks.push_back(sequencer::ScanChunk(catalog, next_key, kChunkBytes, splits_rows ? &value_offset : nullptr));
  } while (!next_key.empty());
  return chunks;
}

// Repeats `start(callback)` until its result satisfies `is_valid`.
template <typename Result>
Result CallUntilValid(EventLoop& loop, const auto& start, const auto& is_valid) {
  for (const Instant deadline = BootClock::now() + kStoreTimeout; BootClock::now() < deadline;) {
    std::optional<Result> result;
    start([&](Instant, Result value) { result = std::move(value); });
    while (!loop.RunUntil([&] { return result.has_value(); }, kStoreTimeout)) {
    }
    if (is_valid(*result)) return std::move(*result);
    loop.RunFor(kRetryInterval);
  }
  ThrowStoreUnavailable();
}

// A store that is damaged is the usual reason to restore.
proto::StoreHead ParseStoredHead(const std::string& head_bytes) {
  proto::StoreHead head;
  return head.ParseFromString(head_bytes) ? head : proto::StoreHead();
}

[[noreturn]] void ThrowIncompleteStore(const std::string& witness, Epoch epoch) {
  throw CommandError(ExitCode::kFailure,
                     fmt::format("etcd lacks epoch {}, which {} has, so nothing was saved. Restore a newer backup, or "
                                 "pass --accept-loss to save the policy without the lost edits",
                                 epoch, witness));
}

}  // namespace

std::string EncodeBackup(const proto::Backup& backup) {
  std::string bytes = backup.SerializeAsString();
  if (bytes.empty()) throw CommandError(ExitCode::kFailure, "the backup exceeds the limit of 2 GiB");
  bytes += ComputeSha256(bytes);
  return bytes;
}

proto::Backup DecodeBackup(std::string_view bytes) {
  const std::string_view message = bytes.substr(0, bytes.size() - std::min(bytes.size(), kChecksumBytes));
  proto::Backup backup;
  if (ComputeSha256(message) != bytes.substr(message.size()) ||
      !backup.ParseFromArray(message.data(), message.size())) {
    throw std::invalid_argument("the file is not a backup, or is damaged: its checksum does not match");
  }
  if (backup.format_version() == 0 || backup.format_version() > kBackupFormatVersion) {
    throw std::invalid_argument(fmt::format("the backup's format_version is {}; expected 1 to {}",
                                            backup.format_version(), kBackupFormatVersion));
  }
  return backup;
}

bool StoreArchiver::CatchUp(sequencer::CatalogReplica& replica, std::string current_head) {
  constexpr int kMaxRestartCount = 5;  // A load starts again if the controller trims what it is reading.
  replica.ConsumeCurrentHead(std::move(current_head));
  const Epoch min_epoch = replica.head().fields.epoch();
  for (int restart_count = 0; !replica.IsLoaded() || replica.position().epoch < min_epoch;) {
    replica.ConsumeRead(ReadAndWait(replica.GetNextRange()));
    if (replica.problem().empty()) continue;
    store_.AvoidLastReadMember();
    if (++restart_count > kMaxRestartCount) return false;
  }
  return true;
}

proto::Backup StoreArchiver::CreateBackup(bool accepts_loss) {
  sequencer::CatalogReplica replica(config_.cluster_id(), MakeCatalogOptions());
  const auto read_store = [&] {
    const Epoch previous_epoch = replica.position().epoch;
    if (!CatchUp(replica, FetchHead())) throw sequencer::StoreError(replica.problem());
    return replica.position().epoch != previous_epoch;
  };
  // Never an empty policy: even a new cluster has registered its relays.
  if (!read_store()) {
    throw CommandError(ExitCode::kFailure, "etcd holds no policy, so nothing was saved; restore a backup first");
  }
  // If etcd has lost records, the active controller copies them back from the relays.
  const RelaySurvey survey(config_, replica.catalog().GetRelays());
  const RelayStatus relay = survey.FindNewestRelay();
  const bool ignores_switches = accepts_loss || replica.head().fields.history_loss().is_forced();
  const Witness newest = ignores_switches ? Witness{relay.relay.name(), relay.head.epoch} : survey.newest_witness();
  Instant deadline = BootClock::now() + kStoreTimeout;
  while (replica.position().epoch < newest.epoch && BootClock::now() < deadline) {
    loop_.RunFor(kRetryInterval);
    if (read_store()) deadline = BootClock::now() + kStoreTimeout;
  }
  if (const proto::HistoryLoss& loss = replica.head().fields.history_loss(); !accepts_loss) {
    if (replica.position().epoch < newest.epoch) ThrowIncompleteStore(newest.name, newest.epoch);
    if (!loss.is_forced() && loss.epoch() != 0) ThrowIncompleteStore(loss.witness(), loss.epoch());
  }

  proto::Backup backup;
  backup.set_format_version(kBackupFormatVersion);
  backup.set_cluster_id(config_.cluster_id());
  backup.set_epoch(replica.position().epoch);
  backup.set_hash(replica.position().hash);
  backup.set_store_format_version(replica.head().fields.format_version());
  for (proto::CheckpointChunk& chunk : ScanChunks(replica.catalog(), /*splits_rows=*/false))
    *backup.add_chunks() = std::move(chunk);
  return backup;
}

RestoredCatalog StoreArchiver::Restore(const proto::Backup& backup, const RestoreOptions& options) {
  if (backup.epoch() == 0)
    throw CommandError(ExitCode::kFailure, "the backup is of an empty etcd, and holds no policy");
  // The slow steps come before the fence.
  const std::string initial_head_bytes = FetchHead();
  const proto::StoreHead initial_head = ParseStoredHead(initial_head_bytes);
  const Epoch initial_epoch = initial_head.epoch();
  RefuseOutdatedController(initial_head);
  sequencer::CatalogReplica replica(config_.cluster_id(), MakeCatalogOptions());
  bool is_readable = CatchUp(replica, initial_head_bytes);
  RelaySurvey survey(config_, replica.catalog().GetRelays());

  const std::unique_ptr<ControllerFence> fence = options.is_dry_run ? nullptr : fence_controllers_(config_);
  std::string head_bytes = FetchHead();
  const proto::StoreHead head = ParseStoredHead(head_bytes);
  if (GetGeneration(head.epoch()) != GetGeneration(initial_epoch)) {
    throw CommandError(ExitCode::kFailure, "another restore has replaced the policy meanwhile");
  }
  is_readable = is_readable && CatchUp(replica, head_bytes);
  LiveCluster live = InspectCluster(head, is_readable ? &replica.catalog() : nullptr, survey);
  live.configured_hosts = options.configured_hosts;
  if (!live.IsFleetCurrent(backup) && !live.has_relay_quorum && survey.HasSilentMajority(live.configured_relays)) {
    throw CommandError(ExitCode::kFailure,
                       "etcd lacks the current hosts and port bindings, and a majority of the relays, which may have "
                       "them, do not answer. Nothing was restored; try again once they run");
  }
  if (live.IsFleetCurrent(backup) && (live.HasCatalogAsNewAs(backup) || backup.cluster_id() == live.cluster_id)) {
    const replication::Position start =
        live.HasCatalogAsNewAs(backup) ? replica.position() : replication::Position{backup.epoch(), backup.hash()};
    live.later_projects = FetchEditedProjects(config_, survey.FindNewestRelay().relay, start, live.fleet.epoch);
  }
  const Epoch used_epoch = std::max(
      {backup.epoch(), live.fleet.epoch, head.epoch(), head.history_loss().epoch(), survey.newest_witness().epoch});
  if (const uint64_t limit = GetGeneration(used_epoch) + kMaxGenerationStep; options.min_generation > limit) {
    throw CommandError(ExitCode::kUsage, fmt::format("--min-generation is {}; the limit for this restore is {}",
                                                     options.min_generation, limit));
  }
  const uint64_t generation = std::max(GetGeneration(used_epoch) + 1, options.min_generation);
  if (generation > kMaxGeneration) {
    throw CommandError(ExitCode::kFailure,
                       fmt::format("this restore needs generation {}, but the tunnel carries none above {}", generation,
                                   kMaxGeneration));
  }
  RestoredCatalog restored =
      BuildRestoredCatalog(backup, live, generation, options.keeps_connections, options.keeps_tokens);
  // Without a head, only this cluster's own backup can show that every controller has been upgraded.
  const uint32_t saved_version = backup.cluster_id() == live.cluster_id ? backup.store_format_version() : 0;
  const uint32_t format_version = head.format_version() != 0
                                      ? head.format_version()
                                      : std::max(saved_version, sequencer::kCompatibleStoreFormatVersion);
  if (fence) ReplaceHead(WriteCheckpoint(restored.catalog, *fence), format_version, std::move(head_bytes), *fence);
  if (fence && !head.active_controller().empty()) WaitForTakeover(restored.catalog.GetHeadEpoch());
  return restored;
}

// A controller before release 0.3.0 could not read the restored store. Its heartbeats show that it runs.
void StoreArchiver::RefuseOutdatedController(const proto::StoreHead& head) {
  constexpr Duration kHeartbeatTimeout = 2s;
  if (head.format_version() == 0 || head.format_version() >= sequencer::kCompatibleStoreFormatVersion) return;
  loop_.RunFor(kHeartbeatTimeout);
  const proto::StoreHead later_head = ParseStoredHead(FetchHead());
  if (later_head.format_version() != head.format_version() || later_head.sequence() == head.sequence()) return;
  throw CommandError(
      ExitCode::kFailure,
      "the active controller runs a release before 0.3.0, which cannot read a restored store, so nothing was "
      "restored. Upgrade the controllers first, or use that version's `restore`");
}

// Until its next heartbeat the previous controller accepts edits, whose outcome it then cannot tell. It may not be
// running.
void StoreArchiver::WaitForTakeover(Epoch restored_epoch) {
  constexpr Duration kTakeoverTimeout = 1s;
  const auto has_taken_over = std::make_shared<bool>(false);  // A read may outlive this call.
  for (const Instant deadline = BootClock::now() + kTakeoverTimeout; !*has_taken_over && BootClock::now() < deadline;) {
    store_.Read(sequencer::kLogEntries.GetRange(0, 1), [=](Instant, const sequencer::StoreReadResult& result) {
      const proto::StoreHead head = ParseStoredHead(result.head);
      *has_taken_over |= head.epoch() >= restored_epoch && !head.active_controller().empty();
    });
    loop_.RunUntil([&] { return *has_taken_over; }, kRetryInterval);
  }
}

LiveCluster StoreArchiver::InspectCluster(const proto::StoreHead& head, const api::Catalog* catalog,
                                          RelaySurvey& survey) {
  LiveCluster live{.cluster_id = config_.cluster_id(), .catalog = catalog};
  *live.configured_relays.mutable_relays() = config_.relays();
  // The controller may still acknowledge the epochs that it wrote just before the fence.
  for (const Instant deadline = BootClock::now() + kReplicationTimeout;
       catalog == nullptr && survey.FindNewestRelay().head.epoch < head.epoch() && BootClock::now() < deadline;) {
    loop_.RunFor(kRetryInterval);
    survey = RelaySurvey(config_, {});
  }
  const RelayStatus newest = survey.FindNewestRelay();
  const bool is_from_relay = newest.head.epoch > (catalog == nullptr ? 0 : catalog->GetHeadEpoch());
  if (is_from_relay) {
    live.fleet = FetchFleetState(config_, newest);
  } else if (catalog != nullptr) {
    live.fleet = FleetState::FromCatalog(*catalog);
  }

  const proto::RelaySet relays = live.fleet.relays.value_or(live.configured_relays);
  live.has_relay_quorum = survey.HasVotingMajority(relays);
  const proto::HistoryLoss& loss = head.history_loss();
  const bool has_store_proof = live.fleet.epoch >= head.epoch() && newest.head.epoch <= head.epoch() &&
                               !head.has_history_loss() && !survey.HasDivergedRelay({head.epoch(), head.hash()});
  const bool has_relay_proof = is_from_relay && live.has_relay_quorum && !loss.is_forced() && !loss.is_diverged() &&
                               live.fleet.epoch > head.epoch() && live.fleet.epoch >= loss.epoch();
  live.is_fleet_proved = (has_store_proof || has_relay_proof) && survey.newest_witness().epoch <= live.fleet.epoch;
  return live;
}

// A generation numbers its keys from its first epoch, so these writes leave the current policy intact. A random offset
// keeps them apart from those of an aborted restore, whose deletion may be late.
proto::Checkpoint StoreArchiver::WriteCheckpoint(const api::Catalog& catalog, ControllerFence& fence) {
  const Epoch epoch = catalog.GetHeadEpoch();
  proto::Checkpoint checkpoint;
  checkpoint.set_epoch(epoch);
  checkpoint.set_hash(GenerateRandomBytes(kChecksumBytes));  // Tells two restores of one generation apart.
  checkpoint.set_first_entry_index(epoch);
  checkpoint.set_end_entry_index(epoch);
  checkpoint.set_first_chunk_index(epoch + GenerateRandomNumber() % kMaxChunkOffset);
  checkpoint.set_end_chunk_index(checkpoint.first_chunk_index());
  const std::vector<proto::CheckpointChunk> chunks = ScanChunks(catalog, /*splits_rows=*/true);
  fence.DeclareWrittenKeys(sequencer::kCheckpointChunks.GetRange(checkpoint.first_chunk_index(),
                                                                 checkpoint.first_chunk_index() + chunks.size()));
  for (const proto::CheckpointChunk& chunk : chunks) {
    const sequencer::StoreWrite write{.puts = {sequencer::AppendChunk(checkpoint, chunk)},
                                      .restore_lock_revision = fence.GetLockRevision()};
    if (WriteAndWait(write).status == StoreWriteResult::Status::kOutOfSpace) ThrowOutOfSpace();
  }
  return checkpoint;
}

sequencer::StoreWrite StoreArchiver::MakeHeadWrite(const proto::Checkpoint& checkpoint, uint32_t format_version) const {
  const Epoch epoch = checkpoint.epoch();
  proto::StoreHead head;
  head.set_format_version(format_version);  // The active controller raises it, once the others can read that.
  head.set_cluster_id(config_.cluster_id());
  head.set_sequence(epoch);
  head.set_epoch(epoch);
  head.set_hash(checkpoint.hash());
  head.set_first_entry_index(epoch);
  head.set_end_entry_index(epoch);
  head.set_first_chunk_index(checkpoint.first_chunk_index());
  head.set_end_chunk_index(checkpoint.end_chunk_index());
  *head.mutable_checkpoint() = checkpoint;
  head.mutable_policy()->set_first_chunk_index(epoch);
  head.mutable_policy()->set_end_chunk_index(epoch);
  return {.puts = {{sequencer::kHeadKey, sequencer::Head::Serialize(head, /*has_outdated_controller=*/true).bytes}},
          .deletions = {sequencer::kLogEntries.GetRange(0, UINT64_MAX),
                        sequencer::kPolicyChunks.GetRange(0, UINT64_MAX),
                        sequencer::kCheckpointChunks.GetRange(0, checkpoint.first_chunk_index()),
                        sequencer::kCheckpointChunks.GetRange(checkpoint.end_chunk_index(), UINT64_MAX),
                        {etcd::kRestoreLockKey, std::string(etcd::kRestoreLockKey) + '\0'}}};
}

// A controller before version 0.3.0 ignores the fence. Its heartbeats only cost an attempt each.
void StoreArchiver::ReplaceHead(const proto::Checkpoint& checkpoint, uint32_t format_version, std::string expected_head,
                                const ControllerFence& fence) {
  constexpr int kMaxAttemptCount = 50;
  const Epoch fenced_epoch = ParseStoredHead(expected_head).epoch();
  sequencer::StoreWrite write = MakeHeadWrite(checkpoint, format_version);
  write.restore_lock_revision = fence.GetLockRevision();
  write.expected_head = std::move(expected_head);
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    StoreWriteResult result = WriteAndWait(write);
    const proto::StoreHead head = ParseStoredHead(result.head);
    // First, because etcd applies the write that exceeds its quota. The restored checkpoint stays for at least 5 s,
    // even if a controller replaces it at once.
    if (head.first_chunk_index() == checkpoint.first_chunk_index()) return;
    if (result.status == StoreWriteResult::Status::kOutOfSpace) ThrowOutOfSpace();
    if (head.epoch() != fenced_epoch) break;
    write.expected_head = std::move(result.head);
  }
  throw CommandError(ExitCode::kFailure,
                     "a controller has written meanwhile, so nothing was restored: this command was stalled, or the "
                     "controller is older than version 0.3.0. Stop such controllers and try again");
}

StoreWriteResult StoreArchiver::WriteAndWait(const sequencer::StoreWrite& write) {
  StoreWriteResult result = CallUntilValid<StoreWriteResult>(
      loop_, [&](auto callback) { store_.Write(write, callback); },
      [](const StoreWriteResult& value) {
        return value.status != StoreWriteResult::Status::kUnknown || value.has_lock_conflict;
      });
  if (result.has_lock_conflict) {
    throw CommandError(ExitCode::kFailure,
                       "the restore's lock in etcd has expired, so nothing was restored; try again");
  }
  if (result.status == StoreWriteResult::Status::kTooLarge)
    throw CommandError(ExitCode::kFailure, "etcd refuses a write as too large, so nothing was restored");
  return result;
}

sequencer::StoreReadResult StoreArchiver::ReadAndWait(const sequencer::KeyRange& range) {
  return CallUntilValid<sequencer::StoreReadResult>(
      loop_, [&](auto callback) { store_.Read(range, callback); },
      [](const sequencer::StoreReadResult& value) { return value.is_ok; });
}

}  // namespace epochwall::backup

#include "cli/backup/backup.h"

#include <fmt/format.h>

#include "cli/backup/relay_reader.h"
#include "common/command_error.h"
#include "common/crypto.h"

namespace epochwall::backup {
namespace {

using sequencer::StoreWriteResult;

constexpr uint32_t kBackupFormatVersion = 2;  // Version 1 has no placements.
constexpr size_t kChecksumBytes = 32;
constexpr size_t kChunkBytes = size_t{256} << 10;
constexpr uint64_t kMaxChunkOffset = uint64_t{1} << (kGenerationShift - 1);
constexpr Duration kStoreTimeout = 10s;
constexpr Duration kRetryInterval = 50ms;

std::vector<proto::CheckpointChunk> ScanChunks(const api::Catalog& catalog) {
  std::vector<proto::CheckpointChunk> chunks;
  std::string next_key;
  do {
    chunks.push_back(sequencer::ScanChunk(catalog, next_key, kChunkBytes));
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
  throw CommandError(ExitCode::kUnavailable, "etcd does not answer; a majority of its members must be running");
}

// A store that is damaged is the usual reason to restore.
proto::StoreHead ParseStoredHead(const std::string& head_bytes) {
  proto::StoreHead head;
  return head.ParseFromString(head_bytes) ? head : proto::StoreHead();
}

uint64_t GetStoredGeneration(const std::string& head_bytes) {
  return GetGeneration(ParseStoredHead(head_bytes).epoch());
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

bool StoreArchiver::CatchUp(sequencer::CatalogReplica& replica, std::string current_head,
                            const std::function<void(const sequencer::CatalogReplica::Progress&)>& visit) {
  constexpr int kMaxRestartCount = 5;  // A load starts again if the controller trims what it is reading.
  replica.ConsumeCurrentHead(std::move(current_head));
  const Epoch min_epoch = replica.head().fields.epoch();
  for (int restart_count = 0; !replica.IsLoaded() || replica.position().epoch < min_epoch;) {
    const sequencer::CatalogReplica::Progress progress = replica.ConsumeRead(ReadAndWait(replica.GetNextRange()));
    if (visit) visit(progress);
    if (replica.problem().empty()) continue;
    store_.AvoidLastReadMember();
    if (++restart_count > kMaxRestartCount) return false;
  }
  return true;
}

proto::Backup StoreArchiver::CreateBackup() {
  sequencer::CatalogReplica replica(config_.cluster_id(), MakeCatalogOptions());
  if (!CatchUp(replica, WriteAndWait({}))) throw sequencer::StoreError(replica.problem());
  proto::Backup backup;
  backup.set_format_version(kBackupFormatVersion);
  backup.set_cluster_id(config_.cluster_id());
  backup.set_epoch(replica.position().epoch);
  for (proto::CheckpointChunk& chunk : ScanChunks(replica.catalog())) *backup.add_chunks() = std::move(chunk);
  return backup;
}

RestoredCatalog StoreArchiver::Restore(const proto::Backup& backup, const RestoreOptions& options) {
  constexpr int kMaxAttemptCount = 5;
  // Asked before the store, so a relay is ahead only if the store has lost records.
  const RelayHead relay_head = FindNewestRelay(config_);
  sequencer::CatalogReplica replica(config_.cluster_id(), MakeCatalogOptions());
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    FleetState fleet = CatchUp(replica, WriteAndWait({})) ? FleetState::FromCatalog(replica.catalog()) : FleetState();
    if (relay_head.epoch > fleet.epoch) fleet = FetchFleetState(config_, relay_head);
    const uint64_t used_generation =
        std::max({GetGeneration(backup.epoch()), GetGeneration(fleet.epoch), GetStoredGeneration(WriteAndWait({}))});
    RestoredCatalog restored =
        BuildRestoredCatalog(backup, config_.cluster_id(), fleet, std::max(used_generation + 1, options.min_generation),
                             options.keeps_connections);
    if (options.is_dry_run) return restored;
    const proto::Checkpoint checkpoint = WriteCheckpoint(restored.catalog);
    if (ReplaceHead(checkpoint, replica, fleet)) return restored;
    WriteAndWait({.deletions = {sequencer::kCheckpointChunks.GetRange(checkpoint.first_chunk_index(),
                                                                      checkpoint.end_chunk_index())}});
  }
  throw CommandError(ExitCode::kUnavailable, fmt::format("hosts or ports changed during each of {} attempts, so "
                                                         "nothing was restored; stop the controllers and try again",
                                                         kMaxAttemptCount));
}

// A generation numbers its keys from its first epoch, so these writes cannot collide with the active controller's. They
// are unconditional, and a random offset keeps them apart from those of a concurrent or an interrupted restore.
proto::Checkpoint StoreArchiver::WriteCheckpoint(const api::Catalog& catalog) {
  const Epoch epoch = catalog.GetHeadEpoch();
  proto::Checkpoint checkpoint;
  checkpoint.set_epoch(epoch);
  checkpoint.set_hash(GenerateRandomBytes(kChecksumBytes));  // Tells two restores of one generation apart.
  checkpoint.set_first_entry_index(epoch);
  checkpoint.set_end_entry_index(epoch);
  checkpoint.set_first_chunk_index(epoch + GenerateRandomNumber() % kMaxChunkOffset);
  checkpoint.set_end_chunk_index(checkpoint.first_chunk_index());
  for (const proto::CheckpointChunk& chunk : ScanChunks(catalog)) {
    WriteAndWait({.puts = {sequencer::AppendChunk(checkpoint, chunk)}});
  }
  return checkpoint;
}

sequencer::StoreWrite StoreArchiver::MakeHeadWrite(const proto::Checkpoint& checkpoint) const {
  const Epoch epoch = checkpoint.epoch();
  proto::StoreHead head;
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
  return {.puts = {{sequencer::kHeadKey, sequencer::Head::Serialize(head).bytes}},
          .deletions = {sequencer::kLogEntries.GetRange(0, epoch), sequencer::kPolicyChunks.GetRange(0, epoch),
                        sequencer::kCheckpointChunks.GetRange(0, checkpoint.first_chunk_index())}};
}

bool StoreArchiver::ReplaceHead(const proto::Checkpoint& checkpoint, sequencer::CatalogReplica& replica,
                                FleetState& fleet) {
  sequencer::StoreWrite write = MakeHeadWrite(checkpoint);
  bool has_fleet_changed = false;
  const auto check_progress = [&](const sequencer::CatalogReplica::Progress& progress) {
    has_fleet_changed |= progress.has_loaded_checkpoint;
    for (const sequencer::ParsedLogEntry& entry : progress.entries) {
      for (const replication::SealedRecord& sealed : entry.records) {
        proto::LogRecord record;
        record.ParseFromString(sealed.prefix ? replication::JoinParts(sealed.prefix->parts, sealed.bytes)
                                             : sealed.bytes);
        for (const proto::ScopeDelta& delta : record.deltas()) has_fleet_changed |= fleet.ApplyDelta(delta);
      }
    }
  };
  // This races with the active controller's writes. Only a compare-and-swap is safe to repeat.
  std::string current_head = WriteAndWait({});
  while (GetStoredGeneration(current_head) < GetGeneration(checkpoint.epoch())) {
    const bool is_readable = replica.IsLoaded() && CatchUp(replica, current_head, check_progress);
    if (has_fleet_changed) return false;
    write.expected_head = is_readable && replica.IsCaughtUp() ? replica.head().bytes : current_head;
    current_head = WriteAndWait(write);
  }
  // The restored checkpoint stays for at least 5 s, even if a controller replaces it at once.
  if (ParseStoredHead(current_head).first_chunk_index() != checkpoint.first_chunk_index()) {
    throw CommandError(ExitCode::kFailure, "another restore has replaced the policy meanwhile");
  }
  return true;
}

std::string StoreArchiver::WriteAndWait(const sequencer::StoreWrite& write) {
  StoreWriteResult result = CallUntilValid<StoreWriteResult>(
      loop_, [&](auto callback) { store_.Write(write, callback); },
      [](const StoreWriteResult& value) { return value.status != StoreWriteResult::Status::kUnknown; });
  if (result.status == StoreWriteResult::Status::kOutOfSpace) {
    throw CommandError(ExitCode::kFailure, "etcd is out of disk space or has reached its quota");
  }
  return std::move(result.head);
}

sequencer::StoreReadResult StoreArchiver::ReadAndWait(const sequencer::KeyRange& range) {
  return CallUntilValid<sequencer::StoreReadResult>(
      loop_, [&](auto callback) { store_.Read(range, callback); },
      [](const sequencer::StoreReadResult& value) { return value.is_ok; });
}

}  // namespace epochwall::backup

#include "cli/backup/backup.h"

#include <fmt/format.h>

#include "common/command_error.h"
#include "common/crypto.h"
#include "control/sequencer/catalog_replica.h"

namespace epochwall::backup {
namespace {

using sequencer::StoreWriteResult;

constexpr uint32_t kBackupFormatVersion = 2;  // Version 1 has no placements.
constexpr size_t kChecksumBytes = 32;
constexpr size_t kChunkBytes = size_t{256} << 10;
constexpr uint64_t kMaxChunkOffset = uint64_t{1} << (kGenerationShift - 1);
constexpr Duration kStoreTimeout = 10s;
constexpr Duration kRetryInterval = 50ms;

api::CatalogOptions MakeCatalogOptions() { return {.random_seed = GenerateRandomBytes(32)}; }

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

proto::Backup StoreArchiver::CreateBackup() {
  constexpr int kMaxRestartCount = 5;  // A load starts again if the controller trims what it is reading.
  sequencer::CatalogReplica replica(cluster_id_, MakeCatalogOptions());
  replica.ConsumeCurrentHead(WriteAndWait({}));
  const Epoch min_epoch = replica.head().fields.epoch();
  for (int restart_count = 0; !replica.IsLoaded() || replica.position().epoch < min_epoch;) {
    replica.ConsumeRead(ReadAndWait(replica.GetNextRange()));
    if (!replica.problem().empty() && ++restart_count > kMaxRestartCount)
      throw sequencer::StoreError(replica.problem());
  }
  proto::Backup backup;
  backup.set_format_version(kBackupFormatVersion);
  backup.set_cluster_id(cluster_id_);
  backup.set_epoch(replica.position().epoch);
  for (proto::CheckpointChunk& chunk : ScanChunks(replica.catalog())) *backup.add_chunks() = std::move(chunk);
  return backup;
}

Epoch StoreArchiver::Restore(const proto::Backup& backup, uint64_t min_generation) {
  api::Catalog catalog(MakeCatalogOptions());
  for (const proto::CheckpointChunk& chunk : backup.chunks()) {
    for (const proto::RowChange& row : chunk.rows()) catalog.LoadRow(row.key(), row.value());
  }
  catalog.FinishLoading(backup.epoch());
  const std::string head = WriteAndWait({});
  catalog.RaiseGeneration(std::max({GetGeneration(backup.epoch()) + 1, GetStoredGeneration(head) + 1, min_generation}));
  catalog.RestorePlacements(nullptr);
  ReplaceHead(head, WriteCheckpoint(catalog));
  return catalog.GetHeadEpoch();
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

void StoreArchiver::ReplaceHead(std::string current_head, const proto::Checkpoint& checkpoint) {
  const Epoch epoch = checkpoint.epoch();
  proto::StoreHead head;
  head.set_cluster_id(cluster_id_);
  head.set_sequence(epoch);
  head.set_epoch(epoch);
  head.set_hash(checkpoint.hash());
  head.set_first_entry_index(epoch);
  head.set_end_entry_index(epoch);
  head.set_first_chunk_index(checkpoint.first_chunk_index());
  head.set_end_chunk_index(checkpoint.end_chunk_index());
  *head.mutable_checkpoint() = checkpoint;
  sequencer::StoreWrite write{.puts = {{sequencer::kHeadKey, sequencer::Head::Serialize(head).bytes}},
                              .deletions = {sequencer::kLogEntries.GetRange(0, epoch),
                                            sequencer::kCheckpointChunks.GetRange(0, checkpoint.first_chunk_index())}};
  // This races with the active controller's writes. Only a compare-and-swap is safe to repeat.
  while (GetStoredGeneration(current_head) < GetGeneration(epoch)) {
    write.expected_head = current_head;
    current_head = WriteAndWait(write);
  }
  // The restored checkpoint stays for at least 5 s, even if a controller replaces it at once.
  if (ParseStoredHead(current_head).first_chunk_index() != checkpoint.first_chunk_index()) {
    throw CommandError(ExitCode::kFailure, "another restore has replaced the policy meanwhile");
  }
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

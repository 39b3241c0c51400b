// Copies the catalog out of the store, and replaces the store's contents with such a copy. Both work beside running
// controllers, and without them.
#pragma once

#include <optional>
#include <string>

#include "cli/backup/restored_catalog.h"
#include "common/event_loop.h"
#include "control/sequencer/catalog_replica.h"
#include "proto/config.pb.h"

namespace epochwall::backup {

std::string EncodeBackup(const proto::Backup& backup);
// Throws std::invalid_argument if `bytes` are damaged or of another format version.
proto::Backup DecodeBackup(std::string_view bytes);

struct RestoreOptions {
  uint64_t min_generation = 0;
  bool is_dry_run = false;
  // By default, established connections are kept only if the live bindings are known, because a switch that missed a
  // migration would revive stale entries. Set it to true once such switches are wiped, and to false if etcd may have
  // lost a migration (journal/placements.md).
  std::optional<bool> keeps_connections;
};

// The methods run `loop` until they finish, and throw CommandError or sequencer::StoreError.
class StoreArchiver {
 public:
  // `config` is a controller's.
  StoreArchiver(EventLoop& loop, sequencer::LogStore& store, proto::NodeConfig config)
      : loop_(loop), store_(store), config_(std::move(config)) {}

  // Includes every edit that was acknowledged before the call.
  proto::Backup CreateBackup();
  // Starts a generation above the backup's, the store's and the relays'.
  RestoredCatalog Restore(const proto::Backup& backup, const RestoreOptions& options);

 private:
  // Reads up to `current_head`, and passes each step to `visit`. Returns false if the store is damaged.
  bool CatchUp(sequencer::CatalogReplica& replica, std::string current_head,
               const std::function<void(const sequencer::CatalogReplica::Progress&)>& visit = nullptr);
  proto::Checkpoint WriteCheckpoint(const api::Catalog& catalog);
  sequencer::StoreWrite MakeHeadWrite(const proto::Checkpoint& checkpoint) const;
  // Returns false, with the head unchanged, if a record that `replica` has yet to read changes `fleet`.
  bool ReplaceHead(const proto::Checkpoint& checkpoint, sequencer::CatalogReplica& replica, FleetState& fleet);
  // Returns the head after the write.
  std::string WriteAndWait(const sequencer::StoreWrite& write);
  sequencer::StoreReadResult ReadAndWait(const sequencer::KeyRange& range);

  EventLoop& loop_;
  sequencer::LogStore& store_;
  proto::NodeConfig config_;
};

}  // namespace epochwall::backup

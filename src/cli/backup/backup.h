// Copies the catalog out of the store, and replaces the store's contents with such a copy. Both work beside running
// controllers, and without them.
#pragma once

#include <optional>
#include <string>

#include "cli/backup/controller_fence.h"
#include "cli/backup/relay_reader.h"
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
  // By default, established connections are kept only if the bindings are proved to be current, because a switch that
  // missed a migration would revive stale entries. Set it to true once such switches are wiped (journal/placements.md).
  std::optional<bool> keeps_connections;
  bool keeps_tokens = false;  // Also those whose revocation may have been lost. By default they are suspended.
  std::optional<std::vector<proto::Host>> configured_hosts;  // See LiveCluster.
};

// The methods run `loop` until they finish, and throw CommandError or sequencer::StoreError.
class StoreArchiver {
 public:
  using FenceFactory = std::function<std::unique_ptr<ControllerFence>(const proto::NodeConfig&)>;

  // `config` is a controller's.
  StoreArchiver(EventLoop& loop, sequencer::LogStore& store, proto::NodeConfig config,
                FenceFactory fence_controllers = FenceControllers)
      : loop_(loop), store_(store), config_(std::move(config)), fence_controllers_(std::move(fence_controllers)) {}

  // Includes every edit that was acknowledged before the call, unless the operator has accepted its loss.
  proto::Backup CreateBackup(bool accepts_loss = false);
  // Starts a generation above the backup's, the store's and the relays'.
  RestoredCatalog Restore(const proto::Backup& backup, const RestoreOptions& options);

 private:
  // Reads up to `current_head`. Returns false if the store is damaged.
  bool CatchUp(sequencer::CatalogReplica& replica, std::string current_head);
  // `catalog` is the store's, at `head` or later, or null if that is damaged.
  LiveCluster InspectCluster(const proto::StoreHead& head, const api::Catalog* catalog, RelaySurvey& survey);
  proto::Checkpoint WriteCheckpoint(const api::Catalog& catalog, ControllerFence& fence);
  sequencer::StoreWrite MakeHeadWrite(const proto::Checkpoint& checkpoint, uint32_t format_version) const;
  void ReplaceHead(const proto::Checkpoint& checkpoint, uint32_t format_version, std::string expected_head,
                   const ControllerFence& fence);
  void RefuseOutdatedController(const proto::StoreHead& head);
  void WaitForTakeover(Epoch restored_epoch);
  std::string FetchHead() { return WriteAndWait({}).head; }
  sequencer::StoreWriteResult WriteAndWait(const sequencer::StoreWrite& write);
  sequencer::StoreReadResult ReadAndWait(const sequencer::KeyRange& range);

  EventLoop& loop_;
  sequencer::LogStore& store_;
  proto::NodeConfig config_;
  FenceFactory fence_controllers_;
};

}  // namespace epochwall::backup

// Copies the catalog out of the store, and replaces the store's contents with such a copy. Both work beside running
// controllers, and without them.
#pragma once

#include <optional>
#include <string>

#include "common/event_loop.h"
#include "control/sequencer/store_format.h"

namespace epochwall::backup {

std::string EncodeBackup(const proto::Backup& backup);
// Throws std::invalid_argument if `bytes` are damaged or of another format version.
proto::Backup DecodeBackup(std::string_view bytes);

// The methods run `loop` until they finish, and throw CommandError or sequencer::StoreError.
class StoreArchiver {
 public:
  StoreArchiver(EventLoop& loop, sequencer::LogStore& store, std::string cluster_id)
      : loop_(loop), store_(store), cluster_id_(std::move(cluster_id)) {}

  // Includes every edit that was acknowledged before the call.
  proto::Backup CreateBackup();
  // Starts a generation above the backup's and the store's, and at least `min_generation`. Returns its first epoch.
  Epoch Restore(const proto::Backup& backup, uint64_t min_generation);

 private:
  proto::Checkpoint WriteCheckpoint(const api::Catalog& catalog);
  void ReplaceHead(std::string current_head, const proto::Checkpoint& checkpoint);
  // Returns the head after the write.
  std::string WriteAndWait(const sequencer::StoreWrite& write);
  sequencer::StoreReadResult ReadAndWait(const sequencer::KeyRange& range);

  EventLoop& loop_;
  sequencer::LogStore& store_;
  std::string cluster_id_;
};

}  // namespace epochwall::backup

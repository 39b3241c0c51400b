// Keeps the controllers from writing while a restore runs. See control/etcd/restore_lock.h.
#pragma once

#include <memory>

#include "control/sequencer/log_store.h"
#include "proto/config.pb.h"

namespace epochwall::backup {

// Destroying it lets the controllers continue.
class ControllerFence {
 public:
  virtual ~ControllerFence() = default;

  // `keys` are deleted unless the restore replaces the head, even if this process is killed.
  virtual void DeclareWrittenKeys(const sequencer::KeyRange& keys) = 0;
  // For StoreWrite::restore_lock_revision.
  virtual int64_t GetLockRevision() const = 0;
};

// `config` is a controller's. Throws CommandError.
std::unique_ptr<ControllerFence> FenceControllers(const proto::NodeConfig& config);

}  // namespace epochwall::backup

// Reads the fleet's state from a relay, for a restore after etcd has lost it.
#pragma once

#include "cli/backup/fleet_state.h"
#include "common/event_loop.h"
#include "proto/config.pb.h"

namespace epochwall::backup {

struct RelayHead {
  proto::Relay relay;
  Epoch epoch = 0;  // 0 also if no relay answers.
};

// `config` is a controller's.
RelayHead FindNewestRelay(const proto::NodeConfig& config);
// Throws CommandError.
FleetState FetchFleetState(const proto::NodeConfig& config, const RelayHead& head);

}  // namespace epochwall::backup

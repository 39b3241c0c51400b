// Moves etcd's leadership to the member on the active controller's machine, which saves each edit a round trip.
#pragma once

#include "common/daemon.h"
#include "control/controller/etcd_store.h"
#include "control/sequencer/replicated_log.h"

namespace epochwall::controller {

class LeaderPlacement {
 public:
  // Does nothing unless exactly one member has this node's IP address.
  LeaderPlacement(Daemon& daemon, EtcdStore& store, const sequencer::ReplicatedLog& log);

 private:
  void CheckLeader(int local_index);

  EtcdStore& store_;
  const sequencer::ReplicatedLog& log_;
  int stable_check_count_ = 0;
  Timer timer_;
};

}  // namespace epochwall::controller

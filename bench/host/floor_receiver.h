// Records when the coordinator's floor probes reach this machine: see runner/network_floor.h.
#pragma once

#include <map>

#include "bench/workload/run_time.h"
#include "common/event_loop.h"
#include "common/files.h"
#include "common/ip_address.h"

namespace epochwall::host {

class FloorReceiver {
 public:
  // `plan` and `origin`, which may be corrected meanwhile, must outlive this object.
  FloorReceiver(EventLoop& loop, Endpoint address, const proto::HostPlan& plan, const Instant& origin);

  // By the probe's index.
  const std::map<uint32_t, workload::RunTime>& arrival_times() const { return arrival_times_; }

 private:
  void ReceiveProbes();

  const proto::HostPlan& plan_;
  const Instant& origin_;
  FileDescriptor socket_;
  ReadWatcher watcher_;
  std::map<uint32_t, workload::RunTime> arrival_times_;
};

}  // namespace epochwall::host

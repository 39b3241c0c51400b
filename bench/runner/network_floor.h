// The floor of a wide edit: how long a bare datagram from this process takes to wake a process on every machine that
// runs hosts, under the run's own load. No design can enforce an edit sooner.
#pragma once

#include <thread>

#include "bench/runner/deployment.h"
#include "bench/runner/run_record.h"

namespace epochwall::bench {

class FloorSender {
 public:
  explicit FloorSender(const Deployment& deployment);

  // 0 unless `host` is the first of its machine.
  uint32_t GetProbeCount(uint32_t host) const { return receivers_.contains(host) ? probe_count_ : 0; }
  void Start(Instant origin);
  // By the probe's index.
  std::vector<RunTime> TakeSendTimes();

 private:
  uint32_t run_id_;
  uint32_t probe_count_;
  std::map<uint32_t, sockaddr_in> receivers_;  // By host.
  FileDescriptor socket_;
  std::vector<RunTime> send_times_;
  std::jthread thread_;
};

// Returns the longest delay, to the machines of `hosts`, of the probe that was sent nearest to `time`. Returns nothing
// if no probe was sent then, or none of those machines received it.
std::optional<RunTime> FindFloor(const RunRecord& record, RunTime time, const std::vector<uint32_t>& hosts);

}  // namespace epochwall::bench

// Injects a schedule's faults into the nodes of this machine. It never acts on another machine.
#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "bench/fault_schedule.h"
#include "bench/private_network.h"

namespace epochwall::bench {

class FaultInjector {
 public:
  // Starts at once. `network` may be null if no fault needs it. For the faults whose nodes are all local, the entries
  // of `faults` get the real times; they must not be read before this object is destroyed.
  FaultInjector(const cluster::ClusterDirectory& directory, const PrivateNetwork* network, std::vector<Fault>& faults,
                Instant origin);
  // Skips the faults that have not begun, and ends the others early.
  ~FaultInjector();

  bool IsFinished() const { return finished_count_ == faults_.size(); }

 private:
  RunTime GetRunTime() const { return workload::ToRunTime(BootClock::now() - origin_); }
  // Returns false if it was cut short by the destructor.
  bool SleepUntil(RunTime time);
  void DispatchFaults();
  void RunFault(Fault& fault, const std::string& name);
  void BeginFault(const Fault& fault, const cluster::NodeList& nodes, const std::string& name) const;
  void EndFault(const Fault& fault, const cluster::NodeList& nodes, const std::string& name) const;

  const cluster::ClusterDirectory& directory_;
  const PrivateNetwork* network_;
  std::vector<Fault>& faults_;
  Instant origin_;
  std::mutex mutex_;
  std::condition_variable stop_condition_;
  bool is_stopping_ = false;
  std::atomic<size_t> finished_count_ = 0;
  std::thread dispatcher_;
};

}  // namespace epochwall::bench

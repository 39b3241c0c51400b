// Injects a schedule's faults into the nodes of this machine. It never acts on another machine.
#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "bench/runner/core_reservation.h"
#include "bench/runner/fault_schedule.h"
#include "bench/runner/private_network.h"

namespace epochwall::bench {

// What the benchmark controls only in a cluster that it started itself. Either may be null.
struct LocalControls {
  const PrivateNetwork* network = nullptr;
  const CoreReservation* cores = nullptr;
};

class FaultInjector {
 public:
  // Starts at once. For the faults whose nodes are all local, the entries
  // of `faults` get the real times; they must not be read before this object is destroyed.
  FaultInjector(const cluster::ClusterDirectory& directory, LocalControls controls, std::vector<Fault>& faults,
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
  LocalControls controls_;
  std::vector<Fault>& faults_;
  Instant origin_;
  std::mutex mutex_;
  std::condition_variable stop_condition_;
  bool is_stopping_ = false;
  std::atomic<size_t> finished_count_ = 0;
  std::thread dispatcher_;
};

}  // namespace epochwall::bench

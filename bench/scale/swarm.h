// Every host's subscriber, in racks on threads of their own. They start as with a current policy cache.
#pragma once

#include <boost/json/object.hpp>
#include <thread>

#include "bench/scale/rack.h"
#include "cli/cluster/cluster_directory.h"

namespace epochwall::scale {

class Swarm {
 public:
  // Called on the racks' threads. The second argument is whether the switch is in zone 0.
  using UpdateObserver = std::function<void(const proto::PolicyUpdate&, bool)>;

  // Returns once every host has a lease.
  Swarm(const cluster::ClusterDirectory& directory, size_t thread_count, bool has_hedging, UpdateObserver observe);
  ~Swarm();

  // Stops the racks of zone 0, or starts them with the policy that they had.
  void SetZoneRunning(bool is_running);
  // Returns once every host has a lease and all its tenants, at the current head or later.
  void WaitUntilLoaded();
  // Returns the totals of zone 0 and of the other hosts since the previous call.
  boost::json::object TakeTotals();

 private:
  struct Totals {
    uint64_t received_byte_count = 0;
    uint64_t snapshot_count = 0;
    uint64_t subscription_count = 0;
    uint64_t fenced_host_count = 0;        // Of hosts that were fenced at any time.
    uint64_t still_fenced_host_count = 0;  // At the last check.
    Duration max_fenced_time{};
    Instant last_fenced_time = Instant::min();
  };
  struct RackState {
    std::vector<SwitchState> switches;
    std::vector<Duration> fenced_times;  // Of each switch.
    Instant check_time = BootClock::now();
    std::unique_ptr<Rack> rack;
    Instant last_fenced_time = Instant::min();
  };

  void StartRack(size_t index, Instant start_time, Duration start_interval);
  // Returns the number of fenced hosts.
  size_t CheckLeases(size_t index);
  // Calls `visit` with each rack's index, on that rack's thread, and waits for it.
  void VisitRacks(const std::function<void(size_t)>& visit);

  proto::NodeConfig leaf_;
  UpdateObserver observe_;
  Instant totals_start_time_;
  std::vector<EventLoop> loops_;
  std::deque<Timer> check_timers_;
  std::vector<RackState> racks_;
  std::vector<std::jthread> threads_;
};

}  // namespace epochwall::scale

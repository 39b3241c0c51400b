// Decides when a host's VMs send. The load is open-loop: every send time follows from the plan, not from replies.
//
// Ordinary traffic is sent on a tick, so that it leaves in batches and a machine can run thousands of hosts. Probes
// have their own wake-ups while they are closer together than the ticks.
#pragma once

#include <deque>
#include <optional>
#include <queue>

#include "bench/host/guest_stack.h"

namespace epochwall::host {

// Visits the connections of a list of bundles in order, spread evenly over a time window.
class PacedPass {
 public:
  PacedPass(std::vector<BundleState*> bundles, RunTime begin, RunTime end);

  void Advance(RunTime now, absl::FunctionRef<void(BundleState&, uint16_t)> visit);
  // The pass is delayed by the time since the last call.
  void Pause(RunTime now) { last_time_ = std::max(last_time_, now); }
  double rate() const { return rate_; }
  bool IsFinished() const { return remaining_count_ == 0; }
  uint64_t remaining_count() const { return remaining_count_; }

 private:
  std::vector<BundleState*> bundles_;
  RunTime last_time_;
  uint64_t remaining_count_ = 0;
  double rate_;  // Connections per microsecond.
  double credit_ = 0;
  size_t bundle_index_ = 0;
  uint16_t connection_ = 0;
};

class TrafficScheduler {
 public:
  TrafficScheduler(const proto::HostPlan& plan, GuestStack& stack);

  // Opens the long-lived connections, and retries until all are established. UDP connections are then refreshed
  // until the run starts. `now` counts from the loading of the plan. Returns the time of the next call, if one is
  // needed.
  std::optional<RunTime> AdvanceSetup(RunTime now);
  // Sends what is due at `now`. Returns the time of the next call, if one is needed.
  std::optional<RunTime> AdvanceRun(RunTime now);

  bool IsTickDue(RunTime now) const { return now >= next_tick_; }
  // Adds how much of the planned load was offered.
  void AddCounters(proto::HostFindings& findings) const;

 private:
  struct Stream {
    double time;
    double interval;
    RunTime end;
    BundleState* bundle;
    bool is_from_server;

    bool operator>(const Stream& other) const { return time > other.time; }
  };
  struct Probe {
    RunTime time;
    BundleState* bundle;
    std::span<const RunTime> edit_times;  // The current edit and those after it.
    bool is_from_server;

    bool operator>(const Probe& other) const { return time > other.time; }
  };
  struct SampledOpen {
    RunTime time;
    const BundleState* bundle;
    uint16_t connection;

    bool IsEstablished() const { return bundle->is_established[connection]; }
  };
  template <typename Element>
  using MinQueue = std::priority_queue<Element, std::vector<Element>, std::greater<>>;

  std::vector<BundleState*> ListLongLivedBundles(bool is_server);
  bool IsSetupCongested(RunTime now);
  // Returns the time of the next call, if the host has UDP connections.
  std::optional<RunTime> RefreshUdpConnections(RunTime now);
  void SendStreams(RunTime now);
  void SendProbes(RunTime now);
  RunTime GetNextTick(RunTime now) const;

  const proto::HostPlan& plan_;
  GuestStack& stack_;
  RunTime tick_phase_ = 0;
  MinQueue<Stream> streams_;
  MinQueue<Probe> probes_;
  std::vector<PacedPass> sweeps_;
  std::optional<PacedPass> setup_pass_;
  std::deque<SampledOpen> sampled_opens_;  // The first of each recent batch of `setup_pass_`.
  std::optional<PacedPass> refresh_pass_;
  RunTime next_refresh_ = 0;
  uint64_t long_lived_count_ = 0;
  RunTime next_tick_ = 0;
  uint64_t planned_count_ = 0;
  uint64_t skipped_count_ = 0;  // Planned packets for which the host was too late.
};

}  // namespace epochwall::host

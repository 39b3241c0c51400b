// A simulated process: its drifting clocks, and how it starts, pauses and dies.
#pragma once

#include <deque>

#include "common/tls_context.h"
#include "protocol/replication/link.h"
#include "world.h"

namespace epochwall::simulator {

class Node {
 public:
  Node(World& world, PeerIdentity identity);
  virtual ~Node() = default;

  void Start();
  void Kill();
  void Pause(Duration duration);
  // A new boot also restarts the monotonic clock.
  void Reboot();
  void StepWallClock(Duration step) { wall_offset_ += step; }

  // Runs `action` in the process, after any pause, unless the process of `incarnation` has ended.
  void Execute(uint64_t incarnation, Action action);
  void Execute(Action action) { Execute(incarnation_, std::move(action)); }

  Instant ReadClock() const;
  WallTime ReadWallClock() const;
  // Null if the node has no control links.
  virtual replication::LinkEndpoint* GetLinkEndpoint() { return nullptr; }

  const PeerIdentity& identity() const { return identity_; }
  const std::string& name() const { return identity_.name; }
  bool is_running() const { return is_running_; }
  bool is_paused() const { return is_paused_; }
  uint64_t incarnation() const { return incarnation_; }

 protected:
  virtual void CreateProcess() = 0;
  virtual void DestroyProcess() = 0;
  // Called after every action. Returns the local time at which to call it again.
  virtual Instant Poll() = 0;

  World& world() { return world_; }

 private:
  void PollAndArmTimer();
  void Resume();

  World& world_;
  PeerIdentity identity_;
  double clock_rate_;
  Duration clock_offset_;
  Duration wall_offset_;
  bool is_running_ = false;
  bool is_paused_ = false;
  uint64_t incarnation_ = 0;
  RealTime paused_until_{};
  RealTime timer_time_ = RealTime::max();
  std::deque<Action> deferred_;
};

}  // namespace epochwall::simulator

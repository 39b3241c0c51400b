#include "node.h"

#include "protocol/lease/timings.h"

namespace epochwall::simulator {
namespace {

constexpr Duration kWallClockAtStart = std::chrono::years(57);
// The time that a turn of an event loop takes, so that a node that keeps asking for an immediate poll lets time pass.
constexpr Duration kMinPollInterval = 20us;

}  // namespace

Node::Node(World& world, PeerIdentity identity)
    : world_(world),
      identity_(std::move(identity)),
      clock_rate_(1 + (2 * world.random().DrawFraction() - 1) / lease::kDriftDivisor),
      clock_offset_(world.random().DrawDuration(10s, 1000s)),
      wall_offset_(kWallClockAtStart + world.random().DrawDuration(-50ms, 50ms)) {}

Instant Node::ReadClock() const { return Instant(clock_offset_ + FromSeconds(ToSeconds(world_.now()) * clock_rate_)); }

WallTime Node::ReadWallClock() const { return WallTime(wall_offset_ + world_.now()); }

void Node::Start() {
  if (is_running_) return;
  world_.Trace("{} starts", name());
  is_running_ = true;
  CreateProcess();
  PollAndArmTimer();
}

void Node::Kill() {
  if (!is_running_) return;
  world_.Trace("{} is killed", name());
  is_running_ = is_paused_ = false;
  paused_until_ = {};
  ++incarnation_;
  timer_time_ = RealTime::max();
  deferred_.clear();
  DestroyProcess();
}

void Node::Reboot() {
  Kill();
  clock_offset_ += world_.random().DrawDuration(1s, 20s) - ReadClock().time_since_epoch();
}

void Node::Pause(Duration duration) {
  if (!is_running_) return;
  world_.Trace("{} pauses for {:.3f} s", name(), ToSeconds(duration));
  is_paused_ = true;
  paused_until_ = std::max(paused_until_, world_.now() + duration);
  world_.ScheduleAt(paused_until_, [this] { Resume(); });
}

void Node::Resume() {
  if (!is_paused_ || world_.now() < paused_until_) return;
  is_paused_ = false;
  for (Action& action : std::exchange(deferred_, {})) Execute(std::move(action));
  Execute([] {});
}

void Node::Execute(uint64_t incarnation, Action action) {
  if (!is_running_ || incarnation != incarnation_) return;
  if (is_paused_) return deferred_.push_back(std::move(action));
  action();
  if (is_running_ && !is_paused_) PollAndArmTimer();
}

void Node::PollAndArmTimer() {
  const Instant now = ReadClock();
  const Duration local_delay = std::clamp(Poll(), now + kMinPollInterval, now + 1h) - now;
  const RealTime time = world_.now() + FromSeconds(ToSeconds(local_delay) / clock_rate_) + 1us;
  if (time >= timer_time_) return;
  timer_time_ = time;
  world_.ScheduleAt(time, [this, time] {
    if (timer_time_ != time) return;
    timer_time_ = RealTime::max();
    Execute([] {});
  });
}

}  // namespace epochwall::simulator

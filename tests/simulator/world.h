// Virtual time, the run's only source of randomness, and the violations found so far.
#pragma once

#include <fmt/format.h>

#include <functional>
#include <map>
#include <random>
#include <string>
#include <vector>

#include "common/clock.h"
#include "profile.h"

namespace epochwall::simulator {

// Real time since the start of the run. No node can read it.
using RealTime = Duration;
using Action = std::function<void()>;
// The first violation of each check, by the check's name.
using Violations = std::map<std::string, std::string>;

// Avoids the standard distributions, whose results differ between library versions.
class Random {
 public:
  explicit Random(uint64_t seed) : engine_(seed) {}

  uint64_t DrawNumber() { return engine_(); }
  size_t DrawIndex(size_t count) { return engine_() % count; }
  double DrawFraction() { return static_cast<double>(engine_() >> 11) * 0x1p-53; }
  bool DrawChance(double probability) { return DrawFraction() < probability; }
  Duration DrawDuration(Duration low, Duration high) { return low + Duration(DrawIndex((high - low).count() + 1)); }
  template <typename Container>
  auto& DrawElement(Container& container) {
    return container[DrawIndex(container.size())];
  }

 private:
  std::mt19937_64 engine_;
};

class World {
 public:
  World(const Profile& profile, uint64_t seed, bool is_tracing)
      : profile_(profile), seed_(seed), random_(seed), is_tracing_(is_tracing) {}

  void ScheduleAt(RealTime time, Action action);
  void ScheduleAfter(Duration delay, Action action) { ScheduleAt(now_ + delay, std::move(action)); }
  void RunFor(Duration duration);
  // Returns false if `timeout` passes first.
  bool RunUntil(const std::function<bool()>& is_done, Duration timeout);

  void ReportViolation(const std::string& check, RealTime time, const std::string& detail);
  template <typename... Arguments>
  void Trace(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (is_tracing_)
      fmt::print("{:9.4f} {}\n", ToSeconds(now_), fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  const Profile& profile() const { return profile_; }
  uint64_t seed() const { return seed_; }
  RealTime now() const { return now_; }
  Random& random() { return random_; }
  bool is_tracing() const { return is_tracing_; }
  const Violations& violations() const { return violations_; }

 private:
  struct Event {
    RealTime time;
    uint64_t sequence;
    Action action;

    bool operator<(const Event& other) const { return std::tie(time, sequence) > std::tie(other.time, other.sequence); }
  };

  const Profile& profile_;
  uint64_t seed_;
  RealTime now_{};
  uint64_t event_count_ = 0;
  std::vector<Event> events_;  // A heap, earliest first.
  Random random_;
  bool is_tracing_;
  Violations violations_;
};

}  // namespace epochwall::simulator

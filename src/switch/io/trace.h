#pragma once
#include <chrono>
#include <cstdio>
#include <cstdlib>

#include "common/clock.h"
namespace epochwall::vswitch {
struct Trace {
  FILE* file = nullptr;
  Instant judge{}, last_judge{}, flush_start{}, flush_end{}, stall_end{};
  Duration stall_length{};
  int stall_phase = -1;
  bool in_hand = false;
  int mode_count = getenv("X_MODES") ? atoi(getenv("X_MODES")) : 1;
  int fixed = getenv("X_MODE") ? atoi(getenv("X_MODE")) : -1;
  int Mode() const { return fixed >= 0 ? fixed : time(nullptr) % mode_count; }
};
inline Trace trace;
inline double Ms(Instant t) { return t.time_since_epoch().count() / 1e6; }
}  // namespace epochwall::vswitch

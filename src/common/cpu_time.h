// The processor time of the calling thread, for charging work to a project.
#pragma once

#include "common/clock.h"

namespace epochwall {

inline Duration GetThreadCpuTime() {
  timespec reading{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &reading);
  return std::chrono::seconds(reading.tv_sec) + Duration(reading.tv_nsec);
}

}  // namespace epochwall

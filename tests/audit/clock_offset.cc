// A library for LD_PRELOAD that steps one process's wall clock. The file named by EPOCHWALL_AUDIT_CLOCK_FILE holds the
// offset, as an int64_t in nanoseconds, and may be overwritten at any time. libfaketime deadlocks with jemalloc.
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <chrono>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <ctime>

namespace {

const volatile int64_t* MapOffset() {
  const char* path = std::getenv("EPOCHWALL_AUDIT_CLOCK_FILE");  // NOLINT(concurrency-mt-unsafe): nothing sets it.
  const int descriptor = path == nullptr ? -1 : open(path, O_RDONLY | O_CLOEXEC);
  void* mapping = mmap(nullptr, sizeof(int64_t), PROT_READ, MAP_SHARED, descriptor, 0);
  if (mapping == MAP_FAILED) {
    std::perror("cannot map EPOCHWALL_AUDIT_CLOCK_FILE");
    std::abort();
  }
  close(descriptor);
  return static_cast<const volatile int64_t*>(mapping);
}

}  // namespace

std::chrono::system_clock::time_point std::chrono::system_clock::now() noexcept {
  static const volatile int64_t* const offset = MapOffset();
  timespec reading{};
  clock_gettime(CLOCK_REALTIME, &reading);
  return time_point(seconds(reading.tv_sec) + nanoseconds(reading.tv_nsec + *offset));
}

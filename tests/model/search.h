// Runs a model for a range of seeds, on several threads.
#pragma once

#include <fmt/format.h>

#include <atomic>
#include <functional>
#include <mutex>
#include <thread>

#include "tests/model/world.h"

namespace epochwall::model {

struct SeedOptions {
  uint64_t first_seed = 0;
  uint64_t seed_count = 10'000;
  unsigned job_count = std::thread::hardware_concurrency();
};

struct Result {
  bool has_passed = true;
  std::string summary;
};

// Stops at the first seed for which `run_seed` throws Violation.
inline Result SearchSeeds(const SeedOptions& options, const std::function<void(uint64_t seed)>& run_seed) {
  Result result{.summary = fmt::format("{} seeds passed", options.seed_count)};
  std::atomic<uint64_t> started_count = 0;
  std::once_flag first_failure;
  const auto run_job = [&] {
    for (uint64_t index = started_count++; index < options.seed_count; index = started_count++) {
      const uint64_t seed = options.first_seed + index;
      try {
        run_seed(seed);
      } catch (const Violation& violation) {
        started_count = options.seed_count;
        std::call_once(first_failure,
                       [&] { result = {false, fmt::format("seed {} violates {}", seed, violation.what())}; });
      }
    }
  };
  std::vector<std::jthread> jobs(options.job_count);
  for (std::jthread& job : jobs) job = std::jthread(run_job);
  jobs.clear();
  return result;
}

}  // namespace epochwall::model

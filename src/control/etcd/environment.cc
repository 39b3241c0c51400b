#include "control/etcd/environment.h"

#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <string>
#include <thread>
#include <vector>

#include "absl/strings/numbers.h"
#include "common/logging.h"

namespace epochwall::etcd {
namespace {

// etcd reads every flag from a variable too. One that repeats a flag is fatal, ETCD_CONFIG_FILE replaces all of the
// flags, those for TLS included, and ETCD_UNSAFE_NO_FSYNC ends durability.
void RemoveFlagVariables() {
  std::vector<std::string> names;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view text = *entry;
    if (text.starts_with("ETCD_")) names.emplace_back(text.substr(0, text.find('=')));
  }
  for (const std::string& name : names) {
    if (name != kForceNewClusterVariable) spdlog::warn("ignoring the environment variable {}", name);
    unsetenv(name.c_str());
  }
}

// Most of etcd's CPU time at 200 writes/s goes to waking Go's threads and to its 20 us monitor sleeps. These settings
// survive exec and save a good part of it: journal/etcd-commit-path.md.
void ReduceSchedulerOverhead() {
  constexpr unsigned long kTimerSlackNanoseconds = 500'000;
  constexpr unsigned kMaxThreadCount = 6;
  const unsigned thread_count = std::clamp(std::thread::hardware_concurrency(), 2U, kMaxThreadCount);
  setenv("GOMAXPROCS", std::to_string(thread_count).c_str(), /*overwrite=*/0);
  prctl(PR_SET_TIMERSLACK, kTimerSlackNanoseconds);
}

}  // namespace

bool IsNewClusterForced() {
  const char* const value = getenv(kForceNewClusterVariable);
  bool is_forced = false;
  return value != nullptr && absl::SimpleAtob(value, &is_forced) && is_forced;
}

void PrepareEnvironment() {
  RemoveFlagVariables();
  setenv("NO_PROXY", "*", /*overwrite=*/1);  // etcd would reach its peers through HTTPS_PROXY.
  ReduceSchedulerOverhead();
}

}  // namespace epochwall::etcd

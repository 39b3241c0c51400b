// Runs the real controller, relay and switch cores in virtual time under seeded faults, and checks the promises.
#include <CLI/CLI.hpp>
#include <atomic>
#include <mutex>
#include <thread>

#include "common/logging.h"
#include "random_run.h"

namespace epochwall::simulator {
namespace {

// The shares of fewer seeds vary too much to check.
constexpr uint64_t kMinSeedCountForShares = 100;

struct Options {
  size_t profile_index = 0;
  uint64_t first_seed = 0;
  uint64_t seed_count = 2000;
  unsigned job_count = std::thread::hardware_concurrency();
  uint64_t max_failure_count = 20;
  bool is_tracing = false;
};

int RunSeeds(const Options& options) {
  const Profile& profile = kProfiles[options.profile_index];
  std::atomic<uint64_t> started_count = 0;
  std::atomic<uint64_t> failure_count = 0;
  uint64_t finished_count = 0;
  RunResult total;
  std::mutex mutex;
  const auto run_job = [&] {
    for (uint64_t index = started_count++; index < options.seed_count && failure_count < options.max_failure_count;
         index = started_count++) {
      const uint64_t seed = options.first_seed + index;
      const RunResult result = RunSeed(profile, seed, options.is_tracing);
      const std::lock_guard lock(mutex);
      for (const auto& [check, detail] : result.violations)
        fmt::print("seed {} violates {}: {}\n", seed, check, detail);
      ++finished_count;
      failure_count += result.violations.empty() ? 0 : 1;
      total.restored_count += result.restored_count;
      total.sent_count += result.sent_count;
      total.forbidden_count += result.forbidden_count;
      total.delivered_count += result.delivered_count;
      total.required_count += result.required_count;
      total.edit_count += result.edit_count;
      total.fingerprint += result.fingerprint;
    }
  };
  std::vector<std::jthread> jobs(options.job_count);
  for (std::jthread& job : jobs) job = std::jthread(run_job);
  jobs.clear();
  fmt::print("{} edits, {} packets sent, {} deliveries judged, fingerprint {:016x}\n", total.edit_count,
             total.sent_count, total.delivered_count, total.fingerprint);
  const auto check_share = [&](const char* outcome, size_t count, double min_share) {
    const double share = static_cast<double>(count) / static_cast<double>(total.sent_count);
    const bool is_too_low = finished_count >= kMinSeedCountForShares && share < min_share;
    fmt::print("{:.1f}% of the packets had to {}{}\n", 100 * share, outcome,
               is_too_low ? fmt::format(", below the profile's minimum of {:.0f}%", 100 * min_share) : "");
    return !is_too_low;
  };
  const bool requires_enough = check_share("arrive", total.required_count, profile.min_required_share);
  const bool restores_enough =
      check_share("arrive after a wipe or migration", total.restored_count, profile.min_restored_share);
  const bool forbids_enough = check_share("be dropped", total.forbidden_count, profile.min_forbidden_share);
  fmt::print("{} passed, {} failed\n", finished_count - failure_count, failure_count.load());
  return failure_count == 0 && requires_enough && restores_enough && forbids_enough ? 0 : 1;
}

}  // namespace
}  // namespace epochwall::simulator

int main(int argc, char** argv) {
  epochwall::simulator::Options options;
  CLI::App application("Checks Epochwall's promises in virtual time. Exits with 1 on a violation.");
  application.option_defaults()->always_capture_default();
  std::map<std::string, size_t> profile_indexes;
  for (const auto& profile : epochwall::simulator::kProfiles)
    profile_indexes.emplace(profile.name, profile_indexes.size());
  application.add_option("--profile", options.profile_index, "The workload and faults")
      ->transform(CLI::CheckedTransformer(profile_indexes));
  application.add_option("--first-seed", options.first_seed);
  application.add_option("--seeds", options.seed_count, "How many seeds to run");
  application.add_option("--jobs", options.job_count)->check(CLI::PositiveNumber);
  application.add_option("--max-failures", options.max_failure_count, "Stop after this many failing seeds");
  const auto* replay =
      application.add_option("--replay", options.first_seed, "Run this seed alone and print its events");
  CLI11_PARSE(application, argc, argv);
  options.is_tracing = static_cast<bool>(*replay);
  if (options.is_tracing) options.seed_count = 1;
  spdlog::set_pattern("          %v");
  spdlog::set_level(options.is_tracing ? spdlog::level::debug : spdlog::level::off);
  return epochwall::simulator::RunSeeds(options);
}

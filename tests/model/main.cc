// Searches the model's states, at random or exhaustively.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <random>

#include "absl/container/flat_hash_map.h"
#include "tests/model/pins/check.h"
#include "tests/model/search.h"

namespace epochwall::model {
namespace {

struct Options : SeedOptions {
  bool is_exhaustive = false;
  int host_count = 2;
  int depth = 3;
};

// Each seed draws its own weights, so that some concentrate on a few faults.
std::vector<Action> DrawActionMix(std::mt19937_64& random, uint64_t seed) {
  const bool has_evacuations = seed / 16 % 4 == 0;
  const bool has_double_migrations = seed / 16 % 16 == 8;
  const bool has_uncommitted_migrations = seed / 16 % 8 == 5;
  const std::map<Action, size_t> base_weights{
      {kSend, 8},          {kConnect, 3}, {kClose, 3}, {kExpire, 2}, {kToggleHolder, 2}, {kToggleCommits, 2},
      {kReleasePacket, 4}, {kReplay, 6},  {kApply, 4}, {kSync, 6},   {kDeliver, 12}};
  std::vector<Action> actions{kSend, kConnect, kDeliver};
  for (int index = 0; index < kActionCount; ++index) {
    const auto action = static_cast<Action>(index);
    if ((action == kDeferHolder || action == kRebootVm || action == kEvacuate) && !has_evacuations) continue;
    if (action == kMigrateThroughDeferredHolder && !has_double_migrations) continue;
    if (action == kReplaceDeferringTable && seed / 16 % 16 != 9) continue;
    if (action == kRebootAndReturn && seed / 16 % 16 != 10) continue;
    if (action == kReturnDuringRestore && seed / 16 % 16 != 11) continue;
    if (action == kMigrateWithoutCommit && !has_uncommitted_migrations) continue;
    const size_t weight = base_weights.contains(action) ? base_weights.at(action) : 1;
    actions.insert(actions.end(), (weight << random() % 5) / 2, action);
  }
  return actions;
}

void RunSeed(Variant variant, uint64_t seed) {
  constexpr int kStepCount = 400;
  constexpr int kCheckInterval = 25;
  constexpr std::array kHostCounts{1, 2, 2, 3, 3, 4, 4, 5};
  std::mt19937_64 random(seed);
  World world(variant, /*is_tcp=*/seed % 2 != 0, kHostCounts[seed / 2 % kHostCounts.size()]);
  const std::vector<Action> actions = DrawActionMix(random, seed);
  const uint64_t idle_interval = 2 << random() % 5;
  for (int step = 1; step <= kStepCount; ++step) {
    const Action action = actions[random() % actions.size()];
    const int port = random() % 2;
    // Half of the replays are of recent messages.
    world.RunAction(action, port, random() % (action == kReplay && port == 1 ? 16 : 1 << 20));
    if (random() % idle_interval == 0) world.RunUntilIdle();
    if (step % kCheckInterval == 0) world.CheckProperties(port);
  }
}

Result SearchRandomly(Variant variant, const Options& options) {
  return SearchSeeds(options, [&](uint64_t seed) { RunSeed(variant, seed); });
}

// Tries every sequence of `depth` actions up to kReplay. After each, the network either runs until idle or delivers
// nothing; a message that was not delivered remains available to kReplay.
void ExploreStates(World& world, int host_count, int depth, absl::flat_hash_map<uint64_t, int>& explored_depths) {
  const auto [position, is_new] = explored_depths.try_emplace(world.ComputeHash(), -1);
  for (int port = 0; is_new && port < 2; ++port) world.CheckProperties(port);
  if (position->second >= depth) return;
  position->second = depth;
  for (int action = 0; depth > 0 && action <= kReplay; ++action) {
    int argument_count = action >= kMigrate && action <= kToggleCut ? host_count : 1;
    if (action == kEditPolicy) argument_count = 3;
    if (action == kReplay) argument_count = world.GetMessageCount();
    const int port_count = action < kWipe ? 2 : 1;
    for (int index = 0; index < port_count * argument_count; ++index) {
      World delayed = world;
      delayed.RunAction(static_cast<Action>(action), index % port_count, index / port_count);
      World idle = delayed;
      idle.RunUntilIdle();
      delayed.DropPendingMessages();
      for (World* const next : {&idle, &delayed}) ExploreStates(*next, host_count, depth - 1, explored_depths);
    }
  }
}

// Starts from a replicated connection that port 0 opened.
Result SearchExhaustively(Variant variant, const Options& options) {
  size_t state_count = 0;
  for (const bool is_tcp : {true, false}) {
    absl::flat_hash_map<uint64_t, int> explored_depths;
    try {
      World world(variant, is_tcp, options.host_count);
      world.RunAction(kReuseTuple, 0);
      world.RunUntilIdle();
      ExploreStates(world, options.host_count, options.depth, explored_depths);
    } catch (const Violation& violation) {
      return {false, fmt::format("{} violates {}", is_tcp ? "TCP" : "UDP", violation.what())};
    }
    state_count += explored_depths.size();
  }
  return {.summary = fmt::format("{} states passed", state_count)};
}

// Returns true if the design passes, or a broken variant fails.
bool CheckVariant(Variant variant, Options options) {
  // Few seeds catch these, so their search starts at one that did.
  const std::map<Variant, uint64_t> known_seeds{
      {Variant::kKeepTable, 88868},          {Variant::kStaleStartEpoch, 33522},
      {Variant::kNoBindingFence, 204374},    {Variant::kUncommittedRelease, 662482},
      {Variant::kUncommittedListing, 12250}, {Variant::kUnreplicatedOverride, 106907},
      {Variant::kBackdatedWitness, 56471},   {Variant::kDiscardOwnDeferredReplica, 28035}};
  if (known_seeds.contains(variant)) options.first_seed += known_seeds.at(variant);
  const Result result = options.is_exhaustive ? SearchExhaustively(variant, options) : SearchRandomly(variant, options);
  fmt::print("{}: {}\n", kVariantNames[static_cast<size_t>(variant)], result.summary);
  return result.has_passed == (variant == Variant::kCorrect);
}

}  // namespace
}  // namespace epochwall::model

int main(int argc, char** argv) {
  using namespace epochwall::model;
  Options options;
  CLI::App application(
      "Checks the model of connection state. Exits with 1 if the design fails or a broken variant passes.");
  application.option_defaults()->always_capture_default();
  application.require_subcommand(1);
  bool checks_broken_variants = false;
  application.add_flag("--broken-variants", checks_broken_variants, "Check these instead of the design");
  CLI::App* const random = application.add_subcommand("random", "Run 400 random actions for each seed");
  CLI::App* const pin_command = application.add_subcommand("pins", "The same, in the model of shared addresses");
  for (CLI::App* const command : {random, pin_command}) {
    command->add_option("--first-seed", options.first_seed);
    command->add_option("--seeds", options.seed_count, "How many seeds to run");
    command->add_option("--jobs", options.job_count)->check(CLI::PositiveNumber);
  }
  CLI::App* const exhaustive = application.add_subcommand("exhaustive", "Run every sequence of a few actions");
  exhaustive->add_option("--hosts", options.host_count)->check(CLI::Range(1, kMaxHostCount));
  exhaustive->add_option("--depth", options.depth, "The number of actions");
  CLI11_PARSE(application, argc, argv);
  if (pin_command->parsed()) return pins::CheckVariants(options, checks_broken_variants) ? 0 : 1;
  options.is_exhaustive = exhaustive->parsed();
  if (!checks_broken_variants) return CheckVariant(Variant::kCorrect, options) ? 0 : 1;
  bool are_all_caught = true;
  for (size_t index = 1; index < kVariantNames.size(); ++index)
    are_all_caught &= CheckVariant(static_cast<Variant>(index), options);
  return are_all_caught ? 0 : 1;
}

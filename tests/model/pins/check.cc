#include "tests/model/pins/check.h"

#include <map>

#include "tests/model/pins/world.h"

namespace epochwall::model::pins {
namespace {

bool CheckVariant(Variant variant, SeedOptions options) {
  // Few seeds catch these, so their search starts at one that did.
  const std::map<Variant, uint64_t> known_seeds{{Variant::kTwoAcknowledgements, 920396},
                                                {Variant::kKeepOwnSynNotes, 205303}};
  if (known_seeds.contains(variant)) options.first_seed += known_seeds.at(variant);
  std::array<std::atomic<uint64_t>, kLimitCount> limit_counts{};
  const Result result = SearchSeeds(options, [&](uint64_t seed) {
    const std::bitset<kLimitCount> limits = World(variant, seed).RunActions();
    for (size_t limit = 0; limit < kLimitCount; ++limit) {
      if (limits[limit]) ++limit_counts[limit];
    }
  });
  fmt::print("{}: {}\n", kVariantNames[static_cast<size_t>(variant)], result.summary);
  for (size_t limit = 0; variant == Variant::kCorrect && limit < kLimitCount; ++limit) {
    fmt::print("  limit {}: {} seeds\n", kLimitNames[limit], limit_counts[limit].load());
  }
  return result.has_passed != IsBroken(variant);
}

}  // namespace

bool CheckVariants(const SeedOptions& options, bool checks_broken_variants) {
  bool has_passed = true;
  for (size_t index = 0; index < kVariantNames.size(); ++index) {
    const auto variant = static_cast<Variant>(index);
    if (IsBroken(variant) == checks_broken_variants) has_passed &= CheckVariant(variant, options);
  }
  return has_passed;
}

}  // namespace epochwall::model::pins

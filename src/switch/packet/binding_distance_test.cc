#include "switch/packet/binding_distance.h"

#include <gtest/gtest.h>

#include <random>

namespace epochwall::packet {
namespace {

Epoch MakeEpoch(uint64_t generation, uint64_t offset) { return (generation << kGenerationShift) + offset; }

Epoch RoundTrip(Epoch epoch, Epoch binding) {
  return BindingDistance::Decode(epoch, BindingDistance::Encode(epoch, binding));
}

TEST(BindingDistanceTest, IsAPlainSaturatingDistanceWithinAGeneration) {
  const Epoch epoch = MakeEpoch(3, uint64_t{1} << 40);
  for (const uint64_t distance : {0UL, 5UL, 1UL << 31, (1UL << 32) - 1, 1UL << 39}) {
    const uint64_t expected = std::min<uint64_t>(distance, UINT32_MAX);
    EXPECT_EQ(BindingDistance::Encode(epoch, epoch - distance), expected);
    EXPECT_EQ(RoundTrip(epoch, epoch - distance), epoch - expected);
  }
}

TEST(BindingDistanceTest, SaturatedDistanceAcrossGenerationsStaysAnUpperBound) {
  EXPECT_EQ(BindingDistance::Decode(MakeEpoch(1, 9), UINT32_MAX), MakeEpoch(1, 9) - UINT32_MAX);
}

TEST(BindingDistanceTest, BindingOfAnEarlierGenerationIsRoundedUpByAMillionthAtMost) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 100'000; ++round) {
    const uint64_t offset = random() >> (20 + random() % 44);
    const uint64_t generation_count = 1 + random() % 20;
    const Epoch binding = MakeEpoch(2, offset);
    const Epoch epoch = MakeEpoch(2 + generation_count, random() >> (33 + random() % 31));
    const Epoch decoded = RoundTrip(epoch, binding);
    ASSERT_GE(decoded, binding);
    ASSERT_LE(decoded, generation_count <= 15 ? binding + (offset >> 20) : epoch);
    ASSERT_EQ(RoundTrip(epoch, decoded), decoded);
    ASSERT_GE(epoch - BindingDistance::Encode(epoch, binding), binding) << "as version 0.2.0 decodes it";
  }
}

}  // namespace
}  // namespace epochwall::packet

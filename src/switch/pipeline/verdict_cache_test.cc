#include "switch/pipeline/verdict_cache.h"

#include <gtest/gtest.h>

#include <random>

#include "absl/hash/hash.h"

namespace epochwall::datapath {
namespace {

// Each field has two values, so every query has neighbours that differ in one field alone.
TEST(VerdictCacheTest, ReturnsOnlyTheVerdictOfTheSameQuery) {
  constexpr int kQueryCount = 200'000;
  VerdictCache cache(/*shards_per_worker=*/1);
  std::mt19937 random(1);
  int computed_count = 0;
  for (int count = 0; count < kQueryCount; ++count) {
    const auto draw_bit = [&] { return static_cast<uint8_t>(random() % 2); };
    const bool is_ipv6 = draw_bit() != 0;
    const auto draw_address = [&] {
      return is_ipv6 ? IpAddress{IpFamily::kV6, draw_bit(), draw_bit()} : IpAddress::FromV4(draw_bit());
    };
    const Epoch epoch = 1 + count / 50'000;
    const PortId initiator{draw_bit()}, responder{draw_bit()};
    const policy::Flow flow{draw_address(), draw_address(), draw_bit(), draw_bit()};
    const uint64_t hash = absl::HashOf(epoch, initiator, responder, flow.initiator_address, flow.responder_address,
                                       flow.protocol, flow.service);
    const policy::Verdict expected{static_cast<policy::VerdictReason>(hash % 8), RuleId{hash}, RuleId{~hash}};
    const auto compute = [&] {
      ++computed_count;
      return expected;
    };
    ASSERT_EQ(cache.FindOrCompute(Instant(), epoch, initiator, responder, flow, compute), expected);
  }
  EXPECT_LT(computed_count, kQueryCount / 5);
}

}  // namespace
}  // namespace epochwall::datapath

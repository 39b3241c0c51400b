#include "switch/packet/checksum.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace epochwall::packet {
namespace {

uint16_t ComputeReferenceSum(ByteSpan bytes) {
  uint32_t sum = 0;
  for (size_t index = 0; index < bytes.size(); ++index) {
    sum += index % 2 == 0 ? bytes[index] << 8 : bytes[index];
    if (sum > 0xffff) sum -= 0xffff;
  }
  return sum;
}

void CheckSums(ByteSpan bytes) {
  constexpr uint8_t kCanary = 0xa5;
  const uint16_t expected = ComputeReferenceSum(bytes);
  Bytes copy(bytes.size() + 1, kCanary);
  EXPECT_EQ(SumWords(bytes), expected) << bytes.size() << " bytes";
  EXPECT_EQ(CopyAndSumWords(bytes, copy.data()), expected) << bytes.size() << " bytes";
  EXPECT_TRUE(std::ranges::equal(bytes, ByteSpan(copy).first(bytes.size())));
  EXPECT_EQ(copy.back(), kCanary);
}

TEST(ChecksumTest, MatchesTheExampleOfRfc1071) {
  EXPECT_EQ(SumWords(Bytes{0x00, 0x01, 0xf2, 0x03, 0xf4, 0xf5, 0xf6, 0xf7}), 0xddf2);
}

// The size also selects the vector width.
TEST(ChecksumTest, MatchesTheReferenceAtEverySizeAndAlignment) {
  Bytes random_bytes(65536);
  std::ranges::generate(random_bytes, std::mt19937(1));
  for (const Bytes& bytes : {random_bytes, Bytes(65536, 0xff), Bytes(65536, 0)}) {
    CheckSums(bytes);
    for (size_t offset = 0; offset < 4; ++offset) {
      for (size_t size = 0; size < 400; ++size) CheckSums(ByteSpan(bytes).subspan(offset, size));
    }
  }
}

}  // namespace
}  // namespace epochwall::packet

#include "switch/packet/checksum.h"

namespace epochwall::packet {
namespace {

using Vector128 [[gnu::vector_size(16)]] = uint64_t;
using Vector256 [[gnu::vector_size(32)]] = uint64_t;
using Vector512 [[gnu::vector_size(64)]] = uint64_t;

template <typename Vector, bool kCopies>
[[gnu::always_inline]] inline uint16_t SumWithVectors(ByteSpan bytes, uint8_t* destination) {
  size_t offset = 0;
  const auto read_next = [&](auto& word) __attribute__((always_inline)) {
    if (offset + sizeof word > bytes.size()) return false;
    std::memcpy(&word, bytes.data() + offset, sizeof word);
    if constexpr (kCopies) std::memcpy(destination + offset, &word, sizeof word);
    offset += sizeof word;
    return true;
  };
  uint64_t sum = 0;
  if (bytes.size() >= 2 * sizeof(Vector)) {
    // `totals` overflows, but less the upper halves' sums it is the exact sum of the lower halves.
    Vector totals{};
    Vector upper_sums{};
    for (Vector words; read_next(words);) {
      totals += words;
      upper_sums += words >> 32;
    }
    const Vector sums = totals - (upper_sums << 32) + upper_sums;
    for (size_t index = 0; index < sizeof sums / sizeof sum; ++index) sum += sums[index];
  }
  for (uint32_t word = 0; read_next(word);) sum += word;
  if (uint16_t word = 0; read_next(word)) sum += word;
  if (uint8_t byte = 0; read_next(byte)) sum += SwapBigEndian(static_cast<uint16_t>(byte << 8));
  return SwapBigEndian(FoldChecksum(sum));
}

template <bool kCopies>
[[gnu::target("avx2")]] uint16_t SumWithAvx2(ByteSpan bytes, uint8_t* destination) {
  return SumWithVectors<Vector256, kCopies>(bytes, destination);
}

template <bool kCopies>
[[gnu::target("avx512f")]] uint16_t SumWithAvx512(ByteSpan bytes, uint8_t* destination) {
  return SumWithVectors<Vector512, kCopies>(bytes, destination);
}

// A wider vector takes longer to reduce and leaves a longer tail, so it needs a longer input.
template <bool kCopies>
uint16_t DispatchSum(ByteSpan bytes, uint8_t* destination) {
  if (bytes.size() >= 256 && __builtin_cpu_supports("avx512f")) return SumWithAvx512<kCopies>(bytes, destination);
  if (bytes.size() >= 128 && __builtin_cpu_supports("avx2")) return SumWithAvx2<kCopies>(bytes, destination);
  return SumWithVectors<Vector128, kCopies>(bytes, destination);
}

}  // namespace

uint16_t SumWords(ByteSpan bytes) { return DispatchSum<false>(bytes, nullptr); }

uint16_t CopyAndSumWords(ByteSpan bytes, uint8_t* destination) { return DispatchSum<true>(bytes, destination); }

}  // namespace epochwall::packet

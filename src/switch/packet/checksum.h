// The Internet checksum (RFC 1071). The sum does not depend on byte order, so whole native words are added.
#pragma once

#include <bit>

#include "switch/packet/bytes.h"

namespace epochwall::packet {

// Adding a word to its rotation leaves the sum of its halves, with the end-around carry, in the upper half.
inline uint16_t FoldChecksum(uint64_t sum) {
  const auto half = static_cast<uint32_t>((sum + std::rotl(sum, 32)) >> 32);
  return static_cast<uint16_t>((half + std::rotl(half, 16)) >> 16);
}

// The ones' complement sum of the big-endian 16-bit words of `bytes`.
uint16_t SumWords(ByteSpan bytes);
// As SumWords, and copies `bytes` to `destination` in the same pass.
uint16_t CopyAndSumWords(ByteSpan bytes, uint8_t* destination);

// The checksum of `bytes` and of the 16-bit words already added into `sum`, such as a pseudo-header's.
// Bytes that hold a correct checksum give 0.
inline uint16_t ComputeChecksum(ByteSpan bytes, uint64_t sum = 0) {
  return static_cast<uint16_t>(~FoldChecksum(sum + SumWords(bytes)));
}

}  // namespace epochwall::packet

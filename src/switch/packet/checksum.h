// The Internet checksum (RFC 1071).
#pragma once

#include "switch/packet/bytes.h"

namespace epochwall::packet {

inline uint16_t FoldChecksum(uint64_t sum) {
  while (sum >> 16 != 0) sum = (sum & 0xffff) + (sum >> 16);
  return static_cast<uint16_t>(sum);
}

// The checksum of `bytes` and of the 16-bit words already added into `sum`, such as a pseudo-header's.
// Bytes that hold a correct checksum give 0.
inline uint16_t ComputeChecksum(ByteSpan bytes, uint64_t sum = 0) {
  // The sum does not depend on byte order, so whole native words are added, in two independent chains.
  unsigned __int128 chains[2] = {};
  uint64_t words[2] = {};
  for (; bytes.size() >= sizeof words; bytes = bytes.subspan(sizeof words)) {
    std::memcpy(words, bytes.data(), sizeof words);
    chains[0] += words[0];
    chains[1] += words[1];
  }
  words[0] = words[1] = 0;
  if (!bytes.empty()) std::memcpy(words, bytes.data(), bytes.size());
  const unsigned __int128 total = chains[0] + chains[1] + words[0] + words[1];
  const auto low = static_cast<uint64_t>(total);
  const uint16_t native_sum = FoldChecksum((low & 0xffffffff) + (low >> 32) + static_cast<uint64_t>(total >> 64));
  return static_cast<uint16_t>(~FoldChecksum(sum + SwapBigEndian(native_sum)));
}

}  // namespace epochwall::packet

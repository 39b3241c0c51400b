// A port's binding in 32 bits, relative to a later epoch. What does not fit is rounded up, which is safe: a packet
// then counts as one for a future binding, or from a former host.
//
// A restore adds about 2^44 to the epoch, so no distance reaches the bindings that it keeps. In a generation's first
// 2^31 epochs the top bit is free, and marks those instead: 4 bits of generations back, then the binding's offset in
// its generation as a 5-bit shift and a 22-bit mantissa. Read as a plain distance, that is still an upper bound.
#pragma once

#include <algorithm>
#include <bit>

#include "common/ids.h"

namespace epochwall::packet {

class BindingDistance {
 public:
  static constexpr uint32_t Encode(Epoch epoch, Epoch binding) {
    const uint64_t distance = epoch - binding;
    if (distance < kEarlierGeneration) [[likely]]
      return distance;
    if (GetOffset(epoch) >= kEarlierGeneration) return std::min<uint64_t>(distance, UINT32_MAX);
    const uint64_t generation_count = GetGeneration(epoch) - GetGeneration(binding);
    const uint64_t offset = generation_count <= kMaxGenerationCount ? GetOffset(binding) : 0;
    const int shift = std::bit_width(offset >> (kMantissaBits - 1));
    const uint64_t mantissa = (offset + (uint64_t{1} << shift) - 1) >> shift;
    return kEarlierGeneration | std::min(generation_count, kMaxGenerationCount) << kGenerationCountShift |
           shift << kMantissaBits | mantissa;
  }

  static constexpr Epoch Decode(Epoch epoch, uint32_t distance) {
    if (distance < kEarlierGeneration || distance == UINT32_MAX || GetOffset(epoch) >= kEarlierGeneration) [[likely]]
      return epoch - distance;
    const uint64_t generation = GetGeneration(epoch) - (distance >> kGenerationCountShift & kMaxGenerationCount);
    const uint64_t mantissa = distance & ((1 << kMantissaBits) - 1);
    return (generation << kGenerationShift) + (mantissa << (distance >> kMantissaBits & 31));
  }

 private:
  static constexpr uint32_t kEarlierGeneration = 1U << 31;
  static constexpr uint64_t kMaxGenerationCount = 15;
  static constexpr int kGenerationCountShift = 27;
  static constexpr int kMantissaBits = 22;

  static constexpr uint64_t GetOffset(Epoch epoch) { return epoch & ((Epoch{1} << kGenerationShift) - 1); }
};

}  // namespace epochwall::packet

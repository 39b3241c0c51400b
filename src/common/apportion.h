#pragma once

#include <cstdint>

#include "absl/numeric/int128.h"

namespace epochwall {

// Divides `total` in proportion to `weights`, a range of (key, weight), and calls assign(key, share) for each nonzero
// share. The shares add up to `total`. Returns false, with no call, if the weights add up to 0.
template <typename Weights, typename Assign>
bool Apportion(uint64_t total, const Weights& weights, const Assign& assign) {
  uint64_t remaining_weight = 0;
  for (const auto& [key, weight] : weights) remaining_weight += weight;
  if (remaining_weight == 0) return false;
  for (const auto& [key, weight] : weights) {
    if (weight == 0) continue;
    const auto share = static_cast<uint64_t>(absl::uint128(total) * weight / remaining_weight);
    total -= share;
    remaining_weight -= weight;
    if (share > 0) assign(key, share);
  }
  return true;
}

}  // namespace epochwall

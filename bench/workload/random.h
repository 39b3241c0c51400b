// Seeded random numbers that are the same with every standard library, unlike those of <random>'s distributions.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <vector>

namespace epochwall::workload {

// The finalizer of SplitMix64.
constexpr uint64_t MixBits(uint64_t value) {
  value = (value ^ value >> 30) * 0xbf58476d1ce4e5b9;
  value = (value ^ value >> 27) * 0x94d049bb133111eb;
  return value ^ value >> 31;
}

class Random {
 public:
  explicit Random(uint64_t seed) : state_(MixBits(seed)) {}

  uint64_t DrawBits() { return MixBits(state_ += 0x9e3779b97f4a7c15); }
  // Uniform in [0, bound).
  uint32_t DrawIndex(size_t bound) { return static_cast<uint32_t>(DrawBits() % bound); }
  // Uniform in [0, 1).
  double DrawFraction() { return static_cast<double>(DrawBits() >> 11) * 0x1p-53; }
  bool DrawChance(double probability) { return DrawFraction() < probability; }
  double DrawExponential(double mean) { return -mean * std::log1p(-DrawFraction()); }

  // Draws an index with a probability proportional to its weight. `cumulative_weights` holds the running sums.
  uint32_t DrawWeightedIndex(const std::vector<double>& cumulative_weights) {
    const double point = DrawFraction() * cumulative_weights.back();
    return std::upper_bound(cumulative_weights.begin(), cumulative_weights.end() - 1, point) -
           cumulative_weights.begin();
  }

  template <typename Container>
  const auto& DrawElement(const Container& elements) {
    return elements[DrawIndex(elements.size())];
  }

  template <typename Element>
  void Shuffle(std::vector<Element>& elements) {
    for (size_t count = elements.size(); count > 1; --count) std::swap(elements[count - 1], elements[DrawIndex(count)]);
  }

 private:
  uint64_t state_;
};

// Returns `count` shares that sum to 1, where share i is proportional to (i + 1) ^ -skew.
inline std::vector<double> ComputeZipfShares(size_t count, double skew) {
  std::vector<double> shares(count);
  double sum = 0;
  for (size_t index = 0; index < count; ++index) sum += shares[index] = std::pow(static_cast<double>(index + 1), -skew);
  for (double& share : shares) share /= sum;
  return shares;
}

}  // namespace epochwall::workload

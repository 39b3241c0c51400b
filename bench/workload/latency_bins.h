// A histogram of microseconds with 8 bins per power of two, so a quantile is at most 12.5% too high.
#pragma once

#include <bit>
#include <cstdint>
#include <numeric>
#include <vector>

namespace epochwall::workload {

constexpr size_t GetLatencyBin(uint32_t latency_us) {
  if (latency_us < 8) return latency_us;
  const int shift = static_cast<int>(std::bit_width(latency_us)) - 4;
  return 8 * shift + (latency_us >> shift);
}

constexpr uint64_t GetBinUpperBound(size_t bin) { return bin < 8 ? bin : ((bin % 8 + 9) << (bin / 8 - 1)) - 1; }

class LatencyBins {
 public:
  template <typename Counts>
  void Merge(const Counts& counts) {
    counts_.resize(std::max<size_t>(counts_.size(), counts.size()));
    for (size_t bin = 0; const uint64_t count : counts) counts_[bin++] += count;
  }

  // Returns 0 if there are no samples.
  uint64_t GetQuantile(double fraction) const {
    const double rank = fraction * static_cast<double>(std::accumulate(counts_.begin(), counts_.end(), uint64_t{0}));
    uint64_t count = 0;
    for (size_t bin = 0; bin < counts_.size(); ++bin) {
      count += counts_[bin];
      if (count > 0 && static_cast<double>(count) >= rank) return GetBinUpperBound(bin);
    }
    return 0;
  }

  const std::vector<uint64_t>& counts() const { return counts_; }

 private:
  std::vector<uint64_t> counts_;
};

}  // namespace epochwall::workload

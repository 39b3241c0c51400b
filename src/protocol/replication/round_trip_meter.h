// The recent round trips of one link's renewals or pings, by which a switch or leaf tells a slow relay from a slow
// path to all of them. Only availability depends on this.
#pragma once

#include <algorithm>
#include <array>

#include "protocol/lease/timings.h"

namespace epochwall::replication {

class RoundTripMeter {
 public:
  void AddSample(Duration round_trip) { samples_[sample_count_++ % samples_.size()] = round_trip; }

  Duration GetPeak() const { return std::ranges::max(samples_); }
  Duration GetMedian() const {
    auto sorted = samples_;
    std::ranges::nth_element(sorted, sorted.begin() + sorted.size() / 2);
    return sorted[sorted.size() / 2];
  }
  bool IsSlow() const { return GetPeak() >= lease::kSlowRoundTrip; }
  // How far this link's answers must be ahead of another's before moving to it can help. A move stops the updates for
  // a round trip, and equally slow links overtake each other by about as much. If the last answer was quick, the peak
  // may be that of a past outage, and must not outlast the lease.
  Duration GetFailoverMargin() const {
    const Duration margin = GetPeak() + std::min(GetPeak(), lease::kFailoverTimeout);
    const bool is_quick = samples_[(sample_count_ - 1) % samples_.size()] < lease::kSlowRoundTrip;
    return is_quick ? std::min(margin, lease::kFailoverTimeout + lease::kRenewalInterval) : margin;
  }

 private:
  std::array<Duration, 8> samples_{};
  size_t sample_count_ = 0;
};

}  // namespace epochwall::replication

#include "switch/io/tenant_shares.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "switch/io/overload_control.h"

namespace epochwall::vswitch {
namespace {

constexpr Duration kWindow = 100ms;
// For each window in which the delay has not fallen. One that discards a backlog forwards less than it could.
constexpr double kCapacityDecay = 0.9;

}  // namespace

void TenantShares::StartBatch(Instant now, Duration delay) {
  const Instant arrival_time = now - delay;
  if (window_start_time_ == Instant() || arrival_time < window_arrival_time_ - kWindow) {
    *this = {};  // The earlier packets had no timestamps.
  } else if (now >= window_start_time_ + kWindow && arrival_time >= window_arrival_time_ + kWindow / 4) {
    ComputeShares(ToSeconds(now - window_start_time_), ToSeconds(arrival_time - window_arrival_time_));
  } else {
    const bool is_catching_up = delay > 2 * OverloadControl::kMaxDelay;
    guaranteed_cost_ = is_catching_up ? 0 : share_ / 2 * ToSeconds(arrival_time - window_arrival_time_);
    return;
  }
  window_start_time_ = now;
  window_arrival_time_ = arrival_time;
  guaranteed_cost_ = 0;
}

void TenantShares::ComputeShares(double wall_seconds, double arrival_seconds) {
  capacity_ = std::max((arrival_seconds > wall_seconds ? 1 : kCapacityDecay) * capacity_,
                       static_cast<double>(std::exchange(forwarded_cost_, 0)) / wall_seconds);
  absl::erase_if(usages_, [](const auto& entry) { return entry.second.demand == 0; });
  const auto get_rate = [&](const Usage& usage) { return static_cast<double>(usage.demand) / arrival_seconds; };
  std::vector<double> rates;
  for (const auto& [tenant, usage] : usages_) rates.push_back(get_rate(usage));
  std::ranges::sort(rates, std::greater());
  double spare_capacity = capacity_;
  for (; !rates.empty() && rates.back() * static_cast<double>(rates.size()) <= spare_capacity; rates.pop_back())
    spare_capacity -= rates.back();
  share_ = rates.empty() ? capacity_ : spare_capacity / static_cast<double>(rates.size());
  for (auto& [tenant, usage] : usages_) usage = {.exceeds_share = get_rate(usage) > share_};
}

bool TenantShares::AdmitPackets(TenantId tenant, uint64_t cost, bool is_stale) {
  Usage& usage = usages_[tenant];
  usage.demand += cost;
  if (is_stale && usage.exceeds_share && static_cast<double>(usage.admitted_cost) >= guaranteed_cost_) return false;
  usage.admitted_cost += cost;
  return true;
}

}  // namespace epochwall::vswitch

// The clock by which entries age. It runs only while this switch runs and can deliver, so an outage expires nothing.
#pragma once

#include "protocol/policy/cluster_version.h"
#include "switch/conntrack/upgrade_window.h"
#include "switch/pipeline/context.h"

namespace epochwall::datapath {

class TableClock {
 public:
  explicit TableClock(Instant now) : update_time_(now), due_time_(now) {}

  void UpdateIfDue(const Context& context) {
    if (context.now < due_time_) return;
    context.RecordActivity();
    const Duration elapsed = context.now - std::exchange(update_time_, context.now);
    if (context.HasLease(context.GetAppliedEpoch())) fraction_ += std::min(elapsed, kMaxStep);
    if (fraction_ >= 1s) context.pages.progress().clock += fraction_ / 1s;
    fraction_ %= 1s;
    // A store that lacks this host may lack the cluster version too.
    if (context.host != HostNumber{} && context.store.GetClusterVersion() < policy::kClusterVersion4)
      conntrack::RenewUpgradeWindow(context.pages.progress());
    due_time_ = context.now + std::min(kMaxUpdateInterval, 1s - fraction_);
  }

 private:
  // A running datapath is called every second, so a longer gap is a pause.
  static constexpr Duration kMaxStep = 2s;
  static constexpr Duration kMaxUpdateInterval = 1ms;

  Instant update_time_;
  Duration fraction_{};
  Instant due_time_;
};

}  // namespace epochwall::datapath

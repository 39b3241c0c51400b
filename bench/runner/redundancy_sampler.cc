#include "bench/runner/redundancy_sampler.h"

#include <cmath>

#include "bench/runner/interrupt.h"
#include "bench/runner/resource_usage.h"
#include "cli/cluster/node_monitor.h"

namespace epochwall::bench {
namespace {

constexpr Duration kSampleInterval = 500ms;

}  // namespace

RedundancySampler::RedundancySampler(cluster::NodeList switches, cluster::NodeList controllers, Instant origin)
    : switches_(std::move(switches)),
      controllers_(std::move(controllers)),
      origin_(origin),
      placement_epoch_counts_(controllers_.size()),
      thread_([this](const std::stop_token& stop_token) {
        while (SleepUntil(BootClock::now() + kSampleInterval, stop_token)) SampleNodes();
      }) {}

std::vector<RedundancySample> RedundancySampler::TakeSamples() {
  thread_ = {};
  SampleNodes();
  return std::move(samples_);
}

void RedundancySampler::SampleNodes() {
  RedundancySample& sample = samples_.emplace_back();
  for (uint32_t host = 0; const HttpResponse& response : cluster::FetchMetrics(switches_)) {
    if (FindMetric(response.body, "epochwall_switch_missing_holders") != 0 ||
        FindMetric(response.body, "epochwall_switch_restoring") != 0)
      sample.degraded_hosts.push_back(host);
    ++host;
  }
  for (size_t index = 0; const HttpResponse& response : cluster::FetchMetrics(controllers_)) {
    if (const auto count = FindMetric(response.body, "epochwall_controller_placement_epochs_total"))
      sample.placement_epoch_count += AdvanceCounter(placement_epoch_counts_[index], std::llround(*count));
    ++index;
  }
  sample.time = workload::ToRunTime(BootClock::now() - origin_);
}

}  // namespace epochwall::bench

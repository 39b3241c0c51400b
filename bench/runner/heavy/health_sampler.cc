#include "bench/runner/heavy/health_sampler.h"

#include <set>

#include "bench/runner/interrupt.h"
#include "bench/runner/resource_usage.h"
#include "bench/runner/switch_counters.h"
#include "cli/cluster/node_monitor.h"

namespace epochwall::bench {
namespace {

constexpr Duration kSampleInterval = 250ms;

}  // namespace

cluster::NodeList SelectSampledSwitches(const proto::Workload& workload, const cluster::NodeList& switches) {
  constexpr uint32_t kSwitchCountPerLoad = 8;
  std::set<const cluster::Node*> selected;
  for (const proto::HeavyLoad& load : workload.heavy_loads()) {
    for (uint32_t offset = 0; offset < kSwitchCountPerLoad; ++offset)
      selected.insert(switches[(load.host() + offset) % switches.size()]);
  }
  return {selected.begin(), selected.end()};
}

HealthSampler::HealthSampler(cluster::NodeList switches, const cluster::NodeList& controllers, Instant origin)
    : nodes_(std::move(switches)), origin_(origin) {
  nodes_.insert(nodes_.end(), controllers.begin(), controllers.end());
  states_.resize(nodes_.size());
  thread_ = std::jthread([this](const std::stop_token& stop_token) {
    while (SleepUntil(BootClock::now() + kSampleInterval, stop_token)) SampleNodes();
  });
}

std::vector<HealthSample> HealthSampler::TakeSamples() {
  thread_ = {};
  SampleNodes();
  return std::move(samples_);
}

void HealthSampler::SampleNodes() {
  const std::vector<HttpResponse> responses = cluster::FetchMetrics(nodes_);
  HealthSample sample{.time = workload::ToRunTime(BootClock::now() - origin_)};
  for (size_t index = 0; index < nodes_.size(); ++index) {
    const std::string& page = responses[index].body;
    NodeState& state = states_[index];
    if (!IsSuccess(responses[index].status)) {
      ++sample.unanswered_count;
    } else if (nodes_[index]->role() == kControllerRole) {
      const std::optional<double> count = FindMetric(page, "epochwall_controller_activations_total");
      if (count) sample.takeover_count += AdvanceCounter(state.counter, std::llround(*count));
    } else {
      // The drops reveal a lapse that began and ended between two samples.
      workload::CounterMap counters = ParseSwitchCounters(page);
      const bool is_lapsed =
          AdvanceCounter(state.counter, counters["drops.lease_expired"] + counters["drops.admission_closed"]) > 0 ||
          FindMetric(page, "epochwall_switch_admits_connections") == 0;
      sample.lease_lapse_count += is_lapsed && !state.is_lapsed;
      state.is_lapsed = is_lapsed;
      sample.max_switch_bytes =
          std::max(sample.max_switch_bytes, FindMetric(page, "process_resident_memory_bytes").value_or(0));
    }
  }
  samples_.push_back(sample);
}

}  // namespace epochwall::bench

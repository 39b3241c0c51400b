#include "control/controller/enforcement_sampler.h"

#include "absl/strings/numbers.h"

namespace epochwall::controller {
namespace {

constexpr Duration kSampleInterval = 1s;

}  // namespace

void EnforcementSampler::HandleResponse(Instant submit_time, const HttpResponse& response) {
  if (submit_time < next_sample_time_ || response.headers.contains("Idempotent-Replayed")) return;
  const auto header = response.headers.find("X-Epochwall-Epoch");
  Epoch epoch = 0;
  if (header == response.headers.end() || !absl::SimpleAtoi(header->second, &epoch)) return;
  next_sample_time_ = submit_time + kSampleInterval;
  const auto observe = [this, submit_time](const std::optional<replication::Enforcement>& enforcement) {
    if (!enforcement || enforcement->host_count == 0) return;
    (enforcement->fenced_hosts.empty() ? enforced_latency_ : fenced_latency_).Observe(BootClock::now() - submit_time);
  };
  post_([this, epoch, observe] {
    log_.replicator().hosts().CheckEnforcement(BootClock::now(), epoch, /*waits=*/true, observe);
  });
}

// One dead host makes every wide edit wait for its deadline, which would hide the time that the live hosts need.
void EnforcementSampler::WriteMetrics(MetricsWriter& writer) const {
  for (const auto& [outcome, histogram] : {std::pair("enforced", &enforced_latency_), {"fenced", &fenced_latency_}}) {
    writer.AddHistogram("controller_enforcement_seconds",
                        "From receiving a sampled edit until each affected host has reported it or is fenced",
                        *histogram, {{"outcome", outcome}});
  }
}

}  // namespace epochwall::controller

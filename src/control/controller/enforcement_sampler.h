// Measures how long edits take to be enforced, by waiting for a sample of them as a client would.
//
// A wait makes each affected switch send a report of its own, so waiting for every edit would multiply the reports.
#pragma once

#include "common/metrics.h"
#include "control/sequencer/replicated_log.h"

namespace epochwall::controller {

class EnforcementSampler {
 public:
  // The sequencer must be polled after a task of `post` has run.
  using Post = std::function<void(std::function<void()> task)>;

  EnforcementSampler(sequencer::ReplicatedLog& log, Post post) : log_(log), post_(std::move(post)) {}

  // May be called inside the sequencer.
  void HandleResponse(Instant submit_time, const HttpResponse& response);
  void WriteMetrics(MetricsWriter& writer) const;

 private:
  sequencer::ReplicatedLog& log_;
  Post post_;
  Instant next_sample_time_ = Instant::min();
  LatencyHistogram enforced_latency_;
  LatencyHistogram fenced_latency_;
};

}  // namespace epochwall::controller

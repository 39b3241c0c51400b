// Sums of the hosts' time series, over hosts or over time.
#pragma once

#include "bench/runner/report.h"
#include "bench/workload/latency_bins.h"

namespace epochwall::bench {

struct IntervalTotals {
  uint64_t sent_count = 0;
  uint64_t received_count = 0;
  uint64_t probe_count = 0;
  uint64_t must_deliver_count = 0;
  uint64_t lost_count = 0;
  RunTime max_latency = 0;
  workload::LatencyBins latencies;

  boost::json::object DescribeLatency() const {
    boost::json::object summary;
    for (const auto& [name, fraction] :
         {std::pair("p50_ms", 0.5), std::pair("p99_ms", 0.99), std::pair("p999_ms", 0.999)}) {
      summary[name] = ConvertToMilliseconds(std::min<RunTime>(latencies.GetQuantile(fraction), max_latency));
    }
    summary["max_ms"] = ConvertToMilliseconds(max_latency);
    return summary;
  }

  void Add(const proto::HostFindings::Interval& interval) {
    sent_count += interval.sent_count();
    received_count += interval.received_count();
    probe_count += interval.probe_count();
    must_deliver_count += interval.must_deliver_count();
    lost_count += interval.lost_count();
    max_latency = std::max<RunTime>(max_latency, interval.max_latency_us());
    latencies.Merge(interval.latency_bins());
  }

  void Merge(const IntervalTotals& other) {
    sent_count += other.sent_count;
    received_count += other.received_count;
    probe_count += other.probe_count;
    must_deliver_count += other.must_deliver_count;
    lost_count += other.lost_count;
    max_latency = std::max(max_latency, other.max_latency);
    latencies.Merge(other.latencies.counts());
  }
};

inline RunTime GetSeriesInterval(const RunRecord& record) {
  return workload::ConvertSeconds(record.scenario.workload->series_interval_ms() / 1000);
}

}  // namespace epochwall::bench

// Prometheus metrics. Hot paths keep plain integers, and a source copies them here when /metrics is read.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/clock.h"

namespace epochwall {

// Counts durations in buckets that double from 250 us to 16 s.
struct LatencyHistogram {
  static constexpr Duration kFirstBound = 250us;
  static constexpr size_t kBoundCount = 17;

  void Observe(Duration duration);

  std::vector<uint64_t> counts = std::vector<uint64_t>(kBoundCount + 1);
  Duration sum{};
};

// Names get the prefix "epochwall_", except the standard "process_" ones.
// A counter's name ends in "_total" and a histogram's in "_seconds".
class MetricsWriter {
 public:
  using Labels = std::map<std::string, std::string>;

  MetricsWriter();
  ~MetricsWriter();

  void AddCounter(const std::string& name, const std::string& help, double value, const Labels& labels = {});
  void AddGauge(const std::string& name, const std::string& help, double value, const Labels& labels = {});
  void AddHistogram(const std::string& name, const std::string& help, const LatencyHistogram& histogram,
                    const Labels& labels = {});
  std::string Serialize() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// Returns the sample without labels that MetricsWriter wrote to `page` for `name`.
std::optional<double> FindMetricValue(std::string_view page, const std::string& name);

}  // namespace epochwall

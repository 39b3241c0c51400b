#include "common/metrics.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <charconv>
#include <cmath>

namespace epochwall {
namespace {

std::string AddPrefix(const std::string& name) { return name.starts_with("process_") ? name : "epochwall_" + name; }

}  // namespace

void LatencyHistogram::Observe(Duration duration) {
  size_t index = 0;
  while (index < kBoundCount && duration > kFirstBound * (1 << index)) ++index;
  ++counts[index];
  sum += duration;
}

struct MetricsWriter::State {
  prometheus::ClientMetric& AddSample(const std::string& name, const std::string& help, prometheus::MetricType type,
                                      const Labels& labels) {
    const auto [position, is_new] = family_indexes.try_emplace(name, families.size());
    if (is_new) families.push_back({AddPrefix(name), help, type, {}});
    prometheus::ClientMetric& sample = families[position->second].metric.emplace_back();
    for (const auto& [label_name, value] : labels) sample.label.push_back({label_name, value});
    return sample;
  }

  std::map<std::string, size_t> family_indexes;
  std::vector<prometheus::MetricFamily> families;
};

MetricsWriter::MetricsWriter() : state_(std::make_unique<State>()) {}
MetricsWriter::~MetricsWriter() = default;

void MetricsWriter::AddCounter(const std::string& name, const std::string& help, double value, const Labels& labels) {
  state_->AddSample(name, help, prometheus::MetricType::Counter, labels).counter.value = value;
}

void MetricsWriter::AddGauge(const std::string& name, const std::string& help, double value, const Labels& labels) {
  state_->AddSample(name, help, prometheus::MetricType::Gauge, labels).gauge.value = value;
}

void MetricsWriter::AddHistogram(const std::string& name, const std::string& help, const LatencyHistogram& histogram,
                                 const Labels& labels) {
  auto& output = state_->AddSample(name, help, prometheus::MetricType::Histogram, labels).histogram;
  output.sample_sum = ToSeconds(histogram.sum);
  for (size_t index = 0; index < histogram.counts.size(); ++index) {
    output.sample_count += histogram.counts[index];
    const bool is_bounded = index < LatencyHistogram::kBoundCount;
    output.bucket.push_back(
        {output.sample_count, is_bounded ? ToSeconds(LatencyHistogram::kFirstBound * (1 << index)) : INFINITY});
  }
}

std::string MetricsWriter::Serialize() const { return prometheus::TextSerializer().Serialize(state_->families); }

std::optional<double> FindMetricValue(std::string_view page, const std::string& name) {
  const std::string prefix = "\n" + AddPrefix(name) + " ";
  const size_t offset = page.find(prefix);
  if (offset == std::string_view::npos) return std::nullopt;
  double value = 0;
  if (std::from_chars(page.data() + offset + prefix.size(), page.data() + page.size(), value).ec != std::errc())
    return std::nullopt;
  return value;
}

}  // namespace epochwall

#include "bench/switch_counters.h"

#include <cmath>

#include "absl/strings/str_split.h"
#include "absl/strings/strip.h"
#include "cluster/node_monitor.h"

namespace epochwall::bench {

workload::CounterMap ParseSwitchCounters(std::string_view page) {
  constexpr size_t kLabelledFieldCount = 4;  // Name, label name, label value and value.
  workload::CounterMap counters;
  for (const absl::string_view line : absl::StrSplit(absl::string_view(page.data(), page.size()), '\n')) {
    const std::vector<absl::string_view> fields = absl::StrSplit(line, absl::ByAnyChar("{=\"} "), absl::SkipEmpty());
    absl::string_view name = fields.empty() ? "" : fields[0];
    if (!absl::ConsumePrefix(&name, "epochwall_switch_") || !absl::ConsumeSuffix(&name, "_total")) continue;
    const std::string label = fields.size() == kLabelledFieldCount ? "." + std::string(fields[2]) : "";
    counters[std::string(name) + label] += std::llround(std::stod(std::string(fields.back())));
  }
  return counters;
}

SwitchSamples SampleSwitchCounters(const cluster::NodeList& switches) {
  SwitchSamples samples;
  for (const HttpResponse& response : cluster::FetchMetrics(switches)) {
    samples.push_back(response.status == 200 ? std::optional(ParseSwitchCounters(response.body)) : std::nullopt);
  }
  return samples;
}

}  // namespace epochwall::bench

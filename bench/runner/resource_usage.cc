#include "bench/runner/resource_usage.h"

#include <fmt/format.h>

#include <boost/json/value.hpp>
#include <cmath>
#include <ctime>
#include <map>

#include "cli/cluster/node_monitor.h"

namespace epochwall::bench {

std::optional<double> FindMetric(std::string_view page, std::string_view name) {
  const std::string prefix = fmt::format("\n{} ", name);
  const size_t position = page.find(prefix);
  if (position == std::string_view::npos) return std::nullopt;
  const std::string_view rest = page.substr(position + prefix.size());
  return std::stod(std::string(rest.substr(0, rest.find('\n'))));
}

uint64_t AdvanceCounter(std::optional<uint64_t>& counter, uint64_t value) {
  return value - std::min(value, std::exchange(counter, value).value_or(value));
}

ResourceSample SampleResources(const cluster::NodeList& nodes) {
  ResourceSample sample{.own_cpu_seconds = static_cast<double>(std::clock()) / CLOCKS_PER_SEC};
  for (const HttpResponse& response : cluster::FetchMetrics(nodes)) {
    const std::optional<double> cpu = FindMetric(response.body, "process_cpu_seconds_total");
    const std::optional<double> memory = FindMetric(response.body, "process_resident_memory_bytes");
    const double age = ToSeconds(std::chrono::system_clock::now().time_since_epoch()) -
                       FindMetric(response.body, "process_start_time_seconds").value_or(0);
    sample.nodes.push_back(cpu && memory ? std::optional(ResourceSample::Usage{*cpu, *memory, age}) : std::nullopt);
  }
  return sample;
}

boost::json::object SummarizeResources(const cluster::NodeList& nodes, const ResourceSample& first,
                                       const ResourceSample& last, double seconds) {
  constexpr double kMinAgeSeconds = 5;
  struct Totals {
    uint32_t node_count = 0;
    double cores = 0;
    double max_cores = 0;
    double bytes = 0;
    double max_bytes = 0;
  };
  std::map<std::string, Totals> totals_by_role;
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (!first.nodes[index] || !last.nodes[index]) continue;
    const auto [cpu_seconds, bytes, age_seconds] = *last.nodes[index];
    // A restarted node's counter covers only its last process. One that has just started is mostly its start-up.
    const double cores = age_seconds < seconds ? cpu_seconds / std::max(age_seconds, kMinAgeSeconds)
                                               : (cpu_seconds - first.nodes[index]->cpu_seconds) / seconds;
    Totals& totals = totals_by_role[nodes[index]->role()];
    totals = {totals.node_count + 1, totals.cores + cores, std::max(totals.max_cores, cores), totals.bytes + bytes,
              std::max(totals.max_bytes, bytes)};
  }
  boost::json::object summary;
  for (const auto& [role, totals] : totals_by_role) {
    summary[role] = {{"sampled_node_count", totals.node_count},
                     {"cores", totals.cores},
                     {"max_node_cores", totals.max_cores},
                     {"memory_mib", std::llround(totals.bytes / (1 << 20))},
                     {"max_node_memory_mib", std::llround(totals.max_bytes / (1 << 20))}};
  }
  summary["bench"].emplace_object()["cores"] = (last.own_cpu_seconds - first.own_cpu_seconds) / seconds;
  return summary;
}

}  // namespace epochwall::bench

// CPU time and memory of every node, from its /metrics page.
#pragma once

#include <boost/json/object.hpp>
#include <optional>

#include "cli/cluster/cluster_directory.h"

namespace epochwall::bench {

struct ResourceSample {
  struct Usage {
    double cpu_seconds = 0;
    double resident_bytes = 0;
    double age_seconds = 0;  // Of the process.
  };

  std::vector<std::optional<Usage>> nodes;  // Absent if the node did not answer.
  double own_cpu_seconds = 0;
};

// Returns the value of the unlabelled metric `name` in the Prometheus text `page`.
std::optional<double> FindMetric(std::string_view page, std::string_view name);
// Returns by how much `value` exceeds `counter`, and stores it there.
uint64_t AdvanceCounter(std::optional<uint64_t>& counter, uint64_t value);

ResourceSample SampleResources(const cluster::NodeList& nodes);
// By role: the CPU time between the two samples over the `seconds` between them, and the memory at the second sample.
boost::json::object SummarizeResources(const cluster::NodeList& nodes, const ResourceSample& first,
                                       const ResourceSample& last, double seconds);

}  // namespace epochwall::bench

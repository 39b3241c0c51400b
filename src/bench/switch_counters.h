// The switches' own packet counters, from their /metrics pages.
#pragma once

#include <optional>
#include <vector>

#include "cluster/cluster_directory.h"
#include "workload/machine_counters.h"

namespace epochwall::bench {

// Returns the counters of the Prometheus text `page`, named without their common prefix and suffix and followed by
// their label's value, such as "vm_frames" and "drops.lease_expired".
workload::CounterMap ParseSwitchCounters(std::string_view page);

// One entry for each switch, which is absent if it did not answer.
using SwitchSamples = std::vector<std::optional<workload::CounterMap>>;

SwitchSamples SampleSwitchCounters(const cluster::NodeList& switches);

}  // namespace epochwall::bench

// Runs a scenario on a running cluster: creates the policy, opens the connections, offers the load under the fault
// schedule, collects the record and judges it.
#pragma once

#include <boost/json/object.hpp>
#include <functional>
#include <optional>

#include "bench/runner/fault_injector.h"
#include "bench/workload/scenario.h"

namespace epochwall::bench {

struct RunOptions {
  LocalControls controls;
  // Returns nothing until the time has been chosen. If it is null, the load starts once the connections are open.
  std::function<std::optional<Instant>()> get_start_time;
  bool deletes_policy = false;
};

// Returns the report. Prints progress to stderr. Throws CommandError if the run cannot start.
boost::json::object RunScenario(const workload::Scenario& scenario, const cluster::ClusterDirectory& directory,
                                const RunOptions& options);

}  // namespace epochwall::bench

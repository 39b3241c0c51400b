// Everything that was observed in one run. The report is a pure function of it.
#pragma once

#include <boost/json/object.hpp>
#include <optional>

#include "bench/runner/edit_driver.h"
#include "bench/runner/fault_schedule.h"
#include "bench/runner/heavy/health_sampler.h"
#include "bench/runner/heavy/heavy_driver.h"
#include "bench/workload/machine_counters.h"
#include "bench/workload/verdict_timeline.h"
#include "bench/workload/violation_log.h"

namespace epochwall::bench {

struct HostRecord {
  std::string machine;
  std::string failure;  // Why its record is missing or incomplete.
  std::optional<proto::HostReceipts> receipts;
  proto::HostFindings findings;
  Duration clock_error{};
  uint64_t connection_count = 0;
  workload::CounterMap switch_counters;       // During the run, except while a restart excused its losses.
  bool are_switch_counters_complete = false;  // Its switch answered each time that it was read.
  bool was_switch_restarted = false;
};

struct RunRecord {
  const workload::Scenario& scenario;
  std::vector<EditOutcome> outcomes;
  std::vector<Fault> faults;
  std::map<std::string, size_t> node_counts;  // By role.
  std::vector<workload::VerdictTimeline> timelines;
  std::vector<HostRecord> hosts;
  workload::ViolationLog violations;  // Those that the coordinator found; the hosts' are in their findings.
  std::vector<std::string> failures;  // Other reasons why the run does not pass.
  boost::json::object setup_seconds;
  boost::json::object resources;
  std::vector<HeavyLoadOutcome> heavy_loads;
  std::vector<HealthSample> health_samples;  // Only with heavy loads.
};

}  // namespace epochwall::bench

// Everything that was observed in one run. The report is a pure function of it.
#pragma once

#include <boost/json/object.hpp>
#include <optional>

#include "bench/runner/edit_driver.h"
#include "bench/runner/fault_schedule.h"
#include "bench/runner/heavy/health_sampler.h"
#include "bench/runner/heavy/heavy_driver.h"
#include "bench/runner/redundancy_sampler.h"
#include "bench/workload/machine_counters.h"
#include "bench/workload/tunnel_balance.h"
#include "bench/workload/verdict_timeline.h"
#include "bench/workload/violation_log.h"

namespace epochwall::bench {

// One reading of a switch's tunnel counts, which survive its restarts.
struct PeerCounters {
  struct Peer {
    int64_t sent_count = 0;
    int64_t received_count = 0;
  };

  uint64_t creation_unix_ns = 0;
  std::map<uint32_t, Peer> by_peer;
};

using HostPath = std::pair<uint32_t, uint32_t>;  // The sender and the receiver.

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
  std::optional<PeerCounters> first_peer_counters;
  std::optional<PeerCounters> last_peer_counters;
};

struct RunRecord {
  HostPath GetPath(uint32_t sender, uint32_t bundle) const {
    const uint32_t client = scenario.vms[scenario.bundles[bundle].client_vm].host;
    return {sender, client == sender ? scenario.vms[scenario.bundles[bundle].server_vm].host : client};
  }

  const workload::Scenario& scenario;
  Instant origin;  // The start of the load.
  std::vector<EditOutcome> outcomes;
  std::vector<Fault> faults;
  std::map<std::string, size_t> node_counts;  // By role.
  std::vector<workload::VerdictTimeline> timelines;
  std::vector<HostRecord> hosts;
  workload::ViolationLog violations;         // Those that the coordinator found; the hosts' are in their findings.
  std::vector<std::string> failures;         // Other reasons why the run does not pass.
  workload::RangesByStream underlay_losses;  // See underlay_loss.h.
  workload::LateArrivals late_arrivals;
  boost::json::object strict_figures;  // Only if the hosts' findings are of a second judgement, with proved losses.
  std::vector<RunTime> floor_send_times;
  boost::json::object setup_seconds;
  boost::json::object resources;
  std::vector<HeavyLoadOutcome> heavy_loads;
  std::vector<HealthSample> health_samples;          // Only with heavy loads.
  std::vector<RedundancySample> redundancy_samples;  // Only with max_redundancy_gap_s.
};

}  // namespace epochwall::bench

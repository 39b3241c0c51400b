// Resolves a workload's faults to nodes and times. The result depends only on the seed and on names, so every machine
// of a deployment computes the same schedule from its own directory.
#pragma once

#include <string>
#include <vector>

#include "bench/workload/run_time.h"
#include "cli/cluster/cluster_directory.h"
#include "proto/workload.pb.h"

namespace epochwall::bench {

using workload::RunTime;

struct Fault {
  const proto::WorkloadFault* spec = nullptr;
  cluster::NodeList nodes;  // Those that the directory lists. The active controller is added when it is found.
  RunTime begin = 0;
  RunTime end = 0;  // When the nodes are started, resumed or reconnected.
  // The fault may take hold anywhere within `slack` of `begin`, and likewise for `end`.
  RunTime slack = 0;
  bool is_injected_here = false;
  std::string error;

  bool IsPartition() const {
    return spec->type() == proto::WorkloadFault::CUT_OFF || spec->type() == proto::WorkloadFault::ISOLATE;
  }
  bool UsesPacketFilter() const {
    return IsPartition() || spec->type() == proto::WorkloadFault::LOSE_PACKETS ||
           spec->type() == proto::WorkloadFault::SLOW_MACHINE;
  }
  bool ExcusesLoss() const {
    return spec->type() != proto::WorkloadFault::RESTART && spec->type() != proto::WorkloadFault::LOSE_PACKETS;
  }
};

std::string GetSwitchName(uint32_t host);
std::string GetHostName(uint32_t host);
bool NeedsPacketFilter(const proto::Workload& workload);
// The nodes that share a zone with one of `nodes`. Throws std::invalid_argument if that has none.
cluster::NodeList ExpandToZones(const cluster::ClusterDirectory& directory, const cluster::NodeList& nodes);

// `workload` and `directory` must outlive the result. Throws std::invalid_argument if a target does not exist.
std::vector<Fault> ScheduleFaults(const proto::Workload& workload, const cluster::ClusterDirectory& directory);

}  // namespace epochwall::bench

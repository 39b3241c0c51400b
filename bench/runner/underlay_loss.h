// Proves which packets were lost between two machines, and not in a switch.
//
// One host on each machine captures the tunnel datagrams that leave and enter it. A packet is proved lost in the
// underlay if it left a machine towards its receiver's switch and never arrived at that switch's machine. No drop,
// miscount or restart of a switch can cause that. The switches' own per-peer counts are a second measurement, and must
// not contradict the first. See journal/loss-accounting.md.
#pragma once

#include "bench/runner/run_record.h"

namespace epochwall::bench {

// Makes `host` capture if it is the first of its machine and the run has an underlay. `switches` is indexed by host.
void PlanCapture(const proto::Workload& workload, const cluster::NodeList& switches, uint32_t host,
                 proto::HostPlan& plan);
// Gives a plan with a capture the keys that it needs to find the packets' labels.
void AddTunnelKeys(const cluster::ClusterDirectory& directory, proto::HostPlan& plan);
// Returns, for each machine whose capture is missing or incomplete, the reason.
std::map<std::string, std::string> ListCaptureErrors(const RunRecord& record);
// Sets `underlay_losses` and `late_arrivals`. `record` must have the hosts' receipts.
void FindUnderlayFaults(RunRecord& record);

// Returns what the sender's switch sent less what the receiver's read, unless either was wiped or did not answer.
std::optional<int64_t> CountTunnelLoss(const RunRecord& record, HostPath path);
// Adds a failure if a path has more proved losses than its switches counted. `record` must have the final findings.
void CheckTunnelCounts(RunRecord& record);

}  // namespace epochwall::bench

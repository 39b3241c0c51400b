// Reads nodes' monitoring addresses, many at a time.
#pragma once

#include <vector>

#include "cli/cluster/cluster_directory.h"
#include "common/clock.h"
#include "common/http_message.h"

namespace epochwall::cluster {

enum class NodeCondition {
  kListening,  // Answers, perhaps with a problem.
  kJoined,     // The same, and an etcd member has its data and its vote, with or without a quorum.
  kHealthy,
  kReplicated,  // A switch has restored its table, and its replicas and those that it holds are complete.
};

inline constexpr Duration kMonitoringTimeout = 3s;

// For each of `nodes`, why it does not meet `condition`, or an empty string.
std::vector<std::string> FetchProblems(const NodeList& nodes, NodeCondition condition);
// Returns one response for each of `nodes`.
std::vector<HttpResponse> FetchMetrics(const NodeList& nodes, Duration timeout = kMonitoringTimeout);

// Throws CommandError at `deadline`, or as soon as one of `nodes` that is local has exited, quoting its log.
// Up to `tolerated_count` of them need not meet `condition`.
void WaitForNodes(NodeList nodes, NodeCondition condition, Instant deadline, size_t tolerated_count = 0);

}  // namespace epochwall::cluster

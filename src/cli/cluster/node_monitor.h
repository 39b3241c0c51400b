// Reads nodes' monitoring addresses, many at a time.
#pragma once

#include <vector>

#include "cli/cluster/cluster_directory.h"
#include "common/clock.h"
#include "common/http_message.h"

namespace epochwall::cluster {

enum class NodeCondition {
  kListening,  // Answers, perhaps with a problem.
  kHealthy,
};

// Returns one response for each of `nodes`.
std::vector<HttpResponse> FetchHealth(const NodeList& nodes);
std::vector<HttpResponse> FetchMetrics(const NodeList& nodes);

// Throws CommandError at `deadline`, or as soon as one of `nodes` that is local has exited, quoting its log.
void WaitForNodes(NodeList nodes, NodeCondition condition, Instant deadline);

}  // namespace epochwall::cluster

#include "cli/cluster/node_monitor.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <thread>

#include "absl/functional/function_ref.h"
#include "absl/strings/str_split.h"
#include "cli/cluster/etcd_votes.h"
#include "cli/cluster/node_process.h"
#include "common/command_error.h"
#include "common/http_client.h"
#include "common/metrics.h"
#include "common/stopping_problem.h"
#include "control/etcd/monitoring.h"

namespace epochwall::cluster {
namespace {

constexpr Duration kProgressDelay = 10s;
constexpr Duration kPollInterval = 20ms;
constexpr size_t kMaxConcurrentRequests = 256;
constexpr size_t kMaxReportedNodes = 8;
constexpr std::streamoff kLogTailBytes = 1500;

std::vector<HttpResponse> FetchAll(const NodeList& nodes, absl::FunctionRef<std::string(const Node&)> get_target,
                                   Duration timeout) {
  EventLoop loop;
  std::vector<HttpResponse> responses(nodes.size());
  for (size_t first = 0; first < nodes.size(); first += kMaxConcurrentRequests) {
    std::vector<std::unique_ptr<HttpClient>> clients;
    size_t response_count = 0;
    for (size_t i = first; i < std::min(nodes.size(), first + kMaxConcurrentRequests); ++i) {
      const Endpoint server = Endpoint::ParseField("monitoring_address", nodes[i]->monitoring_address());
      clients.push_back(std::make_unique<HttpClient>(loop, HttpClient::Options{.server = server}));
      clients.back()->Send({"GET", get_target(*nodes[i])}, timeout, [&, i](HttpResponse response) {
        responses[i] = std::move(response);
        ++response_count;
      });
    }
    loop.RunUntil([&] { return response_count == clients.size(); }, 2 * timeout);
  }
  return responses;
}

std::string ReadLogTail(const Node& node) {
  std::ifstream log(node.log_file(), std::ios::ate);
  std::string line;
  if (log.tellg() > kLogTailBytes) {
    std::getline(log.seekg(-kLogTailBytes, std::ios::end), line);
  } else {
    log.seekg(0);
  }
  std::string tail;
  while (std::getline(log, line)) tail += "\n  " + line;
  return tail;
}

void CheckRunning(const Node& node) {
  if (node.pid_file().empty() || FindProcessId(node)) return;
  throw CommandError(ExitCode::kFailure, fmt::format("{} is not running. The end of {}:{}", node.name(),
                                                     node.log_file(), ReadLogTail(node)));
}

std::string GetProbeTarget(const Node& node, NodeCondition condition) {
  if (condition == NodeCondition::kReplicated) return "/metrics";
  if (node.role() != kEtcdRole) return "/healthz";
  if (condition != NodeCondition::kHealthy) return "/metrics";  // Without a quorum, /health blocks.
  // One member's space alarm fails every member's check, and would stop the rolling restart that raises their quota.
  // The controllers report it.
  return "/health?exclude=NOSPACE";
}

std::string DescribeProblem(const Node& node, const HttpResponse& response, NodeCondition condition) {
  if (response.body.starts_with(kStoppingProblem)) return kStoppingProblem;
  if (response.status != 0 && condition == NodeCondition::kListening) return "";
  if (response.status == 200 && condition == NodeCondition::kReplicated) {
    const bool is_replicated = FindMetricValue(response.body, "switch_restoring") == 0 &&
                               FindMetricValue(response.body, "switch_missing_backups") == 0;
    return is_replicated ? "" : "replicas are incomplete, so wiping a switch could end connections";
  }
  const bool is_local_member = node.role() == kEtcdRole && !node.config_file().empty();
  if (response.status == 200) return is_local_member ? DescribeVotingProblem(node) : "";
  const std::string problem = response.body.substr(0, response.body.find('\n'));
  if (response.status != 0 && condition == NodeCondition::kJoined &&
      (!is_local_member || problem == etcd::kAwaitingMajorityProblem)) {
    return "";
  }
  return problem.empty() ? fmt::format("HTTP status {}", response.status) : problem;
}

// Tenants fill a table, which a restart keeps, and a slow network stays slow. So no command can wait for those to end.
bool HasOnlyLastingProblems(const std::string& problems) {
  const std::vector<std::string> parts = absl::StrSplit(problems, "; ");
  return std::ranges::all_of(parts, [](const std::string& part) {
    return part.starts_with("the connection table is full") || part.starts_with("the connection table was full") ||
           part.starts_with("is slow:");
  });
}

}  // namespace

std::vector<std::string> FetchProblems(const NodeList& nodes, NodeCondition condition) {
  const std::vector<HttpResponse> responses =
      FetchAll(nodes, [&](const Node& node) { return GetProbeTarget(node, condition); }, kMonitoringTimeout);
  std::vector<std::string> problems(nodes.size());
  for (size_t i = 0; i < nodes.size(); ++i) problems[i] = DescribeProblem(*nodes[i], responses[i], condition);
  return problems;
}

std::vector<HttpResponse> FetchMetrics(const NodeList& nodes, Duration timeout) {
  return FetchAll(nodes, [](const Node&) -> std::string { return "/metrics"; }, timeout);
}

void WaitForNodes(NodeList nodes, NodeCondition condition, Instant deadline, size_t tolerated_count) {
  Instant progress_time = BootClock::now() + kProgressDelay;
  while (true) {
    const std::vector<std::string> node_problems = FetchProblems(nodes, condition);
    NodeList pending_nodes;
    std::string problems;
    for (size_t i = 0; i < nodes.size(); ++i) {
      CheckRunning(*nodes[i]);
      if (node_problems[i].empty() || HasOnlyLastingProblems(node_problems[i])) continue;
      pending_nodes.push_back(nodes[i]);
      if (pending_nodes.size() > kMaxReportedNodes) continue;
      problems += fmt::format("\n  {} ({}): {}", nodes[i]->name(), nodes[i]->monitoring_address(), node_problems[i]);
    }
    if (pending_nodes.size() <= tolerated_count) return;
    if (BootClock::now() >= deadline) {
      throw CommandError(ExitCode::kUnavailable,
                         fmt::format("{} nodes were not ready at the timeout:{}", pending_nodes.size(), problems));
    }
    if (BootClock::now() >= progress_time) {
      fmt::print(stderr, "Waiting for {} nodes:{}\n", pending_nodes.size(), problems);
      progress_time = Instant::max();
    }
    nodes = std::move(pending_nodes);
    std::this_thread::sleep_for(kPollInterval);
  }
}

}  // namespace epochwall::cluster

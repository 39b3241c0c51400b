#include "cli/cluster/node_monitor.h"

#include <fmt/format.h>

#include <fstream>
#include <thread>

#include "absl/strings/ascii.h"
#include "cli/cluster/node_process.h"
#include "common/command_error.h"
#include "common/http_client.h"

namespace epochwall::cluster {
namespace {

constexpr Duration kRequestTimeout = 3s;
constexpr Duration kPollInterval = 20ms;
constexpr size_t kMaxConcurrentRequests = 256;
constexpr size_t kMaxReportedNodes = 8;
constexpr std::streamoff kLogTailBytes = 1500;

std::vector<HttpResponse> FetchAll(const NodeList& nodes, std::string (*get_target)(const Node&)) {
  EventLoop loop;
  std::vector<HttpResponse> responses(nodes.size());
  for (size_t first = 0; first < nodes.size(); first += kMaxConcurrentRequests) {
    std::vector<std::unique_ptr<HttpClient>> clients;
    size_t response_count = 0;
    for (size_t i = first; i < std::min(nodes.size(), first + kMaxConcurrentRequests); ++i) {
      const Endpoint server = Endpoint::ParseField("monitoring_address", nodes[i]->monitoring_address());
      clients.push_back(std::make_unique<HttpClient>(loop, HttpClient::Options{.server = server}));
      clients.back()->Send({"GET", get_target(*nodes[i])}, kRequestTimeout, [&, i](HttpResponse response) {
        responses[i] = std::move(response);
        ++response_count;
      });
    }
    loop.RunUntil([&] { return response_count == clients.size(); }, 2 * kRequestTimeout);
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

}  // namespace

std::vector<HttpResponse> FetchHealth(const NodeList& nodes) {
  // One member's space alarm fails every member's check, and would stop the rolling restart that raises their quota.
  // The controllers report it.
  return FetchAll(nodes, [](const Node& node) -> std::string {
    return node.role() == kEtcdRole ? "/health?exclude=NOSPACE" : "/healthz";
  });
}

std::vector<HttpResponse> FetchMetrics(const NodeList& nodes) {
  return FetchAll(nodes, [](const Node&) -> std::string { return "/metrics"; });
}

void WaitForNodes(NodeList nodes, NodeCondition condition, Instant deadline) {
  while (true) {
    const std::vector<HttpResponse> responses = FetchHealth(nodes);
    NodeList pending_nodes;
    std::string problems;
    for (size_t i = 0; i < nodes.size(); ++i) {
      CheckRunning(*nodes[i]);
      const int status = responses[i].status;
      if (status == 200 || (status != 0 && condition == NodeCondition::kListening)) continue;
      pending_nodes.push_back(nodes[i]);
      if (pending_nodes.size() > kMaxReportedNodes) continue;
      problems += fmt::format("\n  {} ({}): {}", nodes[i]->name(), nodes[i]->monitoring_address(),
                              std::string(absl::StripAsciiWhitespace(responses[i].body)));
    }
    if (pending_nodes.empty()) return;
    if (BootClock::now() >= deadline) {
      throw CommandError(ExitCode::kUnavailable,
                         fmt::format("{} nodes were not ready at the timeout:{}", pending_nodes.size(), problems));
    }
    nodes = std::move(pending_nodes);
    std::this_thread::sleep_for(kPollInterval);
  }
}

}  // namespace epochwall::cluster

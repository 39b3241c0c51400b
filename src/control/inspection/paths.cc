#include "control/inspection/paths.h"

#include <fmt/format.h>

#include "control/inspection/renderer.h"

namespace epochwall::inspection {
namespace {

// A peer's next request reaches a switch within this time of its start.
constexpr uint64_t kMinUptimeSeconds = 2;

std::string DescribeFailingPath(std::string_view host_id, const proto::FailingPath& path) {
  const std::string subject = fmt::format("the tunnel from {} to {}", host_id, path.peer_host_id());
  if (path.silent_milliseconds() == 0) return subject + " is losing packets";
  return fmt::format("{} has had no answer for {:.1f} s; unconfirmed packets: {}", subject,
                     ToSeconds(std::chrono::milliseconds(path.silent_milliseconds())), path.unconfirmed_packets());
}

}  // namespace

json::object RenderFailingPath(std::string_view host_id, const proto::FailingPath& path) {
  return {{"host_id", host_id},
          {"peer_host_id", path.peer_host_id()},
          {"silent_milliseconds", path.silent_milliseconds()},
          {"unconfirmed_packets", path.unconfirmed_packets()},
          {"message", DescribeFailingPath(host_id, path)}};
}

void ListPathProblems(const Inspection& inspection, const Answers& answers,
                      absl::FunctionRef<void(std::string_view, std::string_view, std::string_view)> add_problem) {
  Renderer renderer(inspection);
  for (const auto& [host_id, answer] : answers.by_host) {
    for (const proto::FailingPath& path : answer.status().failing_paths()) {
      // A switch that is down is one problem, not one for each of its peers.
      const auto peer = answers.by_host.find(path.peer_host_id());
      if (peer == answers.by_host.end()) continue;
      if (path.silent_milliseconds() > 0 && peer->second.status().uptime_seconds() < kMinUptimeSeconds) continue;
      add_problem(host_id, "tunnel_loss", DescribeFailingPath(host_id, path));
    }
    for (const uint64_t number : answer.status().ports_without_device()) {
      const proto::Resource* const port = renderer.FindResource(number);
      if (port == nullptr) continue;
      add_problem(host_id, "no_device",
                  fmt::format("port {} receives nothing: its device is gone or down, or its udp_address is closed",
                              port->id()));
    }
  }
}

}  // namespace epochwall::inspection

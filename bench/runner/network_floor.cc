#include "bench/runner/network_floor.h"

#include <sys/socket.h>

#include <set>

#include "bench/runner/interrupt.h"
#include "bench/runner/report.h"
#include "bench/workload/spec.h"

namespace epochwall::bench {
namespace {

namespace json = boost::json;

// A prime number of milliseconds, so that the probes meet every phase of the hosts' ticks and the edits' batches.
constexpr RunTime kProbeInterval = 47'000;

uint32_t CountProbes(const proto::Workload& workload) {
  const double seconds = workload::GetSteadySeconds(workload);
  return workload::ConvertSeconds(seconds) / kProbeInterval;
}

// Returns the times of the widest class of edits that the run has, or null.
const json::value* FindWidestEdits(const json::object& report) {
  const json::object& by_width = report.at("enforcement").at("by_width").as_object();
  for (const char* width : {"100+", "10-99", "1-9"}) {
    if (const json::value* figures = by_width.if_contains(width)) return figures;
  }
  return nullptr;
}

}  // namespace

FloorSender::FloorSender(const Deployment& deployment)
    : run_id_(deployment.run_id),
      probe_count_(CountProbes(*deployment.scenario.workload)),
      socket_(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0)) {
  std::set<std::string> machines;
  for (uint32_t host = 0; host < deployment.hosts.size(); ++host) {
    const cluster::Node& node = *deployment.hosts[host];
    if (!machines.insert(node.machine()).second) continue;
    receivers_[host] = Endpoint::ParseField("control_address", node.control_address()).ToSocketAddress();
  }
}

void FloorSender::Start(Instant origin) {
  thread_ = std::jthread([this, origin](const std::stop_token& stop_token) {
    for (workload::FloorProbe probe{run_id_}; probe.index < probe_count_; ++probe.index) {
      if (!SleepUntil(origin + workload::ToDuration(probe.index * kProbeInterval), stop_token)) return;
      send_times_.push_back(workload::ToRunTime(BootClock::now() - origin));
      // A datagram that the kernel refuses counts as lost.
      for (const auto& [host, address] : receivers_) {
        sendto(socket_.get(), &probe, sizeof(probe), 0, reinterpret_cast<const sockaddr*>(&address), sizeof(address));
      }
    }
  });
}

std::vector<RunTime> FloorSender::TakeSendTimes() {
  thread_ = {};
  return std::move(send_times_);
}

std::optional<RunTime> FindFloor(const RunRecord& record, RunTime time, const std::vector<uint32_t>& hosts) {
  const auto probe = std::ranges::lower_bound(record.floor_send_times, time - kProbeInterval / 2);
  if (probe == record.floor_send_times.end()) return std::nullopt;
  std::set<std::string_view> machines;
  for (const uint32_t host : hosts) machines.insert(record.hosts[host].machine);
  std::optional<RunTime> floor;
  for (const HostRecord& host : record.hosts) {
    if (!host.receipts) continue;
    const auto& arrivals = host.receipts->floor_arrival_us_by_probe();
    const auto arrival = arrivals.find(probe - record.floor_send_times.begin());
    if (arrival != arrivals.end() && machines.contains(host.machine))
      floor = std::max(floor.value_or(0), arrival->second - *probe);
  }
  return floor;
}

void AddFloorSection(const RunRecord& record, json::object& report) {
  std::vector<std::vector<RunTime>> delays_by_probe(record.floor_send_times.size());
  std::set<std::string> machines;
  for (const HostRecord& host : record.hosts) {
    if (!host.receipts) continue;
    machines.insert(host.machine);
    for (const auto& [index, time] : host.receipts->floor_arrival_us_by_probe()) {
      if (index < delays_by_probe.size()) delays_by_probe[index].push_back(time - record.floor_send_times[index]);
    }
  }
  std::vector<RunTime> median_delays, slowest_delays;
  size_t lost_count = 0;
  for (std::vector<RunTime>& delays : delays_by_probe) {
    lost_count += machines.size() - delays.size();
    if (delays.empty()) continue;
    std::ranges::sort(delays);
    median_delays.push_back(delays[(delays.size() - 1) / 2]);
    slowest_delays.push_back(delays.back());
  }
  json::object excess;
  if (const json::value* edits = FindWidestEdits(report); edits != nullptr && edits->as_object().contains("floor")) {
    for (const char* name : {"p50_ms", "p99_ms"})
      excess[name] = edits->at("last_old_verdict").at(name).as_double() - edits->at("floor").at(name).as_double();
  }
  report["floor"] = {{"machine_count", machines.size()},
                     {"lost_count", lost_count},
                     {"median_machine", SummarizeTimes(median_delays)},
                     {"slowest_machine", SummarizeTimes(slowest_delays)},
                     {"enforcement_above_floor", std::move(excess)}};
}

}  // namespace epochwall::bench

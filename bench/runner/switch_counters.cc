#include "bench/runner/switch_counters.h"

#include <cmath>
#include <numeric>

#include "absl/strings/str_split.h"
#include "absl/strings/strip.h"
#include "bench/runner/interrupt.h"
#include "cli/cluster/node_monitor.h"

namespace epochwall::bench {
namespace {

struct Outage {
  RunTime begin;
  RunTime earliest_restart;
  RunTime end;
};

// In order, with overlapping ones merged. Each begins after the last packet that had to arrive was sent.
std::vector<Outage> ListOutages(const RunRecord& record, const cluster::Node* node) {
  const RunTime recovery = workload::ConvertSeconds(record.scenario.workload->recovery_limit_s());
  std::vector<Outage> outages;
  for (const Fault& fault : record.faults) {
    const bool is_restart = !fault.UsesPacketFilter() && fault.spec->type() != proto::WorkloadFault::PAUSE;
    if (!is_restart || std::ranges::count(fault.nodes, node) == 0) continue;
    outages.push_back({fault.begin - fault.slack - workload::kInFlightTime / 2, fault.end - fault.slack,
                       fault.end + fault.slack + recovery});
  }
  std::ranges::sort(outages, {}, &Outage::begin);
  std::vector<Outage> merged;
  for (const Outage& outage : outages) {
    if (merged.empty() || merged.back().end < outage.begin) merged.push_back(outage);
    merged.back().end = std::max(merged.back().end, outage.end);
  }
  return merged;
}

}  // namespace

bool IsPolicyDrop(std::string_view name) {
  return name == "drops.policy_denied" || name == "drops.connection_blocked" || name == "drops.no_connection" ||
         name == "drops.spoofed_source";
}

workload::CounterMap ParseSwitchCounters(std::string_view page) {
  constexpr size_t kLabelledFieldCount = 4;  // Name, label name, label value and value.
  workload::CounterMap counters;
  for (const absl::string_view line : absl::StrSplit(absl::string_view(page.data(), page.size()), '\n')) {
    const std::vector<absl::string_view> fields = absl::StrSplit(line, absl::ByAnyChar("{=\"} "), absl::SkipEmpty());
    absl::string_view name = fields.empty() ? "" : fields[0];
    if (!absl::ConsumePrefix(&name, "epochwall_switch_") || !absl::ConsumeSuffix(&name, "_total")) continue;
    if (absl::StartsWith(name, "peer_") && fields.size() == kLabelledFieldCount) continue;  // See peer_counters.h.
    const std::string label = fields.size() == kLabelledFieldCount ? "." + std::string(fields[2]) : "";
    counters[std::string(name) + label] += std::llround(std::stod(std::string(fields.back())));
  }
  return counters;
}

SwitchCounterSampler::SwitchCounterSampler(cluster::NodeList switches)
    : switches_(std::move(switches)), samples_(switches_.size()) {
  SampleAll();
}

void SwitchCounterSampler::Start(const RunRecord& record, Instant origin) {
  // By the time of a sample and its deadline. A sample that is as late as the restart may be of the next process.
  std::map<std::pair<RunTime, RunTime>, std::vector<size_t>> schedule;
  for (size_t host = 0; host < switches_.size(); ++host) {
    for (const Outage& outage : ListOutages(record, switches_[host])) {
      schedule[{outage.begin, outage.earliest_restart}].push_back(host);
      schedule[{outage.end, workload::kEndOfTime}].push_back(host);
    }
  }
  thread_ = std::jthread([this, schedule = std::move(schedule), origin](const std::stop_token& stop_token) {
    for (const auto& [times, hosts] : schedule) {
      SleepUntil(origin + workload::ToDuration(times.first), stop_token);
      SampleHosts(hosts, origin + workload::ToDuration(times.second));
    }
  });
}

void SwitchCounterSampler::Finish(std::vector<HostRecord>& hosts) {
  thread_ = {};
  SampleAll();
  for (size_t index = 0; index < hosts.size(); ++index) {
    const auto& samples = samples_[index];
    HostRecord& host = hosts[index];
    host.was_switch_restarted = samples.size() > 2;
    host.are_switch_counters_complete =
        std::ranges::all_of(samples, [](const auto& sample) { return sample.has_value(); });
    for (size_t first = 0; first < samples.size(); first += 2) {
      const std::optional<workload::CounterMap>& last = samples[first + 1];
      if (!last) continue;
      for (const auto& [name, count] :
           workload::SubtractCounters(*last, samples[first].value_or(workload::CounterMap()))) {
        host.switch_counters[name] += count;
      }
    }
  }
}

void SwitchCounterSampler::SampleAll() {
  std::vector<size_t> hosts(switches_.size());
  std::iota(hosts.begin(), hosts.end(), 0);
  SampleHosts(hosts, Instant::max());
}

void SwitchCounterSampler::SampleHosts(const std::vector<size_t>& hosts, Instant deadline) {
  cluster::NodeList nodes;
  for (const size_t host : hosts) nodes.push_back(switches_[host]);
  const std::vector<HttpResponse> responses = cluster::FetchMetrics(nodes);
  const bool is_in_time = BootClock::now() < deadline;
  for (size_t index = 0; index < hosts.size(); ++index) {
    auto& sample = samples_[hosts[index]].emplace_back();
    if (is_in_time && responses[index].status == 200) sample = ParseSwitchCounters(responses[index].body);
  }
}

}  // namespace epochwall::bench

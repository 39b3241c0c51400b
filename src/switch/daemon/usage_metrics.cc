#include "switch/daemon/usage_metrics.h"

#include <fmt/format.h>

#include <algorithm>

namespace epochwall::vswitch {
namespace {

using datapath::TrafficCounts;
using datapath::UsageView;

// Of projects, and of ports. The control thread writes each series, and GET /v1/usage has them all.
constexpr size_t kMaxItemCount = 128;

struct CounterDefinition {
  const char* name;
  const char* help;
  Relaxed<uint64_t> TrafficCounts::* field;
};

constexpr CounterDefinition kCounters[] = {
    {"packets", "IP packets from (egress) and to (ingress) VMs.", &TrafficCounts::packets},
    {"bytes", "Bytes of those IP packets, with their headers.", &TrafficCounts::bytes},
    {"limited_packets", "Packets that a QoS limit dropped.", &TrafficCounts::limited_packets},
    {"limited_bytes", "Bytes that a QoS limit dropped.", &TrafficCounts::limited_bytes},
};

void KeepBusiest(std::vector<UsageView>& views) {
  if (views.size() <= kMaxItemCount) return;
  std::ranges::nth_element(views, views.begin() + kMaxItemCount, std::greater(),
                           [](const UsageView& view) { return view.usage.egress.bytes + view.usage.ingress.bytes; });
  views.resize(kMaxItemCount);
}

void WriteCounts(std::string_view kind, const UsageView& view, MetricsWriter& writer) {
  for (const auto& [direction, counts] : {std::pair("egress", view.usage.egress), {"ingress", view.usage.ingress}}) {
    const MetricsWriter::Labels labels{{fmt::format("{}_number", kind), std::to_string(view.number)},
                                       {"direction", direction}};
    for (const CounterDefinition& counter : kCounters) {
      // Most ports never reach a limit.
      if (const uint64_t value = counts.*counter.field; value != 0)
        writer.AddCounter(fmt::format("switch_{}_{}_total", kind, counter.name), counter.help, value, labels);
    }
  }
}

}  // namespace

void WriteUsageMetrics(const datapath::UsageStore& usage, MetricsWriter& writer) {
  std::vector<UsageView> projects = usage.ListTenants({}, TenantId{UINT64_MAX});
  std::vector<UsageView> ports = usage.ListAttachedPorts();
  KeepBusiest(projects);
  KeepBusiest(ports);
  for (const UsageView& project : projects) WriteCounts("project", project, writer);
  for (const UsageView& port : ports) WriteCounts("port", port, writer);
}

}  // namespace epochwall::vswitch

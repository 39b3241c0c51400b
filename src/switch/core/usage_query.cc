#include "switch/core/usage_query.h"

#include "switch/pipeline/usage_store.h"

namespace epochwall::vswitch {
namespace {

void EncodeCounts(const datapath::TrafficCounts& counts, proto::TrafficCounts& message) {
  message.set_packets(counts.packets);
  message.set_bytes(counts.bytes);
  message.set_limited_packets(counts.limited_packets);
  message.set_limited_bytes(counts.limited_bytes);
}

void EncodeUsage(const datapath::UsageView& view, proto::UsageRecord& record) {
  record.set_number(view.number);
  record.set_fingerprint(view.fingerprint);
  EncodeCounts(view.usage.egress, *record.mutable_egress());
  EncodeCounts(view.usage.ingress, *record.mutable_ingress());
}

}  // namespace

proto::UsageAnswer AnswerUsage(datapath::Datapath& datapath, TenantId tenant, bool has_counters,
                               const proto::UsageQuery& query) {
  proto::UsageAnswer answer;
  answer.set_counting_since_unix_ns(datapath.GetTunnelTotals().creation_unix_ns);
  const datapath::UsageStore& usage = datapath.GetUsage();
  if (tenant == TenantId{}) {
    for (const auto& view : usage.ListTenants(TenantId{query.first_number()}, TenantId{query.last_number()})) {
      if (datapath.HasCounters(TenantId{view.number}, view.fingerprint)) EncodeUsage(view, *answer.add_tenants());
    }
  } else if (has_counters) {
    for (const auto& view : usage.ListPorts(tenant, PortId{query.first_number()}, PortId{query.last_number()}))
      EncodeUsage(view, *answer.add_ports());
    // Last, so that it is never below the sum of the ports.
    for (const auto& view : usage.ListTenants(tenant, tenant)) EncodeUsage(view, *answer.add_tenants());
  }
  return answer;
}

}  // namespace epochwall::vswitch

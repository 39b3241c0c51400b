#include "switch/pipeline/pending_drops.h"

namespace epochwall::datapath {
namespace {

constexpr size_t kMaxFlowsPerPort = 1024;
// The datagram may wait at the other end.
constexpr Duration kReportTimeout = kMaxWait + kAnswerTimeout;

}  // namespace

void PendingDrops::AddDatagram(const LocalPort& port, PortId remote_port, const conntrack::Key& key, DropReason reason,
                               const policy::Verdict& verdict) {
  const FlowId id{remote_port, key};
  auto& flows = flows_[port.id];
  const bool is_shared = flows.size() >= kMaxFlowsPerPort && !flows.contains(id);
  // The shared record keeps no verdicts.
  if (is_shared) port.tenant_shard->CountRefusedOpen(context_.now, port.id, {.tuple = key.ToTuple()}, verdict);
  const Flow added{port.tenant->id, port.tenant->project_fingerprint,        id,
                   reason,          is_shared ? policy::Verdict{} : verdict, context_.now + kReportTimeout};
  Flow& flow = flows.try_emplace(is_shared ? FlowId{} : id, added).first->second;
  flow.reason = reason;
  ++flow.datagram_count;
}

void PendingDrops::ResolveDatagram(PortId port, PortId remote_port, const conntrack::Key& key, bool is_dropped) {
  const auto flows = flows_.find(port);
  if (flows == flows_.end()) return;
  const FlowId id{remote_port, key};
  const auto found = flows->second.find(flows->second.contains(id) ? id : FlowId{});
  if (found == flows->second.end()) return;
  Flow& flow = found->second;
  if (is_dropped) CountDrops(port, id, flow, 1);
  flow.deadline = context_.now + kReportTimeout;
  if (--flow.datagram_count == 0) flows->second.erase(found);
}

void PendingDrops::ResolveRetainedFlow(PortId port, PortId remote_port, const conntrack::Key& key) {
  if (const auto flows = flows_.find(port); flows != flows_.end()) flows->second.erase(FlowId{remote_port, key});
}

void PendingDrops::VisitOverdueFlows(absl::FunctionRef<void(PortId, PortId, const conntrack::Key&)> visit) const {
  for (const auto& [port, flows] : flows_) {
    for (const auto& [id, flow] : flows) {
      if (id == flow.id && context_.now >= flow.deadline - kMaxWait) visit(port, id.first, id.second);
    }
  }
}

void PendingDrops::CountUnanswered() {
  for (auto& port_flows : flows_) {
    absl::erase_if(port_flows.second, [&](const auto& item) {
      if (context_.now < item.second.deadline) return false;
      CountDrops(port_flows.first, item.second.id, item.second, item.second.datagram_count);
      return true;
    });
  }
  std::erase_if(flows_, [](const auto& item) { return item.second.empty(); });
}

void PendingDrops::CountDrops(PortId port_id, const FlowId& id, const Flow& flow, size_t count) {
  Tenant& tenant = ports_.GetTenant(
      context_, ports_.HasCounters(context_, flow.tenant, flow.project_fingerprint) ? flow.tenant : TenantId{});
  const IpPacket ip{.tuple = id.second.ToTuple()};
  tenant.shards[context_.shard_index].CountRefusedOpen(context_.now, port_id, ip, flow.verdict);
  drops_.RecordSample({.reason = flow.reason,
                       .tenant = tenant.id,
                       .source_port = port_id,
                       .destination_port = id.first,
                       .tuple = ip.tuple,
                       .packet_count = count});
}

}  // namespace epochwall::datapath

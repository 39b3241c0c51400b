#include "switch/pipeline/inspection.h"

#include "switch/pipeline/outbound.h"

namespace epochwall::datapath {
namespace {

// `tuple` is as the VM of `port` sends it.
std::optional<ConnectionView> FindConnection(const Core& core, const LocalPort& port, const packet::Tuple& tuple) {
  const conntrack::Table& table = core.tracker.table();
  return DescribeConnection(core, table.Find(table.Hash(conntrack::Key::FromTuple(port.id, tuple))));
}

void TraceOutbound(const Core& core, Instant now, const LocalPort& port, const packet::Tuple& tuple,
                   TraceResult& result) {
  result.connection = FindConnection(core, port, tuple);
  if (result.connection) {
    if (!result.connection->verdict.allowed) result.drop_reason = DropReason::kConnectionBlocked;
  } else if (const auto refusal = DecideOpen(core, now, port, tuple, true).refusal) {
    result.drop_reason = refusal->reason;
  }
}

void TraceInbound(const Core& core, Instant now, const LocalPort& port, const packet::Tuple& tuple,
                  TraceResult& result) {
  const std::optional<ConnectionView> connection = FindConnection(core, port, tuple.Reverse());
  if (!result.connection) result.connection = connection;
  Epoch epoch = core.context.GetAppliedEpoch();
  if (connection) {
    epoch = connection->verdict.epoch;
    if (!connection->verdict.allowed) result.drop_reason = DropReason::kConnectionBlocked;
  } else if (!result.verdict.IsAllowed()) {
    result.drop_reason = Judgement{result.verdict}.GetRefusal().reason;
  } else if (!result.admits_connections) {
    result.drop_reason = DropReason::kAdmissionClosed;
  } else if (const auto refusal = core.tracker.CheckCapacity(port, true)) {
    result.drop_reason = refusal->reason;
  }
  if (!result.drop_reason && core.context.leases.GetDeliveryExpiry(epoch) <= now) {
    result.drop_reason = DropReason::kLeaseExpired;
  }
}

}  // namespace

std::optional<ConnectionView> DescribeConnection(const Core& core, Slot slot) {
  const conntrack::Table& table = core.tracker.table();
  if (!table.IsLive(slot)) return std::nullopt;
  const Entry& entry = table.GetEntry(slot);
  // A tuple is listed once.
  if (entry.IsAlternate() && table.FindAll(table.Hash(table.GetKey(slot).GetPrimary())).front() != slot)
    return std::nullopt;
  const LocalPort* port = core.ports.FindBound(entry.port);
  const std::optional<Judgement> judgement = port != nullptr ? core.tracker.Evaluate(*port, slot) : std::nullopt;
  if (!judgement) return std::nullopt;

  const bool is_initiator = entry.HasAny(Entry::kInitiator);
  const packet::Tuple local_tuple = table.GetKey(slot).ToTuple();
  const packet::Tuple tuple = is_initiator ? local_tuple : local_tuple.Reverse();
  const conntrack::Provenance& provenance = table.GetProvenance(slot);
  const policy::Verdict& verdict = judgement->verdict;
  return ConnectionView{
      .tenant = port->tenant->id,
      .network = port->policy->network,
      .initiator_port = is_initiator ? entry.port : entry.remote_port,
      .responder_port = is_initiator ? entry.remote_port : entry.port,
      .is_initiator_local = is_initiator,
      .tuple = tuple,
      .flow = MakeFlow(tuple),
      .state = conntrack::GetStateName(entry),
      .admission = {true, provenance.admission_epoch, provenance.admitting_rules.egress,
                    provenance.admitting_rules.ingress},
      .verdict = {verdict.IsAllowed(), judgement->epoch, verdict.egress_rule, verdict.ingress_rule},
      .idle_seconds = core.tracker.GetIdleSeconds(slot),
  };
}

TraceResult TracePacket(const Core& core, Instant now, PortId source_port, const packet::Tuple& tuple) {
  TraceResult result{.admits_connections = core.context.CanAdmit(now)};
  const policy::Port* source = core.context.store.FindPort(source_port);
  if (source == nullptr) {
    result.drop_reason = DropReason::kUnknownPort;
    return result;
  }
  const policy::Port* destination = source->tenant->FindPortByAddress(source->network, tuple.destination);
  if (destination != nullptr) result.destination_port = destination->id;
  result.verdict = policy::ComputeVerdict(source, destination, MakeFlow(tuple));

  const LocalPort* local_source = core.ports.FindBound(source_port);
  const LocalPort* local_destination = core.ports.FindBound(result.destination_port);
  result.is_source_local = local_source != nullptr;
  result.is_destination_local = local_destination != nullptr;
  if (local_source != nullptr) TraceOutbound(core, now, *local_source, tuple, result);
  if (local_destination != nullptr && !result.drop_reason) TraceInbound(core, now, *local_destination, tuple, result);
  return result;
}

}  // namespace epochwall::datapath

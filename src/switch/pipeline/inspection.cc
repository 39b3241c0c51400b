#include "switch/pipeline/inspection.h"

#include "switch/pipeline/outbound.h"

namespace epochwall::datapath {
namespace {

// `tuple` is as the VM of `port` sends it.
conntrack::SlotList FindEntries(const Core& core, const LocalPort& port, const packet::Tuple& tuple) {
  const conntrack::Table& table = core.context.table;
  return table.FindAll(*port.partition, table.Hash(*port.partition, conntrack::Key::FromTuple(tuple)));
}

std::optional<ConnectionView> FindConnection(const Core& core, const LocalPort& port, const packet::Tuple& tuple,
                                             PortId remote_port) {
  return DescribeConnection(
      core, port, core.context.table.SelectFlow(FindEntries(core, port, tuple), remote_port)[EntryType::kConnection]);
}

void TraceOpen(const Core& core, Instant now, const LocalPort& port, TraceResult& result) {
  std::optional<Refusal> refusal = core.tracker.CheckCapacity(port);
  if (!core.context.CanAdmit(now)) refusal = Refusal{DropReason::kAdmissionClosed};
  if (!result.verdict.IsAllowed()) refusal = VersionedVerdict{result.verdict}.GetRefusal();
  if (refusal) result.drop_reason = refusal->reason;
}

void TraceOutbound(const Core& core, Instant now, const LocalPort& port, const packet::Tuple& tuple,
                   TraceResult& result) {
  const policy::Port* destination = core.context.store.FindPort(result.destination_port);
  result.connection = FindConnection(core, port, tuple, result.destination_port);
  if (result.connection) {
    if (!result.connection->verdict.allowed) result.drop_reason = DropReason::kConnectionBlocked;
  } else if (!port.policy->OwnsAddress(tuple.source)) {
    result.drop_reason = DropReason::kSpoofedSource;
  } else if (destination == nullptr || destination->host->tunnel == Endpoint{}) {
    result.drop_reason = DropReason::kNoRoute;
  } else {
    TraceOpen(core, now, port, result);
  }
}

void TraceInbound(const Core& core, Instant now, const LocalPort& port, PortId source_port, const packet::Tuple& tuple,
                  TraceResult& result) {
  const std::optional<ConnectionView> connection = FindConnection(core, port, tuple.Reverse(), source_port);
  if (!result.connection) result.connection = connection;
  Epoch epoch = core.context.GetAppliedEpoch();
  if (connection) {
    epoch = connection->verdict.epoch;
    if (!connection->verdict.allowed) result.drop_reason = DropReason::kConnectionBlocked;
  } else if (!result.connection) {
    TraceOpen(core, now, port, result);
  }
  if (!result.drop_reason && core.context.leases.GetDeliveryExpiry(epoch) <= now) {
    result.drop_reason = DropReason::kLeaseExpired;
  }
}

}  // namespace

std::optional<ConnectionView> DescribeConnection(const Core& core, const LocalPort& port, Slot slot) {
  const conntrack::Table& table = core.context.table;
  if (!table.HasEntry(*port.partition, slot)) return std::nullopt;
  const Entry& entry = table.GetEntry(slot);
  if (entry.GetType() == EntryType::kTombstone) return std::nullopt;
  // An unanswered SYN is listed as an opening connection, unless its tuple already has one.
  if (entry.GetType() != EntryType::kConnection &&
      FindConnection(core, port, table.GetKey(slot).ToTuple(), entry.remote_port)) {
    return std::nullopt;
  }
  const std::optional<VersionedVerdict> current = core.tracker.Evaluate(port, slot);
  if (!current) return std::nullopt;

  const bool is_initiator = entry.HasAny(Entry::kInitiator);
  const packet::Tuple local_tuple = table.GetKey(slot).ToTuple();
  const packet::Tuple tuple = is_initiator ? local_tuple : local_tuple.Reverse();
  const conntrack::Provenance& provenance = table.GetProvenance(slot);
  const policy::Verdict& verdict = current->verdict;
  return ConnectionView{
      .tenant = port.tenant->id,
      .network = port.policy->network,
      .initiator_port = is_initiator ? port.id : entry.remote_port,
      .responder_port = is_initiator ? entry.remote_port : port.id,
      .is_initiator_local = is_initiator,
      .tuple = tuple,
      .flow = MakeFlow(tuple),
      .state = conntrack::GetStateName(entry),
      .admission = {true, provenance.admission_epoch, RuleId{provenance.egress_rule}, RuleId{provenance.ingress_rule}},
      .verdict = {verdict.IsAllowed(), current->epoch, verdict.egress_rule, verdict.ingress_rule},
      .idle_seconds = core.tracker.GetIdleSeconds(slot),
  };
}

uint32_t ScanSlots(const SharedState& shared, TenantId tenant, uint32_t cursor, uint32_t slot_count,
                   absl::FunctionRef<void(LocalPort&, Slot)> visit) {
  const conntrack::Table& table = shared.table;
  for (; slot_count > 0 && cursor < table.GetSlotLimit(); --slot_count, ++cursor) {
    const conntrack::Partition* partition = table.FindPageOwner(cursor);
    LocalPort* port = partition != nullptr ? shared.ports.Find(partition->header->port) : nullptr;
    if (port == nullptr || (tenant != TenantId{} && port->tenant->id != tenant)) {
      cursor |= (1 << conntrack::Table::kSlotBits) - 1;  // The rest of the page has the same owner.
    } else {
      visit(*port, cursor);
    }
  }
  return cursor < table.GetSlotLimit() ? cursor : 0;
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

  const LocalPort* local_source = core.ports.Find(source_port);
  if (local_source != nullptr) {
    result.destination_port =
        ChooseRemotePort(core.context, *local_source, {.tuple = tuple}, FindEntries(core, *local_source, tuple));
  }
  const LocalPort* local_destination = core.ports.Find(result.destination_port);
  result.is_source_local = local_source != nullptr;
  result.is_destination_local = local_destination != nullptr;
  if (local_source != nullptr) TraceOutbound(core, now, *local_source, tuple, result);
  if (local_destination != nullptr && !result.drop_reason)
    TraceInbound(core, now, *local_destination, source_port, tuple, result);
  const auto lacks_device = [&](const LocalPort* port) {
    return port != nullptr &&
           core.context.worker->output.GetDeviceState(port->id, port->udp_address) != DeviceState::kPresent;
  };
  result.source_lacks_device = lacks_device(local_source);
  if (!result.drop_reason && lacks_device(local_destination)) result.drop_reason = DropReason::kNoDevice;
  return result;
}

}  // namespace epochwall::datapath

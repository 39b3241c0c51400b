#include "switch/pipeline/inspection.h"

namespace epochwall::datapath {

std::optional<ConnectionView> DescribeConnection(const Core& core, const LocalPort& port, Slot slot) {
  const conntrack::Table& table = core.context.table;
  if (!table.HasEntry(*port.partition, slot)) return std::nullopt;
  const Entry& entry = table.GetEntry(slot);
  if (entry.GetType() == EntryType::kTombstone) return std::nullopt;
  // An unanswered SYN is listed as an opening connection, unless its tuple already has one.
  if (entry.GetType() != EntryType::kConnection) {
    const FlowSlots flow =
        table.FindFlow(*port.partition, table.Hash(*port.partition, table.GetKey(slot)), entry.remote_port);
    if (DescribeConnection(core, port, flow[EntryType::kConnection])) return std::nullopt;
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
      .is_listed = is_initiator != entry.HasMark(Entry::kInvertsListing),
      .tuple = tuple,
      .flow = MakeFlow(tuple),
      .state = conntrack::GetStateName(entry),
      .admission = {true, provenance.admission_epoch, RuleId{provenance.egress_rule}, RuleId{provenance.ingress_rule}},
      .verdict = {verdict.IsAllowed(), current->epoch, verdict.egress_rule, verdict.ingress_rule},
      .idle_seconds = core.tracker.GetIdleSeconds(port, slot),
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

}  // namespace epochwall::datapath

#include "switch/pipeline/inspection.h"

#include "switch/conntrack/admitting_rules.h"
#include "switch/conntrack/pins.h"
#include "switch/pipeline/public_end.h"

namespace epochwall::datapath {
namespace {

// Advances `position` to the port's next entry, or else to the next page, and then returns kNoSlot.
Slot FindNextEntry(SharedState& shared, const LocalPort& port, ScanPosition& position) {
  conntrack::Partition& partition = *port.partition;
  if (position.partition_id != partition.id) position = {port.id, partition.id, 0, partition.PinEntries()};
  Slot next = kNoSlot;
  position.offset = shared.table.Scan(partition, position.offset, 1, [&](Slot slot) {
    next = slot;
    return false;
  });
  return next;
}

PortId FindPinnedPort(const conntrack::Table& table, const conntrack::Partition& partition, Slot slot) {
  const Slot pin = FindPin(table, table.ListKeyEntries(partition, slot));
  return pin != kNoSlot ? table.GetEntry(pin).remote_port : PortId{};
}

}  // namespace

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
  const std::optional<VersionedVerdict> current = core.tracker.EvaluateEntry(port, slot);
  if (!current) return std::nullopt;

  const bool is_initiator = entry.HasAny(Entry::kInitiator);
  const packet::Tuple local_tuple = table.GetKey(slot).ToTuple();
  const packet::Tuple tuple = is_initiator ? local_tuple : local_tuple.Reverse();
  const conntrack::Provenance& provenance = table.GetProvenance(slot);
  const policy::Verdict& verdict = current->verdict;
  const policy::Port* const remote = core.context.store.FindPort(entry.remote_port);
  const NetworkId remote_network = remote != nullptr ? remote->network : port.network;
  return ConnectionView{
      .tenant = port.tenant->id,
      .network = is_initiator ? port.network : remote_network,
      .responder_network = is_initiator ? remote_network : port.network,
      .initiator_port = is_initiator ? port.id : entry.remote_port,
      .responder_port = is_initiator ? entry.remote_port : port.id,
      .is_initiator_local = is_initiator,
      .is_listed = entry.IsListed() || entry.IsExternal(),
      .tuple = tuple,
      .flow = MakeFlow(tuple),
      .state = conntrack::GetStateName(entry),
      .admission = {true, provenance.admission_epoch, GetAdmittingEgressRule(provenance, verdict.egress_rule),
                    GetAdmittingIngressRule(provenance, verdict.ingress_rule)},
      .verdict = {verdict.IsAllowed(), current->epoch, verdict.egress_rule, verdict.ingress_rule},
      .idle_seconds = core.tracker.GetIdleSeconds(port, slot),
      .pinned_port = is_initiator ? FindPinnedPort(table, *port.partition, slot) : PortId{},
      .public_end =
          DescribePublicEnd(FindAssignment(port, entry.remote_port), local_tuple.source, entry.GetPublicL4Port()),
  };
}

// One port at a time, so that the pages of all others can be compacted meanwhile.
ScanCursor ScanSlots(Dispatcher& dispatcher, TenantId tenant, ScanCursor cursor, uint32_t slot_count,
                     absl::FunctionRef<void(LocalPort&, Slot)> visit) {
  if (!cursor) cursor = std::make_shared<ScanPosition>();
  std::map<PortId, LocalPort>& ports = dispatcher.shared.ports.ports();
  for (auto position = ports.lower_bound(cursor->port); position != ports.end(); ++position) {
    LocalPort& port = position->second;
    if (tenant != TenantId{} && port.tenant->id != tenant) continue;
    for (;; --slot_count) {
      Slot slot = kNoSlot;
      dispatcher.ReadShard(dispatcher.GetShard(port.id),
                           [&] { slot = FindNextEntry(dispatcher.shared, port, *cursor); });
      if (cursor->offset == conntrack::Table::kScanEnd) break;
      if (slot != kNoSlot) {
        visit(port, slot);  // If it throws, the next call visits this slot again.
        ++cursor->offset;
      }
      if (slot_count <= 1) return cursor;
    }
  }
  return nullptr;
}

}  // namespace epochwall::datapath

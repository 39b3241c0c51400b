#include "copy_scanner.h"

namespace epochwall::simulator {

std::vector<CopyChange> CopyScanner::ScanTable(const OracleContext& context, const SwitchNode& node) {
  const conntrack::Table* const table = node.is_running() ? &node.GetDatapath().GetTable() : nullptr;
  std::vector<CopyChange> changes;
  new_rows_.clear();
  new_pins_.clear();
  for (const auto& [port, state] : partitions_) {
    if ((!state.rows.empty() || !state.pins.empty()) && (table == nullptr || !table->partitions().contains(port)))
      AppendChanges(context, port, changes);
  }
  if (table == nullptr) return changes;
  for (const auto& [port, partition] : table->partitions()) {
    if (!partition.IsAttached()) continue;
    const conntrack::PartitionHeader& header = *partition.header;
    const std::array<uint64_t, 7> summary{
        header.id,
        header.binding,
        header.listing,
        partition.usage.entry_count,
        node.incarnation(),
        header.version,
        partition.IsTable() && header.is_restored ? UINT64_MAX : node.last_tunnel_step()};
    if (std::exchange(partitions_[port].summary, summary) == summary) continue;
    new_rows_.clear();
    new_pins_.clear();
    table->Scan(partition, 0, SIZE_MAX, [&](conntrack::Slot slot) {
      const conntrack::Entry& entry = table->GetEntry(slot);
      if (entry.HasAny(conntrack::Entry::kPinned))
        new_pins_.push_back({table->GetKey(slot), table->GetProvenance(slot).admission_epoch});
      if (entry.GetType() == conntrack::EntryType::kConnection) {
        new_rows_.push_back({table->GetKey(slot),
                             entry.remote_port,
                             {header.binding, header.listing, entry.GetFlowId(),
                              entry.HasAny(conntrack::Entry::kConfirmed), entry.IsInitiator()}});
      }
      return true;
    });
    AppendChanges(context, port, changes);
  }
  // One step may create both ends of a same-host flow.
  std::ranges::stable_partition(changes,
                                [](const CopyChange& change) { return change.copy && change.copy->is_opener; });
  return changes;
}

bool CopyScanner::HasPinSince(const OracleContext& context, const Connection& connection, Side side,
                              Epoch epoch) const {
  const PortId port = connection.ports[side];
  const auto found = partitions_.find(port);
  return found != partitions_.end() && std::ranges::any_of(found->second.pins, [&](const Pin& pin) {
           return pin.admission_epoch >= epoch && context.vms.FindFlow(context.editor.ports().at(port).tenant,
                                                                       pin.key) == std::pair(connection.flow, side);
         });
}

void CopyScanner::AppendChanges(const OracleContext& context, PortId port, std::vector<CopyChange>& changes) {
  partitions_[port].pins = new_pins_;
  std::vector<Row>& rows = partitions_[port].rows;
  if (rows == new_rows_) return;
  const auto report = [&](const Row& row, const std::optional<Copy>& copy) {
    if (const auto found = context.vms.FindFlow(context.editor.ports().at(port).tenant, row.key)) {
      const auto [flow, side] = *found;
      return changes.push_back({&context.ledger.GetConnection(flow, side, port, row.remote_port), side, copy,
                                !copy && std::ranges::count(new_pins_, row.key, &Pin::key) != 0});
    }
    context.world.ReportViolation(
        "P4", context.world.now(),
        fmt::format("port {} has an entry for a tuple that its tenant never used", ToNumber(port)));
  };
  for (const Row& row : rows) {
    if (std::ranges::none_of(new_rows_, std::bind_front(&Row::IsSameEntry, &row))) report(row, std::nullopt);
  }
  for (const Row& row : new_rows_) {
    if (std::ranges::find(rows, row) == rows.end()) report(row, row.copy);
  }
  rows = new_rows_;
}

}  // namespace epochwall::simulator

#include "entry_tracer.h"

namespace epochwall::simulator {
namespace {

using conntrack::Entry;
using conntrack::Record;

std::string FormatKey(const Record& record) {
  const packet::Tuple tuple = record.key.ToTuple();
  return fmt::format("{}:{}->{}:{}", ToNumber(record.key.port), tuple.ports.src_port, ToNumber(record.remote_port),
                     tuple.ports.dst_port);
}

std::string FormatState(const Record& record) {
  const auto flags = std::to_array<std::pair<unsigned, const char*>>(
      {{Entry::kInitiator, "initiator"},
       {Entry::kOpening, "opening"},
       {Entry::kGuessed, "guessed"},
       {Entry::kRestored, "restored"},
       {Entry::kBlocked, "blocked"},
       {Entry::kEstablished, "established"},
       {Entry::kLocalFin | Entry::kRemoteFin, "fin"},
       {Entry::kReset, "reset"},
       {Entry::kUnproven, record.key.IsTcp() ? "unproven" : "rebuilt"}});
  std::string text = fmt::format("origin {:09x} epoch {}", record.origin, record.admission_epoch);
  for (const auto& [mask, name] : flags) {
    if ((record.flags & mask) != 0) text += fmt::format(" {}", name);
  }
  return record.key == record.key.GetPrimary() ? text : text + " alternate";
}

}  // namespace

void EntryTracer::TraceChanges(const World& world, std::string_view node_name, const conntrack::Table& table) {
  std::map<conntrack::Slot, Record> records;
  for (conntrack::Slot slot = 0; slot < table.GetSlotLimit(); ++slot) {
    if (table.IsLive(slot)) records[slot] = Record::FromTable(table, slot);
  }
  for (const auto& [slot, old] : records_) {
    if (!records.contains(slot) || FormatKey(records[slot]) != FormatKey(old))
      world.Trace("{} slot {} {}: erased", node_name, slot, FormatKey(old));
  }
  for (const auto& [slot, record] : records) {
    if (records_[slot] != record)
      world.Trace("{} slot {} {}: {}", node_name, slot, FormatKey(record), FormatState(record));
  }
  records_ = std::move(records);
}

}  // namespace epochwall::simulator

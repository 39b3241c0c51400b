#include "switch/replica/deferral.h"

#include "switch/conntrack/pins.h"

namespace epochwall::replica {

using conntrack::Record;

conntrack::Key MakeListenerKey(const conntrack::Key& key, bool is_local) {
  packet::Tuple tuple = key.ToTuple();
  (is_local ? tuple.destination : tuple.source) = {tuple.source.family, 0, 0};
  (is_local ? tuple.ports.dst_port : tuple.ports.src_port) = 0;
  return conntrack::Key::FromTuple(tuple);
}

conntrack::Slot FindListenerOverride(const conntrack::Table& table, const conntrack::Partition& partition,
                                     const conntrack::Key& key, bool is_local, Epoch epoch) {
  const conntrack::Slot pin =
      FindPin(table, table.FindAll(partition, table.Hash(partition, MakeListenerKey(key, is_local))));
  return pin != conntrack::kNoSlot && table.GetProvenance(pin).admission_epoch >= epoch ? pin : conntrack::kNoSlot;
}

bool MergeDeferredRecord(conntrack::Table& table, conntrack::Partition& partition, const policy::Listing& deferred,
                         Record record, uint32_t clock) {
  if (!record.key.IsTcp()) return MergeRecord(table, partition, record, clock);
  for (const conntrack::Slot slot : table.FindAll(partition, table.Hash(partition, record.key))) {
    const conntrack::Entry& entry = table.GetEntry(slot);
    if (entry.IsSynEntry()) continue;
    if (deferred.deferred_since != 0 && table.GetProvenance(slot).admission_epoch >= deferred.deferred_since)
      return true;
    // This table's own changes stay, as entries or tombstones, until the holder has acknowledged them.
    if (entry.version == conntrack::kInitialVersion) continue;
    if (entry.remote_port == record.remote_port || record.Has(Record::kTombstone)) return true;
    record.flags &= ~Record::kPinned;
  }
  if (deferred.deferred_since != 0 && !record.Has(Record::kTombstone) &&
      FindListenerOverride(table, partition, record.key, record.Has(Record::kInitiator), deferred.deferred_since) !=
          conntrack::kNoSlot) {
    if (!record.Has(Record::kPinned)) return true;
    // Its pin may be an override for a holder that was deferred earlier.
    record.flags |= Record::kTombstone | Record::kWasConnection;
  }
  return MergeRecord(table, partition, record, clock);
}

}  // namespace epochwall::replica

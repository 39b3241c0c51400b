#include "switch/replica/deferral.h"

namespace epochwall::replica {

using conntrack::Record;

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
  return MergeRecord(table, partition, record, clock);
}

}  // namespace epochwall::replica

#include "switch/conntrack/record.h"

#include <algorithm>

#include "switch/conntrack/lifetime.h"

namespace epochwall::conntrack {
namespace {

// A copy may have missed the end of a handshake, or a new one after a close. So it gets the longer timeouts: it is
// established, and a close counts as one that may have been stray.
constexpr unsigned kCopiedClose = Entry::kLocalReset | Entry::kRemoteReset;
// For a message's first record, and for one after the end of a page.
constexpr int kMaxUnprefetchedLookupCount = 2;

Entry MakeEntry(const Record& record, uint32_t clock) {
  const unsigned flags =
      Entry::kEstablished | Entry::kReplicated | (record.Has(Record::kInitiator) ? Entry::kInitiator : 0) |
      (record.Has(Record::kConfirmed) ? Entry::kConfirmed : 0) | (record.Has(Record::kClosed) ? kCopiedClose : 0);
  return {.kind = record.Has(Record::kPreviousOwner) ? uint16_t{Entry::kPreviousOwner} : uint16_t{0},
          .flags = static_cast<uint16_t>(flags),
          .last_seen = clock,
          .remote_port = record.remote_port,
          .version = kInitialVersion,
          .sequence_or_id = record.id,
          .local_sequence = record.key.IsTcp() ? 0 : Entry::kRestoredTime};
}

void MergeState(Table& table, Partition& partition, Slot slot, const Record& record) {
  Entry& entry = table.GetEntry(slot);
  if (record.Has(Record::kInitiator) != entry.IsInitiator()) {
    // Only entries of release 0.1 can disagree: it kept a departed port's entries without updating them.
    if (record.admission_epoch < table.GetProvenance(slot).admission_epoch) return;
    table.MarkChanged(partition, slot);
    StoreRecord(table, partition, record);
    return;
  }
  if (record.Has(Record::kConfirmed) && !entry.HasAny(Entry::kConfirmed)) {
    table.MarkChanged(partition, slot);
    entry.flags |= Entry::kConfirmed;
  }
  // Copies that disagree on the mark have no order. If every owner ends up marked, sequence numbers choose among them.
  if (record.Has(Record::kPreviousOwner)) {
    if (entry.version == kInitialVersion) entry.SetMark(Entry::kPreviousOwner, true);
  } else if (entry.IsTcp() && entry.HasMark(Entry::kPreviousOwner) && entry.local_sequence == 0 &&
             entry.version == kInitialVersion && record.id != 0) {
    entry.sequence_or_id = record.id;
  }
  if (!record.Has(Record::kClosed) && (entry.flags & kResetFlags) == kCopiedClose) entry.flags &= ~kCopiedClose;
}

RecordList ParseRecords(packet::Reader& reader) {
  RecordList records;
  while (!reader.rest().empty()) records.push_back(Record::Read(reader));
  return records;
}

void PrefetchIndex(const Table& table, const Partition& partition, std::span<const Record> records) {
  for (const Record& record : records) partition.index->Prefetch(table.Hash(partition, record.key).hash);
}

}  // namespace

Key ReadKey(packet::Reader& reader) {
  Key key;
  key.kind = reader.Read<uint16_t>() & Key::kKindMask;
  key.l4_ports = reader.Read<uint32_t>();
  key.addresses = reader.Read<uint64_t>();
  if (key.IsIpv6()) {
    for (uint64_t& word : key.upper) word = reader.Read<uint64_t>();
  }
  return key;
}

void WriteKey(packet::Writer& writer, const Key& key) {
  writer.Write<uint16_t>(key.kind);
  writer.Write<uint32_t>(key.l4_ports);
  writer.Write<uint64_t>(key.addresses);
  if (key.IsIpv6()) {
    for (const uint64_t word : key.upper) writer.Write<uint64_t>(word);
  }
}

uint8_t Record::MakeFlags(bool is_initiator, bool is_confirmed, bool is_closed) {
  return (is_initiator ? kInitiator : 0) | (is_confirmed ? kConfirmed : 0) | (is_closed ? kClosed : 0);
}

Record Record::FromTable(const Table& table, Slot slot) {
  const Entry& entry = table.GetEntry(slot);
  const uint8_t flags =
      MakeFlags(entry.IsInitiator(), entry.HasAny(Entry::kConfirmed), IsClosed(entry) || entry.HasAll(kCopiedClose)) |
      (entry.HasMark(Entry::kPreviousOwner) ? kPreviousOwner : 0);
  return {table.GetKey(slot), entry.remote_port, table.GetProvenance(slot).admission_epoch, entry.sequence_or_id,
          entry.GetType() == EntryType::kTombstone ? uint8_t{kDeleted} : flags};
}

Record Record::Read(packet::Reader& reader) {
  return {ReadKey(reader), PortId{reader.Read<uint64_t>()}, reader.Read<uint64_t>(), reader.Read<uint32_t>(),
          reader.Read<uint8_t>()};
}

void Record::Write(packet::Writer& writer) const {
  WriteKey(writer, key);
  writer.Write<uint64_t>(ToNumber(remote_port));
  writer.Write<uint64_t>(admission_epoch);
  writer.Write<uint32_t>(id);
  writer.Write<uint8_t>(flags);
}

RecordList ReadRecords(const Table& table, const Partition& partition, packet::Reader& reader) {
  RecordList records = ParseRecords(reader);
  PrefetchIndex(table, partition, {records.data(), records.size()});
  return records;
}

void ResetProtocolState(Entry& entry) {
  const bool is_closed = IsClosed(entry) || entry.HasAll(kCopiedClose);
  entry.flags = (entry.flags & ~kCloseFlags) | Entry::kEstablished | (is_closed ? kCopiedClose : 0);
  // The sequence numbers may be those of an earlier connection, whose late RST would match them.
  if (entry.GetType() == EntryType::kConnection) entry.flags &= ~Entry::kRemoteSequenceVerified;
  entry.MarkUnusedCopy();
}

bool StoreRecord(Table& table, Partition& replica, const Record& record) {
  const HashedKey key = table.Hash(replica, record.key);
  const Slot slot = table.FindFlow(replica, key, record.remote_port)[EntryType::kConnection];
  if (record.Has(Record::kDeleted)) {
    if (slot != kNoSlot) table.Delete(replica, slot);
    return true;
  }
  const Entry copy = MakeEntry(record, 0);
  if (slot == kNoSlot) return table.Insert(replica, key, copy, {record.admission_epoch}) != kNoSlot;
  Entry& entry = table.GetEntry(slot);
  entry.verdict = 0;
  entry.sequence_or_id = record.id;
  entry.kind = record.key.kind | copy.kind;
  table.GetProvenance(slot) = {record.admission_epoch};
  OrderStores();
  entry.flags = copy.flags | (entry.flags & (Entry::kLive | Entry::kSharesKey));
  return true;
}

bool MergeRecord(Table& table, Partition& partition, const Record& record, uint32_t clock) {
  const HashedKey key = table.Hash(partition, record.key);
  const Slot slot = table.FindFlow(partition, key, record.remote_port)[EntryType::kConnection];
  if (slot == kNoSlot) {
    if (record.admission_epoch < partition.header->binding) ++partition.inherited_entry_count;
    return table.Insert(partition, key, MakeEntry(record, clock), {record.admission_epoch}) != kNoSlot;
  }
  MergeState(table, partition, slot, record);
  return true;
}

// Replicas mostly have the same order, so a record that another holder has returned is next to the previous one. That
// saves the index's cache and TLB misses.
bool MergeRecords(Table& table, Partition& partition, packet::Reader& reader, uint32_t clock) {
  const RecordList records = ParseRecords(reader);
  if (!reader.is_valid()) return false;
  std::span<const Record> rest(records.data(), records.size());
  int index_lookup_count = 0;
  for (Slot slot = kNoSlot; !rest.empty(); rest = rest.subspan(1)) {
    const Record& record = rest.front();
    if (slot != kNoSlot) slot = table.MatchNextSlot(partition, slot, record.key, record.remote_port);
    if (slot == kNoSlot && index_lookup_count++ < kMaxUnprefetchedLookupCount) {
      slot = table.FindFlow(partition, table.Hash(partition, record.key), record.remote_port)[EntryType::kConnection];
    }
    if (slot == kNoSlot) break;
    MergeState(table, partition, slot, record);
  }
  PrefetchIndex(table, partition, rest);
  return std::ranges::all_of(rest, [&](const Record& record) { return MergeRecord(table, partition, record, clock); });
}

}  // namespace epochwall::conntrack

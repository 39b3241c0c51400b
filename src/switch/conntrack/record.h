// A connection or its deletion, as one switch sends it to another. It has no verdict: the receiver computes its own.
#pragma once

#include "switch/conntrack/table.h"
#include "switch/packet/bytes.h"

namespace epochwall::conntrack {

// A truncated key or record invalidates `reader`.
Key ReadKey(packet::Reader& reader);
void WriteKey(packet::Writer& writer, const Key& key);

struct Record {
  static constexpr size_t kMaxSize = 35 + sizeof(Ipv6Words);
  enum Flag : uint8_t { kInitiator = 1, kConfirmed = 2, kClosed = 4, kDeleted = 8, kPreviousOwner = 16 };

  static uint8_t MakeFlags(bool is_initiator, bool is_confirmed, bool is_closed);
  // `slot` holds a connection or a tombstone.
  static Record FromTable(const Table& table, Slot slot);
  static Record Read(packet::Reader& reader);
  void Write(packet::Writer& writer) const;
  bool Has(Flag flag) const { return (flags & flag) != 0; }
  bool operator==(const Record&) const = default;

  Key key;
  PortId remote_port{};
  Epoch admission_epoch = 0;
  uint32_t id = 0;  // Entry::sequence_or_id.
  uint8_t flags = 0;
};

// As many as one message holds.
using RecordList = absl::InlinedVector<Record, 40>;
// Reads to the end of `reader`, and starts loading each record's part of the partition's index.
RecordList ReadRecords(const Table& table, const Partition& partition, packet::Reader& reader);

// These three return false if the storage is full.

// Makes a replica's entry equal to `record`.
bool StoreRecord(Table& table, Partition& replica, const Record& record);
// Adds what a holder returned to a table. Copies agree on the orientation, so merging only keeps the stronger state.
bool MergeRecord(Table& table, Partition& partition, const Record& record, uint32_t clock);
// MergeRecord for each record to the end of `reader`. Merges none, and returns false, if one is truncated.
bool MergeRecords(Table& table, Partition& partition, packet::Reader& reader, uint32_t clock);
// Gives a copy's protocol state to an entry that may have missed a handshake, such as one from an earlier binding.
void ResetProtocolState(Entry& entry);

}  // namespace epochwall::conntrack

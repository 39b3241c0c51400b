// A connection, its pin or their deletion, as one switch sends it to another. It has no verdict: the receiver computes
// its own. docs/formats.md has the layouts.
#pragma once

#include "switch/conntrack/table.h"
#include "switch/packet/bytes.h"

namespace epochwall::conntrack {

// A truncated key or record invalidates `reader`.
Key ReadKey(packet::Reader& reader);
void WriteKey(packet::Writer& writer, const Key& key);

// A switch reads both, and writes kPrevious while a switch of release 0.3.0 may run. That has no handshake, and no pin
// without a connection or on a datagram flow that the local port opened.
enum class RecordFormat : uint8_t { kPrevious, kCurrent };

// What pushes omit, because they would have to be repeated for most connections. A migrated port's previous host keeps
// its table as a replica, so only its read answers have this.
enum class TcpPhase : uint8_t {
  kUnknown = 0,
  kOpen = 2,
  kLocalFin = 3,  // Record::remote_sequence is the end of that FIN, in both cases.
  kRemoteFin = 4,
};

struct Record {
  static constexpr size_t kMaxSize = 42 + sizeof(Ipv6Words);
  enum Flag : uint8_t {
    kInitiator = 0x01,
    kConfirmed = 0x02,
    kClosed = 0x04,
    kTombstone = 0x08,
    kPinned = 0x20,
    kWasConnection = 0x40,
  };

  static uint8_t MakeFlags(bool is_initiator, bool is_confirmed, bool is_closed);
  // `slot` holds a connection or a tombstone.
  static Record FromTable(const Table& table, Slot slot);
  // The same with `tcp_phase`, for a read answer.
  static Record FromReplica(const Table& table, Slot slot);
  static Record Read(packet::Reader& reader);
  void Write(packet::Writer& writer, RecordFormat format) const;
  bool Has(Flag flag) const { return (flags & flag) != 0; }
  bool operator==(const Record&) const = default;

  Key key;
  PortId remote_port{};
  Epoch admission_epoch = 0;
  uint32_t flow_id = 0;  // DatagramState's.
  uint8_t flags = 0;
  uint32_t remote_sequence = 0;  // TcpState's.
  std::optional<Handshake> handshake;
  uint16_t public_l4_port = 0;  // Only IPv4 has one, so it adds nothing to kMaxSize.
  TcpPhase tcp_phase = TcpPhase::kUnknown;
};

// Writes the record of the connection or tombstone in `slot`. If another entry has the key's pin, its record comes
// first, so that no replica is left between two pins. That takes at most kMaxEntryRecordsSize bytes.
void WriteEntryRecords(const Table& table, const Partition& partition, Slot slot, RecordFormat format,
                       packet::Writer& writer);
inline constexpr size_t kMaxEntryRecordsSize = 2 * Record::kMaxSize;

// As many as one message holds.
using RecordList = absl::InlinedVector<Record, 40>;
// Reads to the end of `reader`, and starts loading each record's part of the partition's index.
RecordList ReadRecords(const Table& table, const Partition& partition, packet::Reader& reader);

// These three return false if the storage is full.

// Makes a replica's entry equal to `record`. Its pin replaces the key's.
bool StoreRecord(Table& table, Partition& replica, const Record& record);
// Adds what a holder returned. Copies agree on the orientation, so merging only keeps the stronger state. They agree on
// every pin that was used, so the first one stays.
bool MergeRecord(Table& table, Partition& partition, const Record& record, uint32_t clock);
// MergeRecord for each record to the end of `reader`. Merges none, and returns false, if one is truncated.
bool MergeRecords(Table& table, Partition& partition, packet::Reader& reader, uint32_t clock);
// Gives a copy's protocol state to a connection that may have missed a handshake, such as one from an earlier binding.
void ResetProtocolState(Entry& entry);

}  // namespace epochwall::conntrack

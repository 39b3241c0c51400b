#include "switch/conntrack/record.h"

#include <gtest/gtest.h>

#include "absl/strings/escaping.h"
#include "switch/conntrack/pins.h"

namespace epochwall::conntrack {
namespace {

constexpr Key kTcpKey{0x0a000001'0a000002, 80, IPPROTO_TCP};
constexpr Key kUdpKey{0x0a000001'0a000002, 80, IPPROTO_UDP};
constexpr Key kIpv6Key{1, 80, IPPROTO_TCP | Key::kIpv6, {1, 2, 3}};

packet::Bytes EncodeRecord(const Record& record, RecordFormat format = RecordFormat::kCurrent) {
  packet::Bytes bytes(Record::kMaxSize);
  packet::Writer writer(bytes.data());
  record.Write(writer, format);
  bytes.resize(writer.GetWritten().size());
  return bytes;
}

Record DecodeRecord(const packet::Bytes& bytes) {
  packet::Reader reader(bytes);
  const Record record = Record::Read(reader);
  EXPECT_TRUE(reader.is_valid() && reader.rest().empty());
  return record;
}

Record MakeRecord(uint64_t remote_port, uint8_t flags) { return {kUdpKey, PortId{remote_port}, 3, 0, flags}; }

// One port's table or replica.
struct PortTable {
  explicit PortTable(bool is_table) : partition(*table.CreatePartition(PortId{1}, is_table)) {
    partition.header->binding = is_table ? 1 : 0;
  }

  SlotList FindEntries() const { return table.FindAll(partition, table.Hash(partition, kUdpKey)); }
  Slot FindEntry(uint64_t remote_port) const {
    return table.SelectFlow(FindEntries(), PortId{remote_port}).FindConnectionOrTombstone();
  }
  uint64_t FindPinnedPort() const {
    const Slot pin = FindPin(table, FindEntries());
    return pin != kNoSlot ? ToNumber(table.GetEntry(pin).remote_port) : 0;
  }
  void MergeRecord(const Record& record) {
    const packet::Bytes bytes = EncodeRecord(record);
    packet::Reader reader(bytes);
    EXPECT_TRUE(MergeRecords(table, partition, reader, 0));
  }

  MemoryStorage storage;
  PageStore pages{storage, "cluster"};
  Table table{pages, 1};
  Partition& partition;
};

TEST(RecordTest, RoundTrips) {
  for (const Record& record :
       {Record{kUdpKey, PortId{2}, 3, 4, Record::kConfirmed},
        Record{kTcpKey, PortId{2}, 3, 0, Record::kTombstone | Record::kPinned | Record::kWasConnection},
        Record{kIpv6Key, PortId{2}, 3, 0, Record::kPinned, 5, Handshake{6, 7, true}}}) {
    EXPECT_EQ(DecodeRecord(EncodeRecord(record)), record);
  }
}

TEST(RecordTest, PreviousFormatMarksAnUnpinnedConnection) {
  const packet::Bytes bytes = EncodeRecord({kTcpKey, PortId{2}, 3, 0, Record::kConfirmed, 5}, RecordFormat::kPrevious);
  EXPECT_EQ(absl::BytesToHexString(std::string(bytes.begin(), bytes.end())),
            "0006000000500a0000010a000002000000000000000200000000000000030000000512");
}

TEST(RecordTest, PreviousFormatKeepsThePinsOfConnections) {
  for (const Record& record :
       {Record{kTcpKey, PortId{2}, 3, 0, Record::kPinned | Record::kInitiator},
        Record{kTcpKey, PortId{2}, 3, 0, Record::kInitiator}, MakeRecord(2, Record::kPinned), MakeRecord(2, 0),
        MakeRecord(2, Record::kInitiator), MakeRecord(2, Record::kTombstone)}) {
    EXPECT_EQ(DecodeRecord(EncodeRecord(record, RecordFormat::kPrevious)), record);
  }
}

TEST(RecordTest, ReplicaKeepsOnePinAndNoOtherTombstone) {
  PortTable replica(/*is_table=*/false);
  const auto store_record = [&](uint64_t remote_port, uint8_t flags) {
    EXPECT_TRUE(StoreRecord(replica.table, replica.partition, MakeRecord(remote_port, flags)));
    return std::tuple<int, int, int>(replica.FindPinnedPort(), replica.partition.usage.entry_count,
                                     replica.partition.usage.tombstone_count);
  };
  EXPECT_EQ(store_record(2, Record::kPinned), std::tuple(2, 1, 0));
  EXPECT_EQ(store_record(2, Record::kPinned | Record::kTombstone), std::tuple(2, 0, 1));
  EXPECT_EQ(store_record(3, Record::kPinned), std::tuple(3, 1, 0));
  EXPECT_EQ(store_record(4, Record::kPinned | Record::kTombstone), std::tuple(4, 1, 1));
  EXPECT_EQ(store_record(4, Record::kTombstone), std::tuple(0, 1, 0));
}

TEST(RecordTest, RecordThatLosesThePinFollowsTheOneThatGainsIt) {
  PortTable host(/*is_table=*/true);
  host.MergeRecord(MakeRecord(2, Record::kPinned));
  host.MergeRecord(MakeRecord(3, 0));
  MovePin(host.table, host.partition, host.FindEntries(), host.FindEntry(3));

  std::array<uint8_t, kMaxEntryRecordsSize> buffer;
  packet::Writer writer(buffer.data());
  WriteEntryRecords(host.table, host.partition, host.FindEntry(2), RecordFormat::kCurrent, writer);
  packet::Reader reader(writer.GetWritten());
  EXPECT_EQ(Record::Read(reader), MakeRecord(3, Record::kPinned));
  EXPECT_EQ(Record::Read(reader), MakeRecord(2, 0));
}

TEST(RecordTest, RestoreKeepsTheFirstPinAndOverwritesAnother) {
  PortTable host(/*is_table=*/true);
  host.MergeRecord(MakeRecord(2, Record::kPinned));
  host.MergeRecord(MakeRecord(3, Record::kPinned | Record::kTombstone));
  EXPECT_EQ(host.FindPinnedPort(), 2);
  EXPECT_TRUE(host.table.GetEntry(host.FindEntry(3)).HasAny(Entry::kReplacedPin));
  EXPECT_EQ(host.partition.log, std::deque{host.FindEntry(3)});
}

}  // namespace
}  // namespace epochwall::conntrack

#include "switch/conntrack/table.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <csignal>
#include <map>
#include <random>
#include <thread>

#include "common/clock.h"
#include "switch/conntrack/mirror_store.h"
#include "switch/conntrack/record.h"

namespace epochwall::conntrack {
namespace {

// Odd numbers give IPv6 keys, of which many differ only in their upper words.
Key MakeKey(uint32_t number) {
  if (number % 2 == 0) return {PortId{1}, number, 80, IPPROTO_TCP};
  return {PortId{1}, number % 7, 80, IPPROTO_TCP | Key::kIpv6, {number, 2, 3}};
}

struct Process {
  explicit Process(Storage& storage, std::string_view identity = "cluster", uint32_t max_entries = 100'000)
      : file(storage, identity, std::random_device()()),
        table(file, max_entries, std::random_device()(), [](const Entry&) {}) {}

  Slot Insert(uint32_t number) {
    return table.Insert(table.Hash(MakeKey(number)), {.remote_port = PortId{number}}, {.admission_epoch = number});
  }
  Slot Find(uint32_t number) const { return table.Find(table.Hash(MakeKey(number))); }
  // Returns the number of entries.
  size_t CheckIdentities() const {
    for (Slot slot = 0; slot < table.GetSlotLimit(); ++slot) {
      if (table.IsLive(slot)) {
        EXPECT_EQ(Find(ToNumber(table.GetEntry(slot).remote_port)), slot);
      }
    }
    return table.size();
  }

  StateFile file;
  Table table;
};

TEST(KeyTest, RoundTripsATuple) {
  for (const auto& [source, destination] :
       {std::pair("10.0.0.1", "10.0.0.2"), {"1:2:3:4:5:6:7:8", "9:a:b:c:d:e:f:10"}}) {
    const packet::Tuple tuple{*IpAddress::Parse(source), *IpAddress::Parse(destination), 58, {1, 2, true}};
    EXPECT_EQ(Key::FromTuple(PortId{1}, tuple).ToTuple(), tuple);
  }
}

TEST(TableTest, AgreesWithAMapAcrossRestarts) {
  MemoryStorage storage;
  std::map<uint32_t, Slot> expected;
  std::mt19937 random(1);
  for (int start = 0; start < 5; ++start) {
    Process process(storage);
    for (int step = 0; step < 40'000; ++step) {
      const uint32_t number = random() % 10'000;
      const Slot slot = process.Find(number);
      ASSERT_EQ(slot, expected[number]);
      if (slot != kNoSlot) process.table.Erase(slot);
      expected[number] = slot == kNoSlot ? process.Insert(number) : kNoSlot;
    }
  }
}

TEST(TableTest, PrefetchedKeySeesLaterChanges) {
  MemoryStorage storage;
  Process process(storage);
  const Slot slot = process.Insert(2);
  HashedKey key = process.table.Hash(MakeKey(2));
  process.table.PrefetchEntry(key);
  ASSERT_EQ(key.candidate, slot);
  process.table.Erase(slot);
  EXPECT_EQ(process.table.Find(key), kNoSlot);
  ASSERT_EQ(process.Insert(4), slot);
  EXPECT_EQ(process.table.Find(key), kNoSlot);
  const Slot new_slot = process.Insert(2);
  EXPECT_EQ(process.table.Find(key), new_slot);
}

TEST(IndexTest, FindsCollidingHashesAcrossBuckets) {
  // One shard, and few home buckets, among them the first and the last.
  const auto get_hash = [](Slot slot) -> uint64_t { return slot % 3 == 0 ? UINT32_MAX - slot % 5 : slot % 4; };
  Index index;
  std::vector<bool> is_present(200);
  std::mt19937 random(1);
  for (int step = 0; step < 20'000; ++step) {
    const Slot slot = 1 + random() % (is_present.size() - 1);
    const uint64_t hash = get_hash(slot);
    ASSERT_EQ(index.Find(hash, [&](Slot found) { return found == slot; }), is_present[slot] ? slot : kNoSlot);
    const Slot candidate = index.FindCandidate(hash);
    ASSERT_TRUE(candidate == kNoSlot ? !is_present[slot] : is_present[candidate] && get_hash(candidate) == hash);
    is_present[slot] ? index.Erase(hash, slot) : index.Insert(hash, slot);
    is_present[slot].flip();
  }
}

TEST(TableTest, RefusesInsertsPastItsLimitOrItsStorage) {
  MemoryStorage storage(kFileHeaderSize + kSegmentSize);
  for (const uint32_t max_entries : {10, 1000}) {
    Process process(storage, std::to_string(max_entries), max_entries);
    uint32_t count = 0;
    while (process.Insert(count) != kNoSlot) ++count;
    EXPECT_EQ(count, std::min(max_entries, Table::kSlotsPerSegment - 1));
  }
}

TEST(TableTest, Ipv4EntryCostsAtMost128BytesWithItsIndex) {
  MemoryStorage storage(64 << 20);
  Process process(storage, "cluster", 300'000);
  for (uint32_t count = 1; count <= 300'000; ++count) {
    process.Insert(2 * count);
    if (count < 20'000 || count % 1000 != 0) continue;
    const size_t column_bytes = process.table.GetSlotLimit() * (sizeof(Entry) + sizeof(Provenance));
    ASSERT_LE(column_bytes + process.table.GetIndexMemoryUsage(), size_t{128} * count);
  }
}

TEST(TableTest, DiscardsAForeignFile) {
  MemoryStorage storage;
  Process(storage).Insert(1);
  EXPECT_EQ(Process(storage).table.size(), 1);
  Process foreign(storage, "other cluster");
  EXPECT_TRUE(foreign.file.was_discarded());
  foreign.Insert(2);
  EXPECT_EQ(Process(storage, "other cluster").table.size(), 1);
}

TEST(TableTest, KeepsOnlyIntactEntriesOfADamagedFile) {
  MemoryStorage original;
  Process writer(original);
  for (uint32_t number = 0; number < 2000; ++number) writer.Insert(number);
  std::mt19937 random(1);
  for (int round = 0; round < 50; ++round) {
    MemoryStorage storage(1 << 20, original.GetBytes().first(original.GetBytes().size() - random() % 100'000));
    const std::span<uint8_t> segments = storage.GetBytes().subspan(kFileHeaderSize);
    for (int count = 0; count < 200; ++count) segments[random() % segments.size()] ^= 1 << random() % 8;
    const size_t entry_count = Process(storage).CheckIdentities();
    EXPECT_GT(entry_count, 400);
    EXPECT_LT(entry_count, 2000);
  }
}

// Shared with a child process, like a mapped file.
class SharedStorage final : public Storage {
 public:
  ~SharedStorage() override { munmap(bytes_, kSize); }
  std::span<uint8_t> GetBytes() override { return {static_cast<uint8_t*>(bytes_), kSize}; }
  bool Allocate(size_t, size_t) override { return false; }
  void Release(size_t, size_t) override {}

 private:
  static constexpr size_t kSize = kFileHeaderSize + 8 * kSegmentSize;
  void* bytes_ = mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
};

TEST(TableTest, SurvivesAKillAtAnyInstruction) {
  SharedStorage storage;
  Process first(storage);
  for (uint32_t number = 0; number < 1000; ++number) first.Insert(number);
  for (int round = 0; round < 100; ++round) {
    const pid_t child = fork();
    ASSERT_GE(child, 0);
    if (child == 0) {
      Process process(storage);
      for (std::mt19937 random(round);; process.table.changed_slots().clear()) {
        const uint32_t number = 1000 + random() % 2000;
        const Slot slot = process.Find(number);
        slot == kNoSlot ? static_cast<void>(process.Insert(number)) : process.table.Erase(slot);
      }
    }
    std::this_thread::sleep_for(2ms);
    kill(child, SIGKILL);
    waitpid(child, nullptr, 0);
    const Process process(storage);
    process.CheckIdentities();
    for (uint32_t number = 0; number < 1000; ++number) ASSERT_NE(process.Find(number), kNoSlot);
  }
}

class MirrorStoreTest : public testing::Test {
 protected:
  static packet::Bytes Encode(uint32_t number) {
    std::array<uint8_t, Record::kMaxSize> buffer;
    packet::Writer writer(buffer.data());
    Record{MakeKey(number), PortId{2}, Entry::kLive, 3, 4}.Write(writer);
    return {writer.GetWritten().begin(), writer.GetWritten().end()};
  }
  packet::Bytes Read(const MirrorStore& store, Slot slot) const {
    const packet::ByteSpan bytes = store.Read(*store.Find(id), slot);
    return {bytes.begin(), bytes.end()};
  }

  MemoryStorage storage;
  StateFile file{storage, "cluster", 1};
  MirrorStore mirrors{file, 4, 1};
  const MirrorId id{HostNumber{1}, 2};
};

TEST_F(MirrorStoreTest, RecordRoundTrips) {
  for (const uint32_t number : {2, 3}) {
    const packet::Bytes bytes = Encode(number);
    packet::Reader reader(bytes);
    EXPECT_EQ(Record::Read(reader), (Record{MakeKey(number), PortId{2}, Entry::kLive, 3, 4}));
    EXPECT_TRUE(reader.is_valid() && reader.rest().empty());
  }
}

TEST_F(MirrorStoreTest, LatestSequenceWinsInAnyOrderAndSurvivesARestart) {
  Mirror& mirror = mirrors.FindOrCreate(id);
  ASSERT_TRUE(mirrors.Write(id, mirror, 5000, 2, Encode(3)) && mirrors.Write(id, mirror, 5000, 1, Encode(4)));
  ASSERT_TRUE(mirrors.Write(id, mirror, 1, 4, {}) && mirrors.Write(id, mirror, 1, 3, Encode(6)));

  StateFile reopened(storage, "cluster", 2);
  const MirrorStore restarted(reopened, 4, 2);
  EXPECT_EQ(Read(restarted, 5000), Encode(3));
  EXPECT_TRUE(Read(restarted, 1).empty());
  EXPECT_NE(restarted.Find(id)->instance, mirror.instance);
}

TEST_F(MirrorStoreTest, BoundsSegmentsAndMirrors) {
  Mirror& mirror = mirrors.FindOrCreate(id);
  for (Slot index = 0; index < 5; ++index) {
    EXPECT_EQ(mirrors.Write(id, mirror, index * MirrorStore::kCellsPerSegment + 1, 1, Encode(2)), index < 4);
  }
  for (uint64_t stream = 10; stream < 20; ++stream) mirrors.FindOrCreate({id.owner, stream});
  EXPECT_EQ(mirrors.ListMirrors(id.owner).size(), MirrorStore::kMaxMirrorsPerOwner);
  EXPECT_EQ(Read(mirrors, 1), Encode(2));
}

}  // namespace
}  // namespace epochwall::conntrack

#include "switch/conntrack/table.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <csignal>
#include <map>
#include <random>
#include <thread>

#include "common/clock.h"
#include "switch/conntrack/prepared_index.h"
#include "switch/conntrack/record.h"

namespace epochwall::conntrack {
namespace {

// Odd numbers give IPv6 keys, of which many differ only in their upper words.
Key MakeKey(uint32_t number) {
  if (number % 2 == 0) return {number, 80, IPPROTO_TCP};
  return {number % 7, 80, IPPROTO_TCP | Key::kIpv6, {number, 2, 3}};
}

// A switch with one port, whose entries leave no tombstones until it is given a binding.
struct Process {
  explicit Process(Storage& storage, std::string_view identity = "cluster", PreparedIndex* prepared_index = nullptr)
      : pages(storage, identity), prepared_index(prepared_index) {
    while (table.NeedsMaintenance(0)) table.RunMaintenance(0);
  }

  HashedKey Hash(uint32_t number) const { return table.Hash(partition, MakeKey(number)); }
  Slot Insert(uint32_t number) {
    return table.Insert(partition, Hash(number), {.remote_port = PortId{number}}, {number});
  }
  Slot Find(uint32_t number) const { return table.FindConnection(partition, Hash(number)); }
  void Toggle(uint32_t number) {
    const Slot slot = Find(number);
    slot == kNoSlot ? static_cast<void>(Insert(number)) : table.Delete(partition, slot);
  }
  // Expects each connection to be whole and the only one with its key.
  void CheckEntries() const {
    table.Scan(partition, 0, SIZE_MAX, [&](Slot slot) {
      const uint64_t number = ToNumber(table.GetEntry(slot).remote_port);
      EXPECT_EQ(table.FindAll(partition, Hash(number)), SlotList{slot});
      EXPECT_EQ(Epoch{table.GetProvenance(slot).admission_epoch}, number);
      return true;
    });
  }
  size_t GetMemoryUsage() const {
    size_t byte_count = table.GetIndexMemoryUsage();
    for (PageNumber page = 0; page < pages.page_count(); ++page) {
      if (pages.GetTag(page) != PageStore::kFreeTag) byte_count += PageStore::kPageSize;
    }
    return byte_count;
  }

  PageStore pages;
  PreparedIndex* prepared_index;
  Table table{pages, std::random_device()(), prepared_index};
  Partition& partition =
      *(table.partitions().empty() ? table.CreatePartition(PortId{1}, true) : table.FindPartition(PortId{1}));
};

TEST(KeyTest, RoundTripsATuple) {
  for (const auto& [source, destination] :
       {std::pair("10.0.0.1", "10.0.0.2"), {"1:2:3:4:5:6:7:8", "9:a:b:c:d:e:f:10"}}) {
    const packet::Tuple tuple{*IpAddress::Parse(source), *IpAddress::Parse(destination), 58, {1, 2, true}};
    EXPECT_EQ(Key::FromTuple(tuple).ToTuple(), tuple);
  }
}

TEST(TableTest, AgreesWithASetAcrossRestartsAndCompactions) {
  MemoryStorage storage;
  std::vector<bool> is_present(10'000);
  std::mt19937 random(1);
  for (const uint32_t presence_percent : {90, 10, 50, 0, 70}) {
    Process process(storage);
    for (int step = 0; step < 40'000; ++step) {
      const uint32_t number = random() % is_present.size();
      ASSERT_EQ(process.Find(number) != kNoSlot, is_present[number]);
      if (is_present[number] == (random() % 100 < presence_percent)) continue;
      process.Toggle(number);
      is_present[number].flip();
      process.table.CompactPartition(process.partition);
    }
    EXPECT_EQ(process.partition.usage.entry_count, std::ranges::count(is_present, true));
  }
}

TEST(TableTest, PreparedIndexFollowsChangesMadeAfterItWasBuilt) {
  MemoryStorage storage;
  std::vector<bool> is_present(10'000);
  std::mt19937 random(1);
  auto process = std::make_unique<Process>(storage);
  for (const auto& [step_count, presence_percent] :
       {std::pair(40'000, 90U), {30, 50}, {40'000, 10}, {30, 50}, {0, 0}, {20'000, 70}}) {
    process->table.TrackPageChanges();
    PreparedIndex index(random());
    index.Update(storage.GetBytes(), "cluster");
    for (int step = 0; step < step_count; ++step) {
      const uint32_t number = random() % is_present.size();
      if (is_present[number] == (random() % 100 < presence_percent)) continue;
      process->Toggle(number);
      is_present[number].flip();
      process->table.CompactPartition(process->partition);
    }
    index.Update(storage.GetBytes(), "cluster", process->table.ListUnchangedPages());
    const auto free_slot_counts = process->partition.free_slot_counts;
    process = std::make_unique<Process>(storage, "cluster", &index);
    for (uint32_t number = 0; number < is_present.size(); ++number)
      ASSERT_EQ(process->Find(number) != kNoSlot, is_present[number]);
    process->CheckEntries();
    EXPECT_EQ(process->partition.usage.entry_count, std::ranges::count(is_present, true));
    EXPECT_EQ(process->partition.free_slot_counts, free_slot_counts);
  }
}

TEST(TableTest, PreparedIndexFollowsTombstonesAndAChangeOfRole) {
  MemoryStorage storage;
  auto process = std::make_unique<Process>(storage);
  const auto hand_over_after = [&](const auto& change) {
    process->table.TrackPageChanges();
    PreparedIndex index(1);
    index.Update(storage.GetBytes(), "cluster");
    change();
    index.Update(storage.GetBytes(), "cluster", process->table.ListUnchangedPages());
    process = std::make_unique<Process>(storage, "cluster", &index);
    process->CheckEntries();
    return std::pair<int, int>(process->partition.usage.entry_count, process->partition.usage.tombstone_count);
  };
  const Slot slot = process->Insert(2);
  EXPECT_EQ(hand_over_after([&] { process->partition.header->binding = 1; }), std::pair(1, 0));
  EXPECT_EQ(hand_over_after([&] { process->table.Delete(process->partition, slot); }), std::pair(0, 1));
  EXPECT_EQ(hand_over_after([&] { process->Insert(2); }), std::pair(1, 0));
}

TEST(TableTest, PrefetchedKeySeesLaterChanges) {
  MemoryStorage storage;
  Process process(storage);
  const Slot slot = process.Insert(2);
  HashedKey key = process.Hash(2);
  process.table.PrefetchEntry(process.partition, key);
  ASSERT_EQ(key.candidate, slot);
  process.Toggle(2);
  EXPECT_EQ(process.table.FindConnection(process.partition, key), kNoSlot);
  ASSERT_EQ(process.Insert(4), slot);
  EXPECT_EQ(process.table.FindConnection(process.partition, key), kNoSlot);
  const Slot new_slot = process.Insert(2);
  EXPECT_EQ(process.table.FindConnection(process.partition, key), new_slot);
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

TEST(TableTest, RefusesInsertsPastItsStorage) {
  MemoryStorage storage(4 * PageStore::kPageSize);
  Process process(storage);
  uint32_t count = 0;
  while (process.Insert(2 * count) != kNoSlot) ++count;
  EXPECT_EQ(count, 96);
}

TEST(TableTest, EntryCostsAtMost128BytesWithItsIndexAndReturnsThem) {
  for (const uint32_t family_bit : {0, 1}) {
    MemoryStorage storage(64 << 20);
    Process process(storage);
    for (uint32_t count = 1; count <= 300'000; ++count) {
      process.Insert(2 * count + family_bit);
      if (count < 20'000 || count % 1000 != 0) continue;
      ASSERT_LE(process.GetMemoryUsage(), size_t{128} * count);
    }
    for (uint32_t count = 1; count <= 300'000; ++count) {
      if (count % 50 != 0) process.Toggle(2 * count + family_bit);
    }
    while (process.table.CompactPartition(process.partition)) {
    }
    EXPECT_LE(process.GetMemoryUsage(), 256 * 6000);
    process.CheckEntries();
  }
}

TEST(TableTest, CompactionKeepsTheLogPointingAtChangedEntries) {
  MemoryStorage storage;
  Process process(storage);
  for (uint32_t number = 0; number < 1000; ++number) process.Insert(number);
  for (uint32_t number = 0; number < 999; ++number) process.Toggle(number);
  process.partition.header->binding = 1;
  const Slot old_slot = process.Find(999);
  process.table.MarkChanged(process.partition, old_slot);
  while (process.table.CompactPartition(process.partition)) {
  }
  EXPECT_NE(process.Find(999), old_slot);
  EXPECT_EQ(process.partition.log, std::deque{process.Find(999)});
}

TEST(TableTest, DiscardedPartitionIsGoneAtOnceAndAfterARestart) {
  MemoryStorage storage;
  Process process(storage);
  for (uint32_t number = 0; number < 1000; ++number) process.Insert(number);
  process.table.DiscardPartition(PortId{1});
  const Partition& successor = *process.table.CreatePartition(PortId{1}, true);
  EXPECT_EQ(process.table.FindConnection(successor, process.table.Hash(successor, MakeKey(1))), kNoSlot);
  MemoryStorage copy(1 << 20, storage.GetBytes());
  EXPECT_EQ(Process(copy).partition.usage.entry_count, 0);
  while (process.table.NeedsMaintenance(0)) process.table.RunMaintenance(0);
  EXPECT_EQ(process.GetMemoryUsage(), PageStore::kPageSize + process.table.GetIndexMemoryUsage());
}

TEST(TableTest, DiscardsForeignContent) {
  MemoryStorage storage;
  Process(storage).Insert(1);
  EXPECT_EQ(Process(storage).partition.usage.entry_count, 1);
  Process foreign(storage, "other cluster");
  EXPECT_TRUE(foreign.pages.was_discarded());
  foreign.Insert(2);
  EXPECT_EQ(Process(storage, "other cluster").partition.usage.entry_count, 1);
}

// Shared with a child process.
class SharedStorage final : public Storage {
 public:
  ~SharedStorage() override { munmap(bytes_, kSize); }
  std::span<uint8_t> GetBytes() override { return {static_cast<uint8_t*>(bytes_), kSize}; }
  size_t GetMaxSize() const override { return kSize; }
  bool Allocate(size_t offset, size_t size) override {
    if (offset + size > kSize) return false;
    std::ranges::fill(GetBytes().subspan(offset, size), 0);
    return true;
  }
  void Release(size_t, size_t) override {}

 private:
  static constexpr size_t kSize = 1 << 20;
  void* bytes_ = mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
};

TEST(TableTest, SurvivesAKillAtAnyInstruction) {
  SharedStorage storage;
  for (uint32_t round = 0; round < 200; ++round) {
    Process(storage).Insert(round);
    const pid_t child = fork();
    ASSERT_GE(child, 0);
    if (child == 0) {
      Process process(storage);
      for (uint32_t step = 0;; ++step) {
        const uint32_t number = 1000 + step % 1000;
        if ((process.Find(number) == kNoSlot) == (step / 1000 % 2 == 1)) process.Toggle(number);
        process.table.CompactPartition(process.partition);
      }
    }
    std::this_thread::sleep_for(2ms);
    kill(child, SIGKILL);
    waitpid(child, nullptr, 0);
    const Process process(storage);
    process.CheckEntries();
    for (uint32_t number = 0; number <= round; ++number) ASSERT_NE(process.Find(number), kNoSlot);
  }
}

size_t CountCounterPages(const PageStore& pages) {
  size_t page_count = 0;
  for (PageNumber page = 0; page < pages.page_count(); ++page)
    page_count += pages.GetTag(page) == PageStore::kCounterTag ? 1 : 0;
  return page_count;
}

TEST(TableTest, CountersFollowTheirEntriesThroughCompactionsAndRestarts) {
  constexpr uint32_t kEntryCount = 3000;
  const auto make_counters = [](uint32_t number) { return FlowCounters{number + 1, {1, number}, {2, number}}; };
  MemoryStorage storage;
  {
    Process process(storage);
    for (uint32_t number = 0; number < kEntryCount; ++number) {
      const Slot slot = process.Insert(number);
      if (number >= kEntryCount / 2) *process.table.StartCounters(slot, 1) = make_counters(number);
    }
    for (uint32_t number = 0; number < kEntryCount; ++number) {
      if (number % 5 != 0) process.Toggle(number);
    }
    while (process.table.CompactPartition(process.partition)) continue;
    for (uint32_t number = 1; number < kEntryCount; number += 5) process.Insert(number);
  }
  Process process(storage);
  for (uint32_t number = 0; number < kEntryCount; number += 5) {
    const FlowCounters* const counters = process.table.FindCounters(process.Find(number));
    EXPECT_EQ(counters != nullptr ? *counters : FlowCounters(),
              number >= kEntryCount / 2 ? make_counters(number) : FlowCounters());
    EXPECT_EQ(process.table.FindCounters(process.Find(number + 1)), nullptr);
  }
  EXPECT_LE(CountCounterPages(process.pages), process.partition.pages.size());
  for (const PageNumber page : process.partition.pages) process.table.FreeCounters(page << Table::kSlotBits);
  EXPECT_EQ(CountCounterPages(process.pages), 0);
}

TEST(TableTest, ATombstoneKeepsItsCountersUntilTheNextConnection) {
  MemoryStorage storage;
  Process process(storage);
  process.partition.header->binding = 1;
  const Slot slot = process.Insert(2);
  process.table.StartCounters(slot, 1);
  process.Toggle(2);
  EXPECT_NE(process.table.FindCounters(slot), nullptr);
  ASSERT_EQ(process.Insert(2), slot);
  EXPECT_EQ(process.table.FindCounters(slot), nullptr);
}

TEST(TableTest, DiscardingAPartitionFreesItsCounters) {
  for (const bool is_restarted : {false, true}) {
    MemoryStorage storage;
    std::optional<Process> process(std::in_place, storage);
    process->table.StartCounters(process->Insert(2), 1);
    ASSERT_EQ(CountCounterPages(process->pages), 1);
    process->table.DiscardPartition(PortId{1});
    if (is_restarted) process.emplace(storage);
    while (process->table.NeedsMaintenance(0)) process->table.RunMaintenance(0);
    EXPECT_EQ(CountCounterPages(process->pages), 0);
  }
}

TEST(RecordTest, MergesReplicasThatDiffer) {
  MemoryStorage storage(Table::GetStorageSize(10'000));
  Process process(storage);
  const auto merge_records = [&](std::span<const Record> records) {
    packet::Bytes bytes(records.size() * Record::kMaxSize);
    packet::Writer writer(bytes.data());
    for (const Record& record : records) record.Write(writer, RecordFormat::kCurrent);
    packet::Reader reader(writer.GetWritten());
    EXPECT_TRUE(MergeRecords(process.table, process.partition, reader, 0));
  };
  // Adjacent records share a key, and differ in their remote port.
  std::vector<Record> records(600);
  for (uint32_t index = 0; index < records.size(); ++index) records[index] = {MakeKey(index / 2), PortId{index}, index};
  merge_records(std::span(records).first(400));

  // A second replica has every third record confirmed, and lacks the record before it.
  std::vector<Record> second_replica;
  for (size_t index = 0; index < records.size(); ++index) {
    if (index % 3 == 0) records[index].flags = Record::kConfirmed;
    if (index % 3 != 2 || index >= 400) second_replica.push_back(records[index]);
  }
  for (std::span<const Record> rest = second_replica; !rest.empty();) {
    const size_t count = std::min<size_t>(rest.size(), 7);
    merge_records(std::exchange(rest, rest.subspan(count)).first(count));
  }
  EXPECT_EQ(process.partition.usage.entry_count, records.size());
  process.table.Scan(process.partition, 0, SIZE_MAX, [&](Slot slot) {
    const Record record = Record::FromTable(process.table, slot);
    EXPECT_EQ(record, records.at(ToNumber(record.remote_port)));
    return true;
  });
}

}  // namespace
}  // namespace epochwall::conntrack

// Lookups in the table beside a flat hash map, with uniformly random keys. See journal/connection-table.md.
#include <benchmark/benchmark.h>

#include <algorithm>
#include <random>

#include "absl/container/flat_hash_map.h"
#include "switch/conntrack/table.h"

namespace epochwall::conntrack {
namespace {

constexpr size_t kBatchSize = 64;

Key MakeKey(uint64_t number) { return {number, 80, IPPROTO_TCP}; }

// `look_up` finds and updates the entries of a batch of keys.
template <typename Function>
void RunLookups(benchmark::State& state, Function look_up) {
  std::minstd_rand random(1);
  std::array<Key, kBatchSize> keys;
  while (state.KeepRunningBatch(kBatchSize)) {
    for (Key& key : keys) key = MakeKey(uint64_t{random()} * state.range(0) >> 31);
    look_up(keys);
  }
}

// Arguments: entries, whether to prefetch.
void LookUpInTable(benchmark::State& state) {
  MemoryStorage storage(512 << 20);
  PageStore pages(storage, "bench");
  Table table(pages, 1);
  Partition& partition = *table.CreatePartition(PortId{1}, true);
  for (int64_t number = 0; number < state.range(0); ++number)
    table.Insert(partition, table.Hash(partition, MakeKey(number)), {}, {});
  std::array<HashedKey, kBatchSize> hashed;
  RunLookups(state, [&](std::span<const Key> keys) {
    std::ranges::transform(keys, hashed.begin(), [&](const Key& key) { return table.Hash(partition, key); });
    if (state.range(1) != 0) {
      for (const HashedKey& key : hashed) partition.index->Prefetch(key.hash);
      for (HashedKey& key : hashed) table.PrefetchEntry(partition, key);
    }
    for (const HashedKey& key : hashed) ++table.GetEntry(table.FindConnection(partition, key)).last_seen;
  });
  state.counters["bytes_per_entry"] =
      static_cast<double>(storage.GetBytes().size() + table.GetIndexMemoryUsage()) / state.range(0);
}
BENCHMARK(LookUpInTable)->ArgsProduct({{50'000, 250'000, 2'000'000}, {0, 1}});

// A Swiss table with the whole entry in its slots: no index to follow, but entries move, so it cannot be the file.
void LookUpInFlatMap(benchmark::State& state) {
  struct KeyHash {
    size_t operator()(const Key& key) const { return hasher.HashKey(1, key); }
    Hasher hasher{1};
  };
  struct Value {
    uint32_t last_seen = 0;
    std::array<uint8_t, sizeof(Entry) + sizeof(Provenance) + sizeof(Ipv6Words) - sizeof(Key) - 4> rest;
  };
  absl::flat_hash_map<Key, Value, KeyHash> map;
  for (int64_t number = 0; number < state.range(0); ++number) map[MakeKey(number)];
  RunLookups(state, [&](std::span<const Key> keys) {
    for (const Key& key : keys) map.prefetch(key);
    for (const Key& key : keys) ++map.find(key)->second.last_seen;
  });
  state.counters["bytes_per_entry"] =
      static_cast<double>(map.capacity() * (sizeof(Key) + sizeof(Value) + 1)) / map.size();
}
BENCHMARK(LookUpInFlatMap)->Arg(50'000)->Arg(250'000)->Arg(2'000'000);

}  // namespace
}  // namespace epochwall::conntrack

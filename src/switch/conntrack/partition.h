// All that a switch stores for one port: its table while the port is bound here, and otherwise its replica.
#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <memory>
#include <vector>

#include "absl/container/btree_set.h"
#include "switch/conntrack/index.h"
#include "switch/conntrack/page_store.h"

namespace epochwall::conntrack {

// The version of an entry that another switch wrote. Every local change has a later one.
inline constexpr uint64_t kInitialVersion = 1;

// The part in shared memory.
struct PartitionHeader {
  uint32_t id = 0;  // 0 if the header is free. Never reused.
  // Bytes, not bools, so that any content is a valid value.
  uint8_t is_complete = 0;     // It once had all of the port's entries.
  uint8_t is_restored = 0;     // A table: every holder has been read or delisted since the binding.
  uint8_t is_announced = 0;    // A table: every peer has applied the binding.
  uint8_t is_copyable = 0;     // A replica: the port's host has restored its table, and `known_listing` is set.
  uint32_t binding_clock = 0;  // A table: the clock when it became one, or regained its port's policy.
  PortId port{};
  Epoch binding = 0;  // Nonzero for a table.
  Epoch listing = 0;  // The starting epoch of this switch's last listing as a holder.
  uint64_t version = kInitialVersion;
  uint64_t writer = 0;  // A table: names its sequence of versions. Random, and new for each binding.
  union {
    uint64_t replicated_version = 0;  // A table: entries up to this version count as Entry::kReplicated.
    Epoch known_listing;              // A replica: the port's host awaits every holder that was listed by this epoch.
  };
  // A replica: it has every change of this writer up to this version.
  uint64_t source_writer = 0;
  uint64_t source_version = 0;
};
static_assert(sizeof(PartitionHeader) == 80);

struct Usage {
  size_t CountRows() const { return entry_count + tombstone_count; }

  size_t entry_count = 0;      // Connections and SYN entries.
  size_t tombstone_count = 0;  // With or without a pin.
};

// The sum over partitions of several shards.
struct alignas(64) SharedUsage {
  Usage Load() const {
    return {entry_count.load(std::memory_order_relaxed), tombstone_count.load(std::memory_order_relaxed)};
  }

  std::atomic<size_t> entry_count = 0;
  std::atomic<size_t> tombstone_count = 0;
};

// Threads may work on different shards at the same time. Nothing that is stored or sent depends on `shard_count`.
inline size_t GetShardIndex(PortId port, size_t shard_count) {
  return (ToNumber(port) * 0x9e3779b97f4a7c15 >> 32) * shard_count >> 32;
}

// Tables and replicas have separate indexes, which keeps forwarding's small.
struct ShardIndexes {
  Index* Select(bool is_table) { return is_table ? &tables : &replicas; }

  Index tables;
  Index replicas;
};

struct Partition {
  bool IsTable() const { return header->binding != 0; }
  bool IsAttached() const { return attached_page_count == pages.size(); }
  // The version before the first change in `log`.
  uint64_t GetLogStart() const { return header->version - log.size(); }
  // No entry moves while the result exists.
  std::shared_ptr<void> PinEntries() {
    std::shared_ptr<void> pin = scan_pin.lock();
    if (!pin) scan_pin = pin = std::make_shared<char>();
    return pin;
  }

  uint32_t id = 0;
  Index* index = nullptr;
  PartitionHeader* header = nullptr;
  size_t shard_index = 0;
  Usage usage;
  SharedUsage* tenant_usage = nullptr;  // Also charged, while the port is bound here.
  Usage published_usage;                // The part of `usage` that `tenant_usage` has.
  bool has_unpublished_usage = false;
  // The slot of each recent version, oldest first. Its reader removes those that it has sent.
  std::deque<Slot> log;
  bool is_in_change_list = false;
  // Rises when entries move, which makes a scan in progress miss some.
  uint64_t layout_version = 0;
  std::weak_ptr<void> scan_pin;        // See PinEntries.
  uint64_t inherited_entry_count = 0;  // Entries from before the binding that a restore has added.

  // The rest is Table's. The arrays are indexed by Key::IsIpv6.
  std::vector<PageNumber> pages;
  size_t attached_page_count = 0;
  std::array<absl::btree_set<PageNumber>, 2> pages_with_room;
  std::array<size_t, 2> free_slot_counts{};
};

}  // namespace epochwall::conntrack

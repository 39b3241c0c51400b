// What every part of one shard's replication shares.
#pragma once

#include <random>

#include "common/clock.h"
#include "protocol/policy/store.h"
#include "switch/conntrack/record.h"
#include "switch/replica/messages.h"

namespace epochwall::replica {

using conntrack::Entry;
using conntrack::EntryType;
using conntrack::Partition;
using conntrack::Record;
using conntrack::Slot;
using conntrack::Table;

// Bounds the time that one request or answer takes, and the burst that the receiver's socket must hold.
inline constexpr size_t kMaxMessagesPerRound = 24;

// What all shards have in common.
struct Resources {
  const policy::Store& store;
  conntrack::PageStore& pages;
  Table& table;
};

struct Context : Resources {
  Context(Resources resources, uint64_t seed, Outbox::SendFunction send)
      : Resources(resources), outbox(std::move(send)), random(seed) {}

  Epoch GetAppliedEpoch() const { return store.applied_epoch(); }
  bool IsCommitted(Epoch epoch) const { return epoch <= pages.progress().committed_epoch; }
  // Zero if the host is unknown.
  Endpoint FindTunnel(HostNumber number) const {
    const policy::Host* found = store.FindHost(number);
    return found != nullptr ? found->tunnel : Endpoint{};
  }
  uint64_t GenerateNonzero() { return random() | 1; }

  Outbox outbox;
  HostNumber host{};             // 0 until the policy names this host.
  Instant now = Instant::min();  // Of the call in progress.
  std::mt19937_64 random;
};

}  // namespace epochwall::replica

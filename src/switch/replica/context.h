// What every part of one shard's replication shares.
#pragma once

#include <random>

#include "common/clock.h"
#include "protocol/lease/lease_set.h"
#include "protocol/lease/timings.h"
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

// A holder copies a bound port's entries from other holders only after this long without a message from its host.
inline constexpr Duration kRefillDelay = 2s;
// So for this long after a request, on any clock, the holder that answered it has copied nothing.
inline constexpr Duration kAnswerLifetime = kRefillDelay - 3 * kRefillDelay / lease::kDriftDivisor;
static_assert(kRefillDelay >= lease::kDelistingDelay, "a leased holder must know each delisting before that request");

// The binding since which the port has had its host without interruption.
inline Epoch GetFirstBinding(const policy::Placement& placement) {
  return placement.first_binding != 0 ? placement.first_binding : placement.binding;
}

// What all shards have in common.
struct Resources {
  const policy::PolicyView& store;  // With several workers, a shard has its own snapshot.
  conntrack::PageStore& pages;
  Table& table;
};

struct Context : Resources {
  Context(Resources resources, lease::LeaseSet& leases, uint64_t seed, Outbox::SendFunction send)
      : Resources(resources), leases(leases), outbox(std::move(send)), random(seed) {}

  Epoch GetAppliedEpoch() const { return store.applied_epoch(); }
  bool IsCommitted(Epoch epoch) const { return epoch <= pages.progress().committed_epoch; }
  bool CanAdmit(Instant time) const { return leases.CanAdmit(time, GetAppliedEpoch()); }
  conntrack::RecordFormat GetRecordFormat() const {
    return store.GetClusterVersion() > policy::kPreviousClusterVersion ? conntrack::RecordFormat::kCurrent
                                                                       : conntrack::RecordFormat::kPrevious;
  }
  // Zero if the host is unknown.
  Endpoint FindTunnel(HostNumber number) const {
    const policy::Host* found = store.FindHost(number);
    return found != nullptr ? found->tunnel : Endpoint{};
  }
  // Empty if the host is unknown or has no zone.
  std::string_view FindZone(HostNumber number) const {
    const policy::Host* found = store.FindHost(number);
    return found != nullptr ? found->zone : std::string_view();
  }
  uint64_t GenerateNonzero() { return random() | 1; }

  lease::LeaseSet& leases;
  Outbox outbox;
  HostNumber host{};  // 0 until the policy names this host.
  // For the control thread. The shard was stalled during an update, and its worker may be running without that update.
  // So the control thread must change nothing that the shard reads, even with exclusive access.
  bool is_outdated = false;
  Instant now = Instant::min();  // Of the call in progress.
  std::mt19937_64 random;
};

}  // namespace epochwall::replica

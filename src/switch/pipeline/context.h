// What every part of one shard, or of the HostServices, shares.
#pragma once

#include <utility>

#include "switch/pipeline/config.h"
#include "switch/pipeline/io.h"
#include "switch/pipeline/reports.h"
#include "switch/pipeline/tenant_classifier.h"
#include "switch/pipeline/verdict_cache.h"
#include "switch/pipeline/worker.h"
#include "switch/replica/context.h"

namespace epochwall::datapath {

using conntrack::Entry;
using conntrack::EntryType;
using conntrack::FlowSlots;
using conntrack::HashedKey;
using conntrack::kNoSlot;
using conntrack::Slot;
using packet::IpPacket;
using packet::PacketHeader;
using replica::MessageType;
using replica::MessageWriter;
using replica::ReadFields;

struct Context : replica::Context {
  Context(const Config& config, replica::Resources resources, lease::LeaseSet& leases, size_t shard_index,
          uint64_t seed)
      : replica::Context(resources, leases, seed,
                         [this](Endpoint peer, packet::ByteSpan payload) { SendMessages(peer, payload); }),
        shard_index(shard_index),
        min_deferring_port_count(config.min_deferring_port_count == 0 ? SIZE_MAX : config.min_deferring_port_count),
        costly_tenants{.shards_per_worker = static_cast<int>(config.GetShardCount() / config.worker_count)},
        verdicts(costly_tenants.shards_per_worker) {}

  // Another worker may have come earlier with a later time.
  void BeginCall(Worker& caller, Time time) {
    worker = &caller;
    now = std::max(now, time.now);
    wall_time = time.wall;
  }
  bool IsInShard(PortId port) const { return table.GetShardIndex(port) == shard_index; }
  bool HasLease(Epoch epoch) const { return leases.GetDeliveryExpiry(epoch) > now; }

  // Workers share the cache line, so it is seldom written.
  void RecordActivity() const {
    Relaxed<Instant>& activity_time = pages.progress().activity_time;
    if (now > Instant(activity_time) + 1ms) activity_time = now;
  }

  void SendMessages(Endpoint peer, packet::ByteSpan payload) const {
    worker->codec.SealMessages(peer, payload,
                               worker->output.ReserveTunnel({}, peer, packet::kMessageHeaderSize + payload.size(), 0));
  }

  size_t shard_index;
  size_t min_deferring_port_count;
  Endpoint address;  // This switch's tunnel endpoint, as other switches know it.
  Instant start_time;
  Instant predecessor_end_time;  // `start_time` if it is unknown.
  mutable TenantClassifier::CostlyTenants costly_tenants;
  mutable VerdictCache verdicts;
  // These two are of the call in progress.
  Worker* worker = nullptr;
  WallTime wall_time;
  Counters counters;
};

}  // namespace epochwall::datapath

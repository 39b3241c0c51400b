#include "switch/pipeline/snat_ports.h"

#include "protocol/policy/visit_meter.h"

namespace epochwall::datapath {
namespace {

using conntrack::Key;

constexpr Duration kMinScanInterval = 20ms;
constexpr Duration kScanIntervalPerEntry = 100ns;
constexpr size_t kPagesPerScanStep = 4;
// The two scans then take about the same time for a step.
constexpr size_t kPagesPerPriorityScanStep = 128;
constexpr size_t kMaxPriorityTupleCount = 4096;
// Trying every port costs a lookup for each, so further opens to that destination try only a few for this long.
constexpr Duration kMinExhaustionRetryInterval = 20ms;
constexpr Duration kExhaustionRetryIntervalPerPort = 16us;
constexpr uint32_t kMaxProbesPerPacket = 512;
constexpr uint32_t kVisitsPerLookup = 30;  // Of a hint and its entry, which miss the cache.
constexpr Duration kSearchTimeout = 10s;
constexpr PacketDisposition kSearchWait{
    .reason = DropReason::kSnatPortsExhausted, .timeout = kMaxWait, .retry_interval = 1ms, .awaits_budget = true};
constexpr PacketDisposition kGatewayWait{
    .reason = DropReason::kSnatPortsExhausted, .timeout = kMaxWait, .retry_interval = 10ms};
constexpr size_t kMinPruneSize = 16;
// A search meets this many used ports once a destination has about two thirds of them, and hardly ever below a third.
constexpr uint32_t kGrowthProbeCount = 32;
// A VM alone must not use up its project's public addresses.
constexpr uint32_t kMaxGrownPortCount = 8192;

uint32_t ReplaceLocalPort(uint32_t l4_ports, uint16_t local_port) {
  return uint32_t{local_port} << 16 | (l4_ports & 0xffff);
}

SnatIndex::PublicTuple MakePublicTuple(PublicEnd end, const Key& key) {
  return {end.assignment, key.addresses, ReplaceLocalPort(key.l4_ports, end.l4_port), key.kind};
}

HashedKey MakePrivateKey(const Context& context, const LocalPort& port, const SnatIndex::PublicTuple& tuple,
                         uint16_t private_port) {
  return context.table.Hash(*port.partition,
                            {tuple.addresses, ReplaceLocalPort(tuple.l4_ports, private_port), tuple.kind});
}

// One of `slots` that has the translation, and a tombstone only if no other does.
Slot FindUser(const conntrack::Table& table, const conntrack::SlotList& slots, const SnatIndex::PublicTuple& tuple) {
  const PublicEnd end{tuple.assignment, static_cast<uint16_t>(tuple.l4_ports >> 16)};
  Slot user = kNoSlot;
  for (const Slot slot : slots) {
    const Entry& entry = table.GetEntry(slot);
    if (PublicEnd::FromEntry(entry) == end && (user == kNoSlot || entry.GetType() != EntryType::kTombstone))
      user = slot;
  }
  return user;
}

Slot FindUser(const Context& context, const LocalPort& port, const SnatIndex::PublicTuple& tuple,
              uint16_t private_port) {
  const HashedKey key = MakePrivateKey(context, port, tuple, private_port);
  return FindUser(context.table, context.table.FindAll(*port.partition, key), tuple);
}

// Of two tombstones with one public tuple, only the later can be undeleted at a holder.
uint64_t GetRank(const Entry& entry) {
  return entry.GetType() == EntryType::kTombstone ? uint64_t{entry.version} : UINT64_MAX;
}

void AddScannedHint(const Context& context, const LocalPort& port, Slot slot, SnatIndex& index) {
  const Entry& entry = context.table.GetEntry(slot);
  if (entry.GetPublicL4Port() == 0) return;
  const SnatIndex::PublicTuple tuple = MakePublicTuple(PublicEnd::FromEntry(entry), context.table.GetKey(slot));
  const uint16_t private_port = entry.l4_ports >> 16;
  uint16_t& hint = index.GetPart(tuple).private_ports.try_emplace(tuple, private_port).first->second;
  if (hint == private_port) return;
  const Slot user = FindUser(context, port, tuple, hint);
  if (user == kNoSlot || GetRank(entry) >= GetRank(context.table.GetEntry(user))) hint = private_port;
}

// A collision only adds a hint sooner.
uint64_t ComputeDigest(uint16_t public_l4_port, const Key& key) {
  return key.addresses ^ uint64_t { ReplaceLocalPort(key.l4_ports, public_l4_port) } << 32;
}

void RequestPriorityScan(PublicEnd end, const Key& key, SnatIndex::PriorityScan& scan) {
  if (scan.tuple_digests.size() < kMaxPriorityTupleCount &&
      scan.tuple_digests.insert(ComputeDigest(end.l4_port, key)).second)
    scan.remaining_pass_count = scan.cursor == 0 ? 1 : 2;
}

// Returns the number of entries that it has read.
uint32_t ContinuePriorityScan(const Context& context, const LocalPort& port, SnatIndex& index) {
  SnatIndex::PriorityScan& scan = index.priority_scan;
  if (scan.remaining_pass_count == 0) return 0;
  uint32_t entry_count = 0;
  scan.cursor = context.table.Scan(*port.partition, scan.cursor, kPagesPerPriorityScanStep, [&](Slot slot) {
    const uint16_t l4_port = context.table.GetEntry(slot).GetPublicL4Port();
    if (l4_port != 0 && scan.tuple_digests.contains(ComputeDigest(l4_port, context.table.GetKey(slot))))
      AddScannedHint(context, port, slot, index);
    ++entry_count;
    return true;
  });
  if (scan.cursor == conntrack::Table::kScanEnd) {
    scan.cursor = 0;
    --scan.remaining_pass_count;
  }
  return entry_count;
}

// Uses what is left of the tenant's slice.
void ContinueScan(const Context& context, const LocalPort& port, SnatIndex& index) {
  const conntrack::Partition& partition = *port.partition;
  const bool is_restored = port.replicas->IsRestored();
  const bool have_entries_moved =
      std::exchange(index.scan_layout_version, partition.layout_version) != partition.layout_version;
  if (std::exchange(index.is_scan_after_restore, is_restored) != is_restored || have_entries_moved) {
    index.scan_cursor = index.priority_scan.cursor = 0;
    index.priority_scan.remaining_pass_count = index.priority_scan.tuple_digests.empty() ? 0 : 1;
  }
  TenantClassifier& classifier = port.tenant_shard->classifier;
  while (index.scan_cursor != conntrack::Table::kScanEnd) {
    if (classifier.IsRevalidationThrottled(context.now)) return;
    uint32_t entry_count = 0;
    index.scan_cursor = context.table.Scan(partition, index.scan_cursor, kPagesPerScanStep, [&](Slot slot) {
      AddScannedHint(context, port, slot, index);
      ++entry_count;
      return true;
    });
    classifier.ChargeSlice(context.now, kVisitsPerLookup * entry_count + ContinuePriorityScan(context, port, index),
                           context.costly_tenants);
  }
  index.priority_scan = {};
  index.scan_cursor = 0;
  index.is_complete = is_restored;
  index.next_scan = context.now + kMinScanInterval + kScanIntervalPerEntry * partition.usage.entry_count;
}

void AddHint(const Context& context, const LocalPort& port, const Key& key, PublicEnd end, SnatIndex& index) {
  const SnatIndex::PublicTuple tuple = MakePublicTuple(end, key);
  SnatIndex::Part& part = index.GetPart(tuple);
  if (part.private_ports.size() >= part.prune_size) {
    absl::erase_if(part.private_ports,
                   [&](const auto& hint) { return FindUser(context, port, hint.first, hint.second) == kNoSlot; });
    // The parts fill evenly, so with equal factors they would all be pruned within a few batches.
    const size_t size = part.private_ports.size();
    part.prune_size = 2 * size + size * (&part - index.parts.data()) / SnatIndex::kPartCount + kMinPruneSize;
  }
  part.private_ports[tuple] = key.l4_ports >> 16;
}

// Chooses a port for one open. The ports of all blocks of its source address are numbered from 0.
class PortAllocator {
 public:
  PortAllocator(Core& core, LocalPort& port, const Key& key, PublicEnd& end)
      : core_(core), context_(core.context), port_(port), index_(port.GetExternalState().snat), key_(key), end_(end) {
    port.scope->assignment_table().VisitByPrivateAddress(port.network, key.ToTuple().source,
                                                         [&](const policy::Assignment& assignment) {
                                                           if (assignment.IsBlock()) blocks_.push_back(&assignment);
                                                         });
    // They are in ascending order. The oldest has no alternative, and its creator can wait for its enforcement.
    const uint64_t max_number = core.gateways.GetMaxKnownAssignment();
    for (; blocks_.size() > 1 && blocks_.back()->number > max_number; blocks_.pop_back()) has_pending_block_ = true;
    for (const policy::Assignment* const block : blocks_) port_count_ += block->l4_port_count;
  }

  PacketDisposition AllocatePort() {
    if (port_count_ == 0) return {DropReason::kSnatPortsExhausted};
    const SnatIndex::PublicTuple destination = MakePublicTuple({}, key_);
    const auto found = index_.searches.find(destination);
    const bool is_searching = found != index_.searches.end() && found->second.used_count != 0;
    if (is_searching) return ContinueSearch(found->second);

    // A random port is hard to guess, so only a busy destination shares a search.
    SnatIndex::Search search{.port_count = port_count_,
                             .next_index = static_cast<uint32_t>(core_.context.random() % port_count_),
                             .use_time = context_.now};
    if (ProbePorts(search, kGrowthProbeCount)) return kForward;
    if (port_count_ > kGrowthProbeCount) RequestMorePorts();
    if (found != index_.searches.end()) return ContinueSearch(found->second);
    if (std::has_single_bit(index_.searches.size()))
      absl::erase_if(index_.searches,
                     [&](const auto& each) { return each.second.use_time + kSearchTimeout < context_.now; });
    return ContinueSearch(index_.searches[destination] = search);
  }

 private:
  PacketDisposition ContinueSearch(SnatIndex::Search& search) {
    // Ports may have been freed or added since.
    const bool is_outdated = search.retry_time != Instant::min() ? search.retry_time <= context_.now
                                                                 : search.use_time + kMaxWait < context_.now;
    if (is_outdated || search.port_count != port_count_) {
      if (search.port_count == port_count_ && port_count_ > kGrowthProbeCount) RequestMorePorts();
      search = {.port_count = port_count_, .next_index = search.next_index};
    }
    search.use_time = context_.now;
    if (ProbePorts(search, kMaxProbesPerPacket)) return kForward;
    if (search.used_count < port_count_) return kSearchWait;
    if (search.retry_time == Instant::min()) {
      search.retry_time = context_.now + GetRetryInterval();
    } else if (!search.tombstone_index) {
      SnatIndex::Search sample{.next_index = search.next_index};
      const bool has_port = ProbePorts(sample, kGrowthProbeCount);
      search.next_index = sample.next_index;
      if (has_port) {
        search = sample;
        return kForward;
      }
    }
    if (!search.tombstone_index)
      return has_pending_block_ ? kGatewayWait : PacketDisposition{DropReason::kSnatPortsExhausted};
    Slot tombstone = kNoSlot;
    if (!IsFree(*search.tombstone_index, tombstone) &&
        (tombstone == kNoSlot || !port_.replicas->PollDeletion(tombstone)))
      return kHolderWait;
    TakePort(search);
    return kForward;
  }

  // The searches of all exhausted destinations together take a fixed part of the tenant's share.
  Duration GetRetryInterval() const {
    const int64_t search_count =
        std::ranges::count_if(index_.searches, [&](const auto& each) { return each.second.used_count != 0; });
    return kMinExhaustionRetryInterval +
           kExhaustionRetryIntervalPerPort * port_count_ * context_.costly_tenants.shards_per_worker * search_count;
  }

  // Returns whether it has taken a port.
  bool ProbePorts(SnatIndex::Search& search, uint32_t max_probe_count) {
    for (; max_probe_count > 0 && search.used_count < port_count_; --max_probe_count, ++search.used_count) {
      const uint32_t port_index = search.next_index % port_count_;
      search.next_index = port_index + 1;
      Slot tombstone = kNoSlot;
      if (IsFree(port_index, tombstone)) {
        TakePort(search);
        return true;
      }
      if (tombstone != kNoSlot) search.tombstone_index = port_index;
    }
    return false;
  }

  // Sets `end_`. Sets `tombstone` if the port only waits for a holder to delete its connection.
  bool IsFree(uint32_t port_index, Slot& tombstone) {
    policy::VisitMeter::AddVisits(kVisitsPerLookup);
    port_index %= port_count_;
    const policy::Assignment* const* block = blocks_.data();
    for (; port_index >= (*block)->l4_port_count; ++block) port_index -= (*block)->l4_port_count;
    end_ = {PortId{(*block)->number}, static_cast<uint16_t>((*block)->first_l4_port + port_index)};
    const SnatIndex::PublicTuple tuple = MakePublicTuple(end_, key_);
    const auto& hints = index_.GetPart(tuple).private_ports;
    const auto found = hints.find(tuple);
    if (found == hints.end()) return true;
    conntrack::SlotList slots;
    // It ends an expired connection.
    if (!core_.tracker.FindAll(port_, MakePrivateKey(context_, port_, tuple, found->second), slots).is_forward)
      return false;
    if (const Slot user = FindUser(context_.table, slots, tuple); user != kNoSlot) {
      const Entry& entry = context_.table.GetEntry(user);
      if (entry.GetType() != EntryType::kTombstone) return false;
      if (!port_.replicas->IsDeletedEverywhere(entry)) tombstone = user;
    }
    return tombstone == kNoSlot;
  }

  void TakePort(SnatIndex::Search& search) {
    search = {.port_count = port_count_, .next_index = search.next_index, .use_time = context_.now};
    AddHint(context_, port_, key_, end_, index_);
  }

  void RequestMorePorts() {
    if (has_pending_block_ || port_count_ >= kMaxGrownPortCount) return;
    core_.claims.RequestSnatPorts(context_.now, *port_.policy, std::min(2 * port_count_, kMaxGrownPortCount));
    context_.worker->deadline = std::min(context_.worker->deadline, core_.claims.GetNextDeadline());
  }

  Core& core_;
  const Context& context_;
  LocalPort& port_;
  SnatIndex& index_;
  const Key& key_;
  PublicEnd& end_;
  absl::InlinedVector<const policy::Assignment*, 8> blocks_;
  uint32_t port_count_ = 0;
  bool has_pending_block_ = false;  // One that a gateway may lack, and that `blocks_` omits.
};

}  // namespace

std::optional<uint16_t> FindPrivatePort(Context& context, LocalPort& port, PublicEnd end, Key key) {
  SnatIndex& index = port.GetExternalState().snat;
  const SnatIndex::PublicTuple tuple = MakePublicTuple(end, key);
  const auto find_port = [&]() -> std::optional<uint16_t> {
    const auto& hints = index.GetPart(tuple).private_ports;
    const auto found = hints.find(tuple);
    const Slot user = found != hints.end() ? FindUser(context, port, tuple, found->second) : kNoSlot;
    if (user == kNoSlot) return std::nullopt;
    // The scan may yet find a later connection with this public tuple.
    if (!index.is_complete && context.table.GetEntry(user).GetType() == EntryType::kTombstone) return std::nullopt;
    return found->second;
  };
  const std::optional<uint16_t> private_port = find_port();
  if (private_port || index.is_complete || (context.now < index.next_scan && !port.replicas->IsRestored()))
    return private_port;
  RequestPriorityScan(end, key, index.priority_scan);
  ContinueScan(context, port, index);
  return find_port();
}

PacketDisposition AllocateSnatPort(Core& core, LocalPort& port, const Key& key, PublicEnd& end) {
  if (!port.replicas->IsRestored()) {
    port.replicas->PollRestore(key);  // Lets the planner delist a silent holder.
    return kRestoreWait;
  }
  SnatIndex& index = port.GetExternalState().snat;
  if (!index.is_complete) ContinueScan(core.context, port, index);
  return index.is_complete ? PortAllocator(core, port, key, end).AllocatePort() : kSnatIndexWait;
}

}  // namespace epochwall::datapath

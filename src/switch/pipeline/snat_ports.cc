#include "switch/pipeline/snat_ports.h"

namespace epochwall::datapath {
namespace {

using conntrack::Key;

constexpr Duration kMinScanInterval = 20ms;
constexpr Duration kScanIntervalPerEntry = 100ns;
// Trying every port costs a lookup for each, so further opens to that destination fail at once for this long.
constexpr Duration kExhaustionRetryInterval = 20ms;
constexpr size_t kMinPruneSize = 1024;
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

bool HasUser(const Context& context, const LocalPort& port, const SnatIndex::PublicTuple& tuple,
             uint16_t private_port) {
  const HashedKey key = MakePrivateKey(context, port, tuple, private_port);
  return FindUser(context.table, context.table.FindAll(*port.partition, key), tuple) != kNoSlot;
}

void ScanTable(const Context& context, const LocalPort& port, SnatIndex& index) {
  index.is_complete = port.replicas->IsRestored();
  index.next_scan = context.now + kMinScanInterval + kScanIntervalPerEntry * port.partition->usage.entry_count;
  index.private_ports.clear();
  // Of two tombstones with one public tuple, only the later can be undeleted at a holder.
  absl::flat_hash_map<SnatIndex::PublicTuple, uint64_t> ranks;
  context.table.Scan(*port.partition, 0, SIZE_MAX, [&](Slot slot) {
    const Entry& entry = context.table.GetEntry(slot);
    if (entry.GetPublicL4Port() == 0) return true;
    const SnatIndex::PublicTuple tuple = MakePublicTuple(PublicEnd::FromEntry(entry), context.table.GetKey(slot));
    const uint64_t rank = entry.GetType() == EntryType::kTombstone ? uint64_t{entry.version} : UINT64_MAX;
    if (uint64_t& best_rank = ranks[tuple]; rank >= best_rank) {
      best_rank = rank;
      index.private_ports[tuple] = entry.l4_ports >> 16;
    }
    return true;
  });
}

void AddHint(const Context& context, const LocalPort& port, const Key& key, PublicEnd end, SnatIndex& index) {
  if (index.private_ports.size() >= index.prune_size) {
    absl::erase_if(index.private_ports,
                   [&](const auto& hint) { return !HasUser(context, port, hint.first, hint.second); });
    index.prune_size = 2 * index.private_ports.size() + kMinPruneSize;
  }
  index.private_ports[MakePublicTuple(end, key)] = key.l4_ports >> 16;
}

void RequestMorePorts(Core& core, const LocalPort& port, std::span<const policy::Assignment* const> blocks) {
  uint32_t port_count = 0;
  for (const policy::Assignment* const block : blocks) port_count += block->l4_port_count;
  if (port_count >= kMaxGrownPortCount) return;
  core.claims.RequestSnatPorts(core.context.now, *port.policy, std::min(2 * port_count, kMaxGrownPortCount));
  core.context.worker->deadline = std::min(core.context.worker->deadline, core.claims.GetNextDeadline());
}

}  // namespace

std::optional<uint16_t> FindPrivatePort(Context& context, LocalPort& port, PublicEnd end, Key key) {
  SnatIndex& index = port.GetExternalState().snat;
  const SnatIndex::PublicTuple tuple = MakePublicTuple(end, key);
  const auto find_port = [&]() -> std::optional<uint16_t> {
    const auto found = index.private_ports.find(tuple);
    if (found == index.private_ports.end() || !HasUser(context, port, tuple, found->second)) return std::nullopt;
    return found->second;
  };
  const std::optional<uint16_t> private_port = find_port();
  if (private_port || index.is_complete || (context.now < index.next_scan && !port.replicas->IsRestored()))
    return private_port;
  ScanTable(context, port, index);
  return find_port();
}

PacketDisposition AllocateSnatPort(Core& core, LocalPort& port, const Key& key, PublicEnd& end) {
  const Context& context = core.context;
  if (!port.replicas->IsRestored()) {
    port.replicas->PollRestore(key);  // Lets the planner delist a silent holder.
    return kRestoreWait;
  }
  SnatIndex& index = port.GetExternalState().snat;
  if (!index.is_complete) ScanTable(context, port, index);
  const SnatIndex::PublicTuple destination = MakePublicTuple({}, key);
  if (context.now < index.exhausted_until && destination == index.exhausted_destination)
    return {DropReason::kSnatPortsExhausted};

  absl::InlinedVector<const policy::Assignment*, 8> blocks;
  port.scope->assignment_table().VisitByPrivateAddress(port.network, key.ToTuple().source,
                                                       [&](const policy::Assignment& assignment) {
                                                         if (assignment.IsBlock()) blocks.push_back(&assignment);
                                                       });
  const uint64_t random = core.context.random();
  Slot undeleted_tombstone = kNoSlot;
  uint32_t probe_count = 0;
  for (size_t block_index = 0; block_index < blocks.size(); ++block_index) {
    const policy::Assignment& block = *blocks[((random >> 32) + block_index) % blocks.size()];
    for (uint32_t offset = 0; offset < block.l4_port_count; ++offset) {
      if (probe_count++ == kGrowthProbeCount) RequestMorePorts(core, port, blocks);
      end = {PortId{block.number},
             static_cast<uint16_t>(block.first_l4_port + ((random & UINT32_MAX) + offset) % block.l4_port_count)};
      const SnatIndex::PublicTuple tuple = MakePublicTuple(end, key);
      if (const auto found = index.private_ports.find(tuple); found != index.private_ports.end()) {
        conntrack::SlotList slots;
        // It ends an expired connection.
        if (!core.tracker.FindAll(port, MakePrivateKey(context, port, tuple, found->second), slots).is_forward)
          continue;
        if (const Slot user = FindUser(context.table, slots, tuple); user != kNoSlot) {
          const Entry& entry = context.table.GetEntry(user);
          if (entry.GetType() != EntryType::kTombstone) continue;
          if (!port.replicas->IsDeletedEverywhere(entry)) {
            undeleted_tombstone = user;
            continue;
          }
        }
      }
      AddHint(context, port, key, end, index);
      return kForward;
    }
  }
  if (undeleted_tombstone != kNoSlot) {
    end = PublicEnd::FromEntry(context.table.GetEntry(undeleted_tombstone));
    if (!port.replicas->PollDeletion(undeleted_tombstone)) return kHolderWait;
    AddHint(context, port, key, end, index);
    return kForward;
  }
  index.exhausted_destination = destination;
  index.exhausted_until = context.now + kExhaustionRetryInterval;
  return {DropReason::kSnatPortsExhausted};
}

}  // namespace epochwall::datapath

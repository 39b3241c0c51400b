#include "switch/pipeline/icmp_queries.h"

#include "absl/container/inlined_vector.h"
#include "switch/pipeline/address_owners.h"

namespace epochwall::datapath {
namespace {

using KeyList = absl::InlinedVector<HashedKey, packet::kNodeInformationCodeCount>;

KeyList ListQueryKeys(const conntrack::Table& table, const LocalPort& port, packet::Tuple tuple) {
  uint16_t& type_and_code = tuple.ports.is_icmp_reply ? tuple.ports.src_port : tuple.ports.dst_port;
  const int count = type_and_code >> 8 == packet::kNodeInformationQuery ? packet::kNodeInformationCodeCount : 1;
  KeyList keys;
  for (int index = 0; index < count; ++index, ++type_and_code)
    keys.push_back(table.Hash(*port.partition, conntrack::Key::FromTuple(tuple)));
  return keys;
}

}  // namespace

PacketDisposition RefreshQueryEntries(Core& core, LocalPort& port, const packet::Tuple& tuple) {
  const KeyList keys = ListQueryKeys(core.context.table, port, tuple);
  for (const HashedKey& key : keys) {
    conntrack::SlotList slots;
    if (const PacketDisposition result = core.tracker.FindAll(port, key, slots); !result.is_forward) return result;
  }
  if (port.replicas->IsRestored() || FindQueryEntry(core, port, tuple)) return kForward;
  bool is_restored = true;
  for (const HashedKey& key : keys) is_restored &= port.replicas->PollRestore(key.key);
  PacketDisposition wait = kRestoreWait;
  wait.may_be_denied = true;
  return is_restored ? kForward : wait;
}

std::optional<QueryEntry> FindQueryEntry(const Core& core, const LocalPort& port, const packet::Tuple& tuple,
                                         PortId remote_port) {
  const conntrack::Table& table = core.context.table;
  const Tracker& tracker = core.tracker;
  const auto get_rank = [&](const QueryEntry& query) {
    return std::pair(!query.is_allowed, tracker.GetIdleSeconds(query.slot));
  };
  std::optional<QueryEntry> best;
  for (const HashedKey& key : ListQueryKeys(table, port, tuple)) {
    for (const Slot slot : table.FindAll(*port.partition, key)) {
      const Entry& entry = table.GetEntry(slot);
      if (entry.GetType() != EntryType::kConnection || tracker.IsExpired(port, slot) ||
          (remote_port != PortId{} && entry.remote_port != remote_port))
        continue;
      QueryEntry query{slot, key.key.ToTuple().ports, entry.IsAllowed()};
      if (tracker.IsStale(port, slot)) {
        const std::optional<VersionedVerdict> verdict = tracker.EvaluateEntry(port, slot);
        if (!verdict) continue;
        query.is_allowed = verdict->IsAllowed();
      }
      if (!best || get_rank(query) < get_rank(*best)) best = query;
    }
  }
  return best;
}

packet::FlowPorts ResolveIcmpPorts(const Core& core, const LocalPort& port, const packet::Tuple& tuple,
                                   packet::FlowPorts unsolicited_ports, VerdictUse use) {
  const std::optional<QueryEntry> query = FindQueryEntry(core, port, tuple);
  if (query) return query->ports;
  // While the tenant is throttled, the packet waits for its verdict as an open.
  if (use == VerdictUse::kPacket && port.tenant_shard->classifier.IsThrottled(core.context.now))
    return unsolicited_ports;
  const packet::Tuple unsolicited{tuple.source, tuple.destination, tuple.protocol, unsolicited_ports};
  const policy::Port* owner = FindActiveOwner(port, tuple);
  const bool is_initiator = !unsolicited_ports.is_icmp_reply;
  if (Classify(core.context, port, unsolicited, owner, is_initiator, use).IsAllowed()) return unsolicited_ports;
  return query ? query->ports : tuple.ports;
}

}  // namespace epochwall::datapath

#include "switch/flow_cache/verdict.h"

#include "protocol/policy/cluster_version.h"
#include "switch/flow_cache/datagram.h"
#include "switch/pipeline/address_owners.h"
#include "switch/pipeline/ethernet_ports.h"
#include "switch/pipeline/shard.h"

namespace epochwall::flow_cache {
namespace {

using datapath::Core;
using datapath::Entry;
using datapath::LocalPort;
using packet::PacketHeader;

// Returns null unless the port has a current entry for the connection, which no FIN or RST has touched.
Entry* FindOpenEntry(Core& core, LocalPort& port, const packet::Tuple& tuple) {
  conntrack::Table& table = core.context.table;
  const conntrack::Slot slot =
      core.tracker.FindCurrent(port, table.Hash(*port.partition, conntrack::Key::FromTuple(tuple)));
  if (slot == conntrack::kNoSlot) return nullptr;
  Entry& entry = table.GetEntry(slot);
  const bool is_open =
      !entry.IsTcp() || (entry.HasAny(Entry::kEstablished) && !entry.tcp.HasAny(conntrack::kTransientFlags));
  return is_open ? &entry : nullptr;
}

// The switch answers or refuses those datagrams itself.
bool MayBeDhcp(const packet::Tuple& tuple) {
  const auto is_dhcp = [](uint16_t l4_port) { return l4_port == 67 || l4_port == 68; };
  return tuple.protocol == IPPROTO_UDP && (is_dhcp(tuple.ports.src_port) || is_dhcp(tuple.ports.dst_port));
}

bool IsCacheable(const Core& core, const LocalPort& port, const packet::Tuple& tuple, const Entry& entry) {
  return entry.IsAllowed() && entry.HasAll(Entry::kConfirmed | Entry::kResolved) && !entry.IsExternal() &&
         !entry.HasAction(Entry::kRouted) && port.udp_address == Endpoint{} && port.has_ethernet_device &&
         !port.policers && !MayBeDhcp(tuple) && core.context.store.GetClusterVersion() >= policy::kClusterVersion4 &&
         core.locations.Resolve(port.id, {port.binding}).binding == port.binding &&
         !(HasSharedAddresses(port) && HasOtherOwner(port, tuple, entry.remote_port));
}

// As Egress::ApplyAction and SendPacket.
std::optional<FlowAction> MakeOutboundAction(const Core& core, const LocalPort& port, const FlowSample& sample,
                                             const Entry& entry) {
  const packet::Tuple tuple = GetLocalTuple(sample.key);
  const Epoch remote_binding = entry.GetRemoteBinding();
  const datapath::PortLocation location = core.locations.Resolve(entry.remote_port, {remote_binding, entry.GetPeer()});
  const ethernet::Link link = GetLink(port);
  const PortId selected_port = link.SelectPort(sample.ethernet.GetDestination(), tuple.destination);
  if (location.binding != remote_binding || location.peer == Endpoint{} || location.peer == core.context.address ||
      !link.OwnsMacAddress(sample.ethernet.GetSource()) || IsMulticast(sample.ethernet.GetDestination()) ||
      (selected_port != PortId{} && selected_port != entry.remote_port)) {
    return std::nullopt;
  }
  const PacketHeader header{
      .source_port = port.id,
      .destination_port = entry.remote_port,
      .source_binding = port.binding,
      .destination_binding = remote_binding,
      .tenant = port.tenant->id,
      .sender = core.context.address,
      .entry_id = entry.GetFlowId(),
      .flow_hash = packet::ComputeFlowHash(tuple),
      .flags = static_cast<uint16_t>(datapath::DescribeEntry(entry) | datapath::GetEgressOrientation(entry))};
  if (!CanEncodeHeader(header)) return std::nullopt;
  return FlowAction{header, sample.ethernet, location.peer, port.policy->mtu};
}

// As Ingress::CheckDestination and FindEstablishedEntry, where Ingress::DeliverPacket would record nothing.
std::optional<FlowAction> MakeInboundAction(const Core& core, const LocalPort& port, const FlowSample& sample,
                                            const Entry& entry, Instant now) {
  PacketHeader header = sample.header;
  const unsigned expected_flags =
      PacketHeader::kHasEntry | PacketHeader::kConfirmed |
      (entry.IsInitiator() ? datapath::kDestinationOpened : PacketHeader::kFromInitiator | datapath::kSourceOpened);
  if (header.flags != expected_flags || header.tenant != port.tenant->id || header.source_port != entry.remote_port ||
      header.destination_binding > core.context.GetAppliedEpoch() || entry.GetRemoteBinding() > header.stamp ||
      header.source_binding > core.context.leases.GetFloor(now).epoch || port.redirect_order) {
    return std::nullopt;
  }
  header.stamp = 0;
  const packet::Tuple tuple = GetLocalTuple(sample.key);
  const policy::Port* const sender = core.context.store.FindPort(header.source_port);
  return FlowAction{header, GetLink(port).MakeDeliveryHeader(sender, tuple.destination, tuple.source)};
}

}  // namespace

std::optional<FlowVerdict> ReadVerdict(const datapath::Datapath& datapath, const FlowSample& sample, bool was_used) {
  const PortId id = GetPort(sample.key);
  const packet::Tuple tuple = GetLocalTuple(sample.key);
  const Instant now = BootClock::now();
  std::optional<FlowVerdict> verdict;
  datapath.TryLockShard(id, [&](datapath::Shard& shard) {
    Core& core = shard.core;
    LocalPort* const port = core.ports.Find(id);
    Entry* const entry = port != nullptr ? FindOpenEntry(core, *port, tuple) : nullptr;
    if (entry == nullptr) return;
    if (was_used) entry->last_seen = core.context.pages.progress().clock;
    if (!IsCacheable(core, *port, tuple, *entry)) return;
    const bool is_inbound = sample.key.is_inbound != 0;
    const std::optional<FlowAction> action = is_inbound ? MakeInboundAction(core, *port, sample, *entry, now)
                                                        : MakeOutboundAction(core, *port, sample, *entry);
    if (!action) return;
    const Epoch epoch = core.tracker.GetEffectiveEpoch(*port, *entry);
    verdict = {*action, is_inbound ? sample.header.stamp : epoch, core.context.leases.GetDeliveryExpiry(epoch),
               !core.held.empty() || !shard.backlog.IsEmpty()};
  });
  return verdict;
}

void RecordTcpNumbers(const datapath::Datapath& datapath, const FlowKey& key, uint32_t sequence_end,
                      uint32_t acknowledgement) {
  datapath.TryLockShard(GetPort(key), [&](datapath::Shard& shard) {
    LocalPort* const port = shard.core.ports.Find(GetPort(key));
    Entry* const entry = port != nullptr ? FindOpenEntry(shard.core, *port, GetLocalTuple(key)) : nullptr;
    if (entry == nullptr) return;
    conntrack::TrackSentData(*entry, sequence_end);
    conntrack::TrackAcknowledgement(*entry, acknowledgement);
  });
}

}  // namespace epochwall::flow_cache

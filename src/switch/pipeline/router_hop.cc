#include "switch/pipeline/router_hop.h"

#include "switch/packet/builder.h"
#include "switch/pipeline/address_owners.h"
#include "switch/pipeline/egress.h"

namespace epochwall::datapath {
namespace {

using packet::FragmentKind;

std::optional<policy::Route> FindRoute(const LocalPort& port, const packet::Tuple& tuple) {
  return policy::FindSelectedRoute(MakeReceiverQuery(port, tuple));
}

// No port has the destination address, but the packet would have crossed a router before that showed.
bool HasRouteToOtherNetwork(const LocalPort& port, const packet::Tuple& tuple) {
  const std::optional<policy::Route> route = FindRoute(port, tuple);
  return route && !route->IsToRouter() && route->interface->network != port.network;
}

// No router has an interface in network 0, so it suspends SNAT there for every address that it has.
bool IsToOwnSnatAddress(const LocalPort& port, const packet::Tuple& tuple) {
  const policy::RouteTable& routes = port.scope->route_table();
  return routes.SuspendsSnat(tuple.destination, NetworkId{}, tuple.source) &&
         !routes.SuspendsSnat(tuple.destination, port.network, tuple.source) &&
         IsOutsideAddress(MakeReceiverQuery(port, tuple));
}

bool MayAnswerWithError(const LocalPort& port, const IpPacket& ip) {
  return !ip.is_icmp_error && ip.fragment != FragmentKind::kLater && !port.policy->disabled &&
         port.policy->OwnsAddress(ip.tuple.source);
}

// A connection that has adopted a stamp may use a router that this switch does not know yet.
packet::PacketBuilder MakeErrorBuilder(const LocalPort& port, const packet::Tuple& tuple) {
  const std::optional<policy::Route> route = FindRoute(port, tuple);
  return {route ? route->source_interface->address : tuple.destination, tuple.source};
}

// A new connection would otherwise inherit the translation of a closed or suspended one, or of an abandoned SYN, on its
// tuple. Returns whether it has deleted an entry.
bool DeleteSupersededTranslation(Core& core, const OutboundPacket& packet, const conntrack::SlotList& slots) {
  const IpPacket& ip = packet.ip;
  if (!ip.IsSyn() || ip.fragment == FragmentKind::kLater) return false;
  const conntrack::Table& table = core.context.table;
  const Slot first_slot = FindExternalEntry(table, slots);
  if (first_slot == kNoSlot) return false;
  const PortId used_number = table.GetEntry(first_slot).remote_port;
  const policy::Assignment* const used = FindAssignment(*packet.port, used_number);
  if (used == nullptr || !used->IsBlock()) return false;
  const policy::Assignment* const preferred = FindOutboundAssignment(MakeReceiverQuery(*packet.port, ip.tuple));
  if (preferred == nullptr || (preferred->IsBlock() && !used->is_draining)) return false;
  const FlowSlots flow = table.SelectFlow(slots, used_number);
  const Slot connection = flow[EntryType::kConnection];
  const Slot sent_syn = flow[EntryType::kSentSyn];
  const bool is_in_use = (connection != kNoSlot && !IsClosed(table.GetEntry(connection))) ||
                         (sent_syn != kNoSlot && table.GetEntry(sent_syn).syn.sequence == ip.tcp_sequence);
  if (flow[EntryType::kReceivedSyn] != kNoSlot || (is_in_use && IsCarried(*packet.port->scope, *used))) return false;
  for (const Slot slot : {sent_syn, connection}) {
    if (slot != kNoSlot) core.tracker.DeleteEntry(*packet.port, slot, CloseReason::kReplaced);
  }
  return true;
}

}  // namespace

bool IsRouted(const Context& context, const LocalPort& port, PortId remote_port, const FlowSlots& flow) {
  if (const policy::Port* const remote = context.store.FindPort(remote_port)) return remote->network != port.network;
  return std::ranges::any_of(
      flow.slots, [&](Slot slot) { return slot != kNoSlot && context.table.GetEntry(slot).HasAction(Entry::kRouted); });
}

void MarkRouted(Context& context, const LocalPort& port, PortId remote_port, const FlowSlots& flow) {
  const policy::Port* const remote = context.store.FindPort(remote_port);
  const unsigned actions =
      Entry::kRouted | (remote == nullptr || remote->mtu < port.policy->mtu ? Entry::kMayExceedMtu : 0);
  for (const Slot slot : flow.slots) {
    if (slot != kNoSlot) context.table.GetEntry(slot).kind |= actions;
  }
}

bool IsEchoToRouter(const LocalPort& port, const packet::Tuple& tuple) {
  const int request_type = tuple.source.family == IpFamily::kV4 ? ICMP_ECHO : ICMP6_ECHO_REQUEST;
  if (!tuple.IsIcmp() || tuple.ports.is_icmp_reply || tuple.ports.dst_port >> 8 != request_type) return false;
  const std::optional<policy::Route> route = FindRoute(port, tuple);
  return ((route && route->IsToRouter()) || IsToOwnSnatAddress(port, tuple)) && !port.policy->disabled &&
         port.policy->OwnsAddress(tuple.source);
}

bool Outbound::TryProcessAtGateway(const OutboundPacket& packet, const conntrack::SlotList& slots) {
  if (DeleteSupersededTranslation(core_, packet, slots)) {
    ProcessSlowPath(packet);
    return true;
  }
  const PortId assignment = SelectAssignment(core_.context, packet, slots);
  if (assignment == PortId{}) return false;
  LocalPort& port = *packet.port;
  const IpPacket& ip = packet.ip;
  if (packet::GetHopLimit(ip.bytes.data()) <= 1) {
    core_.tracker.ExtendTimeouts(*port.partition, ip);
    DropPacket(port, ip, {DropReason::kHopLimitExceeded});
    const std::optional<policy::Route> route =
        port.scope->route_table().FindRoute(*port.policy, ip.tuple.source, ip.tuple.source);
    if (route && MayAnswerWithError(port, ip)) {
      const packet::PacketBuilder builder(route->source_interface->address, ip.tuple.source);
      ingress_.WriteFrame(port, builder.BuildTimeExceeded(ip.bytes), 0, {0, Instant::max()});
    }
    return true;
  }
  ExternalPlan plan = PlanExternalPacket(core_, packet, slots, assignment, VerdictUse::kPacket);
  PacketDisposition disposition = external_.ExecutePlan(packet, slots, plan);
  if (disposition.is_forward) return true;
  // A SYN changes no connection, and a stray one must not stall its tuple's connection.
  disposition.may_be_overtaken = ip.IsSyn() && plan.flow[EntryType::kConnection] != kNoSlot;
  if (!TryHoldPacket(packet, disposition)) DropPacket(port, ip, disposition, assignment);
  return true;
}

// The answers hold nothing but the VM's own bytes, so they need no verdict and create no entry.
bool Outbound::TryProcessAtRouter(const OutboundPacket& packet, const OutboundPlan& plan) {
  LocalPort& port = *packet.port;
  const IpPacket& ip = packet.ip;
  const Context& context = core_.context;
  const PortId remote_port = plan.header.destination_port;
  if (!ip.is_icmp_error && IsEchoToRouter(port, ip.tuple)) {
    // Unlike an error, a reply claims that the interface exists.
    const Epoch epoch = port.GetAppliedEpoch(context);
    if (context.HasLease(epoch)) {
      ingress_.WriteFrame(port, packet::ReflectEchoRequest(ip), packet.key.hash,
                          {epoch, context.leases.GetDeliveryExpiry(epoch)});
    } else {
      HoldOrDropPacket(packet, HoldUntilFirstLease(core_, {DropReason::kLeaseExpired}));
    }
    return true;
  }
  const bool is_expired = packet::GetHopLimit(ip.bytes.data()) <= 1 &&
                          (remote_port != PortId{} ? plan.is_routed : HasRouteToOtherNetwork(port, ip.tuple));
  const policy::Port* const remote = plan.is_routed ? context.store.FindPort(remote_port) : nullptr;
  // The relay may have deferred the port, whose MTU decides. If it does not arrive in time, the packet is sent as it
  // is.
  if (plan.is_routed && remote == nullptr && !is_expired && ip.bytes.size() > kMinNetworkMtu &&
      context.CanAdmit(context.now)) {
    PacketDisposition wait = HoldForUnknownAddress(core_, port, VerdictUse::kPacket);
    if (TryHoldPacket(packet, wait)) return true;
  }
  if (!is_expired && (remote == nullptr || !IsTooBig(ip, remote->mtu))) return false;
  core_.tracker.ExtendTimeouts(*port.partition, ip);
  DropPacket(port, ip, {is_expired ? DropReason::kHopLimitExceeded : DropReason::kTooBig}, remote_port);
  if (!MayAnswerWithError(port, ip)) return true;
  const packet::PacketBuilder builder = MakeErrorBuilder(port, ip.tuple);
  ingress_.WriteFrame(port,
                      is_expired ? builder.BuildTimeExceeded(ip.bytes) : builder.BuildTooBig(remote->mtu, ip.bytes), 0,
                      {0, Instant::max()});
  return true;
}

// The fragments share the verdict and the header of the packet, which may itself be a fragment.
void Outbound::SendRouted(const OutboundPacket& packet, OutboundPlan& plan) {
  plan.header.flags |= PacketHeader::kRouted;
  const IpPacket& ip = packet.ip;
  const policy::Port* const remote = core_.context.store.FindPort(plan.header.destination_port);
  if (remote == nullptr || ip.bytes.size() <= remote->mtu) return egress_.SendPacket(packet, plan.header, plan.peer);
  for (const packet::Bytes& bytes :
       packet::SplitIntoFragments(ip.bytes, remote->mtu, packet::Load<uint16_t>(&ip.bytes[4]))) {
    OutboundPacket fragment{.port = packet.port, .key = packet.key};
    if (!packet::ParseIpPacket(bytes, fragment.ip)) return DropPacket(*packet.port, ip, {DropReason::kMalformedPacket});
    fragment.ip.tuple = ip.tuple;
    fragment.ip.icmp_identifier = ip.icmp_identifier;
    if (ip.IsSyn()) fragment.ip.tcp_flags = ip.tcp_flags;
    PacketHeader header = plan.header;
    egress_.SendPacket(fragment, header, plan.peer);
  }
}

}  // namespace epochwall::datapath

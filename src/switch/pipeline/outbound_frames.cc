// Outbound's first stage: frames whose port or tuple is not evident.
#include "switch/ethernet/vrrp.h"
#include "switch/packet/builder.h"
#include "switch/pipeline/egress.h"
#include "switch/pipeline/ethernet_ports.h"
#include "switch/pipeline/icmp_queries.h"

namespace epochwall::datapath {
namespace {

using packet::FragmentKind;

}  // namespace

bool Outbound::AdmitFrame(PortId id, const LocalPort* port, const Datagram& frame) {
  const bool is_arriving = port == nullptr && frame.source == kEthernetSource &&
                           vm_arrival_.HandleFrame(id, frame.bytes.subspan(packet::kVmLinkHeaderSize));
  PacketDisposition disposition = is_arriving
                                      ? PacketDisposition{.reason = DropReason::kUnknownPort, .timeout = kMaxWait}
                                      : CheckFrame(id, port, frame.source);
  if (disposition.is_forward) return true;
  if (frame.gso_size != 0) {  // Segments are held and counted singly, and none is admitted either.
    for (const Datagram& segment : core_.context.worker->SplitBurst(frame)) AdmitFrame(id, port, segment);
    return false;
  }
  if (port == nullptr || port->udp_address == GetVmAddress(frame.source)) ExtendTimeouts(id, frame);
  if (!TryHoldFrame(id, frame, /*is_metered=*/false, disposition)) core_.drops.Record(disposition, {port, id});
  return false;
}

// One source's frames wait, in order, until the switch knows their port.
PacketDisposition Outbound::CheckFrame(PortId id, const LocalPort* port, Endpoint source) const {
  if (port == nullptr) {
    const conntrack::Partition* partition = table_.FindPartition(id);
    const bool is_tenant_loading = partition != nullptr && partition->IsTable();
    return core_.replicator.is_active() && !is_tenant_loading ? HoldUntilFirstLease(core_, {DropReason::kUnknownPort})
                                                              : kRestoreWait;
  }
  if (port->udp_address != GetVmAddress(source)) return HoldUntilFirstLease(core_, {DropReason::kWrongVmAddress});
  const auto wait = core_.held.FindEarlierWait(id, HeldPacket::Stage::kFrame, HashSource(source));
  return wait && !wait->may_be_overtaken ? *wait : kForward;
}

bool Outbound::TryHoldFrame(PortId id, const Datagram& frame, bool is_metered, PacketDisposition& disposition) {
  const HeldPacket held{HeldPacket::Stage::kFrame,
                        {.source_port = is_metered ? id : PortId{}, .sender = frame.source},
                        HashSource(frame.source)};
  return core_.held.TryHold(id, core_.ports.GetTenant(core_.ports.Find(id)).id, held, frame.bytes, disposition);
}

// The table may have the port's entries while this switch lacks its policy.
void Outbound::ExtendTimeouts(PortId id, const Datagram& frame) {
  const conntrack::Partition* partition = table_.FindPartition(id);
  if (partition == nullptr || !partition->IsTable()) return;
  packet::Reader reader(frame.bytes);
  reader.ReadBytes(GetFrameHeaderSize(frame.source));
  if (IpPacket ip; packet::ParseIpPacket(reader.rest(), ip)) core_.tracker.ExtendTimeouts(*partition, ip);
}

void Outbound::ProcessIrregular(LocalPort& port, IpPacket ip) {
  if (packet::MayAnnounceAddresses(ip.tuple)) {
    const packet::AddressAnnouncement announcement = packet::ParseAddressAnnouncement(ip);
    core_.HandleAnnouncement(port, announcement);
    if (announcement.probe_nonce) return;
  }
  if (ethernet::IsMulticastVrrp(ip)) {
    for (const packet::Bytes& bytes : ReplicateVrrp(core_, port, ip)) {
      if (const std::optional<IpPacket> copy = packet::ParseIpPacket(bytes)) ProcessIrregular(port, *copy);
    }
    return;
  }
  // An entry vouches for the addresses in its key, but not for an error's source or a packet that never reaches it.
  if ((ip.is_icmp_error || IsTooBig(ip, port.policy->mtu)) && !port.policy->OwnsAddress(packet::GetSourceAddress(ip))) {
    core_.tracker.ExtendTimeouts(*port.partition, ip);
    PacketDisposition disposition =
        HoldUntilFirstLease(core_, {.reason = DropReason::kSpoofedSource, .may_be_overtaken = true});
    const bool is_held =
        disposition.timeout != Duration() &&
        TryHoldFrame(port.id,
                     {port.udp_address, core_.context.worker->CopyBytes(packet::BuildVmFrame(port.id, ip.bytes))},
                     /*is_metered=*/true, disposition);
    if (!is_held) DropPacket(port, ip, disposition);
    return;
  }
  if (ip.bytes.size() > port.policy->mtu) return ProcessOversized(port, ip);
  if (ip.fragment != FragmentKind::kNone) return ProcessFragment(port, ip);
  if (TryResolveIcmpFlow(port, ip)) egress_.ProcessPacket(port, ip);
}

// The packet waits as a frame, because its key is not known yet. Only those with the same parsed tuple wait behind it.
bool Outbound::TryResolveIcmpFlow(LocalPort& port, IpPacket& ip) {
  if (!HasAmbiguousIcmpFlow(ip)) return true;
  const uint64_t hash = table_.Hash(*port.partition, conntrack::Key::FromTuple(ip.tuple)).hash;
  PacketDisposition disposition =
      core_.held.FindEarlierWait(port.id, HeldPacket::Stage::kFrame, hash).value_or(kForward);
  if (disposition.is_forward) disposition = RefreshQueryEntries(core_, port, ip.tuple);
  if (disposition.is_forward) {
    ip.tuple.ports = ResolveIcmpPorts(core_, port, ip.tuple, GetUnsolicitedPorts(ip), VerdictUse::kPacket);
    return true;
  }
  const HeldPacket held{HeldPacket::Stage::kFrame, {.source_port = port.id, .sender = port.udp_address}, hash};
  if (!core_.held.TryHold(port.id, port.tenant->id, held, packet::BuildVmFrame(port.id, ip.bytes), disposition))
    DropPacket(port, ip, disposition);
  return false;
}

void Outbound::ProcessOversized(LocalPort& port, const IpPacket& ip) {
  const packet::Tuple& tuple = ip.tuple;
  if (!IsTooBig(ip, port.policy->mtu)) {
    const uint16_t fragment_id = packet::Load<uint16_t>(&ip.bytes[4]);
    for (const packet::Bytes& bytes : packet::SplitIntoFragments(ip.bytes, port.policy->mtu, fragment_id)) {
      IpPacket fragment;
      if (!packet::ParseIpPacket(bytes, fragment)) return DropPacket(port, ip, {DropReason::kMalformedPacket});
      fragment.next_hop = ip.next_hop;
      ProcessFragment(port, fragment);
    }
    return;
  }
  core_.tracker.ExtendTimeouts(*port.partition, ip);
  DropPacket(port, ip, {DropReason::kTooBig});
  if (ip.is_icmp_error) return;
  // The error holds nothing but the VM's own bytes, so it needs no verdict.
  const packet::Bytes error =
      packet::PacketBuilder(tuple.destination, tuple.source).BuildTooBig(port.policy->mtu, ip.bytes);
  ingress_.WriteFrame(port, error, 0, {0, Instant::max()});
}

void Outbound::ProcessFragment(LocalPort& port, IpPacket& ip) {
  const Instant now = core_.context.now;
  if (!port.fragments) port.fragments = std::make_unique<FragmentTracker>(now, core_.port_states.GetStorage(port));
  if (ip.fragment == FragmentKind::kFirst) {
    if (!TryResolveIcmpFlow(port, ip)) return;
    egress_.ProcessPacket(port, ip);
    for (const packet::Bytes& bytes : port.fragments->AddFirstFragment(now, ip)) {
      IpPacket later;
      if (!packet::ParseIpPacket(bytes, later)) continue;
      later.next_hop = ip.next_hop;
      ProcessFragment(port, later);
    }
    return;
  }
  switch (port.fragments->ResolveLaterFragment(now, ip)) {
    case FragmentTracker::Match::kFound:
      return egress_.ProcessPacket(port, ip);
    case FragmentTracker::Match::kOverlapsHeaders:
      return DropPacket(port, ip, {DropReason::kFragmentOverlap});
    case FragmentTracker::Match::kUnknown:
      if (!port.fragments->AddWaitingFragment(now, ip)) core_.drops.Record({DropReason::kQueueFull}, {&port, port.id});
  }
}

}  // namespace epochwall::datapath

#include "switch/pipeline/ethernet_ports.h"

#include "protocol/policy/cluster_version.h"
#include "switch/ethernet/arp.h"
#include "switch/ethernet/neighbor_discovery.h"
#include "switch/ethernet/router_advertisement.h"
#include "switch/ethernet/vrrp.h"
#include "switch/packet/builder.h"
#include "switch/pipeline/outbound_plan.h"

namespace epochwall::datapath {
namespace {

using packet::EthernetHeader;
using packet::kEthernetHeaderSize;
using Status = ethernet::Response::Status;

bool TryTakeTokens(replication::RateLimiter& limiter, Instant now, int count) {
  if (limiter.GetReadyTime(now) > now) return false;
  limiter.TakeToken(now, count);
  return true;
}

DropReason GetDropReason(Status status) {
  if (status == Status::kMalformed) return DropReason::kMalformedPacket;
  return status == Status::kForged ? DropReason::kForgedFrame : DropReason::kUnsupportedFrame;
}

bool HasEthernetLink(const LocalPort& port) { return port.udp_address == Endpoint{} && port.has_ethernet_device; }

// As WriteEthernetFrame, for any kind of link.
void WriteLinkFrame(Output& output, const LocalPort& port, const ethernet::Frame& frame, bool is_ethernet) {
  if (is_ethernet) return WriteEthernetFrame(output, port.tenant->id, port.id, frame);
  const packet::Bytes bytes = packet::BuildVmFrame(port.id, frame.payload);
  std::ranges::copy(bytes, output.ReserveVm(port.tenant->id, port.udp_address, bytes.size(), 0, {0, Instant::max()}));
}

// A guest repeats its request only after a second. Its other frames pass this one, which has a flow hash of its own.
void HoldNeighborRequest(Core& core, const LocalPort& port, packet::ByteSpan frame) {
  constexpr uint64_t kFlowHash = UINT64_MAX;
  PacketDisposition wait = HoldForUnknownAddress(core, port, VerdictUse::kPacket);
  const HeldPacket held{HeldPacket::Stage::kFrame, {.source_port = port.id, .sender = kEthernetSource}, kFlowHash};
  core.held.TryHold(port.id, port.tenant->id, held, packet::BuildVmFrame(port.id, frame), wait);
}

[[gnu::noinline]] std::optional<DropReason> AnswerFrame(Core& core, LocalPort& port, packet::ByteSpan frame,
                                                        bool needs_token, bool is_replay) {
  if (port.policy->disabled) return DropReason::kPolicyDenied;
  if (needs_token && !TryTakeTokens(port.responder_limiter, core.context.now, 1)) return DropReason::kLinkRateLimit;
  const ethernet::Response response =
      ethernet::RespondToFrame(GetLink(port), EthernetHeader(frame), frame.subspan(kEthernetHeaderSize));
  if (response.reply) WriteLinkFrame(core.context.worker->output, port, *response.reply, /*is_ethernet=*/true);
  for (const ethernet::Frame& reply : response.further_replies)
    WriteLinkFrame(core.context.worker->output, port, reply, /*is_ethernet=*/true);
  if (response.is_neighbor_unknown && port.scope->ports().size() >= core.context.min_deferring_port_count)
    HoldNeighborRequest(core, port, frame);
  if (!is_replay) core.HandleAnnouncement(port, response.announcement);
  return response.status == Status::kHandled ? std::nullopt : std::optional(GetDropReason(response.status));
}

}  // namespace

bool ParseEthernetFrame(Core& core, LocalPort& port, packet::ByteSpan frame, bool is_metered, IpPacket& ip) {
  const auto drop_frame = [&](DropReason reason, const packet::Tuple* tuple = nullptr) {
    core.drops.Record({reason}, {&port, port.id, {}, tuple});
    return false;
  };
  if (frame.size() < kEthernetHeaderSize) [[unlikely]]
    return drop_frame(DropReason::kMalformedPacket);
  const EthernetHeader header(frame);
  const ethernet::Link link = GetLink(port);
  const bool is_ip = header.HasIpPayload() && packet::ParseIpPacket(frame.subspan(kEthernetHeaderSize), ip);
  if (!link.OwnsMacAddress(header.GetSource())) [[unlikely]]
    return drop_frame(DropReason::kForgedFrame, is_ip ? &ip.tuple : nullptr);
  if (!is_ip || ethernet::IsForSwitch(link, header, ip)) [[unlikely]] {
    const bool is_request = is_ip ? ethernet::IsLinkRequest(ip) : header.GetType() == packet::EtherType::kArp;
    const std::optional<DropReason> reason = AnswerFrame(core, port, frame, is_request && !is_metered, is_metered);
    return reason && drop_frame(*reason, is_ip ? &ip.tuple : nullptr);
  }
  ip.next_hop = header.GetDestination();
  return true;
}

void WithdrawStalePrefix(Core& core, LocalPort& port, const IpPacket& ip) {
  // At most 10 times a second, and only from the upper half of the bucket, which leaves the rest to the guest's
  // requests.
  constexpr Duration kReservedTokenTime = 500ms;
  constexpr int kTokenCount = 100;
  const Instant now = core.context.now;
  if (ip.next_hop == MacAddress{} || port.policy->disabled ||
      port.responder_limiter.GetReadyTime(now - kReservedTokenTime) > now - kReservedTokenTime)
    return;
  const std::vector<ethernet::Frame> frames = ethernet::BuildPrefixWithdrawal(GetLink(port), ip.tuple.source);
  if (!frames.empty()) port.responder_limiter.TakeToken(now, kTokenCount);
  for (const ethernet::Frame& frame : frames)
    WriteLinkFrame(core.context.worker->output, port, frame, /*is_ethernet=*/true);
}

void WriteEthernetFrame(Output& output, TenantId tenant, PortId port, const ethernet::Frame& frame) {
  const size_t size = packet::kVmLinkHeaderSize + kEthernetHeaderSize + frame.payload.size();
  packet::Writer writer(output.ReserveVm(tenant, {}, size, 0, {0, Instant::max()}));
  writer.Write<uint64_t>(ToNumber(port) | kEthernetFrameFlag);
  writer.WriteBytes(frame.header.bytes());
  writer.WriteBytes(frame.payload);
}

EthernetHeader MakeEthernetHeader(const Core& core, const LocalPort& port, packet::ByteSpan ip_packet, PortId sender) {
  const IpFamily family = ip_packet[0] >> 4 == 4 ? IpFamily::kV4 : IpFamily::kV6;
  packet::Reader addresses(ip_packet.subspan(family == IpFamily::kV4 ? 12 : 8));
  const IpAddress source = ethernet::ReadAddress(addresses, family);
  return GetLink(port).MakeDeliveryHeader(core.context.store.FindPort(sender), source,
                                          ethernet::ReadAddress(addresses, family));
}

void SendProbe(Output& output, const LocalPort& port, const ClaimRequester::Probe& probe) {
  const bool is_ethernet = HasEthernetLink(port);
  if (probe.address.family == IpFamily::kV6) {
    WriteLinkFrame(output, port, ethernet::BuildNeighborProbe(probe.address, probe.nonce, is_ethernet), is_ethernet);
  } else if (is_ethernet) {
    WriteLinkFrame(output, port, ethernet::BuildArpProbe(probe.address, probe.nonce), is_ethernet);
  }
}

void SendEchoProbe(Output& output, const LocalPort& port, const ClaimRequester::Probe& probe) {
  const auto& prefixes = port.policy->addresses;
  // The fixed IPs come first.
  const auto own_prefix = std::ranges::find_if(prefixes, [&](const IpPrefix& prefix) {
    return prefix.address.family == probe.address.family && prefix.address != probe.address &&
           prefix.length == GetBitCount(probe.address.family);
  });
  if (own_prefix == prefixes.end()) return;
  const IpAddress& destination = own_prefix->address;
  const EthernetHeader header(ethernet::GetMacAddress(*port.policy, destination), kSwitchMacAddress,
                              packet::GetEtherType(destination.family));
  WriteLinkFrame(output, port, {header, packet::BuildEchoProbe(probe.address, destination, probe.nonce)},
                 HasEthernetLink(port));
}

std::vector<packet::Bytes> ReplicateVrrp(Core& core, LocalPort& port, const IpPacket& advertisement) {
  std::vector<packet::Bytes> packets;
  DropReason reason = DropReason::kLinkRateLimit;
  if (TryTakeTokens(port.vrrp_limiter, core.context.now, 1)) {
    // A switch of release 0.3.0 would deliver the outer packet.
    if (core.context.store.GetClusterVersion() >= policy::kClusterVersion4)
      packets = ethernet::EncapsulateVrrp(GetLink(port), advertisement);
    reason = DropReason::kNoRoute;
  }
  if (packets.empty()) {
    core.drops.Record({reason}, {&port, port.id, {}, &advertisement.tuple});
  } else {
    port.vrrp_limiter.TakeToken(core.context.now, static_cast<int>(packets.size()) - 1);
  }
  return packets;
}

}  // namespace epochwall::datapath

#include "guest_link.h"

#include "switch/ethernet/arp.h"
#include "switch/ethernet/neighbor_discovery.h"
#include "switch/packet/builder.h"

namespace epochwall::simulator {

VmFrame BuildGuestFrame(const History& history, const Attachment& sender, const Flow& flow, Side side,
                        packet::ByteSpan ip_packet) {
  if (!history.HasEthernetDevice(sender.vm.slot))
    return {SwitchNode::kVmAddress, packet::BuildVmFrame(sender.port, ip_packet)};
  const size_t address = flow.addresses[1 - side];
  const std::optional<size_t> next_hop_slot = address == kVirtualAddress ? flow.next_hop_slot : address;
  const packet::EthernetHeader header(next_hop_slot ? GetMacAddress(*next_hop_slot) : kSwitchMacAddress,
                                      GetMacAddress(sender.vm.slot),
                                      packet::GetEtherType(history.GetAddress(address).family));
  packet::Bytes bytes(header.bytes().begin(), header.bytes().end());
  bytes.insert(bytes.end(), ip_packet.begin(), ip_packet.end());
  return {datapath::kEthernetSource, packet::BuildVmFrame(sender.port, bytes)};
}

DeliveredFrame DeliveredFrame::Parse(packet::ByteSpan frame) {
  const auto number = packet::Load<uint64_t>(frame.data());
  const PortId port{number & ~datapath::kEthernetFrameFlag};
  const packet::ByteSpan payload = frame.subspan(packet::kVmLinkHeaderSize);
  if ((number & datapath::kEthernetFrameFlag) == 0) return {port, std::nullopt, payload};
  return {port, packet::EthernetHeader(payload), payload.subspan(packet::kEthernetHeaderSize)};
}

// The receiver's switch may not know the sender's port yet, or any more. It then names itself.
bool DeliveredFrame::HasExpectedAddresses(size_t sender_slot, size_t receiver_slot) const {
  return !header || (header->GetDestination() == GetMacAddress(receiver_slot) &&
                     (header->GetSource() == GetMacAddress(sender_slot) || header->GetSource() == kSwitchMacAddress));
}

bool IsAddressProbe(packet::ByteSpan frame) {
  constexpr size_t kArpNonceOffset = 10;
  constexpr size_t kSolicitationNonceOffset = 20;
  const DeliveredFrame delivered = DeliveredFrame::Parse(frame);
  const bool is_arp = delivered.header && delivered.header->GetType() == packet::EtherType::kArp;
  const auto nonce = packet::Load<uint32_t>(&delivered.ip_packet[is_arp ? kArpNonceOffset : kSolicitationNonceOffset]);
  packet::Reader target(delivered.ip_packet.subspan(std::min<size_t>(is_arp ? 24 : 48, delivered.ip_packet.size())));
  const IpAddress address = ethernet::ReadAddress(target, is_arp ? IpFamily::kV4 : IpFamily::kV6);
  if (!target.is_valid()) return false;
  const ethernet::Frame probe = is_arp ? ethernet::BuildArpProbe(address, nonce)
                                       : ethernet::BuildNeighborProbe(address, nonce, delivered.header.has_value());
  return std::ranges::equal(probe.payload, delivered.ip_packet);
}

}  // namespace epochwall::simulator

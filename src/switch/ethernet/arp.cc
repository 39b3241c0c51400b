#include "switch/ethernet/arp.h"

#include <net/if_arp.h>

namespace epochwall::ethernet {
namespace {

// The hardware and protocol types and their sizes: Ethernet and IPv4.
constexpr uint64_t kAddressTypes = 0x0001'0800'06'04;

struct ArpEnd {
  MacAddress mac_address{};
  IpAddress address;
};

MacAddress MakeProbeMacAddress(uint32_t nonce) { return MacAddress{packet::kProbeSourcePrefix | nonce}; }

Frame BuildArp(uint16_t operation, MacAddress destination, const ArpEnd& sender, const ArpEnd& target) {
  MessageWriter writer;
  writer.Write<uint64_t>(kAddressTypes << 16 | operation);
  for (const ArpEnd& end : {sender, target}) writer.WriteMacAddress(end.mac_address).WriteAddress(end.address);
  return {{destination, sender.mac_address, EtherType::kArp}, writer.bytes()};
}

}  // namespace

Response RespondToArp(const Link& link, MacAddress client, ByteSpan message) {
  packet::Reader reader(message);
  const auto first_word = reader.Read<uint64_t>();
  const ArpEnd sender{ReadMacAddress(reader), ReadAddress(reader, IpFamily::kV4)};
  const ArpEnd target{ReadMacAddress(reader), ReadAddress(reader, IpFamily::kV4)};
  if (!reader.is_valid() || first_word >> 16 != kAddressTypes) return {Response::Status::kMalformed};
  if (!link.OwnsMacAddress(sender.mac_address)) return {Response::Status::kForged};
  const bool is_gratuitous = sender.address == target.address;
  if (is_gratuitous || static_cast<uint16_t>(first_word) != ARPOP_REQUEST) {
    if (!link.port.OwnsAddress(sender.address)) return {Response::Status::kForged};
    if (const auto nonce = static_cast<uint32_t>(target.mac_address); target.mac_address == MakeProbeMacAddress(nonce))
      return {.announcement = {.addresses = {sender.address}, .probe_nonce = nonce}};
    return is_gratuitous ? Response{.announcement = {{sender.address}}} : Response{};
  }
  // A probe for an address that the guest may use must find no conflict, although another port owns it too.
  if (IsUnspecified(sender.address) && link.port.OwnsAddress(target.address)) return {};
  const std::optional<Neighbor> neighbor = link.FindNeighbor(target.address);
  if (!neighbor)
    return {.announcement = {.addresses = {target.address}, .is_denial = true}, .is_neighbor_unknown = true};
  return {.reply = BuildArp(ARPOP_REPLY, client, {neighbor->mac_address, target.address}, sender)};
}

Frame BuildArpProbe(const IpAddress& address, uint32_t nonce) {
  return BuildArp(ARPOP_REQUEST, kBroadcastMacAddress, {MakeProbeMacAddress(nonce), IpAddress::FromV4(0)},
                  {MacAddress{}, address});
}

Frame BuildGratuitousArp(const IpAddress& address, MacAddress mac_address) {
  return BuildArp(ARPOP_REQUEST, kBroadcastMacAddress, {mac_address, address}, {MacAddress{}, address});
}

}  // namespace epochwall::ethernet

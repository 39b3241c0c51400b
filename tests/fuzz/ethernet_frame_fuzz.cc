// Gives the responders a guest's frame. The first byte selects the headers around the rest, which a fuzzer seldom
// finds.
#include <cstdlib>

#include "switch/ethernet/responder.h"
#include "switch/ethernet/vrrp.h"
#include "switch/packet/announcement.h"
#include "switch/packet/builder.h"
#include "tests/fixtures/ethernet/test_network.h"
#include "tests/fuzz/fuzz_input.h"

namespace {

using namespace epochwall;
using namespace epochwall::ethernet;
using namespace epochwall::ethernet::testing;

Bytes BuildPayload(size_t kind, ByteSpan body) {
  const packet::PacketBuilder ipv4(ParseAddress("10.0.0.13"), ParseAddress("224.0.0.18"));
  const packet::PacketBuilder ipv6(ParseAddress("fe80::13"), ParseAddress("ff02::12"));
  MessageWriter dhcp;
  switch (kind) {
    case 0:
      dhcp.Write<uint32_t>(0x01010600).PadTo(28).WriteMacAddress(GetTestMacAddress(kFirstRouter)).PadTo(236);
      return ipv4.BuildUdp(68, 67, dhcp.Write<uint32_t>(0x63825363).WriteBytes(body).bytes());
    case 1:
      return ipv4.BuildUdp(68, 67, body);
    case 2:
      return ipv6.BuildUdp(546, 547, body);
    case 3:
      return ipv6.BuildIp(IPPROTO_ICMPV6, body);
    case 4:
      return ipv6.BuildIp(packet::kVrrpProtocol, body);
    default:
      return {body.begin(), body.end()};
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  constexpr size_t kArpKind = 6;
  static const TestNetwork network;
  const Link link = network.GetLink(kFirstRouter);
  FuzzInput input(data, size);
  const size_t kind = input.ReadBelow(kArpKind + 1);
  const Bytes payload = BuildPayload(kind, input.ReadUpTo(9000));
  const EtherType type = kind == kArpKind ? EtherType::kArp : EtherType::kIpv4;
  const Response response = RespondToFrame(link, {kBroadcastMacAddress, link.port.mac_address, type}, payload);
  for (const IpAddress& address : response.announcement.addresses) {
    // A denial comes from a solicitation for any address, and claims nothing.
    if (!response.announcement.is_denial && !link.port.OwnsAddress(address)) std::abort();
  }
  if (const std::optional<Frame>& reply = response.reply) {
    if (response.status != Response::Status::kHandled || reply->payload.size() > link.port.mtu) std::abort();
    if (reply->header.HasIpPayload() && !packet::ParseIpPacket(reply->payload)) std::abort();
  }
  const std::optional<IpPacket> ip = packet::ParseIpPacket(payload);
  if (!ip) return 0;
  DecapsulateVrrp(*ip);
  for (const Bytes& copy : IsMulticastVrrp(*ip) ? EncapsulateVrrp(link, *ip) : std::vector<Bytes>()) {
    const std::optional<IpPacket> outer = packet::ParseIpPacket(copy);
    if (!outer || !link.port.OwnsAddress(outer->tuple.source) || !DecapsulateVrrp(*outer)) std::abort();
  }
  return 0;
}

// Tunnel datagrams. Unsigned ones must never be delivered. Mutated copies of real packets and peer messages, signed
// again, stand for a faulty peer: they must not crash a switch.
#include "datapath/test_fleet.h"
#include "fuzz_input.h"
#include "packet/tunnel.h"

using namespace epochwall;
using namespace epochwall::datapath::testing;

namespace {

Bytes MutateAndSign(const packet::TunnelCodec& codec, const Bytes& original, FuzzInput& input) {
  packet::TunnelDatagram datagram = codec.Decode(original);
  Bytes payload(datagram.payload.begin(), datagram.payload.end());
  for (size_t count = input.ReadBelow(5); count > 0 && !payload.empty(); --count) {
    payload[input.ReadBelow(payload.size())] = input.Read<uint8_t>();
  }
  if (datagram.kind == packet::TunnelDatagram::Kind::kPacket) {
    datagram.header.flags ^= input.Read<uint8_t>();
    datagram.header.stamp += static_cast<int8_t>(input.Read<uint8_t>());
    datagram.header.birth += static_cast<int8_t>(input.Read<uint8_t>());
    Bytes bytes(packet::kPacketHeaderSize + payload.size());
    codec.EncodePacket(datagram.header, payload, bytes.data());
    return bytes;
  }
  if (input.ReadBool()) payload.resize(input.ReadBelow(packet::kMaxMessageBodySize));
  Bytes bytes(packet::kMessageHeaderSize + payload.size());
  codec.EncodeMessage(datagram.header.sender, datagram.message_type ^ input.Read<uint8_t>(), payload, bytes.data());
  return bytes;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const Vm client{11, 0, "10.0.0.1"};
  const Vm server{12, 1, "10.0.0.2"};
  Fleet fleet(3, 1000);
  fleet.Commit(1, {client.PutPort(), server.PutPort(), client.PutRule(proto::Rule::EGRESS),
                   server.PutRule(proto::Rule::INGRESS)});
  fleet.SendTunnel(1, {data, size});
  if (!fleet.TakeDeliveries().empty()) __builtin_trap();

  // A wipe with traffic both ways produces every type of message.
  FuzzInput input(data, size);
  const packet::TunnelCodec codec(fleet.config.cluster_id, fleet.config.keys);
  fleet.filter = [&](const TunnelSend& send) {
    if (input.ReadBool()) fleet.SendTunnel(send.destination, MutateAndSign(codec, send.bytes, input));
    return true;
  };
  for (const size_t wiped_host : {0, 1}) {
    fleet.SendFrame(0, packet::BuildVmFrame(PortId{client.port}, client.BuildTo(server).BuildUdp(1, 2)));
    fleet.Run(50ms);
    fleet.Wipe(wiped_host);
    fleet.GetHost(wiped_host).has_relay = wiped_host == 0;
    fleet.Start(wiped_host);
    for (const uint16_t client_port : {1, 3}) {
      fleet.SendFrame(1, packet::BuildVmFrame(PortId{server.port}, server.BuildTo(client).BuildUdp(2, client_port)));
    }
    fleet.Run(50ms);
  }
  return 0;
}

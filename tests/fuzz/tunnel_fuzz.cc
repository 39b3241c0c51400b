// Tunnel datagrams. Unsealed ones must never be delivered. Mutated copies of real packets and peer messages, sealed
// again, stand for a faulty peer: they must not crash a switch.
#include "fuzz_input.h"
#include "reused_fixture.h"
#include "switch/packet/previous_format.h"
#include "switch/pipeline/context.h"
#include "tests/fixtures/pipeline/test_fleet.h"

using namespace epochwall;
using namespace epochwall::datapath::testing;

namespace {

Bytes MutateAndSeal(Fleet& fleet, const TunnelSend& original, FuzzInput& input) {
  packet::TunnelDatagram datagram = fleet.OpenDatagram(original);
  Bytes payload(datagram.payload.begin(), datagram.payload.end());
  for (size_t count = input.ReadBelow(5); count > 0 && !payload.empty(); --count) {
    payload[input.ReadBelow(payload.size())] = input.Read<uint8_t>();
  }
  if (datagram.kind == packet::TunnelDatagram::Kind::kPacket) {
    datagram.header.flags ^= input.Read<uint16_t>();
    datagram.header.stamp += static_cast<int8_t>(input.Read<uint8_t>());
    datagram.header.destination_binding += static_cast<int8_t>(input.Read<uint8_t>());
    datagram.header.inferred_protocol ^= input.Read<uint8_t>();
  } else if (input.ReadBool()) {
    payload.resize(input.ReadBelow(packet::kMaxMessageBodySize));
  }
  datagram.payload = payload;
  Bytes bytes = fleet.SealDatagram(original.source, original.destination, datagram).bytes;
  if (!input.ReadBool()) return bytes;
  packet::PreviousFormatCodec codec(fleet.config.cluster_id, fleet.config.keys, 0);
  datagram.header.network = NetworkId{Vm().network};
  datagram.kind == packet::TunnelDatagram::Kind::kPacket
      ? codec.EncodePacket(datagram.header, payload, bytes.data())
      : codec.EncodeMessages(datagram.header.sender, payload, bytes.data());
  return bytes;
}

// Two VMs exchange packets while their switches are wiped in turn, which produces every type of message.
class Scenario {
 public:
  Scenario() {
    fleet_.Commit(1, {client_.PutPort(), server_.PutPort(), client_.PutRule(proto::Rule::EGRESS),
                      server_.PutRule(proto::Rule::INGRESS)});
    fleet_.filter = [this](const TunnelSend& send) {
      // A switch that has adopted an impossible stamp sends zeros: see TunnelCodec::SealPacket.
      if (std::ranges::count(send.bytes, 0) == std::ssize(send.bytes)) return true;
      latest_sends_[GetType(send)] = send;
      // Before the original, while its receiver still waits for it.
      if (input_->ReadBool()) SendMutated(send);
      return true;
    };
  }

  // Advances by one network hop.
  void RunStep(const uint8_t* data, size_t size) {
    fleet_.TakeDeliveries();
    fleet_.SendTunnel(1, {data, size});
    if (!fleet_.TakeDeliveries().empty()) __builtin_trap();

    input_.emplace(data, size);
    for (size_t count = input_->ReadBelow(3); count > 0 && !latest_sends_.empty(); --count) {
      SendMutated(std::next(latest_sends_.begin(), input_->ReadBelow(latest_sends_.size()))->second);
    }
    const size_t phase = step_count_ % kStepsPerWipe;
    if (phase == 0) {
      fleet_.SendFrame(0, packet::BuildVmFrame(PortId{client_.port}, client_.BuildTo(server_).BuildUdp(1, 2)));
    } else if (phase == kStepsPerWipe / 2) {
      WipeHost(step_count_ / kStepsPerWipe % 2);
    }
    ++step_count_;
    fleet_.Run(fleet_.latency);
  }

 private:
  static constexpr size_t kStepsPerWipe = 100;

  // Of the first message. Returns -1 for a packet.
  int GetType(const TunnelSend& send) {
    const packet::TunnelDatagram datagram = fleet_.OpenDatagram(send);
    return datagram.kind == packet::TunnelDatagram::Kind::kPacket ? -1 : datagram.payload[2];
  }

  void SendMutated(const TunnelSend& send) {
    fleet_.SendTunnel(send.destination, MutateAndSeal(fleet_, send, *input_));
  }

  void WipeHost(size_t index) {
    fleet_.Wipe(index);
    fleet_.Start(index);
    for (const uint16_t client_port : {1, 3}) {
      fleet_.SendFrame(1,
                       packet::BuildVmFrame(PortId{server_.port}, server_.BuildTo(client_).BuildUdp(2, client_port)));
    }
  }

  const Vm client_{11, 0, "10.0.0.1"};
  const Vm server_{12, 1, "10.0.0.2"};
  Fleet fleet_{3, 1000};
  std::map<int, TunnelSend> latest_sends_;  // By message type.
  std::optional<FuzzInput> input_;
  size_t step_count_ = 0;
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  GetReusedFixture<Scenario>(data, size).RunStep(data, size);
  return 0;
}

// VM-link frames, several per input so that fragments and connections interact. Whatever they hold, only the ports of
// the sender's own network may receive anything.
#include "datapath/test_fleet.h"
#include "fuzz_input.h"

using namespace epochwall;
using namespace epochwall::datapath::testing;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzInput input(data, size);
  const bool is_ipv6 = input.ReadBool();
  const std::string prefix = is_ipv6 ? "fd00::" : "10.0.0.";
  const std::array<Vm, 2> vms{Vm{11, 0, prefix + "1"}, Vm{12, input.ReadBool() ? 0U : 1U, prefix + "2"}};
  const Vm neighbour{21, vms[1].host_index, vms[1].address, 5, 6};
  Fleet fleet(2, 1000);
  for (const Vm& vm : {vms[0], vms[1], neighbour}) {
    fleet.Commit(vm.tenant, {vm.PutPort(), vm.PutRule(proto::Rule::EGRESS), vm.PutRule(proto::Rule::INGRESS)});
  }
  while (!input.rest().empty()) {
    const size_t sender = input.ReadBool() ? 1 : 0;
    Bytes bytes = input.ReadUpTo(input.Read<uint16_t>() % 2000);
    // A valid network header, with fuzzed fragment fields, takes the fuzzer past the checks of length and address.
    if (input.ReadBool()) {
      bytes = vms[sender].BuildTo(vms[1 - sender]).BuildIp(input.Read<uint8_t>(), bytes);
      if (!is_ipv6) packet::Store<uint16_t>(&bytes[6], input.Read<uint16_t>());
    }
    fleet.SendFrame(vms[sender].host_index, packet::BuildVmFrame(PortId{vms[sender].port}, bytes));
    fleet.Run(input.Read<uint8_t>() * 1ms);
  }
  fleet.Run(5ms);
  for (const Delivery& delivery : fleet.TakeDeliveries()) {
    if (packet::Load<uint64_t>(delivery.frame.data()) == neighbour.port) __builtin_trap();
    if (delivery.frame.size() > packet::kVmLinkHeaderSize + packet::kOverlayMtu) __builtin_trap();
  }
  return 0;
}

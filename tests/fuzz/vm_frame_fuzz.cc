// VM-link frames, several per input so that fragments and connections interact. Whatever they hold, only the ports of
// the sender's own network may receive anything.
#include "fuzz_input.h"
#include "reused_fixture.h"
#include "tests/fixtures/pipeline/test_fleet.h"

using namespace epochwall;
using namespace epochwall::datapath::testing;

namespace {

// For each address family, a VM with one peer on another host and one on its own. Each has a neighbour: a VM of
// another tenant with the same host and address.
struct Scenario {
  static constexpr uint64_t kFirstNeighbourPort = 100;

  Scenario() {
    uint64_t port = 10;
    for (const std::string prefix : {"10.0.0.", "fd00::"}) {
      for (const size_t host_index : {0, 1, 0}) {
        ++port;
        const Vm& vm = vms.emplace_back(Vm{port, host_index, prefix + std::to_string(port)});
        for (const Vm& added : {vm, Vm{kFirstNeighbourPort + port, host_index, vm.address, 5, 6}}) {
          fleet.Commit(added.tenant,
                       {added.PutPort(), added.PutRule(proto::Rule::EGRESS), added.PutRule(proto::Rule::INGRESS)});
        }
      }
    }
  }

  Fleet fleet{2, 1000};
  std::vector<Vm> vms;
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  auto& [fleet, all_vms] = GetReusedFixture<Scenario>(data, size);
  FuzzInput input(data, size);
  const bool is_ipv6 = input.ReadBool();
  const size_t first_index = is_ipv6 ? 3 : 0;
  const std::array vms{all_vms[first_index], all_vms[first_index + (input.ReadBool() ? 2 : 1)]};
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
    if (packet::Load<uint64_t>(delivery.frame.data()) >= Scenario::kFirstNeighbourPort) __builtin_trap();
    if (delivery.frame.size() > packet::kVmLinkHeaderSize + packet::kOverlayMtu) __builtin_trap();
  }
  return 0;
}

// VM-link frames, several per input so that fragments and connections interact. Whatever they hold, only the ports of
// the sender's own tenant may receive anything, and only what its rules allow.
#include <set>

#include "fuzz_input.h"
#include "reused_fixture.h"
#include "tests/fixtures/pipeline/test_fleet.h"
#include "tests/fixtures/policy/router_changes.h"

using namespace epochwall;
using namespace epochwall::datapath::testing;

namespace {

constexpr uint16_t kAllowedPort = 53;
constexpr uint32_t kServerMtu = 1280;

// A switch answers from its router's address, and with the destination's about a packet that is too big.
bool MayBeSwitchAnswer(packet::ByteSpan bytes) {
  const bool is_ipv4 = bytes[0] >> 4 == 4;
  const size_t header_size = is_ipv4 ? packet::kIpv4HeaderSize : packet::kIpv6HeaderSize;
  if (bytes[is_ipv4 ? 15 : 23] == 1) return true;
  if (bytes.size() < header_size + 2 || bytes[is_ipv4 ? 9 : 6] != (is_ipv4 ? 1 : 58)) return false;
  return packet::Load<uint16_t>(&bytes[header_size]) == (is_ipv4 ? 0x0304 : 0x0200);
}

// For each address family, a client with one peer on another host and one on its own, and likewise two servers. Those
// are behind a router, have a smaller MTU, and open and accept only UDP to kAllowedPort. Each VM has a neighbour:
// a VM of another tenant with the same host and address.
struct Scenario {
  static constexpr uint64_t kFirstNeighbourPort = 100;
  static constexpr uint64_t kClientNetwork = 2;
  static constexpr uint64_t kServerNetwork = 3;
  static constexpr size_t kVmsPerFamily = 5;

  Scenario() {
    for (const bool is_ipv6 : {false, true}) {
      for (const size_t host_index : {0, 1, 0}) AddVm(host_index, is_ipv6 ? "fd00::" : "10.0.0.", kClientNetwork);
      for (const size_t host_index : {1, 0}) AddVm(host_index, is_ipv6 ? "fd01::" : "10.1.0.", kServerNetwork);
    }
    fleet.Commit(1, {policy::testing::PutRouter(50, {{kClientNetwork, "10.0.0.1/24"},
                                                     {kClientNetwork, "fd00::1/64"},
                                                     {kServerNetwork, "10.1.0.1/24"},
                                                     {kServerNetwork, "fd01::1/64"}})});
    fleet.Run(3s);
  }

  void AddVm(size_t host_index, const std::string& prefix, uint64_t network) {
    const uint64_t port = 11 + vms.size();
    const Vm& vm = vms.emplace_back(Vm{port, host_index, prefix + std::to_string(port), 1, network});
    for (const Vm& added : {vm, Vm{kFirstNeighbourPort + port, host_index, vm.address, 5, network + 4}}) {
      std::vector changes{added.PutPort(), added.PutRule(proto::Rule::INGRESS), added.PutRule(proto::Rule::EGRESS)};
      if (added.network == kServerNetwork) {
        changes[0].mutable_put_port()->set_mtu(kServerMtu);
        for (const size_t index : {1, 2}) {
          proto::Rule& rule = *changes[index].mutable_put_rule();
          rule.set_protocol(IPPROTO_UDP);
          rule.set_port_range_min(kAllowedPort);
          rule.set_port_range_max(kAllowedPort);
        }
      }
      fleet.Commit(added.tenant, changes);
    }
  }

  bool IsServerAddress(const IpAddress& address) const {
    return std::ranges::any_of(
        vms, [&](const Vm& vm) { return vm.network == kServerNetwork && vm.GetAddress() == address; });
  }

  // Judges the bytes that a VM receives, whatever the switch took them for.
  bool IsAllowed(const Delivery& delivery) const {
    const uint64_t port = packet::Load<uint64_t>(delivery.frame.data());
    const auto receiver = std::ranges::find(vms, port, &Vm::port);
    if (receiver == vms.end()) return false;
    const bool is_to_server = receiver->network == kServerNetwork;
    const packet::ByteSpan bytes = packet::ByteSpan(delivery.frame).subspan(packet::kVmLinkHeaderSize);
    if (bytes.size() > (is_to_server ? kServerMtu : packet::kOverlayMtu)) return false;
    if (MayBeSwitchAnswer(bytes)) return true;
    const std::optional<packet::IpPacket> ip = packet::ParseIpPacket(bytes);
    if (!ip) return false;
    const packet::Tuple& tuple = ip->tuple;
    if (!is_to_server && !IsServerAddress(packet::GetSourceAddress(*ip))) return true;
    // An IPv6 datagram has the protocol of its first fragment.
    if (ip->fragment == packet::FragmentKind::kLater)
      return tuple.source.family == IpFamily::kV6 || tuple.protocol == IPPROTO_UDP;
    // A reply needs an earlier datagram from its destination port.
    return tuple.protocol == IPPROTO_UDP &&
           (tuple.ports.dst_port == kAllowedPort ||
            (tuple.ports.src_port == kAllowedPort && query_ports.contains({port, tuple.ports.dst_port})));
  }

  void SendPacket(const Vm& sender, const Bytes& bytes) {
    if (const auto ip = packet::ParseIpPacket(bytes); ip && ip->tuple.ports.dst_port == kAllowedPort)
      query_ports.emplace(sender.port, ip->tuple.ports.src_port);
    fleet.SendFrame(sender.host_index, packet::BuildVmFrame(PortId{sender.port}, bytes));
  }

  std::set<std::pair<uint64_t, uint16_t>> query_ports;  // A VM's port, and an L4 source port that it has used.
  Fleet fleet{2, 1000};
  std::vector<Vm> vms;
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  auto& scenario = GetReusedFixture<Scenario>(data, size);
  Fleet& fleet = scenario.fleet;
  FuzzInput input(data, size);
  const bool is_ipv6 = input.ReadBool();
  const size_t first_index = is_ipv6 ? Scenario::kVmsPerFamily : 0;
  const std::array vms{scenario.vms[first_index],
                       scenario.vms[first_index + 1 + input.ReadBelow(Scenario::kVmsPerFamily - 1)]};
  while (!input.rest().empty()) {
    const size_t sender = input.ReadBool() ? 1 : 0;
    Bytes bytes = input.ReadUpTo(input.Read<uint16_t>() % 2000);
    // A valid network header, with fuzzed fragment fields, takes the fuzzer past the checks of length and address.
    if (input.ReadBool()) {
      bytes = vms[sender].BuildTo(vms[1 - sender]).BuildIp(input.Read<uint8_t>(), bytes);
      if (!is_ipv6) packet::Store<uint16_t>(&bytes[6], input.Read<uint16_t>());
    }
    scenario.SendPacket(vms[sender], bytes);
    fleet.Run(input.Read<uint8_t>() * 1ms);
  }
  fleet.Run(5ms);
  for (const Delivery& delivery : fleet.TakeDeliveries()) {
    if (!scenario.IsAllowed(delivery)) __builtin_trap();
  }
  return 0;
}

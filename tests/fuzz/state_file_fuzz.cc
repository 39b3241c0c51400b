// A state file with damaged bytes, cut at any length. A switch must start on it, and must not let a revoked connection
// through, whatever the damage did to its entry.
#include "fuzz_input.h"
#include "switch/conntrack/state_file.h"
#include "tests/fixtures/pipeline/test_fleet.h"

using namespace epochwall;
using namespace epochwall::datapath::testing;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzInput input(data, size);
  const std::string prefix = input.ReadBool() ? "fd00::" : "10.0.0.";
  const Vm client{11, 0, prefix + "1"};
  const Vm server{12, input.ReadBool() ? 0U : 1U, prefix + "2"};
  Fleet fleet(2, 1000);
  fleet.Commit(1, {client.PutPort(), server.PutPort(), client.PutRule(proto::Rule::EGRESS),
                   server.PutRule(proto::Rule::INGRESS)});
  const auto exchange_packets = [&] {
    fleet.SendFrame(client.host_index,
                    packet::BuildVmFrame(PortId{client.port}, client.BuildTo(server).BuildUdp(1, 2)));
    fleet.SendFrame(server.host_index,
                    packet::BuildVmFrame(PortId{server.port}, server.BuildTo(client).BuildUdp(2, 1)));
    fleet.Run(100ms);
    return fleet.TakeDeliveries().size();
  };
  if (exchange_packets() == 0) __builtin_trap();

  std::array<Bytes, 2> files{fleet.CopyStateFile(0), fleet.CopyStateFile(1)};
  const size_t cut_size = input.ReadBool() ? input.ReadBelow(files[0].size()) : files[0].size();
  while (!input.rest().empty()) {
    // The bytes in use are at the start of the file, of each segment, and of a segment's columns.
    constexpr size_t kSegment = conntrack::kFileHeaderSize;
    constexpr std::array<size_t, 5> kBases{0, kSegment, kSegment + (32 << 10), kSegment + (52 << 10),
                                           kSegment + conntrack::kSegmentSize};
    const size_t base = kBases[input.ReadBelow(kBases.size())];
    Bytes& file = files[input.ReadBool() ? 1 : 0];
    file[(base + input.Read<uint8_t>()) % file.size()] = input.Read<uint8_t>();
  }
  files[0].resize(cut_size);
  for (const size_t index : {0, 1}) fleet.Wipe(index, files[index]);
  fleet.Commit(1, {server.DeleteRule(proto::Rule::INGRESS)});
  for (const size_t index : {0, 1}) fleet.Start(index);
  if (exchange_packets() != 0) __builtin_trap();
  fleet.Run(2s);
  if (exchange_packets() != 0) __builtin_trap();
  return 0;
}

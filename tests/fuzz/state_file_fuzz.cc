// A connection table with damaged bytes, cut at any length. A switch must run on it, and must not let a revoked
// connection through, unless the damage forged a verdict of a later epoch.
#include "fuzz_input.h"
#include "switch/conntrack/page_store.h"
#include "tests/fixtures/pipeline/test_fleet.h"

using namespace epochwall;
using namespace epochwall::datapath::testing;

static bool HasForgedVerdict(const conntrack::Table& table, Epoch revocation) {
  for (conntrack::Slot slot = 0; slot < table.GetSlotLimit(); ++slot) {
    const conntrack::Partition* owner = table.FindPageOwner(slot);
    if (owner != nullptr && table.HasEntry(*owner, slot) && table.GetEntry(slot).GetVerdictEpoch() >= revocation)
      return true;
  }
  return false;
}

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

  std::array<Bytes, 2> files{fleet.CopyTable(0), fleet.CopyTable(1)};
  const size_t cut_size = input.ReadBool() ? input.ReadBelow(files[0].size()) : files[0].size();
  while (!input.rest().empty()) {
    // The bytes in use are at the start of the first pages.
    const size_t base = input.ReadBelow(6) * conntrack::PageStore::kPageSize;
    Bytes& file = files[input.ReadBool() ? 1 : 0];
    file[(base + input.Read<uint8_t>()) % file.size()] = input.Read<uint8_t>();
  }
  files[0].resize(cut_size);
  for (const size_t index : {0, 1}) fleet.Wipe(index, files[index]);
  const Epoch revocation = fleet.Commit(1, {server.DeleteRule(proto::Rule::INGRESS)});
  for (const size_t index : {0, 1}) fleet.Start(index);
  const bool is_forged = HasForgedVerdict(fleet.GetDatapath(0).GetTable(), revocation) ||
                         HasForgedVerdict(fleet.GetDatapath(1).GetTable(), revocation);
  if (exchange_packets() != 0 && !is_forged) __builtin_trap();
  fleet.Run(2s);
  if (exchange_packets() != 0 && !is_forged) __builtin_trap();
  return 0;
}

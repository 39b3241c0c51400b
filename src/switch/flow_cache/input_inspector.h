// Watches one worker's input: it finds busy flows, and tells the FlowTable which packets the switch has sent.
//
// It also converts the datagrams that the kernel has left to the switch into ordinary ones, so the pipeline knows
// nothing of their format.
#pragma once

#include "common/exchange_slot.h"
#include "switch/flow_cache/datagram.h"
#include "switch/flow_cache/flow_table.h"
#include "switch/io/slow_tun_writers.h"
#include "switch/packet/packet_arena.h"
#include "switch/packet/tunnel.h"

namespace epochwall::flow_cache {

class InputInspector {
 public:
  struct Keys {
    std::vector<packet::TunnelKey> tunnel_keys;
    std::vector<SipState> tag_keys;
    uint64_t generation = 0;  // As in the FlowTable.
  };

  InputInspector(const datapath::Config& config, FlowTable& table, datapath::Output& output,
                 const vswitch::SlowTunWriters& slow_writers)
      : config_(config), table_(table), output_(output), slow_writers_(slow_writers) {}

  void InspectFrames(Instant now, std::span<const datapath::Datagram> frames);
  // The result is valid until the next call, and its bytes until FinishPass.
  std::span<const datapath::Datagram> ConvertDatagrams(Instant now, std::span<const datapath::Datagram> datagrams);
  void FinishPass();

  ExchangeSlot<Keys> new_keys;  // From any thread.

 private:
  struct FlowCounter {
    uint16_t fingerprint = 0;
    uint16_t packet_count = 0;
  };
  struct Observation {
    FlowSample sample;
    uint16_t token = 0;  // 0 for a flow that has become busy.
  };

  void AdoptKeys();
  // Returns false if the packet opens or closes a connection, which is then no longer cached.
  bool CheckTcpFlags(const FlowKey& key, packet::ByteSpan ip_packet);
  // Whether these packets raise the flow's recent count to `threshold`.
  bool CountPackets(Instant now, const FlowKey& key, size_t packet_count, size_t threshold);
  void ConvertDatagram(Instant now, const datapath::Datagram& outer, const OpenedDatagram& opened);
  packet::TunnelCodec& GetCodec(Endpoint sender);

  const datapath::Config& config_;
  FlowTable& table_;
  datapath::Output& output_;
  const vswitch::SlowTunWriters& slow_writers_;
  Keys keys_;
  std::vector<FlowCounter> counters_{size_t{1} << 17};  // Direct-mapped.
  std::vector<Observation> observations_;
  absl::flat_hash_map<Endpoint, std::unique_ptr<packet::TunnelCodec>> codecs_;  // Each seals as that sender.
  std::vector<datapath::Datagram> converted_;
  packet::PacketArena arena_;
};

}  // namespace epochwall::flow_cache

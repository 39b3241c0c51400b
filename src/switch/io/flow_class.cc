#include "switch/io/flow_class.h"

#include <array>
#include <atomic>

#include "absl/hash/hash.h"

namespace epochwall::vswitch {
namespace {

// By a hash of the addresses and the fragment ID. All workers share it, because one reads a fragment and another may
// send it. A collision can only reorder a fragment.
std::array<std::atomic<uint8_t>, 65536> fragment_classes;

}  // namespace

uint32_t ParseFlowClass(packet::ByteSpan ip_packet) {
  packet::IpPacket ip;
  if (!packet::ParseIpPacket(ip_packet, ip)) return 0;
  const packet::Tuple& tuple = ip.tuple;
  const uint64_t addresses =
      std::rotl(tuple.source.low + tuple.source.high, 32) + tuple.destination.low + tuple.destination.high;
  const uint32_t flow_class = ReduceToFlowClass(addresses, uint32_t{tuple.ports.src_port} << 16 | tuple.ports.dst_port);
  if (ip.fragment == packet::FragmentKind::kNone) return flow_class;
  std::atomic<uint8_t>& stored = fragment_classes[absl::HashOf(addresses, ip.fragment_id) % fragment_classes.size()];
  if (ip.fragment == packet::FragmentKind::kLater) return stored.load(std::memory_order_relaxed);
  stored.store(flow_class, std::memory_order_relaxed);
  return flow_class;
}

}  // namespace epochwall::vswitch

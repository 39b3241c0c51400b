#include "switch/io/flow_class.h"

#include <array>
#include <atomic>
#include <bit>

namespace epochwall::vswitch {
namespace {

// By a hash of the addresses and the fragment ID. All workers share it, because one reads a fragment and another may
// send it. A collision can only reorder a fragment.
std::array<std::atomic<uint8_t>, 65536> fragment_classes;
std::atomic<bool> has_fragment_classes;

}  // namespace

uint32_t ParseFlowClass(packet::ByteSpan ip_packet) {
  packet::IpPacket ip;
  if (!packet::ParseIpPacket(ip_packet, ip)) return 0;
  const packet::Tuple& tuple = ip.tuple;
  const uint64_t addresses =
      std::rotl(tuple.source.low + tuple.source.high, 32) + tuple.destination.low + tuple.destination.high;
  const uint32_t flow_class = ReduceToFlowClass(addresses, uint32_t{tuple.ports.src_port} << 16 | tuple.ports.dst_port);
  if (ip.fragment == packet::FragmentKind::kNone) return flow_class;
  const uint64_t hash = (addresses * 0x9e3779b97f4a7c15 >> 48) + ip.fragment_id + (ip.fragment_id >> 16);
  std::atomic<uint8_t>& stored = fragment_classes[hash % fragment_classes.size()];
  if (ip.fragment == packet::FragmentKind::kLater) return stored.load(std::memory_order_relaxed);
  stored.store(flow_class, std::memory_order_relaxed);
  if (!has_fragment_classes) has_fragment_classes = true;
  return flow_class;
}

std::string ExportFragmentClasses() {
  std::string classes(has_fragment_classes ? fragment_classes.size() : 0, '\0');
  for (size_t index = 0; index < classes.size(); ++index) classes[index] = static_cast<char>(fragment_classes[index]);
  return classes;
}

void ImportFragmentClasses(std::string_view classes) {
  for (size_t index = 0; index < std::min(classes.size(), fragment_classes.size()); ++index)
    fragment_classes[index].store(static_cast<uint8_t>(classes[index]) % kFlowClassCount, std::memory_order_relaxed);
}

}  // namespace epochwall::vswitch

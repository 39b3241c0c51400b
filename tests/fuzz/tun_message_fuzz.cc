// Splits the input as a message read from a TUN or Ethernet device, then joins the packets as for a write.
#include <cstdlib>

#include "switch/io/tun_offload.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace epochwall;
  packet::Bytes copy(data, data + size);
  std::span<uint8_t> message(copy);
  const bool is_ethernet = size > 0 && (data[0] & 0x80) != 0;  // The offload header has no such flag.
  if (is_ethernet && !vswitch::RemoveEthernetHeader(message)) return 0;
  std::vector<packet::Bytes> packets;
  const bool is_valid =
      vswitch::SplitTunMessage(message, [&](size_t packet_size) { return packets.emplace_back(packet_size).data(); });
  if (is_valid == packets.empty()) std::abort();

  const std::vector<packet::ByteSpan> views(packets.begin(), packets.end());
  vswitch::TunMessageBuilder builder;
  for (std::span remaining(views); !remaining.empty();) {
    const size_t count = builder.Build(remaining);
    if (count == 0 || count > remaining.size()) std::abort();
    remaining = remaining.subspan(count);
  }
  return 0;
}

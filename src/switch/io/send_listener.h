// How a queue of outgoing packets reports what became of each.
#pragma once

#include "common/ip_address.h"
#include "switch/io/send_counters.h"
#include "switch/packet/bytes.h"

namespace epochwall::vswitch {

struct OutgoingPacket {
  packet::ByteSpan bytes;
  Endpoint destination;  // Zero for a TUN port.
  uint32_t flow_hash = 0;
  uint32_t tag = 0;  // The listener's, given when the packet was reserved.
};

// Neither method may reserve a packet.
class SendListener {
 public:
  virtual ~SendListener() = default;

  // For each message. `tag` is that of its first packet.
  virtual void HandleSent(uint32_t tag, Endpoint destination, size_t packet_count) = 0;
  virtual void HandleUnsent(const OutgoingPacket& packet, SendResult result) = 0;
};

}  // namespace epochwall::vswitch

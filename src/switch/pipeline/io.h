// What goes into a datapath and what comes out.
#pragma once

#include <cstdint>

#include "common/clock.h"
#include "common/ip_address.h"
#include "switch/packet/bytes.h"

namespace epochwall::datapath {

// `wall` only orders two entries that disagree about who opened a connection, and dates drop samples.
struct Time {
  Instant now;
  WallTime wall;
};

// One UDP payload, which may end in padding. A frame from a TUN port has a zero `source`.
struct Datagram {
  Endpoint source;
  packet::ByteSpan bytes;
};

// A reserved buffer, never null, is complete when the Datapath call returns, and may be padded on the wire.
// Datagrams with the same destination and `flow_hash` should stay in order.
class Output {
 public:
  virtual ~Output() = default;

  // For the tunnel socket: at most 1,472 bytes.
  virtual uint8_t* ReserveTunnel(Endpoint peer, size_t size, uint32_t flow_hash) = 0;
  // A VM-link frame. `udp_address` is zero for a TUN port. The frame must not be sent at or after `deadline`, the
  // expiry of the lease that passed the delivery gate.
  virtual uint8_t* ReserveVm(Endpoint udp_address, size_t size, uint32_t flow_hash, Instant deadline) = 0;
};

}  // namespace epochwall::datapath

// The framing between a VM and its switch: the VM link, or an Ethernet device.
#pragma once

#include "editor.h"
#include "record.h"

namespace epochwall::simulator {

// For a packet that `sender` sends on `side` of `flow`.
VmFrame BuildGuestFrame(const History& history, const Attachment& sender, const Flow& flow, Side side,
                        packet::ByteSpan ip_packet);

struct DeliveredFrame {
  static DeliveredFrame Parse(packet::ByteSpan frame);

  // Whether the header, if there is one, names both VMs. Until its device is attached, a port gets none.
  bool HasExpectedAddresses(size_t sender_slot, size_t receiver_slot) const;

  PortId port{};
  std::optional<packet::EthernetHeader> header;
  packet::ByteSpan ip_packet;
};

// Whether `frame` is, byte for byte, the switch's own question whether a VM has an address. Simulated VMs ignore it.
bool IsAddressProbe(packet::ByteSpan frame);

}  // namespace epochwall::simulator

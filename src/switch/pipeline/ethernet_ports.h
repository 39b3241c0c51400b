// Where the pipeline meets switch/ethernet. Between these functions, a packet of an Ethernet port is like any other.
#pragma once

#include "switch/ethernet/link.h"
#include "switch/pipeline/core.h"

namespace epochwall::datapath {

inline ethernet::Link GetLink(const LocalPort& port) { return {*port.scope, *port.policy}; }

// The owner of the destination address that the packet's MAC address selects, or 0 for the active owner.
inline PortId SelectOwner(const LocalPort& port, const IpPacket& ip) {
  if (ip.next_hop == MacAddress{} || !port.scope->HasSharedAddresses()) return {};
  return GetLink(port).SelectPort(ip.next_hop, ip.tuple.destination);
}

// Returns true, and sets `ip`, if the guest's frame is to be forwarded. Otherwise answers or drops it. With
// `is_metered` it is a held request, which has had its side effects.
bool ParseEthernetFrame(Core& core, LocalPort& port, packet::ByteSpan frame, bool is_metered, IpPacket& ip);
// For a packet that is dropped because the port does not own its source address.
void WithdrawStalePrefix(Core& core, LocalPort& port, const IpPacket& ip);
// `frame` holds nothing from another VM, so it needs no verdict and no lease.
void WriteEthernetFrame(Output& output, TenantId tenant, PortId port, const ethernet::Frame& frame);
// `sender` is 0 for a packet that the switch has built.
packet::EthernetHeader MakeEthernetHeader(const Core& core, const LocalPort& port, packet::ByteSpan ip_packet,
                                          PortId sender);
// Asks the VM of any kind of port whether it has an address. For the control thread.
void SendProbe(Output& output, const LocalPort& port, const ClaimRequester::Probe& probe);
// Likewise, whether it does not have the address.
void SendEchoProbe(Output& output, const LocalPort& port, const ClaimRequester::Probe& probe);
// The unicast packets that stand for a multicast VRRP advertisement, from any kind of port. Counts it if there are
// none.
std::vector<packet::Bytes> ReplicateVrrp(Core& core, LocalPort& port, const IpPacket& advertisement);

}  // namespace epochwall::datapath

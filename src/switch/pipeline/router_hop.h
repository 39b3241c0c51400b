// What a router does to a packet between two networks. The sender's switch checks the hop limit and the MTU, answers
// for the router and sets PacketHeader::kRouted. The hop limit is decremented where the frame is written for the VM, so
// exactly once however often the packet is held or redirected.
#pragma once

#include "switch/packet/hop_limit.h"
#include "switch/pipeline/core.h"

namespace epochwall::datapath {

// For the fast path of a routed entry. `packet_size` is that of the largest packet that `ip` stands for.
inline bool PassesRouter(const Context& context, const Entry& entry, const IpPacket& ip, size_t packet_size) {
  if (packet::GetHopLimit(ip.bytes.data()) <= 1) return false;
  if (!entry.HasAction(Entry::kMayExceedMtu) || packet_size <= kMinNetworkMtu) return true;
  const policy::Port* const remote = context.store.FindPort(entry.remote_port);
  return remote != nullptr && packet_size <= remote->mtu;
}

// For a port that is too new for this switch, the entries of `flow` tell.
bool IsRouted(const Context& context, const LocalPort& port, PortId remote_port, const FlowSlots& flow);
// Sets the actions of the entries of a routed `flow`.
void MarkRouted(Context& context, const LocalPort& port, PortId remote_port, const FlowSlots& flow);

// Whether `tuple` is that of an echo request which a router of `port` answers.
bool IsEchoToRouter(const LocalPort& port, const packet::Tuple& tuple);

}  // namespace epochwall::datapath

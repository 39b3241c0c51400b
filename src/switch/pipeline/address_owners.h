// The owners of a remote address, in a local port's network or behind its routers, at the applied epoch. See
// policy/receivers.h. Each `tuple` is as the VM of `port` sends it.
#pragma once

#include <ranges>

#include "protocol/policy/receivers.h"
#include "switch/pipeline/ports.h"

namespace epochwall::datapath {

inline policy::ReceiverQuery MakeReceiverQuery(const LocalPort& port, const packet::Tuple& tuple) {
  return {*port.scope, *port.policy, tuple.source, tuple.destination};
}

inline bool HasSharedAddresses(const LocalPort& port) { return port.scope->HasSharedAddresses(); }

// A port with address pairs has a `link`, once it has been written at cluster version 4, as every claim does.
inline bool HasFixedIp(const policy::Port& port, const IpAddress& address) {
  if (!port.link) return true;
  const auto fixed_ips = port.addresses | std::views::take(port.link->fixed_ip_count);
  return std::ranges::count(fixed_ips, address, &IpPrefix::address) != 0;
}

// If no owner can receive, one that cannot, or null.
inline const policy::Port* FindActiveOwner(const LocalPort& port, const packet::Tuple& tuple) {
  return policy::FindReceiver(MakeReceiverQuery(port, tuple));
}

// Whether a port other than `remote_port` can receive packets for the destination, by a prefix of any length.
inline bool HasOtherOwner(const LocalPort& port, const packet::Tuple& tuple, PortId remote_port) {
  return policy::HasOtherReceiver(MakeReceiverQuery(port, tuple), remote_port);
}

// A port or a route that is too new for this switch counts as the sole owner of an address that has no other.
inline bool IsSoleOwner(const Context& context, const LocalPort& port, const packet::Tuple& tuple, PortId remote_port) {
  const policy::Port* const remote = context.store.FindPort(remote_port);
  if (remote != nullptr && remote->OwnsAddress(tuple.destination) &&
      (!HasSharedAddresses(port) ? remote->network == port.network
                                 : policy::IsSoleReceiver(MakeReceiverQuery(port, tuple), *remote))) {
    return true;
  }
  return FindActiveOwner(port, tuple) == nullptr;
}

}  // namespace epochwall::datapath

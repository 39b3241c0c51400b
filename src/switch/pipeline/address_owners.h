// The owners of a remote address in a local port's network, at the applied epoch. See policy::AddressIndex.
#pragma once

#include "switch/pipeline/ports.h"

namespace epochwall::datapath {

inline bool HasSharedAddresses(const LocalPort& port) { return port.scope->HasSharedAddresses(); }

// If no owner can receive, one that cannot, or null.
inline const policy::Port* FindActiveOwner(const LocalPort& port, const IpAddress& address) {
  return port.scope->FindPortByAddress(port.network, address);
}

// Whether a port other than `remote_port` can receive packets for `address`, by a prefix of any length.
inline bool HasOtherOwner(const LocalPort& port, const IpAddress& address, PortId remote_port) {
  return port.scope->HasOtherOwner(port.network, address, remote_port);
}

// A port that is too new for this switch counts as the sole owner of an address that has no other.
inline bool IsSoleOwner(const Context& context, const LocalPort& port, const IpAddress& address, PortId remote_port) {
  const policy::Port* const remote = context.store.FindPort(remote_port);
  if (remote == nullptr || !remote->OwnsAddress(address)) return FindActiveOwner(port, address) == nullptr;
  return !HasSharedAddresses(port) || port.scope->IsSoleOwner(*remote, address);
}

}  // namespace epochwall::datapath

// Which port receives a new connection from `source`, in its own network or behind a router.
//
// The longest prefix decides, among the prefixes that the ports of the source's network own and the routes of the
// routers that reach the source. A route wins a tie. It leads to the active owner (address_index.h) of its next hop.
#pragma once

#include "protocol/policy/scope.h"

namespace epochwall::policy {

// Of a packet that `source` sends. Port::tenant is not read, so `tenant` may be a copy.
struct ReceiverQuery {
  const Scope& tenant;
  const Port& source;
  const IpAddress& source_address;
  const IpAddress& destination;
};

// Nothing if no route exists, or a port of the source's network has a longer prefix.
std::optional<Route> FindSelectedRoute(const ReceiverQuery& query);
// If no owner can receive, one that cannot. Null if there is none, or the destination is a router's own address.
const Port* FindReceiver(const ReceiverQuery& query);
// Whether FindReceiver returns `port` whichever ports are bound, enabled or have claims.
bool IsSoleReceiver(const ReceiverQuery& query, const Port& port);
// False only if no bound and enabled port but `excluded` can have a connection with these addresses.
bool HasOtherReceiver(const ReceiverQuery& query, PortId excluded);
// Whether `port`, which may be null, can be sent the packet.
bool CanReceiveFrom(const ReceiverQuery& query, const Port* port);

// Whether the destination is a unicast address that no port and no route of the tenant has, other than by a prefix of
// length 0. A disabled interface still has its subnet and its routes. Only such an address may open a connection from
// the outside.
bool IsOutsideAddress(const ReceiverQuery& query);
// Whether a new connection is for the outside. The router's gateway is its default route, so only an extra route to
// another port replaces it.
bool IsRoutedOutside(const ReceiverQuery& query);
// Whether an enabled router serves `assignment`. Otherwise its connections are blocked, and resume when one does.
bool IsCarried(const Scope& tenant, const Assignment& assignment);
// The assignment through which a new connection leaves the cluster, or null if it does not.
const Assignment* FindOutboundAssignment(const ReceiverQuery& query);

}  // namespace epochwall::policy

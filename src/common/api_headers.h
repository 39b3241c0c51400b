// HTTP headers that the API shares with the cluster commands.
#pragma once

namespace epochwall {

// The "relays" array that a PUT /v1/relays replaces. It is a header because earlier versions would refuse a parameter,
// a field or an If-Match.
inline constexpr char kExpectedRelaysHeader[] = "x-epochwall-expected-relays";
// The peer address of the node that a DELETE /v1/control-plane/NODE names, which the controller may not know yet.
inline constexpr char kPeerAddressHeader[] = "x-epochwall-peer-address";

}  // namespace epochwall

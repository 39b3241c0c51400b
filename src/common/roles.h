// The roles of nodes, as cluster.json and their certificates (PeerIdentity::role) name them.
#pragma once

namespace epochwall {

inline constexpr char kEtcdRole[] = "etcd";
inline constexpr char kControllerRole[] = "controller";
inline constexpr char kRelayRole[] = "relay";
inline constexpr char kSwitchRole[] = "switch";  // The node "switch-X" serves the host "host-X".
inline constexpr char kHostRole[] = "host";
inline constexpr char kOperatorRole[] = "operator";  // In certificates only.

}  // namespace epochwall

// The cluster version says which formats and features every node understands. It is in the cluster scope, and only
// rises. Switches apply a raise at different times, so each reads the earlier versions' formats too.
#pragma once

#include <cstdint>

namespace epochwall::policy {

// Release 0.3.0 neither stores nor announces a version, so this stands for an absent one.
inline constexpr uint32_t kPreviousClusterVersion = 3;
// Release 0.4.0's, from which the tunnel is encrypted and the API accepts routers, gateways and Ethernet ports.
inline constexpr uint32_t kClusterVersion4 = 4;
inline constexpr uint32_t kClusterVersion = 5;

}  // namespace epochwall::policy

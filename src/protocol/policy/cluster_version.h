// The cluster version says which formats and features every node understands. It is in the cluster scope, and only
// rises. Switches apply a raise at different times, so each reads the previous version's formats too.
#pragma once

#include <cstdint>

namespace epochwall::policy {

// Release 0.3.0 neither stores nor announces a version, so this stands for an absent one.
inline constexpr uint32_t kPreviousClusterVersion = 3;
inline constexpr uint32_t kClusterVersion = 4;

}  // namespace epochwall::policy

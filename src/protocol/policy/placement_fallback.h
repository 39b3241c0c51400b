// How a PlacementRequest addresses its holders to a controller of version 0.2.0 alone.
#pragma once

#include <limits>

#include "protocol/policy/placement.h"

namespace epochwall::policy {

// With this `known_listing`, the request's `holders` and `exempt_ports` are the fallback for its renewals. Version
// 0.2.0 reads neither this value nor renewals, so it applies the fallback. Later versions apply only the renewals.
inline constexpr Epoch kFallbackKnownListing = std::numeric_limits<Epoch>::max();

}  // namespace epochwall::policy

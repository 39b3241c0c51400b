// The timeouts of queries, on which controllers and switches must agree.
#pragma once

#include "common/clock.h"

namespace epochwall::replication {

// Only a switch that is paused or overloaded uses this up: the controller does not wait for unreachable ones.
inline constexpr Duration kQueryTimeout = 5s;
// A switch waits this long for the epoch that a query needs, and for the entries that it is restoring.
inline constexpr Duration kQueryReadinessTimeout = 2s;

// A deletion has two rounds (switch/core/query_registry.h). Together they stay below the timeout of a CLI's attempt.
inline constexpr Duration kDeletionAnnouncementTimeout = 2500ms;
inline constexpr Duration kDeletionLifetime = 6500ms;
inline constexpr Duration kDeletionQueryTimeout = kDeletionLifetime + 200ms;  // The margin covers clock drift.

}  // namespace epochwall::replication

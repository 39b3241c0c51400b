// Every timing of the epoch and lease protocol.
#pragma once

#include "common/clock.h"

namespace epochwall::lease {

// The promises rest on these four.

// A committed edit is enforced everywhere this long after its commit.
inline constexpr Duration kEnforcementDeadline = 2s;
// A quorum lease's length. The margin to the deadline covers drift and a packet's way from the gate to the VM.
inline constexpr Duration kLeaseDuration = 1800ms;
// No clock's rate differs from real time by more than one part in this many.
inline constexpr int kDriftDivisor = 1000;
// This long after an epoch's commit, on any clock, no lease from before it is left.
inline constexpr Duration kDelistingDelay = kLeaseDuration + 3 * kLeaseDuration / kDriftDivisor;

// The rest affect only availability and cost.

inline constexpr Duration kQuorumLeaseInterval = 100ms;
// A relay asks for etcd-write leases once its newest quorum lease is this old.
inline constexpr Duration kQuorumLeaseTimeout = 250ms;
inline constexpr Duration kRenewalInterval = 200ms;
// A switch tries another relay after this long without a fresh grant.
inline constexpr Duration kFailoverTimeout = 400ms;
// Relays and leaves send heartbeats. One that misses this many is reported silent to those that it serves, which move
// unless it answers their ping within kProbeTimeout.
inline constexpr Duration kRelayHeartbeatInterval = 20ms;
inline constexpr int kMissedHeartbeatLimit = 3;
inline constexpr Duration kProbeTimeout = 20ms;
// A relay whose queue of updates and grants is this old tells its leaves that it is overloaded, at this interval.
inline constexpr Duration kOverloadQueueDelay = 50ms;
inline constexpr Duration kOverloadNoticeInterval = 100ms;
inline constexpr Duration kStandbyKeepaliveInterval = 2s;
// A grant with less time left is not fresh: its relay has stopped obtaining quorum leases.
inline constexpr Duration kFreshGrantRemaining = 1300ms;
// A switch also asks its peers when no lease that it satisfies has this long left.
inline constexpr Duration kPeerRequestRemaining = 1100ms;
// The mean interval at which a switch on a fallback relay tries its preferred one.
inline constexpr Duration kRebalanceInterval = 4s;
// A link with such round trips is slow: no switch or leaf leaves a working relay for it.
inline constexpr Duration kSlowRoundTrip = 200ms;
// A link from a controller or relay to a relay is reopened after this much silence. The kernel repeats a SYN as often.
inline constexpr Duration kRelayLinkTimeout = 1s;
// The same for a switch or leaf. If its own machine has become slow, a new link would not be in time for its lease.
inline constexpr Duration kSwitchLinkTimeout = kLeaseDuration;
// Once the peer's kernel has answered, a new link gets this many further round trips for its handshake and its losses.
inline constexpr int kHandshakeRoundTripCount = 8;
// A switch waits this long on a new link, since a relay with a backlog of handshakes gains nothing from another.
inline constexpr Duration kFirstAnswerTimeout = 2s;
inline constexpr Duration kReconnectDelay = 50ms;
// By this time after a relay's start, the switches and leaves that had no relay have connected.
inline constexpr Duration kSwitchReconnectTime = kRelayLinkTimeout + kRenewalInterval;
// A relay closes an accepted link after this much silence.
inline constexpr Duration kAcceptedLinkTimeout = 5s;
// A host is reachable if a relay has heard from it this recently.
inline constexpr Duration kReachableTimeout = 1s;
// A placement request is not executed once its nonce is this old. A nonce is up to 300 ms old when it is used.
inline constexpr Duration kPlacementRequestTimeout = 1500ms;
// A host that the relays have not heard for this long is delisted everywhere.
inline constexpr Duration kSilentHostTimeout = 10min;

static_assert(kLeaseDuration + 2 * kLeaseDuration / kDriftDivisor < kEnforcementDeadline);
static_assert(kFreshGrantRemaining > 2 * kFailoverTimeout + kRenewalInterval, "two failovers must fit in a lease");

}  // namespace epochwall::lease

// Checks a relay that another one has reported silent, since the fault may lie between those two or with the reporter.
#pragma once

#include "protocol/replication/link.h"
#include "protocol/replication/rate_limiter.h"

namespace epochwall::replication {

class LivenessProbe {
 public:
  // Pings `link`, unless it is being probed already or too many recent probes have failed. Returns whether it did.
  bool Start(Instant now, LinkTransport& transport, LinkId link);
  // Any message on the probed link ends the probe.
  void HandleMessage(LinkId link);
  // Returns the link that has not answered in time, once, or LinkId::kNone.
  LinkId TakeSilentLink(Instant now);
  Instant deadline() const { return link_ == LinkId::kNone ? Instant::max() : deadline_; }

 private:
  LinkId link_ = LinkId::kNone;
  Instant deadline_;
  bool is_extended_ = false;
  // On a saturated machine relays are often silent, and each failover adds load: a subscription and, later, handshakes.
  RateLimiter failure_limiter_{20s, 3};
};

}  // namespace epochwall::replication

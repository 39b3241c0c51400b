// Checks a relay that another one has reported silent, since the fault may lie between those two or with the reporter.
#pragma once

#include "protocol/replication/link.h"

namespace epochwall::replication {

class LivenessProbe {
 public:
  // Pings `link`, unless it is being probed already.
  void Start(Instant now, LinkTransport& transport, LinkId link);
  // Any message on the probed link ends the probe.
  void HandleMessage(LinkId link);
  // Returns the link that has not answered in time, once, or LinkId::kNone.
  LinkId TakeSilentLink(Instant now);
  Instant deadline() const { return deadline_; }

 private:
  LinkId link_ = LinkId::kNone;
  Instant deadline_ = Instant::max();
  bool is_extended_ = false;
};

}  // namespace epochwall::replication

// The switches' counts of the packets that they sent to and received from each other, from GET /v1/peers.
#pragma once

#include "bench/runner/deployment.h"
#include "bench/runner/run_record.h"

namespace epochwall::bench {

// Sets `field` in each of `hosts` whose switch answers. No packet may be in flight. A failure only leaves readings
// absent.
void ReadPeerCounters(ApiClient& api, const Deployment& deployment, std::optional<PeerCounters> HostRecord::* field,
                      std::vector<HostRecord>& hosts);

}  // namespace epochwall::bench

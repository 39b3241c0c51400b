// `epochwall bench machine`: measures whether a machine can carry a fleet's load, without a cluster.
//
// Every machine runs it at the same time. Each millisecond it sends a batch of requests to different peers, which echo
// them. The *fastest* round trip of a batch, from its scheduled time, is slow only if this machine stalled, so one bad
// machine does not spoil the figures of the others.
#pragma once

#include <boost/json/object.hpp>
#include <vector>

#include "common/clock.h"
#include "common/ip_address.h"

namespace epochwall::bench {

struct MachineCheckOptions {
  Endpoint local;
  std::vector<Endpoint> peers;  // Without `local`. Datagrams from any other address are ignored.
  Instant start_time;
  Duration duration{};
  uint32_t batch_size = 0;
};

// docs/benchmark.md describes the result.
boost::json::object CheckMachine(const MachineCheckOptions& options);

}  // namespace epochwall::bench

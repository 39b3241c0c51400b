// The policy, the requests and the packets of each type of heavy load. All stay within the default quotas.
#pragma once

#include <list>

#include "bench/runner/heavy/packet_stream.h"
#include "bench/runner/heavy/request_stream.h"

namespace epochwall::bench {

struct HeavyLoad {
  const proto::HeavyLoad* spec;
  std::optional<RequestStream> requests;
  std::list<PacketStream> packet_streams;
};

// Creates the load's own tenants. Throws CommandError if that fails.
HeavyLoad CreateHeavyLoad(const proto::HeavyLoad& spec, ApiClient& api, const Deployment& deployment);

}  // namespace epochwall::bench

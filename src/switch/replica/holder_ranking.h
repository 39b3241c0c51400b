// Which switches should hold a host's replicas. Rendezvous hashing: adding or removing a host moves only the replicas
// that it gains or held.
#pragma once

#include <vector>

#include "protocol/policy/model.h"

namespace epochwall::replica {

inline constexpr size_t kHolderCount = 3;

// A few more than kHolderCount, best first, each on another machine if possible. Draining hosts are left out.
std::vector<HostNumber> RankHolders(const policy::Host& owner, std::vector<const policy::Host*> hosts);

}  // namespace epochwall::replica

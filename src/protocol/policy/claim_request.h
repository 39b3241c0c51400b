// A switch's request to make one of its ports the active owner of shared addresses (address_index.h).
#pragma once

#include <vector>

#include "protocol/policy/model.h"

namespace epochwall::policy {

// One more than a VRRP advertisement can list.
inline constexpr size_t kMaxClaimsPerPort = 256;
// Of all requests in one control message.
inline constexpr size_t kMaxClaimsPerMessage = 2 * kMaxClaimsPerPort;

struct ClaimRequest {
  bool operator==(const ClaimRequest&) const = default;

  PortId port{};
  Epoch binding = 0;
  // The latest claim of each address, with epoch 0 if it has none. A later claim voids the request.
  // If it is empty, the port's VM has arrived at the sender, its `next_host`, which asks for the port itself.
  std::vector<AddressClaim> replaced_claims;
  // Unless it is 0, the request is instead for this many SNAT ports for each of the port's addresses.
  uint32_t snat_port_count = 0;
};

}  // namespace epochwall::policy

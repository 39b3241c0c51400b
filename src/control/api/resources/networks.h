// /v2.0/networks.
#pragma once

#include "control/api/request/call.h"
#include "control/api/resources/resource_type.h"

namespace epochwall::api {

extern const ResourceType kNetworkType;

// A change of admin_state_up that has reached only some ports.
struct NetworkTransition {
  std::string network_id;
  bool is_down;
  uint64_t last_revision;  // Changes with each step.
  std::string serialized_key;

  bool operator==(const NetworkTransition&) const = default;
};

std::vector<NetworkTransition> ListUnfinishedTransitions(const RowStore& store);

// True if `call` repeats an interrupted change of admin_state_up that began at `revision`. Throws a 503 if another
// write has advanced `resource` since, because a 412 would deny the effect of the steps.
bool IsRevisionBeforeTransition(const RowStore& store, const Call& call, const Resource& resource, uint64_t revision);

}  // namespace epochwall::api

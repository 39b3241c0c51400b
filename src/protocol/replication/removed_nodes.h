// A removed node's certificate stays valid, so the policy lists it beside the relay set.
#pragma once

#include <algorithm>
#include <string>

#include "common/roles.h"
#include "protocol/policy/store.h"

namespace epochwall::replication {

// Why the holder of such a certificate is refused, or an empty string.
inline std::string DescribeRemoval(const policy::Store& store, const std::string& node_name,
                                   const std::string& instance_id) {
  const std::optional<proto::RelaySet>& relay_set = store.GetRelaySet();
  if (!relay_set || !std::ranges::binary_search(relay_set->removed_nodes(), FormatInstanceName(node_name, instance_id)))
    return "";
  return "This certificate of " + node_name + " belongs to a removed node; stop the node and delete its directory";
}

}  // namespace epochwall::replication

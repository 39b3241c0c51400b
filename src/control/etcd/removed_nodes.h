// The keys that name the etcd members and controllers that an operator has removed.
//
// A member that the others do not list takes that for a lost disk and joins again, and a controller needs no listing
// at all. The key ends both, also for a node that was down meanwhile. Names are never reused.
#pragma once

#include <set>
#include <string>

#include "control/etcd/client.h"

namespace epochwall::etcd {

inline constexpr char kRemovedNodeProblem[] = "has been removed from the cluster; stop it and delete its directory";

// A member has such a key, which ends with its name, unless it runs release 0.3.0. That release ignores removals.
inline constexpr char kReplayBarrierPrefix[] = "replay-barrier/";

// Fails if a node has been removed after `revision`.
rpc::TxnRequest MakeRemovalRequest(const std::string& node_name, int64_t revision);
rpc::Compare MakeNotRemovedCompare(const std::string& node_name);
// Reads the member's own copy. A stale one only delays a removal.
rpc::RangeRequest MakeRemovedNodesRequest();
rpc::RangeRequest MakeUpgradedMembersRequest();
// For the response to either.
std::set<std::string> ParseNodeNames(const rpc::RangeResponse& response);
std::optional<std::set<std::string>> FetchRemovedNodes(Client& client, int member_index, Duration timeout);

}  // namespace epochwall::etcd

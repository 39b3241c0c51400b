// What a member's monitoring address answers before etcd itself serves it: 503, with the reason as the body.
#pragma once

namespace epochwall::etcd {

// The member has its own disk and its vote, and only the start of other members can help it.
inline constexpr char kAwaitingMajorityProblem[] = "waiting until a majority of the members are reachable";

}  // namespace epochwall::etcd

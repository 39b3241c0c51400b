// How a member whose etcd is not running reads and changes its own membership, through another member.
// Every step can be repeated after a failure or a crash.
#pragma once

#include <optional>
#include <vector>

#include "control/etcd/client.h"
#include "control/etcd/disk_stamp.h"
#include "control/etcd/member.h"

namespace epochwall::etcd {

struct Learner {
  uint64_t member_id = 0;
  std::vector<int> member_indexes;       // Of the cluster that it joins.
  std::vector<std::string> added_peers;  // As in InitialCluster.
};

class MembershipClient {
 public:
  MembershipClient(const Member& member, Client& client) : member_(member), client_(client) {}

  bool HasQuorum(int other_index) { return FetchCurrentMembers(other_index).has_value(); }
  // Whether a quorum has removed or replaced the member that wrote `stamp`. False for a quorum from before that disk's
  // cluster, which must not displace it.
  bool IsRemoved(int other_index, const DiskStamp& stamp);
  // Whether an operator has removed this member for good. Nothing if the other member has no quorum.
  std::optional<bool> IsRemovedByOperator(int other_index);
  // Returns true once a quorum does not list this member.
  bool RemoveSelf(int other_index);
  std::optional<Learner> AddSelfAsLearner(int other_index);
  // etcd has at most one.
  std::optional<rpc::Member> FindLearner(int other_index);
  bool RemoveMember(int other_index, uint64_t member_id);

 private:
  std::optional<rpc::MemberListResponse> FetchCurrentMembers(int other_index);
  std::optional<uint64_t> FindOwnId(const rpc::MemberListResponse& list) const;

  const Member& member_;
  Client& client_;
};

}  // namespace epochwall::etcd

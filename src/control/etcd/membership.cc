#include "control/etcd/membership.h"

#include "control/etcd/removed_nodes.h"

namespace epochwall::etcd {
namespace {

constexpr Duration kReadTimeout = 500ms;
constexpr Duration kChangeTimeout = 2s;

}  // namespace

bool MembershipClient::IsRemoved(int other_index, const DiskStamp& stamp) {
  const std::optional<rpc::MemberListResponse> list = FetchCurrentMembers(other_index);
  if (!list) return false;
  const std::optional<uint64_t> listed_id = FindOwnId(*list);
  if (listed_id && (stamp.member_id == 0 || stamp.member_id == *listed_id)) return false;
  const std::optional<StampCounters> counters = FetchStampCounters(client_, other_index, kReadTimeout);
  return counters && counters->GetBase() >= stamp.published.GetBase();
}

std::optional<bool> MembershipClient::IsRemovedByOperator(int other_index) {
  const auto names = HasQuorum(other_index) ? FetchRemovedNodes(client_, other_index, kReadTimeout) : std::nullopt;
  return names ? std::optional(names->contains(member_.config().name())) : std::nullopt;
}

bool MembershipClient::RemoveSelf(int other_index) {
  const std::optional<rpc::MemberListResponse> list = FetchCurrentMembers(other_index);
  if (!list) return false;
  const std::optional<uint64_t> id = FindOwnId(*list);
  return !id || RemoveMember(other_index, *id);
}

std::optional<Learner> MembershipClient::AddSelfAsLearner(int other_index) {
  rpc::MemberAddRequest request;
  request.add_peer_urls(member_.GetPeerUrl(member_.index()));
  request.set_is_learner(true);
  const auto response = client_.CallAndWait(other_index, kMemberAdd, request, kChangeTimeout);
  if (!response) return std::nullopt;
  Learner learner{.member_id = response->member().id()};
  for (const rpc::Member& listed : response->members()) {
    if (const std::optional<int> index = member_.FindIndex(listed.peer_urls(0))) {
      learner.member_indexes.push_back(*index);
    } else {
      learner.added_peers.push_back(listed.name() + "=" + listed.peer_urls(0));
    }
  }
  return learner;
}

std::optional<rpc::Member> MembershipClient::FindLearner(int other_index) {
  const std::optional<rpc::MemberListResponse> list = FetchCurrentMembers(other_index);
  if (!list) return std::nullopt;
  const auto learner = std::ranges::find_if(list->members(), &rpc::Member::is_learner);
  return learner == list->members().end() ? std::nullopt : std::optional(*learner);
}

bool MembershipClient::RemoveMember(int other_index, uint64_t member_id) {
  rpc::MemberRequest request;
  request.set_id(member_id);
  return client_.CallAndWait(other_index, kMemberRemove, request, kChangeTimeout).has_value();
}

// MemberList alone is answered from the member's own state, which may be stale.
std::optional<rpc::MemberListResponse> MembershipClient::FetchCurrentMembers(int other_index) {
  const auto status = client_.CallAndWait(other_index, kStatus, {}, kReadTimeout);
  if (!status) return std::nullopt;
  // A leader without a quorum steps down, so a write that is pending under a leader is probably only slow.
  const Duration timeout = status->leader() == 0 ? kReadTimeout : kChangeTimeout;
  if (!client_.CallAndWait(other_index, kDeleteRange, MakeBarrierRequest(), timeout)) return std::nullopt;
  return client_.CallAndWait(other_index, kMemberList, {}, timeout);
}

std::optional<uint64_t> MembershipClient::FindOwnId(const rpc::MemberListResponse& list) const {
  for (const rpc::Member& listed : list.members()) {
    if (member_.FindIndex(listed.peer_urls(0)) == member_.index()) return listed.id();
  }
  return std::nullopt;
}

}  // namespace epochwall::etcd

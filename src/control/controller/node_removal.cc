#include "control/controller/node_removal.h"

#include <fmt/format.h>

#include "common/logging.h"
#include "control/api/request/api_error.h"
#include "control/etcd/removed_nodes.h"

namespace epochwall::controller {
namespace {

namespace rpc = etcd::rpc;

constexpr std::string_view kPathPrefix = "/v1/control-plane/";
constexpr Duration kCheckInterval = 500ms;
constexpr Duration kCallTimeout = 4s;

bool IsVoting(const std::optional<rpc::StatusResponse>& status) {
  return status && status->leader() != 0 && !status->is_learner();
}

bool IsWorking(const rpc::Member& member, const EtcdStore::MemberStatuses& statuses) {
  return std::ranges::any_of(
      statuses, [&](const auto& status) { return IsVoting(status) && status->header().member_id() == member.id(); });
}

bool HasRole(std::string_view name, std::string_view role) {
  constexpr size_t kMaxDigitCount = 10;
  const std::string prefix = fmt::format("{}-", role);
  return name.starts_with(prefix) && name.size() > prefix.size() && name.size() <= prefix.size() + kMaxDigitCount &&
         name.find_first_not_of("0123456789", prefix.size()) == std::string_view::npos;
}

HttpResponse MakeUnavailableResponse(std::string_view cause) {
  return api::MakeErrorResponse(503, "ServiceUnavailable", fmt::format("etcd does not answer: {}.", cause));
}

}  // namespace

bool IsRemovalRequest(const HttpRequest& request) {
  return request.method == "DELETE" && request.target.starts_with(kPathPrefix);
}

NodeRemoval::NodeRemoval(Daemon& daemon, EtcdStore& store, const RequestRouter& router)
    : daemon_(daemon), store_(store), router_(router), timer_(daemon.loop()) {
  timer_.StartPeriodic(kCheckInterval, [this] { CheckOwnRemoval(); });
}

void NodeRemoval::Serve(const HttpRequest& request, HttpServer::Responder respond) {
  std::string name = request.target.substr(kPathPrefix.size());
  if (!HasRole(name, kEtcdRole) && !HasRole(name, kControllerRole)) {
    return respond(api::MakeErrorResponse(
        400, "BadRequest", fmt::format("The name is {}; expected etcd-N or controller-N.", api::Quote(name))));
  }
  store_.FetchMemberStatuses([this, name = std::move(name), respond = std::move(respond)](const auto& statuses) {
    FetchUpgradedMembers(name, statuses, respond);
  });
}

std::string NodeRemoval::DescribeObstacle(const std::string& name, const rpc::MemberListResponse& list,
                                          const EtcdStore::MemberStatuses& statuses,
                                          const std::set<std::string>& upgraded_names) const {
  if (HasRole(name, kControllerRole)) {
    const auto remains = [&](const proto::ControllerConfig::Peer& peer) {
      return peer.name() != name &&
             (peer.name() == daemon_.config().name() || !router_.IsControllerSilent(peer.name()));
    };
    return std::ranges::any_of(daemon_.config().controller().controllers(), remains) ? ""
                                                                                     : "no other controller answers";
  }
  const auto removed = std::ranges::find(list.members(), name, &rpc::Member::name);
  if (removed == list.members().end()) return "";
  // A member lacks its key from when it clears an alarm until just after the last one. By then RemoveDuringSpaceAlarm
  // has left at most a learner, which any upgraded member removes.
  const bool needs_upgraded_members =
      std::ranges::none_of(statuses, [](const auto& status) { return status && etcd::HasSpaceAlarm(*status); }) &&
      (!removed->is_learner() || upgraded_names.empty());
  int voter_count = 0;
  int working_count = 0;
  for (const rpc::Member& member : list.members()) {
    const bool is_working = IsWorking(member, statuses);
    if (needs_upgraded_members && is_working && !upgraded_names.contains(member.name()))
      return member.name() + " runs an earlier release, or has just joined";
    if (member.name() == name || member.is_learner()) continue;
    ++voter_count;
    working_count += is_working;
  }
  if (2 * working_count > voter_count) return "";
  return fmt::format("only {} of the {} remaining etcd members answer, which is no majority", working_count,
                     voter_count);
}

void NodeRemoval::FetchUpgradedMembers(const std::string& name, const EtcdStore::MemberStatuses& statuses,
                                       HttpServer::Responder respond) {
  const auto voter = std::ranges::find_if(statuses, IsVoting);
  if (voter == statuses.end()) return respond(MakeUnavailableResponse("no member has a leader"));
  const auto index = static_cast<int>(voter - statuses.begin());
  store_.client().Call(
      index, etcd::kRange, etcd::MakeUpgradedMembersRequest(), kCallTimeout,
      [=, this, respond = std::move(respond)](const etcd::CallStatus& status, const rpc::RangeResponse& response) {
        if (!status.IsOk()) return respond(MakeUnavailableResponse(status.error));
        RemoveNode(name, index, statuses, etcd::ParseNodeNames(response), respond);
      });
}

// The members' maintenance processes change etcd's membership once they find the key.
void NodeRemoval::RemoveNode(const std::string& name, int member_index, const EtcdStore::MemberStatuses& statuses,
                             const std::set<std::string>& upgraded_names, HttpServer::Responder respond) {
  const auto handle_list = [=, this, respond = std::move(respond)](const etcd::CallStatus& list_status,
                                                                   const rpc::MemberListResponse& list) {
    if (!list_status.IsOk()) return respond(MakeUnavailableResponse(list_status.error));
    if (const std::string obstacle = DescribeObstacle(name, list, statuses, upgraded_names); !obstacle.empty()) {
      return respond(
          api::MakeErrorResponse(409, "NodeInUse", fmt::format("{} cannot be removed: {}.", name, obstacle)));
    }
    if (etcd::HasSpaceAlarm(*statuses[member_index]))
      return RemoveDuringSpaceAlarm(name, member_index, list, statuses, respond);
    const bool is_pending = std::ranges::count(list.members(), name, &rpc::Member::name) > 0 ||
                            name == daemon_.config().name() || !router_.IsControllerSilent(name);
    store_.client().Call(
        member_index, etcd::kPut, etcd::MakeRemovalRequest(name), kCallTimeout,
        [respond, is_pending](const etcd::CallStatus& status, const auto&) {
          respond(status.IsOk() ? HttpResponse{is_pending ? 202 : 204} : MakeUnavailableResponse(status.error));
        });
  };
  store_.client().Call(member_index, etcd::kMemberList, {}, kCallTimeout, handle_list);
}

// The alarm refuses the key, and the others clear a member's alarm only once they no longer list that member. So the
// member leaves first, and the caller's repetition of the request writes the key.
void NodeRemoval::RemoveDuringSpaceAlarm(const std::string& name, int member_index, const rpc::MemberListResponse& list,
                                         const EtcdStore::MemberStatuses& statuses, HttpServer::Responder respond) {
  const auto handle_alarms = [=, this, respond = std::move(respond)](const etcd::CallStatus& alarm_status,
                                                                     const rpc::AlarmResponse& alarms) {
    if (!alarm_status.IsOk()) return respond(MakeUnavailableResponse(alarm_status.error));
    const rpc::Member* removed = nullptr;
    std::vector<std::string> other_names;
    for (const rpc::Member& member : list.members()) {
      if (std::ranges::count(alarms.alarms(), member.id(), &rpc::AlarmResponse::Alarm::member_id) == 0) continue;
      if (member.name() == name) {
        removed = &member;
      } else {
        other_names.push_back(member.name());
      }
    }
    if (!other_names.empty() && (removed == nullptr || IsWorking(*removed, statuses))) {
      return respond(api::MakeErrorResponse(507, "OutOfSpace",
                                            fmt::format("etcd is out of space on {}.", fmt::join(other_names, ", "))));
    }
    if (removed == nullptr) return respond({202});
    rpc::MemberRequest request;
    request.set_id(removed->id());
    store_.client().Call(member_index, etcd::kMemberRemove, request, kCallTimeout,
                         [respond](const etcd::CallStatus& status, const auto&) {
                           respond(status.IsOk() ? HttpResponse{202} : MakeUnavailableResponse(status.error));
                         });
  };
  store_.client().Call(member_index, etcd::kAlarm, {}, kCallTimeout, handle_alarms);
}

void NodeRemoval::CheckOwnRemoval() {
  const EtcdStore::MemberStatuses& statuses = store_.member_statuses();
  const auto voter = std::ranges::find_if(statuses, IsVoting);
  if (voter == statuses.end()) return;
  store_.client().Call(static_cast<int>(voter - statuses.begin()), etcd::kRange, etcd::MakeRemovedNodesRequest(),
                       kCallTimeout, [this](const etcd::CallStatus& status, const rpc::RangeResponse& response) {
                         if (!status.IsOk() || !etcd::ParseNodeNames(response).contains(daemon_.config().name()) ||
                             std::exchange(is_removed_, true)) {
                           return;
                         }
                         spdlog::warn("this controller {}", etcd::kRemovedNodeProblem);
                         timer_.Cancel();
                         daemon_.loop().Stop();
                       });
}

}  // namespace epochwall::controller

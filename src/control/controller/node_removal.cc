#include "control/controller/node_removal.h"

#include <fmt/format.h>

#include "common/api_headers.h"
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

struct NodeRemoval::Removal {
  // A learner has no name until its etcd has caught up.
  const rpc::Member* FindMember() const {
    const auto member = std::ranges::find_if(list.members(), [this](const rpc::Member& listed) {
      return listed.name() == name ||
             (listed.name().empty() && listed.is_learner() && listed.peer_urls(0) == "https://" + peer_address);
    });
    return member == list.members().end() ? nullptr : &*member;
  }

  std::string name;
  std::string peer_address;  // Empty if neither the request nor the configuration has it.
  HttpServer::Responder respond;
  EtcdStore::MemberStatuses statuses;
  int member_index = 0;  // Of the member that gets the calls.
  std::set<std::string> upgraded_names;
  std::set<std::string> removed_names;
  int64_t revision = 0;  // Of `removed_names`.
  rpc::MemberListResponse list;
};

bool IsRemovalRequest(const HttpRequest& request) {
  return request.method == "DELETE" && request.target.starts_with(kPathPrefix);
}

NodeRemoval::NodeRemoval(Daemon& daemon, EtcdStore& store, const RequestRouter& router)
    : daemon_(daemon), store_(store), router_(router), timer_(daemon.loop()) {
  timer_.StartPeriodic(kCheckInterval, [this] { CheckOwnRemoval(); });
}

void NodeRemoval::Serve(const HttpRequest& request, HttpServer::Responder respond) {
  const std::string name = request.target.substr(kPathPrefix.size());
  if (!HasRole(name, kEtcdRole) && !HasRole(name, kControllerRole)) {
    return respond(api::MakeErrorResponse(
        400, "BadRequest", fmt::format("The name is {}; expected etcd-N or controller-N.", api::Quote(name))));
  }
  const auto removal = std::make_shared<Removal>(Removal{.name = name, .respond = std::move(respond)});
  if (request.headers.contains(kPeerAddressHeader)) removal->peer_address = request.headers.at(kPeerAddressHeader);
  for (const proto::EtcdMember& member : daemon_.config().controller().etcd_members()) {
    if (member.name() == name) removal->peer_address = member.peer_address();
  }
  for (const proto::ControllerConfig::Peer& peer : daemon_.config().controller().controllers()) {
    if (peer.name() == name) removal->peer_address = peer.link_address();
  }
  store_.FetchMemberStatuses([this, removal](const EtcdStore::MemberStatuses& statuses) {
    const auto voter = std::ranges::find_if(statuses, IsVoting);
    if (voter == statuses.end()) return removal->respond(MakeUnavailableResponse("no member has a leader"));
    removal->statuses = statuses;
    removal->member_index = static_cast<int>(voter - statuses.begin());
    FetchState(removal);
  });
}

template <typename Request, typename Response, typename Callback>
void NodeRemoval::CallMember(const SharedRemoval& removal, etcd::Method<Request, Response> method,
                             const Request& request, const Callback& next) {
  store_.client().Call(removal->member_index, method, request, kCallTimeout,
                       [removal, next](const etcd::CallStatus& status, const Response& response) {
                         status.IsOk() ? next(response) : removal->respond(MakeUnavailableResponse(status.error));
                       });
}

void NodeRemoval::FetchState(const SharedRemoval& removal) {
  CallMember(removal, etcd::kRange, etcd::MakeUpgradedMembersRequest(), [=, this](const rpc::RangeResponse& upgraded) {
    removal->upgraded_names = etcd::ParseNodeNames(upgraded);
    CallMember(removal, etcd::kRange, etcd::MakeRemovedNodesRequest(), [=, this](const rpc::RangeResponse& removed) {
      removal->removed_names = etcd::ParseNodeNames(removed);
      removal->revision = removed.header().revision();
      CallMember(removal, etcd::kMemberList, {}, [=, this](const rpc::MemberListResponse& list) {
        removal->list = list;
        RemoveNode(removal);
      });
    });
  });
}

// A node whose removal has been accepted may still answer, but is about to leave.
std::string NodeRemoval::DescribeObstacle(const Removal& removal) const {
  if (HasRole(removal.name, kControllerRole)) {
    const auto remains = [&](const proto::ControllerConfig::Peer& peer) {
      return peer.name() != removal.name && !removal.removed_names.contains(peer.name()) &&
             (peer.name() == daemon_.config().name() || !router_.IsControllerSilent(peer.name()));
    };
    return std::ranges::any_of(daemon_.config().controller().controllers(), remains) ? ""
                                                                                     : "no other controller answers";
  }
  const rpc::Member* const removed = removal.FindMember();
  if (removed == nullptr) return "";
  // A member lacks its key from when it clears an alarm until just after the last one. By then RemoveDuringSpaceAlarm
  // has left at most a learner, which any upgraded member removes.
  const bool needs_upgraded_members =
      std::ranges::none_of(removal.statuses,
                           [](const auto& status) { return status && etcd::HasSpaceAlarm(*status); }) &&
      (!removed->is_learner() || removal.upgraded_names.empty());
  int voter_count = 0;
  int working_count = 0;
  for (const rpc::Member& member : removal.list.members()) {
    const bool is_working = IsWorking(member, removal.statuses);
    if (needs_upgraded_members && is_working && !removal.upgraded_names.contains(member.name()))
      return member.name() + " runs an earlier release, or has just joined";
    if (&member == removed || member.is_learner()) continue;
    ++voter_count;
    working_count += is_working && !removal.removed_names.contains(member.name());
  }
  if (2 * working_count > voter_count) return "";
  return fmt::format("only {} of the {} remaining etcd members answer and stay, which is no majority", working_count,
                     voter_count);
}

// The members' maintenance processes change etcd's membership once they find the key.
void NodeRemoval::RemoveNode(const SharedRemoval& removal) {
  const std::string& name = removal->name;
  const rpc::Member* const member = removal->FindMember();
  if (removal->peer_address.empty() && member == nullptr && !removal->removed_names.contains(name)) {
    return removal->respond(
        api::MakeErrorResponse(404, "NodeNotFound", fmt::format("The control plane has no node named {}.", name)));
  }
  if (const std::string obstacle = DescribeObstacle(*removal); !obstacle.empty()) {
    return removal->respond(
        api::MakeErrorResponse(409, "NodeInUse", fmt::format("{} cannot be removed: {}.", name, obstacle)));
  }
  if (etcd::HasSpaceAlarm(*removal->statuses[removal->member_index])) {
    return CallMember(removal, etcd::kAlarm, {},
                      [=, this](const rpc::AlarmResponse& alarms) { RemoveDuringSpaceAlarm(removal, alarms); });
  }
  const bool is_pending = member != nullptr || name == daemon_.config().name() || !router_.IsControllerSilent(name);
  const auto request = etcd::MakeRemovalRequest(name, removal->revision);
  CallMember(removal, etcd::kTxn, request, [=, this](const rpc::TxnResponse& response) {
    if (!response.succeeded()) return FetchState(removal);
    if (member != nullptr && member->name().empty()) return RemoveMember(removal, member->id());
    removal->respond({is_pending ? 202 : 204});
  });
}

// The alarm refuses the key, and the others clear a member's alarm only once they no longer list that member. So the
// member leaves first, and the caller's repetition of the request writes the key.
void NodeRemoval::RemoveDuringSpaceAlarm(const SharedRemoval& removal, const rpc::AlarmResponse& alarms) {
  const rpc::Member* removed = nullptr;
  std::vector<std::string> other_names;
  for (const rpc::Member& member : removal->list.members()) {
    if (std::ranges::count(alarms.alarms(), member.id(), &rpc::AlarmResponse::Alarm::member_id) == 0) continue;
    if (member.name() == removal->name) {
      removed = &member;
    } else {
      other_names.push_back(member.name());
    }
  }
  if (!other_names.empty() && (removed == nullptr || IsWorking(*removed, removal->statuses))) {
    return removal->respond(api::MakeErrorResponse(
        507, "OutOfSpace", fmt::format("etcd is out of space on {}.", fmt::join(other_names, ", "))));
  }
  removed == nullptr ? removal->respond({202}) : RemoveMember(removal, removed->id());
}

void NodeRemoval::RemoveMember(const SharedRemoval& removal, uint64_t member_id) {
  rpc::MemberRequest request;
  request.set_id(member_id);
  CallMember(removal, etcd::kMemberRemove, request, [removal](const auto&) { removal->respond({202}); });
}

void NodeRemoval::CheckOwnRemoval() {
  const EtcdStore::MemberStatuses& statuses = store_.member_statuses();
  const auto voter = std::ranges::find_if(statuses, IsVoting);
  if (voter == statuses.end()) return;
  store_.client().Call(static_cast<int>(voter - statuses.begin()), etcd::kRange, etcd::MakeRemovedNodesRequest(),
                       kCallTimeout, [this](const etcd::CallStatus& status, const rpc::RangeResponse& response) {
                         if (!status.IsOk()) return;
                         removed_names_ = etcd::ParseNodeNames(response);
                         if (removed_names_.contains(daemon_.config().name())) HandleOwnRemoval();
                       });
}

void NodeRemoval::HandleOwnRemoval() {
  if (std::exchange(is_removed_, true)) return;
  spdlog::warn("this controller {}", etcd::kRemovedNodeProblem);
  timer_.Cancel();
  daemon_.loop().Stop();
}

void NodeRemoval::WriteMetrics(MetricsWriter& writer) const {
  for (const std::string& name : removed_names_)
    writer.AddGauge("controller_removed_node", "1 for each removed etcd member or controller", 1, {{"name", name}});
}

}  // namespace epochwall::controller

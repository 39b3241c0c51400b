#include "etcd/peer_survey.h"

#include <algorithm>
#include <boost/json.hpp>
#include <map>
#include <set>

#include "common/http_client.h"

namespace epochwall::etcd {
namespace {

namespace json = boost::json;
using Phase = MemberState::Phase;
using Membership = std::map<int, bool>;  // Whether the member of each index votes.

constexpr Duration kSurveyTimeout = 500ms;
constexpr int kNotRunningStatus = 503;
constexpr int kSurveyFormatVersion = 1;

// The entry of `member` itself has status 0.
std::vector<HttpResponse> FetchResponses(EventLoop& loop, TlsContext& tls, const Member& member) {
  std::vector<HttpResponse> responses(member.config().etcd().members_size());
  std::vector<std::unique_ptr<HttpClient>> clients;
  size_t response_count = 0;
  for (const int index : member.ListOtherIndexes()) {
    clients.push_back(std::make_unique<HttpClient>(
        loop, HttpClient::Options{member.GetPeerEndpoint(index), &tls, member.local_address()}));
    clients.back()->Send({"GET", "/members"}, kSurveyTimeout, [&, index](HttpResponse response) {
      responses[index] = std::move(response);
      ++response_count;
    });
  }
  loop.RunUntil([&] { return response_count == clients.size(); }, 2 * kSurveyTimeout);
  return responses;
}

Membership ParseMembership(const Member& member, const json::value& body) {
  Membership membership;
  for (const json::value& listed : body.as_array()) {
    const json::value* is_learner = listed.as_object().if_contains("isLearner");
    if (const std::optional<int> index = member.FindIndex(listed.at("peerURLs").at(0).as_string())) {
      membership[*index] = is_learner == nullptr || !is_learner->as_bool();
    }
  }
  return membership;
}

// Anything that this version cannot read leaves the member unreachable.
MemberState ParseMemberState(const json::value& body) {
  const json::value* version = body.is_object() ? body.get_object().if_contains("format_version") : nullptr;
  if (version == nullptr || *version != kSurveyFormatVersion) return {};
  return {body.at("has_own_disk").as_bool() ? Phase::kStarting : Phase::kWaiting,
          body.at("stamp_counter").to_number<uint64_t>()};
}

}  // namespace

std::vector<int> PeerSurvey::ListRunningIndexes() const {
  std::vector<int> indexes;
  for (int index = 0; index < std::ssize(members); ++index) {
    if (members[index].phase == Phase::kRunning) indexes.push_back(index);
  }
  return indexes;
}

bool PeerSurvey::IsMajorityPresent() const {
  return 2 * std::ranges::count(members, Phase::kUnreachable, &MemberState::phase) < std::ssize(members);
}

HttpResponse MakeSurveyResponse(const MemberState& state) {
  const json::object body{{"format_version", kSurveyFormatVersion},
                          {"has_own_disk", state.phase == Phase::kStarting},
                          {"stamp_counter", state.stamp_counter}};
  return {kNotRunningStatus, {}, json::serialize(body)};
}

PeerSurvey SurveyPeers(EventLoop& loop, TlsContext& tls, const Member& member, const MemberState& own_state) {
  PeerSurvey survey;
  std::set<Membership> memberships;
  for (const HttpResponse& response : FetchResponses(loop, tls, member)) {
    boost::system::error_code error;
    const json::value body = json::parse(response.body, error);
    MemberState& state = survey.members.emplace_back();
    if (response.status == kNotRunningStatus) state = ParseMemberState(body);
    if (response.status != 200 || !body.is_array()) continue;
    state.phase = Phase::kRunning;
    memberships.insert(ParseMembership(member, body));
  }
  survey.members[member.index()] = own_state;
  if (memberships.size() != 1) return survey;

  for (MemberState& state : survey.members) state.is_voter = false;
  survey.listed_indexes.emplace();
  for (const auto& [index, is_voter] : *memberships.begin()) {
    survey.members[index].is_voter = is_voter;
    survey.listed_indexes->push_back(index);
  }
  return survey;
}

}  // namespace epochwall::etcd

#include "control/etcd/peer_survey.h"

#include <algorithm>
#include <boost/json.hpp>
#include <map>

#include "common/http_client.h"

namespace epochwall::etcd {
namespace {

namespace json = boost::json;
using Phase = MemberState::Phase;

struct ListedMember {
  uint64_t id = 0;
  bool is_voter = false;

  bool operator==(const ListedMember&) const = default;
};
using Membership = std::map<int, ListedMember>;  // By index in the configuration.

constexpr Duration kSurveyTimeout = 500ms;
constexpr int kNotRunningStatus = 503;
constexpr int kSurveyFormatVersion = 1;

// Returns one response per configured member, with status 0 for those not in `indexes`.
std::vector<HttpResponse> FetchResponses(EventLoop& loop, TlsContext& tls, const Member& member,
                                         const std::vector<int>& indexes) {
  std::vector<HttpResponse> responses(member.config().etcd().members_size());
  std::vector<std::unique_ptr<HttpClient>> clients;
  size_t response_count = 0;
  for (const int index : indexes) {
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
      membership[*index] = {listed.at("id").to_number<uint64_t>(), is_learner == nullptr || !is_learner->as_bool()};
    }
  }
  return membership;
}

// Each member publishes its client URL through Raft before it serves.
bool HasPublishedMember(const json::value& body) {
  return std::ranges::any_of(body.as_array(),
                             [](const json::value& listed) { return listed.as_object().contains("clientURLs"); });
}

// Anything that this version cannot read leaves the member unreachable.
MemberState ParseMemberState(const json::value& body) {
  const json::value* version = body.is_object() ? body.get_object().if_contains("format_version") : nullptr;
  if (version == nullptr || *version != kSurveyFormatVersion) return {};
  return {.phase = body.at("has_own_disk").as_bool() ? Phase::kStarting : Phase::kWaiting,
          .stamp_counter = body.at("stamp_counter").to_number<uint64_t>(),
          .member_id = body.at("member_id").to_number<uint64_t>()};
}

// Whether `view` has missed the rejoin of a running voter. Without a leader, it never catches up.
bool IsViewOutdated(const Membership& view, const std::map<int, Membership>& views) {
  return std::ranges::any_of(views, [&](const auto& entry) {
    const auto& [index, own_view] = entry;
    return view.contains(index) && own_view.contains(index) && view.at(index).is_voter && own_view.at(index).is_voter &&
           view.at(index).id != own_view.at(index).id;
  });
}

// `views` has each running member's. A learner that has not caught up does not know yet that it is one.
std::optional<Membership> FindAgreedMembership(const std::map<int, Membership>& views) {
  std::optional<Membership> agreed;
  for (const auto& view : views) {
    const bool is_learner = std::ranges::any_of(views, [&](const auto& other) {
      return other.second.contains(view.first) && !other.second.at(view.first).is_voter;
    });
    if (is_learner || IsViewOutdated(view.second, views)) continue;
    if (agreed && *agreed != view.second) return std::nullopt;
    agreed = view.second;
  }
  return agreed;
}

void ApplyMembership(const Membership& membership, PeerSurvey& survey) {
  for (MemberState& state : survey.members) state.is_voter = false;
  survey.listed_indexes.emplace();
  for (const auto& [index, listed] : membership) {
    MemberState& state = survey.members[index];
    state.is_voter = listed.is_voter;
    // The copy is obsolete: its member has been replaced, and etcd would exit on it.
    if (state.member_id != 0 && state.member_id != listed.id) state.stamp_counter = 0;
    survey.listed_indexes->push_back(index);
  }
}

std::optional<ListedMember> FetchOwnListing(EventLoop& loop, TlsContext& tls, const Member& member) {
  const HttpResponse response = FetchResponses(loop, tls, member, {member.index()})[member.index()];
  boost::system::error_code error;
  const json::value body = json::parse(response.body, error);
  if (response.status != 200 || !body.is_array()) return std::nullopt;
  const Membership membership = ParseMembership(member, body);
  const auto listed = membership.find(member.index());
  if (listed == membership.end()) return std::nullopt;
  return listed->second;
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
  int present_count = 0;
  int missing_voter_count = 0;
  for (const MemberState& state : members) {
    present_count += state.phase != Phase::kUnreachable;
    missing_voter_count += state.phase == Phase::kUnreachable && state.is_voter;
  }
  // Alone, a member has only its own disk's word on who votes, and that disk may be from before the others joined.
  return present_count > missing_voter_count && (present_count > 1 || members.size() == 1);
}

HttpResponse MakeSurveyResponse(const MemberState& state, const ExchangeReport& report) {
  json::object body{
      {"format_version", kSurveyFormatVersion},      {"has_own_disk", state.phase == Phase::kStarting},
      {"stamp_counter", state.stamp_counter},        {"member_id", state.member_id},
      {"published", report.known_counters.Format()}, {"sources", json::value_from(report.source_indexes)}};
  if (report.bootstrap_token) body["bootstrap_token"] = *report.bootstrap_token;
  return {kNotRunningStatus, {}, json::serialize(body)};
}

PeerSurvey SurveyPeers(EventLoop& loop, TlsContext& tls, const Member& member, const MemberState& own_state) {
  PeerSurvey survey;
  std::map<int, Membership> views;
  for (const HttpResponse& response : FetchResponses(loop, tls, member, member.ListOtherIndexes())) {
    boost::system::error_code error;
    const json::value body = json::parse(response.body, error);
    const int index = static_cast<int>(survey.members.size());
    MemberState& state = survey.members.emplace_back();
    if (response.status == kNotRunningStatus) state = ParseMemberState(body);
    if (state.phase != Phase::kUnreachable && body.as_object().contains("sources")) {
      survey.reports[index] = {StampCounters::Parse(body.at("published").as_string()),
                               json::value_to<std::set<int>>(body.at("sources"))};
      if (const json::value* token = body.as_object().if_contains("bootstrap_token")) {
        survey.reports[index].bootstrap_token = token->as_string();
      }
    }
    if (response.status != 200 || !body.is_array()) continue;
    state.phase = Phase::kRunning;
    views[index] = ParseMembership(member, body);
    if (!HasPublishedMember(body)) survey.empty_indexes.insert(index);
  }
  survey.members[member.index()] = own_state;
  if (const std::optional<Membership> membership = FindAgreedMembership(views)) ApplyMembership(*membership, survey);
  return survey;
}

bool IsEtcdRunning(EventLoop& loop, TlsContext& tls, const Member& member, std::string_view peer_url) {
  const Endpoint server = Endpoint::ParseField("peer URL", std::string(peer_url.substr(peer_url.rfind('/') + 1)));
  return HttpClient(loop, {server, &tls, member.local_address()})
             .SendAndWait({"GET", "/members"}, kSurveyTimeout)
             .status == 200;
}

uint64_t FetchOwnMemberId(EventLoop& loop, TlsContext& tls, const Member& member) {
  return FetchOwnListing(loop, tls, member).value_or(ListedMember{}).id;
}

std::optional<uint64_t> FetchOwnLearnerId(EventLoop& loop, TlsContext& tls, const Member& member) {
  const std::optional<ListedMember> listed = FetchOwnListing(loop, tls, member);
  if (!listed || listed->is_voter) return std::nullopt;
  return listed->id;
}

}  // namespace epochwall::etcd

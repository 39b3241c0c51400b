#include "cli/cluster/etcd_votes.h"

#include <boost/json.hpp>

#include "common/config_file.h"
#include "common/http_client.h"

namespace epochwall::cluster {
namespace {

namespace json = boost::json;

constexpr Duration kRequestTimeout = 500ms;

// Returns 0 unless the answer to GET /members lists `peer_url` as a voter's.
uint64_t FindVoterId(const HttpResponse& response, const std::string& peer_url) {
  if (response.status != 200) return 0;
  const json::value body = json::parse(response.body);
  if (!body.is_array()) return 0;
  for (const json::value& listed : body.get_array()) {
    if (listed.at("peerURLs").at(0).as_string() != peer_url) continue;
    const json::value* is_learner = listed.as_object().if_contains("isLearner");
    return is_learner != nullptr && is_learner->as_bool() ? 0 : listed.at("id").to_number<uint64_t>();
  }
  return 0;
}

}  // namespace

std::string DescribeVotingProblem(const Node& member) {
  const proto::NodeConfig config = ReadConfigFile(member.config_file());
  EventLoop loop;
  TlsContext tls(config.tls());
  const auto fetch_members = [&](const std::string& peer_address) {
    return HttpClient(loop, {.server = Endpoint::ParseField("peer_address", peer_address), .tls = &tls})
        .SendAndWait({"GET", "/members"}, kRequestTimeout);
  };
  const std::string peer_url = "https://" + member.peer_address();
  const uint64_t own_id = FindVoterId(fetch_members(member.peer_address()), peer_url);
  if (own_id == 0) return "does not vote yet: it is catching up or lacks disk space; see its log";
  // While a member replays its log, it lists its predecessor at the same address.
  for (const proto::EtcdMember& other : config.etcd().members()) {
    if (other.name() == member.name()) continue;
    const HttpResponse response = fetch_members(other.peer_address());
    if (response.status == 200 && FindVoterId(response, peer_url) != own_id) {
      return "does not vote yet, according to " + other.name();
    }
  }
  return "";
}

}  // namespace epochwall::cluster

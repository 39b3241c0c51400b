#include "bench/runner/peer_counters.h"

#include <fmt/format.h>

#include "bench/runner/interrupt.h"
#include "bench/runner/progress.h"
#include "common/command_error.h"

namespace epochwall::bench {
namespace {

namespace json = boost::json;

constexpr size_t kConcurrency = 6;  // A controller runs at most 8 inspections for one caller.

PeerCounters ParsePeerCounters(const json::value& answer, const std::map<std::string, uint32_t>& hosts_by_id) {
  PeerCounters counters{.creation_unix_ns = answer.at("counting_since_unix_ns").to_number<uint64_t>(),
                        .start_count = answer.at("start_count").to_number<int64_t>(),
                        .overflow_count = answer.at("overflow_packets").to_number<uint64_t>()};
  for (const json::value& peer : answer.at("peers").as_array()) {
    const auto host = hosts_by_id.find(std::string(peer.at("host_id").as_string()));
    if (host == hosts_by_id.end()) continue;
    counters.by_peer[host->second] = {peer.at("sent_packets").to_number<int64_t>(),
                                      peer.at("received_packets").to_number<int64_t>()};
  }
  return counters;
}

}  // namespace

void ReadPeerCounters(ApiClient& api, const Deployment& deployment, std::optional<PeerCounters> HostRecord::* field,
                      std::vector<HostRecord>& hosts) {
  std::map<std::string, uint32_t> hosts_by_id;
  for (uint32_t host = 0; host < hosts.size(); ++host) hosts_by_id[deployment.hosts[host]->host_id()] = host;
  const auto make_request = [&](size_t host) {
    return std::pair(ApiRequest{"GET", "/v1/peers?host_id=" + deployment.hosts[host]->host_id()},
                     deployment.admin_token);
  };
  try {
    api.SendAll(hosts.size(), kConcurrency, make_request, [&](size_t host, const json::value& body) {
      for (const json::value& answer : body.at("hosts").as_array())
        hosts[host].*field = ParsePeerCounters(answer, hosts_by_id);
    });
  } catch (const CommandError& error) {
    CheckInterrupt();
    PrintProgress(fmt::format("Loss in the underlay cannot be proved: {}", error.what()));
  }
}

}  // namespace epochwall::bench

#include "bench/runner/peer_counters.h"

#include <fmt/format.h>

#include <numeric>
#include <thread>

#include "bench/runner/interrupt.h"
#include "bench/runner/progress.h"
#include "common/command_error.h"

namespace epochwall::bench {
namespace {

namespace json = boost::json;

constexpr size_t kConcurrency = 6;  // A controller runs at most 8 inspections for one caller.
// A switch does not answer while its machine stalls or it changes relays.
constexpr int kMaxAttemptCount = 6;
constexpr Duration kRetryDelay = 500ms;

PeerCounters ParsePeerCounters(const json::value& answer, const std::map<std::string, uint32_t>& hosts_by_id) {
  PeerCounters counters{.creation_unix_ns = answer.at("counting_since_unix_ns").to_number<uint64_t>()};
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
  std::vector<size_t> unread_hosts(hosts.size());
  std::iota(unread_hosts.begin(), unread_hosts.end(), 0);
  const auto make_request = [&](size_t index) {
    return std::pair(ApiRequest{"GET", "/v1/peers?host_id=" + deployment.hosts[unread_hosts[index]]->host_id()},
                     deployment.admin_token);
  };
  try {
    for (int attempt = 0; attempt < kMaxAttemptCount && !unread_hosts.empty(); ++attempt) {
      if (attempt > 0) std::this_thread::sleep_for(kRetryDelay);
      api.SendAll(unread_hosts.size(), kConcurrency, make_request, [&](size_t index, const json::value& body) {
        for (const json::value& answer : body.at("hosts").as_array()) {
          hosts[unread_hosts[index]].*field = ParsePeerCounters(answer, hosts_by_id);
        }
      });
      std::erase_if(unread_hosts, [&](size_t host) { return (hosts[host].*field).has_value(); });
    }
  } catch (const CommandError& error) {
    CheckInterrupt();
    PrintProgress(fmt::format("GET /v1/peers failed: {}", error.what()));
  }
  if (!unread_hosts.empty()) {
    PrintProgress(fmt::format("{} switches returned no peer counts, such as {}", unread_hosts.size(),
                              GetSwitchName(unread_hosts[0])));
  }
}

}  // namespace epochwall::bench

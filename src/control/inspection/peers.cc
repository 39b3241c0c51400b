// GET /v1/peers: the packets that each switch has sent to, and received from, each other switch.
#include "control/inspection/handlers.h"

namespace epochwall::inspection {
namespace {

// Each may have thousands of peers.
constexpr size_t kHostsPerPage = 16;

json::object RenderHost(const std::string& host_id, const proto::PeerAnswer& answer) {
  json::object host{{"host_id", host_id},
                    {"counting_since_unix_ns", answer.counting_since_unix_ns()},
                    {"start_count", answer.start_count()},
                    {"overflow_packets", answer.overflow_packets()}};
  json::array& peers = host["peers"].emplace_array();
  for (const proto::PeerCounts& peer : answer.peers()) {
    peers.push_back(json::object{{"host_id", peer.host_id()},
                                 {"tunnel_address", peer.tunnel_address()},
                                 {"sent_packets", peer.sent_packets()},
                                 {"received_packets", peer.received_packets()},
                                 {"lost_packets", peer.lost_packets()},
                                 {"silent_milliseconds", peer.silent_milliseconds()}});
  }
  return host;
}

}  // namespace

void ListPeers(Inspection& inspection) {
  if (!inspection.caller().IsOperator()) api::ThrowForbidden("read the tunnel's packet counts");
  inspection.call().RefuseParametersExcept({"host_id", "marker"});
  HostIds hosts = inspection.SelectHosts({});
  const std::string marker = inspection.call().FindParameter("marker").value_or("");
  std::erase_if(hosts, [&](const std::string& host_id) { return host_id <= marker; });
  std::ranges::sort(hosts);
  const std::string next_marker = hosts.size() > kHostsPerPage ? hosts[kHostsPerPage - 1] : "";
  hosts.resize(std::min(hosts.size(), kHostsPerPage));
  proto::SwitchQuery query;
  query.mutable_peers();
  inspection.SendQuery(hosts, query, [&inspection, next_marker](const Answers& answers) {
    json::object body;
    body["next_marker"] = next_marker.empty() ? json::value() : json::value(next_marker);
    json::array& rendered = body["hosts"].emplace_array();
    for (const auto& [host_id, answer] : answers.by_host) rendered.push_back(RenderHost(host_id, answer.peers()));
    inspection.Respond(std::move(body), answers);
  });
}

}  // namespace epochwall::inspection

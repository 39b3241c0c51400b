#include "control/controller/health_endpoint.h"

#include <boost/json.hpp>

#include "control/api/request/api_error.h"

namespace epochwall::controller {
namespace {

namespace json = boost::json;

json::value RenderExpiry(const CertificateMonitor& certificates, const std::string& node_name) {
  const auto expiry = certificates.expiries().find(node_name);
  return expiry == certificates.expiries().end() ? json::value() : json::value(WallClock::to_time_t(expiry->second));
}

json::array ListEtcdMembers(const proto::ControllerConfig& config, const EtcdStore::MemberStatuses& statuses,
                            const CertificateMonitor& certificates) {
  json::array members;
  for (int index = 0; index < config.etcd_members_size(); ++index) {
    const auto& status = statuses[index];
    const std::string& name = config.etcd_members(index).name();
    json::object member{
        {"name", name}, {"reachable", status.has_value()}, {"certificate_expiry", RenderExpiry(certificates, name)}};
    if (status) {
      member["leader"] = etcd::IsLeader(*status);
      member["has_leader"] = status->leader() != 0;
      member["learner"] = status->is_learner();
      member["database_bytes"] = status->db_size();
      member["used_database_bytes"] = status->db_size_in_use();
    }
    members.push_back(std::move(member));
  }
  return members;
}

json::array ListRelays(const replication::Replicator& replicator, const CertificateMonitor& certificates, Instant now) {
  json::array relays;
  for (const replication::RelayStatus& relay : replicator.ListRelayStatuses(now)) {
    relays.push_back(json::object{{"name", relay.name},
                                  {"reachable", relay.is_reachable},
                                  {"certificate_expiry", RenderExpiry(certificates, relay.name)},
                                  {"epoch", std::min(relay.head_epoch, replicator.committed_epoch())}});
  }
  return relays;
}

}  // namespace

bool IsPingRequest(const HttpRequest& request) { return request.method == "OPTIONS" && request.target == "*"; }

HttpResponse AnswerPing(const sequencer::ReplicatedLog& log) {
  return {.status = 200, .headers = {{"X-Epochwall-Ready", log.IsReady(BootClock::now()) ? "true" : "false"}}};
}

void WriteHealthMetrics(sequencer::ReplicatedLog& log, MetricsWriter& writer) {
  // A controller that is cut off from etcd cannot learn that it has been replaced.
  const bool is_ready = log.IsReady(BootClock::now());
  writer.AddGauge("controller_ready", "1 if this controller reaches etcd and the active controller", is_ready);
  if (!log.IsActive() || !is_ready) return;
  for (const replication::RelayStatus& relay : log.replicator().ListRelayStatuses(BootClock::now())) {
    writer.AddGauge("controller_relay_up", "1 if the active controller reaches the relay", relay.is_reachable,
                    {{"relay", relay.name}});
  }
}

bool IsHealthRequest(const HttpRequest& request) { return request.method == "GET" && request.target == "/v1/health"; }

bool IsActiveHealthRequest(const HttpRequest& request) {
  return request.method == "GET" && request.target == "/v1/health/active";
}

HttpResponse DescribeHealth(Daemon& daemon, sequencer::ReplicatedLog& log, const EtcdStore::MemberStatuses& statuses,
                            const CertificateMonitor& certificates, uint64_t token_fingerprint,
                            const RequestRouter& router) {
  const Instant now = BootClock::now();
  json::object body{{"controller", daemon.config().name()},
                    {"active", log.IsActive()},
                    {"ready", log.IsReady(now)},
                    {"active_controller", log.GetActiveController()},
                    {"head_sequence", log.replica().head().fields.sequence()},
                    {"problem", log.DescribeProblem(now)},
                    {"certificate_expiry", WallClock::to_time_t(daemon.tls().GetCertificateExpiry())},
                    {"token_fingerprint", token_fingerprint},
                    {"etcd_members", ListEtcdMembers(daemon.config().controller(), statuses, certificates)}};
  json::array& controllers = body["controllers"].emplace_array();
  for (const auto& peer : daemon.config().controller().controllers()) {
    const bool is_reachable = peer.name() == daemon.config().name() || !router.IsControllerSilent(peer.name());
    controllers.push_back(json::object{{"name", peer.name()}, {"reachable", is_reachable}});
  }
  if (log.IsActive()) {
    body["epoch"] = log.replicator().committed_epoch();
    body["relays"] = ListRelays(log.replicator(), certificates, now);
  }
  return api::MakeJsonResponse(200, json::serialize(body));
}

}  // namespace epochwall::controller

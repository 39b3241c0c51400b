#include "control/controller/upgrade_endpoint.h"

#include <fmt/format.h>

#include <boost/json/serialize.hpp>
#include <boost/json/value_from.hpp>

#include "control/api/request/api_error.h"
#include "control/api/request/call.h"

namespace epochwall::controller {
namespace {

namespace json = boost::json;

HttpResponse RenderUpgrade(Instant now, sequencer::ReplicatedLog& log) {
  const sequencer::PendingUpgrade pending = FindPendingUpgrade(now, log);
  const json::object body{{"cluster_version", log.replica().catalog().GetClusterVersion()},
                          {"max_cluster_version", policy::kClusterVersion},
                          {"has_outdated_controller", pending.has_outdated_controller},
                          {"outdated_relays", json::value_from(pending.outdated_relays)},
                          {"outdated_hosts", json::value_from(pending.outdated_hosts)},
                          {"silent_hosts", json::value_from(pending.silent_hosts)}};
  return api::MakeJsonResponse(200, json::serialize(body));
}

std::string NameOutdatedNode(const sequencer::PendingUpgrade& pending) {
  if (!pending.outdated_relays.empty()) return *pending.outdated_relays.begin();
  return pending.has_outdated_controller ? "A controller" : *pending.outdated_hosts.begin();
}

// A repetition changes nothing, so this needs no Idempotency-Key.
void FinishUpgrade(Instant now, sequencer::ReplicatedLog& log) {
  if (log.replica().catalog().GetClusterVersion() == policy::kClusterVersion) return;
  if (const sequencer::PendingUpgrade pending = FindPendingUpgrade(now, log); pending.HasOutdatedNode()) {
    throw api::ApiError(409, "OutdatedNode",
                        fmt::format("{} is not known to run this release; upgrade, start or remove it first.",
                                    NameOutdatedNode(pending)));
  }
  if (!TryRaiseClusterVersion(now, log))
    throw api::ApiError(503, "ServiceUnavailable", "The raise cannot commit yet; repeat the request.");
}

}  // namespace

sequencer::Sequencer::Extension MakeUpgradeEndpoint(sequencer::ReplicatedLog& log) {
  return [&log](const HttpRequest& request, const api::Caller& caller, const api::RequestTime& time,
                const sequencer::Sequencer::Responder& respond) {
    if (!request.target.starts_with("/v1/upgrade")) return false;
    const api::Call call = api::Call::Parse(request.method, request.target);
    const bool finishes = call.HasPath({"v1", "upgrade", "finish"});
    if (!finishes && !call.HasPath({"v1", "upgrade"})) return false;
    if (!caller.IsOperator()) api::ThrowForbidden("manage upgrades");
    if (call.method != (finishes ? "POST" : "GET")) call.ThrowUnsupportedMethod();
    call.RefuseParametersExcept({});
    if (finishes) FinishUpgrade(time.monotonic, log);
    HttpResponse response = RenderUpgrade(time.monotonic, log);
    if (finishes) response.headers["X-Epochwall-Epoch"] = std::to_string(log.replica().catalog().GetHeadEpoch());
    respond(time.monotonic, std::move(response));
    return true;
  };
}

}  // namespace epochwall::controller

#include "control/controller/fleet_endpoints.h"

#include <fmt/format.h>

#include <boost/json.hpp>
#include <boost/url/parse.hpp>

#include "absl/strings/numbers.h"
#include "control/api/history/record_projects.h"
#include "control/api/request/api_error.h"
#include "control/api/resources/cluster.h"

namespace epochwall::controller {
namespace {

namespace json = boost::json;
using Responder = sequencer::Sequencer::Responder;

constexpr std::string_view kEpochsPrefix = "/v1/epochs/";

json::value RenderConfiguredLabels(const api::Catalog& catalog, const proto::Host& host) {
  const auto labels = api::FindConfiguredLabels(catalog.FindResource({api::kOperatorTenant}, host.number()).value());
  return labels ? json::object{{"zone", labels->zone}, {"rack", labels->rack}} : json::value();
}

HttpResponse ListHosts(sequencer::ReplicatedLog& log, const api::Caller& caller, Instant now, bool lists_gateways) {
  const std::string name = lists_gateways ? "gateways" : "hosts";
  if (!caller.IsOperator()) api::ThrowForbidden("list " + name);
  json::array hosts;
  const std::vector<proto::Host> registered_hosts = log.replica().catalog().ListHosts();
  const api::PlacementRows& placements = log.replica().catalog().GetPlacements();
  absl::flat_hash_map<HostNumber, std::string_view> host_ids;
  for (const proto::Host& host : registered_hosts) host_ids[HostNumber{host.number()}] = host.host_id();
  for (const proto::Host& host : registered_hosts) {
    if (host.is_gateway() != lists_gateways) continue;
    json::array holders;
    for (const policy::Listing& listing : placements.GetHostPlacement(HostNumber{host.number()}).holders) {
      if (const auto found = host_ids.find(listing.host); found != host_ids.end()) holders.emplace_back(found->second);
    }
    const replication::HostStatus status = log.replicator().hosts().GetStatus(now, host.host_id());
    hosts.push_back(json::object{{"host_id", host.host_id()},
                                 {"applied_epoch", status.applied_epoch},
                                 {"reachable", status.is_reachable},
                                 {"connection_count", status.connection_count},
                                 {"relay", status.relay_name},
                                 {"tunnel_address", host.tunnel_address()},
                                 {"machine", host.machine()},
                                 {"zone", host.zone()},
                                 {"rack", host.rack()},
                                 {"configured_labels", RenderConfiguredLabels(log.replica().catalog(), host)},
                                 {"draining", host.draining()},
                                 {"holders", std::move(holders)},
                                 {"listing_count", placements.ListRowsOfHolder(HostNumber{host.number()}).size()}});
    if (!lists_gateways) continue;
    for (const char* const field : {"connection_count", "holders", "listing_count"})
      hosts.back().as_object().erase(field);
  }
  const json::object body{{"epoch", log.replicator().committed_epoch()}, {name, std::move(hosts)}};
  return api::MakeJsonResponse(200, json::serialize(body));
}

HttpResponse FormatEnforcement(Epoch epoch, bool waits, const std::optional<replication::Enforcement>& enforcement) {
  if (!enforcement) return sequencer::MakeUnavailableResponse("no relay listed the affected hosts", false);
  std::vector<std::string> pending_hosts;
  std::ranges::set_difference(enforcement->pending_hosts, enforcement->fenced_hosts, std::back_inserter(pending_hosts));
  if (waits && !pending_hosts.empty()) {
    return sequencer::MakeUnavailableResponse(
        fmt::format("host '{}' is still loading a policy that epoch {} affects", pending_hosts.front(), epoch), false);
  }
  const json::object body{{"epoch", epoch},
                          {"host_count", enforcement->host_count},
                          {"enforced_host_count", enforcement->host_count - enforcement->pending_hosts.size()},
                          {"fenced_hosts", json::value_from(enforcement->fenced_hosts)},
                          {"pending_hosts", json::value_from(pending_hosts)}};
  return api::MakeJsonResponse(200, json::serialize(body));
}

bool ParseWaitParameter(const boost::urls::url_view& url) {
  bool waits = false;
  for (const auto& parameter : url.params()) {
    if (parameter.key != "wait") api::ThrowInvalidInput("query parameter", parameter.key, "is not supported");
    if (parameter.value != "enforced") api::ThrowInvalidInput("wait", parameter.value, "is not 'enforced'");
    waits = true;
  }
  return waits;
}

// The operator's wait covers the projects that `epoch` has changed.
std::vector<ScopeId> ListAwaitedScopes(sequencer::ReplicatedLog& log, const api::Caller& caller, Epoch epoch) {
  if (!caller.IsOperator()) return {caller.tenant};
  std::vector<ScopeId> scopes = api::ListProjectsOfRecord(log.replicator().FindRecordSuffix(epoch).value_or(""), epoch);
  if (std::ranges::count(scopes, api::kOperatorTenant) == 0) return scopes;
  std::ranges::copy(log.replica().catalog().ListOperatorAddressGroups(), std::back_inserter(scopes));
  return scopes;
}

void GetEpoch(sequencer::ReplicatedLog& log, const boost::urls::url_view& url, const api::Caller& caller, Instant now,
              const Responder& respond) {
  const std::string epoch_text = url.path().substr(kEpochsPrefix.size());
  Epoch epoch = 0;
  if (!absl::SimpleAtoi(epoch_text, &epoch)) api::ThrowInvalidInput("epoch", epoch_text, "is not an epoch number");
  const bool waits = ParseWaitParameter(url);
  const api::Catalog& catalog = log.replica().catalog();
  if (epoch > catalog.GetHeadEpoch() ||
      !catalog.IsEpochVisible(caller, epoch, log.replicator().FindRecordSuffix(epoch))) {
    throw api::ApiError(404, "EpochNotFound", fmt::format("Epoch {} could not be found.", epoch));
  }
  if (waits) log.replicator().hosts().ExpectWait(now, caller.tenant);
  const auto check = [&log, epoch, waits, respond, caller](Instant time, sequencer::CommitOutcome outcome) {
    if (outcome != sequencer::CommitOutcome::kCommitted) return respond(time, {.status = sequencer::kNotActiveStatus});
    log.replicator().hosts().CheckEnforcementThrough(
        time, epoch, ListAwaitedScopes(log, caller, epoch), waits, [epoch, waits, respond](const auto& enforcement) {
          respond(BootClock::now(), FormatEnforcement(epoch, waits, enforcement));
        });
  };
  if (epoch <= log.replicator().committed_epoch()) return check(now, sequencer::CommitOutcome::kCommitted);
  log.AwaitCommit(now, check);
}

}  // namespace

sequencer::Sequencer::Extension MakeFleetEndpoints(sequencer::ReplicatedLog& log) {
  return [&log](const HttpRequest& request, const api::Caller& caller, const api::RequestTime& time,
                const Responder& respond) {
    if (request.method != "GET") return false;
    const auto url = boost::urls::parse_origin_form(request.target);
    if (!url) return false;
    if (url->path() == "/v1/hosts" || url->path() == "/v1/gateways") {
      respond(time.monotonic, ListHosts(log, caller, time.monotonic, url->path() == "/v1/gateways"));
    } else if (url->path().starts_with(kEpochsPrefix)) {
      GetEpoch(log, *url, caller, time.monotonic, respond);
    } else {
      return false;
    }
    return true;
  };
}

}  // namespace epochwall::controller

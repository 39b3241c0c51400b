#include "cli/cluster/registration.h"

#include <fmt/format.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <boost/json/value_to.hpp>
#include <set>
#include <thread>

#include "absl/strings/escaping.h"
#include "cli/cluster/controller_lists.h"
#include "cli/cluster/node_monitor.h"
#include "cli/cluster/removed_nodes.h"
#include "common/api_headers.h"
#include "common/command_error.h"
#include "common/crypto.h"
#include "common/http_client.h"
#include "protocol/policy/cluster_version.h"

namespace epochwall::cluster {
namespace {

namespace json = boost::json;

constexpr Duration kRequestTimeout = 5s;
constexpr Duration kRetryInterval = 50ms;
constexpr Duration kRemovalPollInterval = 200ms;
// The active controller raises the cluster version once every switch has reported.
constexpr Duration kVersionRaiseTimeout = 5s;
constexpr size_t kHostsPerRequest = 2500;
constexpr size_t kKeyBytes = 16;

std::string DescribeError(const HttpResponse& response) {
  boost::system::error_code error;
  const json::value body = json::parse(response.body, error);
  const json::value* const message = body.find_pointer("/NeutronError/message", error);
  return message != nullptr && message->is_string() ? std::string(message->get_string()) : response.body;
}

void CheckSuccess(const HttpResponse& response, const std::string& operation) {
  if (response.status / 100 == 2) return;
  throw CommandError(ExitCode::kFailure, fmt::format("the API refused to {} (status {}): {}", operation,
                                                     response.status, DescribeError(response)));
}

json::object RenderLabels(const Node& node) { return {{"zone", node.zone()}, {"rack", node.rack()}}; }

json::array::iterator FindRelay(json::array& relays, const Node& node) {
  return std::ranges::find_if(relays,
                              [&](const json::value& relay) { return relay.at("name").as_string() == node.name(); });
}

// Without one, not even the edit that would undo the change could commit.
void RequireRunningMajority(const ClusterDirectory& directory, json::array& relays) {
  NodeList nodes = directory.GetNodes(kRelayRole);
  std::erase_if(nodes, [&](const Node* node) { return FindRelay(relays, *node) == relays.end(); });
  const std::vector<std::string> problems = FetchProblems(nodes, NodeCondition::kListening);
  std::vector<std::string> silent_names;
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (!problems[index].empty()) silent_names.push_back(nodes[index]->name());
  }
  if (silent_names.empty() || 2 * silent_names.size() < relays.size()) return;
  throw CommandError(ExitCode::kFailure,
                     fmt::format("the remaining {} relays would have no majority; first start or remove {}",
                                 relays.size(), fmt::join(silent_names, ", ")));
}

}  // namespace

RegistrationClient::RegistrationClient(const ClusterDirectory& operator_directory, Instant deadline)
    : directory_(operator_directory), deadline_(deadline), tls_(operator_directory.GetOperatorTlsFiles()) {}

// A disaster recovery can bring back a removed host, which the switches would count as a holder. One with ports is
// left to CheckForStrandedPorts, unless `node add` has since reused its address: those ports had all left it before its
// removal, perhaps for the very host that it blocks.
void RegistrationClient::UnregisterRemovedHosts(const json::array& hosts) {
  std::set<std::string> removed_ids = RemovedNodes(directory_).ListNames();
  for (const auto& [role, node_count] : directory_.manifest().next_node_numbers()) {
    if (role != kSwitchRole && role != kGatewayRole) continue;
    for (uint32_t number = 0; number < node_count; ++number)
      removed_ids.insert(fmt::format("{}-{}", role == kSwitchRole ? kHostRole : kGatewayRole, number));
  }
  std::set<std::string> listed_ids;
  std::set<std::string> addresses;
  for (const Node* node : directory_.GetSwitchesAndGateways()) {
    listed_ids.insert(node->host_id());
    addresses.insert(node->tunnel_address());
  }
  for (const json::value& host : hosts) {
    const std::string host_id(host.at("host_id").as_string());
    const bool is_replaced = addresses.contains(std::string(host.at("tunnel_address").as_string()));
    if (listed_ids.contains(host_id) || host.at("reachable").as_bool()) continue;
    if (!is_replaced && !removed_ids.contains(host_id)) continue;
    if (is_replaced) UnbindPorts(host_id);
    if (HasBoundPorts(host_id)) continue;
    const HttpResponse response = Send("DELETE", "/v1/hosts/" + host_id);
    if (response.status != 404) CheckSuccess(response, "remove " + host_id);
    fmt::print(stderr, "Unregistered {}, whose switch was removed.\n", host_id);
  }
}

bool RegistrationClient::HasBoundPorts(const std::string& host_id) {
  return !FetchList("/v2.0/ports?fields=id&limit=1&binding:host_id=" + host_id, "ports").empty();
}

void RegistrationClient::UnbindPorts(const std::string& host_id) {
  const json::object body{{"port", json::object{{"binding:host_id", ""}}}};
  while (true) {
    const json::array ports =
        FetchList("/v2.0/ports?fields=id&fields=revision_number&binding:host_id=" + host_id, "ports");
    if (ports.empty()) return;
    for (const json::value& port : ports) {
      const std::string id(port.at("id").as_string());
      const HttpHeaders headers{{"If-Match", "revision_number=" + json::serialize(port.at("revision_number"))}};
      const HttpResponse response = Send("PUT", "/v2.0/ports/" + id, body, headers);
      // The port was deleted, migrated or edited meanwhile. The next list shows whether it is still bound.
      if ((response.status == 404 || response.status == 412) && BootClock::now() < deadline_) continue;
      CheckSuccess(response, "unbind port " + id);
      fmt::print(stderr, "Unbound port {} from the removed {}: bind it with `epochwall port migrate`.\n", id, host_id);
    }
  }
}

bool RegistrationClient::RegisterHosts(const NodeList& switches) {
  RegisterRemovedNodes();  // First, or a removed switch would get the tenants of its replacement.
  const json::array registered_hosts = FetchHostsAndGateways();
  UnregisterRemovedHosts(registered_hosts);
  std::map<std::string, std::string> addresses;  // By host_id.
  for (const json::value& host : registered_hosts)
    addresses.emplace(host.at("host_id").as_string(), host.at("tunnel_address").as_string());
  const ApiVersions versions = FetchVersions();
  const bool accepts_labels = versions.cluster_version >= policy::kClusterVersion4;
  bool is_complete = true;
  json::array hosts;
  for (const Node* node : switches) {
    is_complete &= accepts_labels || (node->role() != kGatewayRole && node->zone().empty() && node->rack().empty());
    if (node->role() == kGatewayRole && !accepts_labels) continue;
    json::object host{{"host_id", node->host_id()}, {"tunnel_address", node->tunnel_address()}};
    if (node->role() == kGatewayRole) host["gateway"] = true;
    if (accepts_labels && versions.has_configured_labels()) host["configured_labels"] = RenderLabels(*node);
    // The operator may have given a registered host another failure domain.
    if (const auto address = addresses.find(node->host_id()); address == addresses.end()) {
      host["machine"] = node->machine();
      if (accepts_labels && !node->zone().empty()) host["zone"] = node->zone();
      if (accepts_labels && !node->rack().empty()) host["rack"] = node->rack();
    } else if (address->second != node->tunnel_address() && RemovedNodes(directory_).HasRemoval(node->name())) {
      // A disaster recovery has brought back an earlier holder of the name.
      UpdateHost(node->host_id(), {{"tunnel_address", node->tunnel_address()}, {"machine", node->machine()}});
    }
    hosts.push_back(std::move(host));
  }
  PostHosts(hosts);
  return is_complete;
}

void RegistrationClient::RegisterHostsAfterUpgrade(const NodeList& switches) {
  const Instant deadline = std::min(deadline_, BootClock::now() + kVersionRaiseTimeout);
  while (FetchVersions().cluster_version < policy::kClusterVersion4 && BootClock::now() < deadline)
    std::this_thread::sleep_for(kRemovalPollInterval);
  if (RegisterHosts(switches)) return;
  fmt::print(stderr, "Gateways, zones and racks need a finished upgrade; run `epochwall up` again after it.\n");
}

// In one epoch, or the first labelled host would be every other's best holder for a while.
void RegistrationClient::LabelHosts(const NodeList& switches, const json::object& labels) {
  if (switches.empty()) return;
  if (FetchVersions().has_configured_labels()) {
    std::map<std::string, json::value> addresses;  // By host_id.
    for (const json::value& host : FetchHostsAndGateways())
      addresses.emplace(host.at("host_id").as_string(), host.at("tunnel_address"));
    json::array hosts;
    for (const Node* node : switches) {
      if (!addresses.contains(node->host_id())) continue;
      hosts.push_back({{"host_id", node->host_id()},
                       {"tunnel_address", addresses.at(node->host_id())},
                       {"gateway", node->role() == kGatewayRole},
                       {"configured_labels", RenderLabels(*node)}});
    }
    PostHosts(hosts);
  }
  // The others have labels of their own.
  std::set<std::string> host_ids;
  for (const Node* node : switches) host_ids.insert(node->host_id());
  for (const json::value& host : FetchHostsAndGateways()) {
    const std::string host_id(host.at("host_id").as_string());
    const auto is_applied = [&](const json::key_value_pair& label) {
      return host.as_object().contains(label.key()) && host.at(label.key()) == label.value();
    };
    if (host_ids.contains(host_id) && !std::ranges::all_of(labels, is_applied)) UpdateHost(host_id, labels);
  }
}

void RegistrationClient::PostHosts(const json::array& hosts) {
  for (size_t start = 0; start < hosts.size(); start += kHostsPerRequest) {
    const json::array part(hosts.begin() + start, hosts.begin() + std::min(hosts.size(), start + kHostsPerRequest));
    CheckSuccess(Send("POST", "/v1/hosts", json::object{{"hosts", part}}), "register the hosts");
  }
}

RegistrationClient::ApiVersions RegistrationClient::FetchVersions() {
  const HttpResponse response = Send("GET", "/v1/upgrade");
  // As from a controller of release 0.3.0.
  if (response.status == 404) return {policy::kPreviousClusterVersion, policy::kPreviousClusterVersion};
  CheckSuccess(response, "show the upgrade");
  const json::value upgrade = json::parse(response.body);
  return {upgrade.at("cluster_version").to_number<uint32_t>(), upgrade.at("max_cluster_version").to_number<uint32_t>()};
}

bool RegistrationClient::RegisterRemovedNodes() {
  std::set<std::string> names = RemovedNodes(directory_).ListInstanceNames();
  if (names.empty()) return true;
  const HttpResponse list = Send("GET", "/v1/removed-nodes");
  if (list.status == 404) return false;  // As from a controller of release 0.4.0.
  CheckSuccess(list, "list the removed nodes");
  const json::value body = json::parse(list.body);
  for (const json::value& name : body.at("removed_nodes").as_array()) names.erase(json::value_to<std::string>(name));
  if (names.empty()) return true;
  const HttpResponse response =
      Send("POST", "/v1/removed-nodes", json::object{{"removed_nodes", json::array(names.begin(), names.end())}});
  const bool is_upgrading = response.status == 404 || response.body.find("UpgradeInProgress") != std::string::npos;
  if (!is_upgrading) CheckSuccess(response, "record the removed nodes");
  return !is_upgrading;
}

void RegistrationClient::UpdateHost(const std::string& host_id, const json::object& fields) {
  const HttpResponse response = Send("PUT", "/v1/hosts/" + host_id, json::object{{"host", fields}});
  if (response.status != 404) CheckSuccess(response, "update " + host_id);
}

void RegistrationClient::RegisterRelays(const NodeList& nodes) {
  // Until the set is stored it comes from the configuration files, which adding a relay rewrites.
  json::array stored_relays = UpdateRelays([](json::array&) { return true; });
  // One at a time, so that any majority of the old set overlaps any majority of the new.
  for (const Node* node : nodes) {
    if (FindRelay(stored_relays, *node) != stored_relays.end()) continue;
    if (!FetchProblems({node}, NodeCondition::kListening).front().empty()) continue;
    UpdateRelays([&](json::array& relays) {
      if (FindRelay(relays, *node) != relays.end()) return false;
      relays.push_back({{"name", node->name()}, {"address", node->service_address()}});
      return true;
    });
  }
}

void RegistrationClient::WaitForHostReports(const NodeList& switches) {
  std::set<std::string> pending_hosts;
  for (const Node* node : switches) pending_hosts.insert(node->host_id());
  while (true) {
    for (const json::value& host : FetchHostsAndGateways()) {
      if (host.at("reachable").as_bool()) pending_hosts.erase(json::value_to<std::string>(host.at("host_id")));
    }
    if (pending_hosts.empty()) return;
    if (BootClock::now() >= deadline_) {
      throw CommandError(ExitCode::kUnavailable, fmt::format("the controller has no report from {} hosts, such as {}",
                                                             pending_hosts.size(), *pending_hosts.begin()));
    }
    std::this_thread::sleep_for(kRetryInterval);
  }
}

void RegistrationClient::WaitForEtcdVotes() {
  while (true) {
    std::vector<std::string> names;
    for (const json::value& member : FetchList("/v1/health", "etcd_members")) {
      if (member.at("reachable") == false || member.at("learner") == true)
        names.emplace_back(member.at("name").as_string());
    }
    if (names.empty()) return;
    if (BootClock::now() >= deadline_) {
      throw CommandError(ExitCode::kUnavailable,
                         fmt::format("these etcd members did not vote at the timeout: {}", fmt::join(names, ", ")));
    }
    std::this_thread::sleep_for(kRetryInterval);
  }
}

void RegistrationClient::CheckForStrandedPorts() {
  std::set<std::string> listed_hosts;
  for (const Node* node : directory_.GetNodes(kSwitchRole)) listed_hosts.insert(node->host_id());
  std::vector<std::string> host_ids;
  for (const json::value& host : FetchList("/v1/hosts", "hosts")) {
    const std::string host_id(host.at("host_id").as_string());
    if (listed_hosts.contains(host_id) || host.at("reachable").as_bool()) continue;
    if (HasBoundPorts(host_id)) host_ids.push_back(host_id);
  }
  if (host_ids.empty()) return;
  throw CommandError(ExitCode::kFailure,
                     fmt::format("every node is running, but ports are bound to hosts that have no switch: {}. Move "
                                 "them with `epochwall port migrate`, then run `epochwall host remove`",
                                 fmt::join(host_ids, ", ")));
}

json::value RegistrationClient::FetchHealth(const Node& controller) {
  const HttpRequest request{"GET", "/v1/health", {{"X-Auth-Token", directory_.ReadAdminToken()}}};
  const Endpoint server = Endpoint::ParseField("service_address", controller.service_address());
  const HttpResponse response =
      HttpClient(loop_, {.server = server, .tls = &tls_}).SendAndWait(request, kRequestTimeout);
  return response.status == 200 ? json::parse(response.body) : json::value();
}

NodeList RegistrationClient::ListOutdatedLocalControllers() {
  NodeList controllers = directory_.GetNodes(kControllerRole);
  std::erase_if(controllers, [this](const Node* node) {
    const json::value health = directory_.IsLocalNode(*node) ? FetchHealth(*node) : json::value();
    return health.is_null() || DescribeOutdatedLists(directory_, health).empty();
  });
  return controllers;
}

void RegistrationClient::RequireCurrentControllers(const std::string& ignored_name) {
  for (const Node* node : directory_.GetNodes(kControllerRole)) {
    if (node->name() == ignored_name) continue;
    const json::value health = FetchHealth(*node);
    if (health.is_null()) continue;
    const std::string problem = health.as_object().contains("controllers")
                                    ? DescribeOutdatedLists(directory_, health, ignored_name)
                                    : "runs an earlier release; finish the upgrade first";
    if (!problem.empty()) throw CommandError(ExitCode::kFailure, fmt::format("{} {}", node->name(), problem));
  }
}

void RegistrationClient::RequireFinishedUpgrade(const std::string& subject) {
  if (FetchVersions().cluster_version >= policy::kClusterVersion4) return;
  throw CommandError(ExitCode::kFailure, subject + " needs a finished upgrade; see `epochwall upgrade status`");
}

void RegistrationClient::UnregisterNode(const Node& node) {
  if (node.role() == kEtcdRole || node.role() == kControllerRole) {
    RequireCurrentControllers(node.name());
    bool is_accepted = false;
    for (; BootClock::now() < deadline_; std::this_thread::sleep_for(kRemovalPollInterval)) {
      const HttpResponse response =
          Send("DELETE", "/v1/control-plane/" + node.name(), nullptr, {{kPeerAddressHeader, node.peer_address()}});
      // An accepted removal goes on. A leader that leaves causes an election, in which the others have no majority.
      if (is_accepted && response.status == 409) continue;
      CheckSuccess(response, "remove " + node.name());
      if (response.status != 202) return;
      is_accepted = true;
    }
    throw CommandError(ExitCode::kUnavailable, fmt::format("{} had not left at the timeout; try again", node.name()));
  }
  if (RunsSwitch(node)) {
    const HttpResponse response = Send("DELETE", "/v1/hosts/" + node.host_id());
    if (response.status != 404) CheckSuccess(response, "remove " + node.host_id());
    return;
  }
  UpdateRelays([&](json::array& relays) {
    const auto relay = FindRelay(relays, node);
    if (relay == relays.end()) return false;
    relays.erase(relay);
    RequireRunningMajority(directory_, relays);
    return true;
  });
}

json::array RegistrationClient::FetchList(const std::string& target, const std::string& field) {
  const HttpResponse response = Send("GET", target);
  CheckSuccess(response, "list the " + field);
  return json::parse(response.body).at(field).as_array();
}

json::array RegistrationClient::FetchHostsAndGateways() {
  json::array hosts = FetchList("/v1/hosts", "hosts");
  const auto& node_counts = directory_.manifest().next_node_numbers();
  // A controller of release 0.3.0 has no such list.
  if (node_counts.contains(kGatewayRole) && node_counts.at(kGatewayRole) != 0)
    std::ranges::move(FetchList("/v1/gateways", "gateways"), std::back_inserter(hosts));
  return hosts;
}

json::array RegistrationClient::UpdateRelays(const std::function<bool(json::array&)>& update) {
  while (true) {
    json::array relays = FetchList("/v1/relays", "relays");
    const HttpHeaders headers{{kExpectedRelaysHeader, json::serialize(relays)}};
    if (!update(relays)) return relays;
    const HttpResponse response = Send("PUT", "/v1/relays", json::object{{"relays", relays}}, headers);
    if (response.status != 412 || BootClock::now() >= deadline_) {
      CheckSuccess(response, "change the relays");
      return relays;
    }
    std::this_thread::sleep_for(kRetryInterval);
  }
}

HttpResponse RegistrationClient::Send(const std::string& method, const std::string& target, const json::value& body,
                                      HttpHeaders headers) {
  HttpRequest request{method,
                      target,
                      {{"X-Auth-Token", directory_.ReadAdminToken()}, {"Content-Type", "application/json"}},
                      body.is_null() ? "" : json::serialize(body)};
  request.headers.merge(headers);
  // An attempt that timed out may run later, and must not undo the following requests.
  if (method != "GET") request.headers["Idempotency-Key"] = absl::BytesToHexString(GenerateRandomBytes(kKeyBytes));
  const std::vector<Endpoint> servers = directory_.GetApiEndpoints();
  for (size_t attempt = 0;; ++attempt) {
    const Endpoint server = servers[attempt % servers.size()];
    HttpResponse response = HttpClient(loop_, {.server = server, .tls = &tls_}).SendAndWait(request, kRequestTimeout);
    if (response.status != 0 && response.status < 500) return response;
    if (BootClock::now() >= deadline_) {
      throw CommandError(ExitCode::kUnavailable,
                         fmt::format("no controller completed {} {} before the timeout; {} gave: {}", method, target,
                                     server.ToString(), DescribeError(response)));
    }
    std::this_thread::sleep_for(kRetryInterval);
  }
}

}  // namespace epochwall::cluster

// status: each controller's own view first, because that needs no quorum, and then the switches'.
#include <fmt/format.h>
#include <unistd.h>

#include <future>
#include <set>
#include <thread>

#include "absl/strings/match.h"
#include "cli/client/command.h"
#include "cli/client/commands.h"
#include "cli/client/output.h"
#include "cli/client/zone_status.h"
#include "cli/cluster/certificate_authority.h"
#include "cli/cluster/controller_lists.h"
#include "cli/cluster/key_survey.h"
#include "cli/cluster/node_monitor.h"
#include "protocol/policy/cluster_version.h"

namespace epochwall::client {
namespace {

constexpr Duration kHealthTimeout = 2s;
constexpr Duration kKeySurveyTimeout = 1s;
// Covers lease::kReconnectDelay and a TLS handshake.
constexpr Duration kRelayRecheckDelay = 500ms;
// Of each kind: a partition can produce one problem for each of 2,000 hosts.
constexpr int kMaxPrintedProblemCount = 10;

class StatusReport {
 public:
  // `head_writer` is the result of FindHeadWriter.
  void AddController(size_t endpoint_index, const Endpoint& endpoint, const HttpResponse& response,
                     const std::string& head_writer,
                     const std::optional<cluster::ClusterDirectory>& operator_directory) {
    if (response.status == 401) AddProblem(endpoint.ToString(), "keys", "the controller refuses this token");
    if (response.status != 200) {
      controllers_[endpoint.ToString()] = response.status == 401;
      return;
    }
    const json::value health = json::parse(response.body);
    const std::string name = GetText(health, "controller");
    controllers_[name] = true;
    // A controller that is cut off from etcd cannot learn that it has been replaced.
    // While etcd is out of space, each is active in order to serve reads.
    const bool is_replaced = health.at("active").as_bool() &&
                             !absl::StrContains(GetText(health, "problem"), "out of disk space") &&
                             !head_writer.empty() && name != head_writer;
    const std::string problem =
        is_replaced ? "has not learned from etcd that " + head_writer + " has replaced it" : GetText(health, "problem");
    if (!problem.empty()) AddProblem(name, "control_plane", problem);
    if (const std::string lists = operator_directory ? DescribeOutdatedLists(*operator_directory, health) : "";
        !lists.empty())
      AddProblem(name, "control_plane", lists);
    CheckCertificate(name, health.at("certificate_expiry"));
    for (const json::value& member : health.at("etcd_members").as_array()) {
      etcd_members_[GetText(member, "name")] |= member.at("reachable").as_bool();
      if (GetText(member, "learner") == "true") learners_.insert(GetText(member, "name"));
      if (GetText(member, "has_leader") == "false") leaderless_members_.insert(GetText(member, "name"));
    }
    if (!health.at("active").as_bool() || is_replaced) return;
    if (!active_controller_.empty() && GetText(health, "ready") == "false") return;
    active_controller_ = name;
    active_endpoint_index_ = endpoint_index;
    relays_.clear();
    can_query_switches_ = GetText(health, "problem").empty();
    for (const json::value& relay : health.at("relays").as_array()) {
      relays_[GetText(relay, "name")] = relay.at("reachable").as_bool();
    }
    for (const char* role : {"etcd_members", "relays"}) {
      for (const json::value& node : health.at(role).as_array()) {
        CheckCertificate(GetText(node, "name"), node.at("certificate_expiry"));
      }
    }
  }

  // A load balancer or Keystone's catalog may name only a standby, which forwards queries.
  void AddUnlistedActiveController(ApiClient& client, const std::vector<HttpResponse>& responses,
                                   const std::string& head_writer,
                                   const std::optional<cluster::ClusterDirectory>& operator_directory) {
    if (!active_controller_.empty() || head_writer.empty() || controllers_.contains(head_writer) ||
        CountReachable(controllers_) < controllers_.size()) {
      return;
    }
    const auto standby = std::ranges::find_if(responses, [](const HttpResponse& response) {
      return response.status == 200 && GetText(json::parse(response.body), "ready") == "true";
    });
    if (standby == responses.end()) return;
    controllers_[head_writer] = true;
    active_controller_ = head_writer;
    active_endpoint_index_ = standby - responses.begin();
    can_query_switches_ = true;
    try {
      const json::value health = client.GetOnce(active_endpoint_index_, "/v1/health/active");
      AddController(active_endpoint_index_, client.endpoints()[active_endpoint_index_],
                    {200, {}, json::serialize(health)}, GetText(health, "controller"), operator_directory);
    } catch (const CommandError& error) {
      // As from a controller of release 0.4.0, which is no problem of the cluster.
      fmt::print(stderr, "The relays were not checked: {}\n", error.what());
    }
  }

  // The endpoints may name only some controllers, which then report on their links to the others.
  void AddUnlistedControllers(const std::vector<HttpResponse>& responses) {
    // An endpoint that has not answered is a problem already, and has no name.
    if (std::ranges::count(responses, 200, &HttpResponse::status) != std::ssize(responses)) return;
    std::map<std::string, bool> peers;
    for (const HttpResponse& response : responses) {
      const json::value health = json::parse(response.body);
      const json::value* const controllers = health.as_object().if_contains("controllers");
      if (controllers == nullptr) continue;
      for (const json::value& peer : controllers->as_array()) {
        if (const json::value* const is_reachable = peer.as_object().if_contains("reachable"))
          peers[GetText(peer, "name")] |= is_reachable->as_bool();
      }
    }
    controllers_.merge(peers);
  }

  // Links reopen at different times, so each query may miss another relay.
  void MergeReachableRelays(const StatusReport& other) {
    for (auto& [name, is_reachable] : relays_) is_reachable |= other.relays_.contains(name) && other.relays_.at(name);
  }

  void CheckControlPlane() {
    const json::array controller_problems = std::exchange(problems_, {});
    if (active_controller_.empty()) AddProblem("cluster", "quorum", "no controller is active, so edits are refused");
    CheckQuorum(etcd_members_, "etcd members");
    if (etcd_members_.size() == 2)
      AddProblem("cluster", "quorum", "edits stop if either of the 2 etcd members fails; add a third");
    CheckQuorum(relays_, "relays");
    problems_.insert(problems_.end(), controller_problems.begin(), controller_problems.end());
    for (const auto& [nodes, role] :
         {std::pair(&controllers_, "controller"), {&etcd_members_, "etcd member"}, {&relays_, "relay"}}) {
      for (const auto& [name, is_reachable] : *nodes) {
        if (!is_reachable) AddProblem(name, "control_plane", fmt::format("{} is unreachable", role));
      }
    }
    for (const std::string& name : learners_)
      AddProblem(name, "control_plane", "does not vote yet: it is catching up or lacks disk space; see its log");
    for (const std::string& name : leaderless_members_) AddProblem(name, "control_plane", "etcd member has no leader");
  }

  void QuerySwitches(ApiClient& client) {
    try {
      if (!can_query_switches_) return;
      switches_ = client.GetOnce(active_endpoint_index_, "/v1/status");
      hosts_ = client.GetOnce(active_endpoint_index_, "/v1/hosts").at("hosts");
      // A controller of 0.3.0 has neither zones nor gateways.
      if (std::ranges::any_of(hosts_.as_array(),
                              [](const json::value& host) { return host.as_object().contains("zone"); }))
        gateways_ = client.GetOnce(active_endpoint_index_, "/v1/gateways").at("gateways").as_array();
    } catch (const CommandError& error) {
      AddProblem("cluster", "control_plane", fmt::format("the switches cannot be asked: {}", error.what()));
    }
    if (switches_.is_null()) return;
    for (const json::value& problem : switches_.at("problems").as_array()) problems_.push_back(problem);
    CheckCertificate("switches", switches_.at("earliest_certificate_expiry"));
    switches_.as_object().erase("problems");
  }

  // A cluster of one or two zones cannot survive the loss of each, so this adds no problem.
  void CheckZones(const std::optional<cluster::ClusterDirectory>& directory) {
    if (hosts_.is_null()) return;
    ControlPlaneState control_plane{controllers_, etcd_members_, relays_};
    for (const std::string& name : learners_) control_plane.etcd_members[name] = false;
    for (const cluster::Node* node : directory ? directory->GetNodes() : cluster::NodeList()) {
      if (cluster::IsControlPlaneNode(*node) && !node->zone().empty()) control_plane.zones[node->name()] = node->zone();
    }
    zones_ = AssessZones(hosts_.as_array(), gateways_, control_plane);
  }

  // After a disaster recovery or an upgrade from 0.3.0. Until `up`, the holders are chosen without those labels.
  void CheckHostLabels(ApiClient& client, const std::optional<cluster::ClusterDirectory>& directory) {
    if (hosts_.is_null() || !directory) return;
    std::map<std::string, const cluster::Node*> nodes;  // By host_id.
    for (const cluster::Node* node : directory->GetNodes(kSwitchRole)) nodes[node->host_id()] = node;
    std::vector<std::string> host_ids;
    for (const json::value& host : hosts_.as_array()) {
      const auto node = nodes.find(GetText(host, "host_id"));
      const json::value* const configured = host.as_object().if_contains("configured_labels");
      if (node == nodes.end() || configured == nullptr) continue;
      const auto is_outdated = [&](std::string_view field, const std::string& label) {
        return GetText(host, field) != label &&
               (configured->is_null() ? GetText(host, field).empty() : GetText(*configured, field) != label);
      };
      if (is_outdated("zone", node->second->zone()) || is_outdated("rack", node->second->rack()))
        host_ids.push_back(node->first);
    }
    if (host_ids.empty()) return;
    try {
      const json::value upgrade = client.GetOnce(active_endpoint_index_, "/v1/upgrade");
      if (upgrade.at("cluster_version").to_number<uint32_t>() < policy::kClusterVersion4) return;
    } catch (const CommandError& error) {
      AddProblem("cluster", "control_plane", fmt::format("the cluster version cannot be read: {}", error.what()));
    }
    for (const std::string& host_id : host_ids)
      AddProblem(host_id, "labels", "lacks the zone or rack of cluster.json; run `epochwall up`");
  }

  // Silent nodes are reported by the other checks.
  void AddKeyProblems(const std::vector<cluster::KeyProblem>& problems) {
    for (const cluster::KeyProblem& problem : problems) {
      if (problem.is_outdated) AddProblem(problem.node_name, "keys", problem.message);
    }
  }

  // A node that a controller has already reported is not repeated.
  void AddHealthProblems(const std::map<std::string, std::string>& problems) {
    std::set<std::string> reported_names;
    for (const json::value& problem : problems_) reported_names.insert(GetText(problem, "node"));
    for (const auto& [name, message] : problems) {
      if (!reported_names.contains(name)) AddProblem(name, "control_plane", "fails its health check: " + message);
    }
  }

  void PrintText() const {
    fmt::print("{}\n", problems_.empty() ? "OK: no problems." : FormatCount(problems_.size(), "problem") + ":");
    std::map<std::string, int> counts;
    for (const json::value& problem : problems_) {
      if (++counts[GetText(problem, "kind")] > kMaxPrintedProblemCount) continue;
      fmt::print("  {}\n", EscapeText(fmt::format("{}: {}", GetText(problem, "node"), GetText(problem, "message"))));
    }
    for (const auto& [kind, count] : counts) {
      if (count > kMaxPrintedProblemCount)
        fmt::print("  {} more of kind {} (see --json)\n", count - kMaxPrintedProblemCount, kind);
    }
    fmt::print("\ncontrollers  {}{}\n", FormatReachability(controllers_),
               active_controller_.empty() ? "" : ", active: " + active_controller_);
    fmt::print("etcd         {}\nrelays       {}\n", FormatReachability(etcd_members_), FormatReachability(relays_));
    if (switches_.is_null()) return fmt::print("switches     unknown\n");
    fmt::print("switches     {} of {} reachable, {} connection entries\nepoch        {}\n",
               GetText(switches_, "answered_host_count"), GetText(switches_, "host_count"),
               GetText(switches_, "entry_count"), GetText(switches_, "epoch"));
    if (switches_.at("versions").as_object().size() > 1)
      fmt::print("versions     {}\n", GetText(switches_, "versions"));
    PrintZones(zones_);
  }

  json::object Render() const {
    return {{"problems", problems_},
            {"active_controller", active_controller_},
            {"controllers", json::value_from(controllers_)},
            {"etcd_members", json::value_from(etcd_members_)},
            {"relays", json::value_from(relays_)},
            {"switches", switches_},
            {"zones", zones_}};
  }

  size_t GetProblemCount() const { return problems_.size(); }
  bool HasUnreachableRelay() const { return CountReachable(relays_) < relays_.size(); }

 private:
  using Reachability = std::map<std::string, bool>;

  static size_t CountReachable(const Reachability& nodes) {
    return std::ranges::count_if(nodes, [](const auto& node) { return node.second; });
  }

  static std::string FormatReachability(const Reachability& nodes) {
    return nodes.empty() ? "unknown" : fmt::format("{} of {} reachable", CountReachable(nodes), nodes.size());
  }

  void AddProblem(std::string_view node, std::string_view kind, std::string_view message) {
    problems_.push_back(json::object{{"node", node}, {"kind", kind}, {"message", message}});
  }

  void CheckQuorum(const Reachability& nodes, std::string_view role) {
    if (nodes.empty() || CountReachable(nodes) > nodes.size() / 2) return;
    AddProblem("cluster", "quorum", fmt::format("the {} have no majority: {}", role, FormatReachability(nodes)));
  }

  void CheckCertificate(std::string_view node, const json::value& expiry) {
    if (expiry.is_null()) return;
    const auto remaining = WallClock::from_time_t(expiry.to_number<int64_t>()) - WallClock::now();
    if (remaining >= cluster::kCertificateWarningPeriod) return;
    const auto day_count = std::chrono::floor<std::chrono::days>(remaining).count();
    AddProblem(node, "certificate",
               fmt::format("a certificate {}; run `epochwall rotate certificates`",
                           day_count < 0 ? "has expired" : "expires in " + FormatCount(day_count, "day")));
  }

  json::array problems_;
  Reachability controllers_;
  Reachability etcd_members_;
  Reachability relays_;
  std::set<std::string> learners_;
  std::set<std::string> leaderless_members_;
  std::string active_controller_;
  size_t active_endpoint_index_ = 0;
  bool can_query_switches_ = false;
  json::value switches_;
  json::value hosts_;
  json::array gateways_;
  json::object zones_;
};

std::optional<cluster::ClusterDirectory> FindOperatorDirectory(const ConnectionOptions& options) {
  std::optional<cluster::ClusterDirectory> directory = FindClusterDirectory(options);
  if (directory && access(directory->GetOperatorIdentityFile().c_str(), R_OK) != 0) directory.reset();
  return directory;
}

// By node name. Controllers know no leaves, nor whether a relay or an etcd member reaches its peers.
std::map<std::string, std::string> FindHealthProblems(const ConnectionOptions& options) {
  const std::optional<cluster::ClusterDirectory> directory = FindOperatorDirectory(options);
  if (!directory) return {};
  cluster::NodeList nodes = directory->GetNodes();
  std::erase_if(nodes, [](const cluster::Node* node) {
    return !cluster::IsControlPlaneNode(*node) || node->role() == kControllerRole;
  });
  const std::vector<std::string> messages = cluster::FetchProblems(nodes, cluster::NodeCondition::kHealthy);
  std::map<std::string, std::string> problems;
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (!messages[index].empty()) problems[nodes[index]->name()] = messages[index];
  }
  return problems;
}

// Only the operator directory knows which keys are current.
std::vector<cluster::KeyProblem> FindKeyProblems(const ConnectionOptions& options) {
  const std::optional<cluster::ClusterDirectory> directory = FindOperatorDirectory(options);
  if (!directory) return {};
  using enum cluster::Secret;
  try {
    return cluster::SurveyKeys(*directory, {kAuthority, kCertificates, kTunnelKey, kOperatorToken}, kKeySurveyTimeout);
  } catch (const std::exception& error) {
    return {{"cluster", true, error.what()}};
  }
}

// The active controller according to the newest log head in `responses`. Empty if one is from version 0.3.0.
std::string FindHeadWriter(const std::vector<HttpResponse>& responses) {
  std::pair<uint64_t, std::string> newest;
  for (const HttpResponse& response : responses) {
    if (response.status != 200) continue;
    const json::value health = json::parse(response.body);
    const json::value* const sequence = health.as_object().if_contains("head_sequence");
    if (sequence == nullptr) return "";
    newest = std::max(newest, {sequence->to_number<uint64_t>(), GetText(health, "active_controller")});
  }
  return newest.second;
}

StatusReport QueryControllers(ApiClient& client, const ConnectionOptions& options) {
  const std::optional<cluster::ClusterDirectory> directory = FindOperatorDirectory(options);
  StatusReport report;
  const std::vector<HttpResponse> responses = client.GetFromEach("/v1/health", kHealthTimeout);
  if (std::ranges::count(responses, 200, &HttpResponse::status) == 0 &&
      std::ranges::count(responses, 401, &HttpResponse::status) > 0) {
    throw CommandError(ExitCode::kFailure,
                       "`status` needs the operator's token; after a rotation, source openrc again");
  }
  const std::string head_writer = FindHeadWriter(responses);
  for (size_t index = 0; index < responses.size(); ++index)
    report.AddController(index, client.endpoints()[index], responses[index], head_writer, directory);
  report.AddUnlistedActiveController(client, responses, head_writer, directory);
  report.AddUnlistedControllers(responses);
  return report;
}

void ShowStatus(ApiClient& client, const CommandOptions& options) {
  auto health_problems = std::async(std::launch::async, FindHealthProblems, std::cref(options.connection));
  StatusReport report = QueryControllers(client, options.connection);
  // The link to a healthy relay is closed and reopened once after a certificate rotation.
  if (report.HasUnreachableRelay()) {
    std::this_thread::sleep_for(kRelayRecheckDelay);
    const StatusReport earlier_report = std::exchange(report, QueryControllers(client, options.connection));
    report.MergeReachableRelays(earlier_report);
  }
  report.CheckControlPlane();
  auto key_problems = std::async(std::launch::async, FindKeyProblems, std::cref(options.connection));
  report.QuerySwitches(client);
  report.CheckZones(FindClusterDirectory(options.connection));
  report.CheckHostLabels(client, FindOperatorDirectory(options.connection));
  report.AddHealthProblems(health_problems.get());
  report.AddKeyProblems(key_problems.get());
  options.prints_json ? PrintJson(report.Render()) : report.PrintText();
  if (report.GetProblemCount() == 0) return;
  fflush(stdout);
  throw CommandError(ExitCode::kFailure, "the cluster has " + FormatCount(report.GetProblemCount(), "problem"));
}

}  // namespace

void RegisterStatusCommand(CLI::App& app) {
  const Command status(app, "status", "Show what is wrong with the cluster; exits with 1 if anything is", ShowStatus);
}

}  // namespace epochwall::client

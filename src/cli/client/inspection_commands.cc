// trace, connections and drops.
#include <fmt/format.h>

#include <thread>

#include "absl/time/time.h"
#include "cli/client/command.h"
#include "cli/client/commands.h"
#include "cli/client/execution.h"
#include "cli/client/flow_text.h"
#include "cli/client/output.h"
#include "common/ip_address.h"

namespace epochwall::client {
namespace {

constexpr Duration kFollowInterval = 500ms;

struct InspectionOptions : CommandOptions {
  Parameters parameters;
  bool only_counts = false;
  bool only_blocked = false;
  bool follows = false;
  bool deletes_all = false;
};

// Two reasons each have several causes, which a switch cannot tell apart.
std::string DescribeVerdictReason(const std::string& reason) {
  if (reason == "port_missing")
    return reason + " (no bound port has the destination, and the source has no active public address for it)";
  if (reason == "no_router")
    return reason + " (no enabled router joins the two addresses, or the port has no floating IP or routed address)";
  return reason;
}

void PrintHostTrace(const json::value& host, const json::object& rules, const GroupNames& names) {
  const bool is_source = host.at("is_source").as_bool();
  const char* const role = !is_source                            ? "destination"
                           : host.at("is_destination").as_bool() ? "source and destination"
                                                                 : "source";
  const std::string drop_reason = GetText(host, "drop_reason");
  const bool is_delivery_unknown = drop_reason.empty() && GetText(host, "destination_device_unknown") == "true";
  const std::string outcome = is_delivery_unknown ? "sent, but delivery is unknown" : "passes";
  fmt::print("{} ({}), epoch {}: {}\n", EscapeText(GetText(host, "host_id")), role, GetText(host, "applied_epoch"),
             drop_reason.empty() ? outcome : "dropped, " + drop_reason);
  const json::value& verdict = host.at("verdict");
  fmt::print("  as a new connection: {}\n", DescribeVerdictReason(GetText(verdict, "reason")));
  for (const char* const direction : {"egress", "ingress"}) {
    const std::string id = GetText(verdict, fmt::format("{}_rule_id", direction));
    if (id.empty()) continue;
    std::string text = id;
    if (const json::value* const rule = rules.if_contains(id)) {
      text += fmt::format(" in {}: {}", GetGroupName(names, GetText(*rule, "security_group_id")),
                          DescribeRule(ParseNeutronRule(*rule), names));
    }
    fmt::print("  {} rule {}\n", direction, EscapeText(text));
  }
  if (const json::value* const end = host.as_object().if_contains("public"); end != nullptr && !end->is_null()) {
    const std::string l4_port = GetText(*end, "l4_port");
    fmt::print("  the outside sees this port as {}{}\n", GetText(*end, "address"),
               l4_port.empty() ? "" : ":" + l4_port);
  }
  if (const json::value& connection = host.at("connection"); !connection.is_null()) {
    fmt::print("  belongs to {}, {}, admitted at epoch {}\n", EscapeText(DescribeFlow(connection)),
               connection.at("verdict").at("allowed").as_bool() ? GetText(connection, "state") : "blocked",
               GetText(connection.at("admission"), "epoch"));
  }
  if (const json::value& path = host.at("failing_path"); !path.is_null()) {
    fmt::print("  {}\n", EscapeText(GetText(path, "message")));
  }
  constexpr std::string_view kNoDevice = "device is missing or down";
  if (host.at("source_lacks_device").as_bool()) fmt::print("  the source port's {}\n", kNoDevice);
  if (drop_reason == "no_device") fmt::print("  the destination port's {}\n", kNoDevice);
  constexpr std::string_view kNoSocket = "udp_address has no known socket: it is closed, unless a NAT rule forwards it";
  if (GetText(host, "source_device_unknown") == "true") fmt::print("  the source port's {}\n", kNoSocket);
  if (is_delivery_unknown) fmt::print("  the destination port's {}\n", kNoSocket);
  if (!host.at("admits_connections").as_bool()) fmt::print("  this host holds no lease and refuses new connections\n");
}

void TracePacket(ApiClient& client, const InspectionOptions& options) {
  Parameters parameters = options.parameters;
  for (auto& [name, value] : parameters) {
    if (name == "port" && IpAddress::Parse(value)) name = "source";
  }
  const json::value trace = client.Get(MakeTarget("/v1/trace", client.AddProject(parameters)));
  if (options.prints_json) {
    PrintJson(trace);
  } else {
    const GroupNames names = ProjectPolicy::FetchNames(client);
    fmt::print("{}\n", EscapeText(DescribeFlow(trace)));
    for (const json::value& host : trace.at("hosts").as_array())
      PrintHostTrace(host, trace.at("rules").as_object(), names);
    if (const std::string reason = GetText(trace, "untraced_reason"); !reason.empty())
      fmt::print("{}\n", EscapeText(reason));
    if (GetText(trace, "is_logged") == "true") fmt::print("As a new connection, it gets a flow record.\n");
    if (const json::value* const limits = trace.as_object().if_contains("limits")) {
      for (const json::value& limit : limits->as_array()) {
        fmt::print("The {} is limited to {} {}/s, with a burst of {}.\n",
                   limit.at("direction") == "egress" ? "source's egress" : "destination's ingress",
                   GetText(limit, "rate"), GetText(limit, "unit"), GetText(limit, "burst"));
      }
    }
  }
  WarnOfUnansweredHosts(trace);
  if (trace.at("hosts").as_array().empty())
    throw CommandError(ExitCode::kUnavailable, "the source's host did not answer");
}

void ListConnections(ApiClient& client, const InspectionOptions& options) {
  Parameters parameters = client.AddProject(options.parameters);
  if (options.only_counts) parameters.emplace_back("limit", "0");
  if (options.only_blocked) parameters.emplace_back("blocked", "true");
  const json::value body = client.Get(MakeTarget("/v1/connections", parameters));
  const auto count = body.at("count").to_number<uint64_t>();
  const json::array& connections = body.at("connections").as_array();
  if (options.prints_json) {
    PrintJson(body);
  } else if (options.only_counts) {
    fmt::print("{}\n", count);
  } else {
    if (!connections.empty()) PrintConnections(connections);
    fmt::print("{}, {} blocked{}.\n", FormatCount(count, "connection"), GetText(body, "blocked_count"),
               connections.size() < count ? fmt::format("; {} shown (see --limit)", connections.size()) : "");
  }
  WarnOfUnansweredHosts(body);
}

void DeleteConnections(ApiClient& client, const InspectionOptions& options) {
  Parameters parameters = options.parameters;
  if (options.only_blocked) parameters.emplace_back("blocked", "true");
  if (parameters.empty() != options.deletes_all) throw CommandError(ExitCode::kUsage, "give either a filter or --all");
  if (options.deletes_all) parameters.emplace_back("all", "true");
  const json::value body = client.Send("DELETE", MakeTarget("/v1/connections", client.AddProject(parameters))).body;
  if (options.prints_json) {
    PrintJson(body);
  } else {
    fmt::print("Deleted {} at the initiator and {} at the responder.\n",
               FormatCount(body.at("initiator_count").to_number<uint64_t>(), "connection"),
               GetText(body, "responder_count"));
  }
  WarnOfUnansweredHosts(body);
  if (!body.at("unanswered_hosts").as_array().empty()) {
    throw CommandError(ExitCode::kUnavailable, "some hosts may still have matching connections; repeat the command");
  }
}

void PrintDrop(const json::value& drop) {
  const absl::Time time = absl::FromUnixNanos(drop.at("unix_time_ns").to_number<int64_t>());
  std::string details;
  if (const std::string id = GetText(drop, "rule_id"); !id.empty()) details += "  rule " + id;
  if (const std::string id = GetText(drop, "peer_host_id"); !id.empty()) details += "  to " + id;
  if (const std::string count = GetText(drop, "packet_count"); count != "1") details += "  " + count + " packets";
  fmt::print("{}\n", EscapeText(fmt::format("{}  {}  {}  {}  epoch {}{}",
                                            absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", time, absl::UTCTimeZone()),
                                            GetText(drop, "host_id"), GetText(drop, "reason"), DescribeFlow(drop),
                                            GetText(drop, "epoch"), details)));
}

[[noreturn]] void FollowDrops(ApiClient& client, const InspectionOptions& options, const std::string& target) {
  json::value cursors;
  json::value unanswered_hosts = json::array();
  for (;; std::this_thread::sleep_for(kFollowInterval)) {
    const json::value body = client.Send("POST", target, {{"cursors", cursors}}).body;
    cursors = body.at("cursors");
    for (const json::value& drop : body.at("drops").as_array()) options.prints_json ? PrintJson(drop) : PrintDrop(drop);
    if (std::exchange(unanswered_hosts, body.at("unanswered_hosts")) != body.at("unanswered_hosts"))
      WarnOfUnansweredHosts(body);
    fflush(stdout);
  }
}

void ListDrops(ApiClient& client, const InspectionOptions& options) {
  const std::string target = MakeTarget("/v1/drops", client.AddProject(options.parameters));
  if (options.follows) FollowDrops(client, options, target);
  const json::value body = client.Get(target);
  const json::array& failing_paths = body.at("failing_paths").as_array();
  if (!options.prints_json && !failing_paths.empty()) {
    fmt::print("Failing paths:\n");
    for (const json::value& path : failing_paths) fmt::print("  {}\n", EscapeText(GetText(path, "message")));
  }
  if (options.prints_json) {
    PrintJson(body);
  } else if (body.at("counts").as_object().empty()) {
    if (failing_paths.empty()) fmt::print("No drops.\n");
  } else {
    Table table({"REASON", "PACKETS"});
    for (const auto& [reason, count] : body.at("counts").as_object()) table.AddRow({reason, json::serialize(count)});
    table.Print();
    if (!body.at("drops").as_array().empty()) fmt::print("\nMost recent:\n");
    for (const json::value& drop : body.at("drops").as_array()) PrintDrop(drop);
  }
  WarnOfUnansweredHosts(body);
}

CLI::Option* AddFilter(Command<InspectionOptions>& command, const char* name, const char* key, const char* type_name,
                       const char* description) {
  return command.AddParameter(name, &InspectionOptions::parameters, key, description)->type_name(type_name);
}

void AddConnectionFilters(Command<InspectionOptions>& command) {
  AddFilter(command, "--port", "port", "NAME|ID", "Either end is this port");
  AddFilter(command, "--network", "network", "NAME|ID", "In this network");
  AddFilter(command, "--address", "address", "PREFIX", "Either address is in this prefix");
  AddFilter(command, "--protocol", "protocol", "NAME|NUMBER", "Of this protocol");
  AddFilter(command, "--l4-port", "l4_port", "NUMBER", "Either L4 port is this");
  AddFilter(command, "--rule", "rule", "ID", "This rule admitted it or decides it now");
  AddFilter(command, "--host", "host_id", "HOST", "The initiator is on this host");
  command.AddFlag("--blocked", &InspectionOptions::only_blocked, "The rules deny it now");
}

}  // namespace

void RegisterInspectionCommands(CLI::App& app) {
  Command trace(app, "trace", "Show what both hosts would do with a packet, and which rules decide", TracePacket);
  AddFilter(trace, "SOURCE", "port", "PORT|IP", "The sending port's name or ID, or an address outside the cluster")
      ->required();
  AddFilter(trace, "DESTINATION", "destination", "PORT|IP", "A port's name or ID, or an IP address")->required();
  AddFilter(trace, "--protocol", "protocol", "NAME|NUMBER", "Default: tcp");
  AddFilter(trace, "--dst-port", "dst_port", "NUMBER", "Required for a protocol that has ports");
  AddFilter(trace, "--src-port", "src_port", "NUMBER", "Or the ICMP echo identifier; finds a live connection's entry");
  AddFilter(trace, "--src-ip", "source", "IP", "Default: the sending port's fixed IP");
  AddFilter(trace, "--via", "via", "PORT", "The next hop of an Ethernet guest's route");
  AddFilter(trace, "--icmp-type", "icmp_type", "NUMBER", "Default: echo request");
  AddFilter(trace, "--icmp-code", "icmp_code", "NUMBER", "Default: 0");

  Command connections(app, "connections", "List or count live connections, with what admitted them", ListConnections);
  AddConnectionFilters(connections);
  CLI::Option* const limit = AddFilter(connections, "--limit", "limit", "COUNT", "At most 10000 (default: 100)");
  connections.AddFlag("--count", &InspectionOptions::only_counts, "Print only the number of matches")->excludes(limit);

  Command deletion(app, "delete-connections", "Make both ends' switches forget matching connections",
                   DeleteConnections);
  AddConnectionFilters(deletion);
  deletion.AddFlag("--all", &InspectionOptions::deletes_all, "Every connection of the project");

  Command drops(app, "drops", "Show dropped packets by reason, or follow them live", ListDrops);
  drops.AddFlag("-f,--follow", &InspectionOptions::follows, "Print samples as they occur, until interrupted");
  AddFilter(drops, "--reason", "reason", "NAME", "Only this reason, such as policy_denied");
  AddFilter(drops, "--port", "port", "NAME|ID", "Only samples with this port at either end; counts are not narrowed");
  AddFilter(drops, "--host", "host_id", "HOST", "Only this host's drops");
  AddFilter(drops, "--limit", "limit", "COUNT", "Samples to show, for each poll with --follow (default: 20)");
}

}  // namespace epochwall::client

// flows.
#include <fmt/format.h>

#include <thread>

#include "absl/time/clock.h"
#include "cli/client/command.h"
#include "cli/client/commands.h"
#include "cli/client/execution.h"
#include "cli/client/flow_text.h"
#include "cli/client/json_fields.h"
#include "cli/client/output.h"

namespace epochwall::client {
namespace {

constexpr Duration kFollowInterval = 500ms;
constexpr const char* kPageSize = "1000";

struct FlowOptions : CommandOptions {
  Parameters parameters;
  std::vector<std::string> events;
  std::string limit;
  bool lists_all = false;
  bool follows = false;
};

bool HasParameter(const Parameters& parameters, std::string_view name) {
  return std::ranges::count(parameters, name, &Parameters::value_type::first) != 0;
}

std::string MakeFlowTarget(ApiClient& client, const FlowOptions& options, const std::string& limit) {
  Parameters parameters = options.parameters;
  for (auto& [name, value] : parameters) {
    if (absl::Duration age; (name == "since" || name == "until") && absl::ParseDuration(value, &age))
      value = absl::FormatTime(absl::RFC3339_sec, absl::Now() - age, absl::UTCTimeZone());
  }
  for (const std::string& event : options.events) parameters.emplace_back("event", event);
  if (!limit.empty()) parameters.emplace_back("limit", limit);
  return MakeTarget("/v1/flows", client.AddProject(parameters));
}

// `label` precedes each rule.
std::string DescribeRules(const json::value& verdict, std::string_view label) {
  std::string text;
  for (const char* const direction : {"egress", "ingress"}) {
    if (const std::string id = GetText(verdict, fmt::format("{}_rule_id", direction)); !id.empty())
      text += fmt::format("  {}{} rule {}", label, direction, id);
  }
  return text;
}

void PrintFlow(const json::value& flow) {
  const std::string event = GetText(flow, "event");
  const std::string reason = GetText(flow, "reason");
  const std::string first_epoch = GetText(flow, "first_epoch");
  const std::string epoch = GetText(flow, "epoch");
  std::string details = first_epoch == epoch ? "epoch " + epoch : fmt::format("epochs {} to {}", first_epoch, epoch);
  if (const std::string request = GetText(flow.at("edit"), "request"); !request.empty())
    details += " (" + request + ")";
  if (!reason.empty()) details += "  " + reason;
  // A denial may also name the egress rule that allowed the connection, which did not decide it.
  if (flow.at("verdict").at("allowed").as_bool()) {
    details += DescribeRules(flow.at("verdict"), "");
  } else if (reason.ends_with("_deny_rule")) {
    const char* const field = reason.starts_with("egress") ? "egress_rule_id" : "ingress_rule_id";
    details += " " + GetText(flow.at("verdict"), field);
  } else if (event == "cut") {
    details += DescribeRules(flow.at("admission"), "had ");
  }
  if (event != "open" && event != "deny") {
    details += fmt::format("  {}+{} packets, {}+{} bytes", GetText(flow, "packets"), GetText(flow, "reply_packets"),
                           GetText(flow, "bytes"), GetText(flow, "reply_bytes"));
  }
  constexpr size_t kMillisecondTimeLength = 23;
  fmt::print("{}\n",
             EscapeText(fmt::format("{}Z  {:6}  {}  {}", GetText(flow, "time").substr(0, kMillisecondTimeLength), event,
                                    DescribeFlow(flow), details)));
}

void WarnOfOmissions(const json::value& body) {
  const auto count =
      body.at("omitted_count").to_number<uint64_t>() + body.at("pending_omitted_count").to_number<uint64_t>();
  if (count == 0) return;
  PrintWarning(fmt::format("the switches have omitted {}, because of their rate limit, their disk or a damaged file",
                           FormatCount(count, "record")));
}

// Reads from `cursors` to the end, and returns the pages as one response.
json::value ReadPages(ApiClient& client, const std::string& target, const json::value& cursors) {
  json::value body = client.Send("POST", target, {{"cursors", cursors}}).body;
  while (body.at("has_more").as_bool()) {
    json::value next = client.Send("POST", target, {{"cursors", body.at("cursors")}}).body;
    json::array& flows = body.at("flows").as_array();
    std::ranges::move(next.at("flows").as_array(), std::back_inserter(flows));
    next.at("flows") = std::move(flows);
    next.at("omitted_count") =
        body.at("omitted_count").to_number<uint64_t>() + next.at("omitted_count").to_number<uint64_t>();
    body = std::move(next);
  }
  std::ranges::stable_sort(body.at("flows").as_array(), {},
                           [](const json::value& flow) { return flow.at("time").as_string().subview(); });
  return body;
}

[[noreturn]] void FollowFlows(ApiClient& client, const FlowOptions& options, const std::string& target,
                              json::value body) {
  json::value unanswered_hosts = json::array();
  const json::value first_cursors = body.at("cursors");
  for (;; body = client.Send("POST", target, {{"cursors", body.at("cursors")}}).body) {
    for (const json::value& flow : body.at("flows").as_array()) options.prints_json ? PrintJson(flow) : PrintFlow(flow);
    fflush(stdout);
    // A pending count comes again as a final one, unless a host cannot write it.
    if (std::exchange(unanswered_hosts, body.at("unanswered_hosts")) != body.at("unanswered_hosts"))
      WarnOfUnansweredHosts(body);
    if (!body.at("flows").as_array().empty()) body.at("pending_omitted_count") = 0;
    WarnOfOmissions(body);
    if (GetText(body, "has_evicted_records") == "true" && body.at("cursors") != first_cursors)
      PrintWarning("a switch has discarded records before they were read");
    if (!body.at("has_more").as_bool()) std::this_thread::sleep_for(kFollowInterval);
  }
}

void ListFlows(ApiClient& client, const FlowOptions& options) {
  const std::string page_target = MakeFlowTarget(client, options, kPageSize);
  const bool lists_all = options.limit.empty() && (options.lists_all || HasParameter(options.parameters, "epoch") ||
                                                   HasParameter(options.parameters, "since"));
  const json::value body = lists_all ? ReadPages(client, page_target, json::object())
                                     : client.Get(MakeFlowTarget(client, options, options.limit));
  if (options.follows) FollowFlows(client, options, page_target, body);
  const json::array& flows = body.at("flows").as_array();
  if (options.prints_json) {
    PrintJson(body);
  } else {
    for (const json::value& flow : flows) PrintFlow(flow);
    if (body.at("has_more").as_bool()) {
      fmt::print("Older records are not shown (see --all and --since).\n");
    } else if (flows.empty()) {
      fmt::print("No records. `openstack network log list` shows what is logged.\n");
    }
  }
  WarnOfOmissions(body);
  WarnOfUnansweredHosts(body);
}

}  // namespace

void RegisterFlowCommand(CLI::App& app) {
  Command flows(app, "flows", "Show or follow flow records, with the rule and the edit behind each", ListFlows);
  const auto add_filter = [&](const char* name, const char* key, const char* type_name, const char* description) {
    flows.AddParameter(name, &FlowOptions::parameters, key, description)->type_name(type_name);
  };
  flows.AddOption("--event", &FlowOptions::events, "open, deny, cut, resume or close; separate several with commas")
      ->delimiter(',')
      ->type_name("NAME");
  add_filter("--epoch", "epoch", "EPOCH",
             "The cuts and resumptions that this edit caused or, if they show a range of epochs, may have caused");
  add_filter("--port", "port", "NAME|ID", "Either end is this port");
  add_filter("--address", "address", "PREFIX", "An address is in this prefix");
  add_filter("--protocol", "protocol", "NAME|NUMBER", "Of this protocol");
  add_filter("--l4-port", "l4_port", "NUMBER", "An L4 port is this");
  add_filter("--rule", "rule", "ID", "This rule admitted or decided it");
  add_filter("--host", "host_id", "HOST", "This host recorded it");
  add_filter("--since", "since", "TIME|AGE", "Every record from this time on: ISO 8601, or an age such as 10m");
  add_filter("--until", "until", "TIME|AGE", "Only records up to this time");
  CLI::Option* const limit =
      flows.AddOption("--limit", &FlowOptions::limit, "The newest records, at most 1000 (default: 100)");
  limit->type_name("COUNT");
  flows.AddFlag("--all", &FlowOptions::lists_all, "Every record that the switches keep")->excludes(limit);
  flows.AddFlag("-f,--follow", &FlowOptions::follows, "Then print new records, until interrupted");
}

}  // namespace epochwall::client

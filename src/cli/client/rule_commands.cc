// rule list, add and delete.
#include <fmt/format.h>

#include <set>
#include <thread>

#include "absl/strings/str_replace.h"
#include "cli/client/command.h"
#include "cli/client/commands.h"
#include "cli/client/execution.h"
#include "cli/client/output.h"
#include "control/api/rule_priority.h"
#include "control/api/store/caller.h"
#include "control/api/store/resource_ids.h"
#include "protocol/lease/timings.h"

namespace epochwall::client {
namespace {

struct ListOptions : CommandOptions {
  std::string group;
  bool shows_hits = false;
};

struct AddOptions : CommandOptions {
  std::string group;
  Parameters fields;
  bool is_ingress = false;
  bool is_egress = false;
  bool may_exist = false;
};

struct DeleteOptions : CommandOptions {
  std::vector<std::string> ids;
  bool if_exists = false;
};

std::string GetFlagName(std::string_view field) { return "--" + absl::StrReplaceAll(std::string(field), {{"_", "-"}}); }

void ListRules(ApiClient& client, const ListOptions& options) {
  Parameters filters = {{"project_id", client.GetProjectId()}};
  if (!options.group.empty()) {
    const json::object group = client.Resolve(kSecurityGroups, options.group, {"id", "project_id"});
    filters = {{"project_id", GetText(group, "project_id")}, {"security_group_id", GetText(group, "id")}};
  }
  json::array rules = client.ListUnfiltered(kRules, filters);
  if (options.shows_hits) {
    const json::value hits = client.Get(MakeTarget("/v1/rule-hits", {filters.front()}));
    for (json::value& rule : rules) {
      const json::value* const count = hits.at("hit_counts").as_object().if_contains(GetText(rule, "id"));
      rule.as_object()["hit_count"] = count ? *count : json::value(0);
    }
    WarnOfUnansweredHosts(hits);
  }
  if (options.prints_json) return PrintJson({{kRules.plural, std::move(rules)}});

  const GroupNames names = ProjectPolicy::FetchNames(client);
  std::multimap<std::pair<std::string, RuleSpec>, const json::value*> sorted_rules;
  for (const json::value& rule : rules) {
    sorted_rules.insert({{GetGroupName(names, GetText(rule, "security_group_id")), ParseNeutronRule(rule)}, &rule});
  }
  const auto make_row = [&](std::vector<std::string> cells) {
    if (!options.shows_hits) cells.erase(cells.begin() + 2);
    return cells;
  };
  Table table(make_row({"ID", "GROUP", "HITS", "RULE"}));
  for (const auto& [key, rule] : sorted_rules) {
    table.AddRow(
        make_row({GetText(*rule, "id"), key.first, GetText(*rule, "hit_count"), DescribeRule(key.second, names)}));
  }
  table.Print();
}

std::vector<RuleSpec> ParseRuleFlags(const AddOptions& options) {
  RuleFields fields(options.fields.begin(), options.fields.end());
  if (options.is_egress) fields["direction"] = "egress";
  if (fields.empty() && !options.is_ingress) {
    throw CommandError(ExitCode::kUsage, "the rule is empty; to allow everything, pass --ingress");
  }
  try {
    return ParseRuleFields(fields);
  } catch (const RuleFieldError& error) {
    throw CommandError(ExitCode::kUsage, fmt::format("{}: {}", GetFlagName(error.field()), error.what()));
  }
}

// GroupIndex also matches an ID as a name, because `export` names some groups after their IDs.
bool IsIdMatchedAsName(const std::string& argument, const std::string& resolved_id) {
  return api::IsUuid(argument) && argument != resolved_id;
}

void AddRule(ApiClient& client, const AddOptions& options) {
  const std::vector<RuleSpec> rules = ParseRuleFlags(options);
  const ProjectPolicy current =
      ProjectPolicy::Fetch(client, [&](const std::string& key) { return options.may_exist && key == options.group; });
  const GroupIndex index(current);
  const std::string group_id = index.FindOwnGroup(RuleSpec::Remote::kSecurityGroup, options.group, "GROUP");
  if (group_id.empty() || IsIdMatchedAsName(options.group, group_id)) {
    throw CommandError(ExitCode::kFailure, fmt::format("project {} has no security group '{}'", current.project_id,
                                                       EscapeText(options.group)));
  }
  const auto& group = *std::ranges::find(current.document.security_groups, group_id, &SecurityGroupSpec::origin);
  Plan plan{.names = current.ListNames(), .omits_completed_changes = options.may_exist};
  for (const RuleSpec& declared_rule : rules) {
    const RuleSpec rule = index.ResolveRemote(declared_rule, "rule add");
    if (IsIdMatchedAsName(declared_rule.remote, rule.remote)) {
      throw CommandError(ExitCode::kUsage, fmt::format("no remote group has the ID '{}'", declared_rule.remote));
    }
    const bool exists = std::ranges::any_of(group.rules, [&](const auto& entry) {
      RuleSpec other = entry.first;
      other.description = rule.description;
      return other == rule;
    });
    if (!exists) plan.CreateRule(rule, group_id, "");
  }
  ExecutePlan(client, options, plan);
}

void DeleteRules(ApiClient& client, const DeleteOptions& options) {
  Plan plan{.names = ProjectPolicy::FetchNames(client), .omits_completed_changes = options.if_exists};
  bool is_any_missing = false;
  for (const std::string& id : std::set(options.ids.begin(), options.ids.end())) {
    const json::array rules = client.List(kRules, {{"id", id}});
    is_any_missing |= rules.empty();
    if (!rules.empty()) {
      plan.DeleteRule(ParseNeutronRule(rules.front()), GetText(rules.front(), "security_group_id"), id);
    } else if (!options.if_exists) {
      throw CommandError(ExitCode::kFailure, fmt::format("no rule has the ID '{}'", EscapeText(id)));
    }
  }
  const Instant deadline = BootClock::now() + lease::kEnforcementDeadline;
  const bool is_project_unknown =
      options.connection.project.empty() && client.GetProjectId() == api::kOperatorProjectId;
  ExecutePlan(client, options, plan);
  // The missing rule may have been any project's, so only the deadline shows that its deletion is enforced.
  if (is_any_missing && is_project_unknown && options.waits && !options.is_dry_run)
    std::this_thread::sleep_for(deadline - BootClock::now());
}

void RegisterAdd(CLI::App& group) {
  Command add(group, "add", "Add a rule, for both IP versions unless its flags select one", AddRule);
  add.AddOption("GROUP", &AddOptions::group, "The security group's name or ID")->required();
  CLI::Option* const ingress = add.AddFlag("--ingress", &AddOptions::is_ingress, "For connections to the VM (default)");
  add.AddFlag("--egress", &AddOptions::is_egress, "For connections from the VM")->excludes(ingress);
  const auto add_field = [&](const char* field, const char* type_name, const std::string& description) {
    add.AddParameter(GetFlagName(field), &AddOptions::fields, field, description)->type_name(type_name);
  };
  add_field("protocol", "NAME|NUMBER", "Such as tcp, udp or icmp (default: any)");
  add_field("dst_port", "PORT[:PORT]", "The responder's port or port range");
  add_field("icmp_type", "NUMBER", "The ICMP type");
  add_field("icmp_code", "NUMBER", "The ICMP code");
  add_field("remote_ip", "PREFIX", "The other end's address or prefix");
  add_field("remote_group", "NAME|ID", "A security group of the other end");
  add_field("remote_address_group", "NAME|ID", "An address group that contains the other end");
  add_field("ethertype", "IPv4|IPv6", "Only this IP version");
  add_field("action", "allow|deny", "Default: allow");
  add_field("priority", "NUMBER", fmt::format("0 to 65535, lowest first (default: {})", api::kDefaultRulePriority));
  add_field("description", "TEXT", "A note for people");
  add.AddFlag("--may-exist", &AddOptions::may_exist, "Succeed if the group already has the rule");
  add.AddDryRunFlag();
  add.AddWaitFlag();
}

}  // namespace

void RegisterRuleCommands(CLI::App& app) {
  CLI::App& group = *app.add_subcommand("rule", "List, add and delete security group rules")->require_subcommand(1);
  Command list(group, "list", "List rules, in order of precedence within each group", ListRules);
  list.AddOption("GROUP", &ListOptions::group, "A security group's name or ID (default: all of the project's)");
  list.AddFlag("--hits", &ListOptions::shows_hits, "Show how many connections each rule decided");

  RegisterAdd(group);

  Command remove(group, "delete", "Delete rules, in one epoch", DeleteRules);
  remove.AddOption("ID", &DeleteOptions::ids, "The rules' IDs")->required();
  remove.AddFlag("--if-exists", &DeleteOptions::if_exists, "Succeed if a rule is already gone");
  remove.AddDryRunFlag();
  remove.AddWaitFlag();
}

}  // namespace epochwall::client

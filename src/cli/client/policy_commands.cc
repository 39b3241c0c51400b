// apply, export and import.
#include <fmt/format.h>

#include <set>

#include "cli/client/aws_import.h"
#include "cli/client/command.h"
#include "cli/client/commands.h"
#include "cli/client/execution.h"
#include "cli/client/input_file.h"
#include "cli/client/neutron_import.h"
#include "cli/client/output.h"
#include "cli/client/policy_replay.h"
#include "cli/client/router_plan.h"

namespace epochwall::client {
namespace {

constexpr int kPreconditionFailedStatus = 412;

Instant ComputeDeadline(const ConnectionOptions& options) {
  return BootClock::now() + FromSeconds(options.timeout_seconds);
}

struct ApplyOptions : CommandOptions {
  std::string path;
  bool prunes = false;
};

void ApplyPolicy(ApiClient& client, const ApplyOptions& options) {
  const PolicyDocument declared = ReadPolicyFile(options.path);
  std::set<std::string> keys;
  for (const auto& group : declared.address_groups) keys.insert(group.name);
  for (const auto& group : declared.security_groups) keys.insert(group.name);
  const auto is_affected = [&](const std::string& key) { return options.prunes || keys.contains(key); };
  const Instant deadline = ComputeDeadline(options.connection);
  while (true) {
    // Precedes the other reads, so that a restore between any two requests fails the precondition.
    const json::value generation = client.Get("/v1/generation").at("generation");
    const ProjectPolicy current = ProjectPolicy::FetchSnapshot(client, is_affected, deadline);
    Plan plan = MakePlan(declared, current, options.prunes);
    if (!declared.routers.empty()) PlanRouters(declared.routers, FetchRouters(client), plan);
    plan.precondition["generation"] = generation;
    try {
      return ExecutePlan(client, options, plan);
    } catch (const RefusedRequest& refusal) {
      if (refusal.status() != kPreconditionFailedStatus || BootClock::now() >= deadline) throw;
    }
  }
}

// A group is written under its name, or under its ID if the name would not identify it.
void ExportPolicy(const ConnectionOptions& options) {
  using Remote = RuleSpec::Remote;
  ApiClient client(options);
  ProjectPolicy policy = FetchWholePolicy(client, ComputeDeadline(options));
  AssignRouterKeys(policy.document.routers);
  GroupNames keys;
  const auto assign_keys = [&](Remote kind, const auto& groups) {
    std::map<std::string, int> key_counts = {{"", 1}};
    for (const auto& group : groups) {
      ++key_counts[group.name];
      ++key_counts[group.origin];
    }
    for (const auto& group : groups)
      keys[{kind, group.origin}] = key_counts[group.name] == 1 ? group.name : group.origin;
  };
  assign_keys(Remote::kSecurityGroup, policy.document.security_groups);
  std::vector<AddressGroupSpec> address_groups = policy.shared_groups;
  for (const auto& group : policy.document.address_groups) address_groups.push_back({group.name, group.origin});
  assign_keys(Remote::kAddressGroup, address_groups);

  for (AddressGroupSpec& group : policy.document.address_groups)
    group.name = keys.at({Remote::kAddressGroup, group.origin});
  for (SecurityGroupSpec& group : policy.document.security_groups) {
    group.name = keys.at({Remote::kSecurityGroup, group.origin});
    for (const auto& [rule, id] : std::exchange(group.rules, {})) {
      RuleSpec named_rule = rule;
      named_rule.remote = GetGroupName(keys, rule.remote, rule.remote_kind);
      group.rules.emplace(std::move(named_rule), id);
    }
  }
  fmt::print("{}", FormatPolicyFile(policy.document));
}

struct ImportOptions {
  std::string path;
  std::string vpc_id;
  bool allows_omissions = false;
  std::string name;
  bool is_shared = false;
};

void ImportAws(const ImportOptions& options) {
  const AwsImport result = ImportAwsSecurityGroups(options.path, options.vpc_id);
  for (const std::string& omission : result.omissions) PrintWarning(omission);
  if (!options.allows_omissions && !result.omissions.empty()) {
    throw CommandError(ExitCode::kFailure, fmt::format("the file has {}; pass --allow-omissions to convert the rest",
                                                       FormatCount(result.omissions.size(), "omission")));
  }
  for (const std::string& omission : result.omissions) fmt::print("# Omitted: {}\n", EscapeText(omission));
  fmt::print("{}", FormatPolicyFile(result.document));
}

void ImportPrefixes(const ImportOptions& options) {
  PolicyDocument document;
  document.address_groups.push_back(
      {.name = options.name, .is_shared = options.is_shared, .addresses = ReadPrefixList(options.path)});
  fmt::print("{}", FormatPolicyFile(document));
}

void RegisterImport(CLI::App& app) {
  CLI::App& group = *app.add_subcommand("import", "Convert another format to a policy file, or copy from Neutron");
  group.require_subcommand(1);
  const auto options = std::make_shared<ImportOptions>();

  CLI::App& aws = *group.add_subcommand("aws", "Convert the output of `aws ec2 describe-security-groups`");
  aws.add_option("FILE", options->path, "JSON or YAML; - reads standard input")->required();
  aws.add_option("--vpc", options->vpc_id, "Take only the groups of this VPC")->type_name("ID");
  aws.add_flag("--allow-omissions", options->allows_omissions, "Convert the rest if a rule cannot be expressed");
  aws.add_flag("--strict")
      ->description("The default: fail if a rule cannot be expressed")
      ->excludes("--allow-omissions");
  aws.callback([options] { ImportAws(*options); });

  CLI::App& prefixes = *group.add_subcommand("prefixes", "Convert a list of prefixes to an address group");
  prefixes.add_option("FILE", options->path, "One address or prefix on each line; - reads standard input")->required();
  prefixes.add_option("--name", options->name, "The address group's name")->required();
  prefixes.add_flag("--shared", options->is_shared, "Make it an operator's group that every project can reference");
  prefixes.callback([options] { ImportPrefixes(*options); });

  RegisterNeutronImport(group);
}

}  // namespace

void RegisterPolicyCommands(CLI::App& app) {
  Command apply(app, "apply", "Make groups, rules and routes match a policy file, in one epoch", ApplyPolicy);
  apply.AddOption("-f,--file", &ApplyOptions::path, "The YAML policy file; - reads standard input")
      ->type_name("FILE")
      ->required();
  apply.AddFlag("--prune", &ApplyOptions::prunes, "Also delete the groups that the file does not declare");
  apply.AddFlag("--in-steps", &ApplyOptions::allows_partial_states,
                "Use several epochs if the changes to existing groups exceed one transaction");
  apply.AddDryRunFlag();
  apply.AddWaitFlag();
  apply.app().footer(R"(A policy file:
  address_groups:
    office: {addresses: [10.8.0.0/16]}
  security_groups:
    web:
      rules:
        - {direction: ingress, protocol: tcp, dst_port: 443, remote_address_group: office}
        - {direction: egress})");

  CLI::App& export_command =
      *app.add_subcommand("export", "Print a project's groups, rules and routes as a policy file");
  const auto options = std::make_shared<ConnectionOptions>();
  options->AddTo(export_command);
  export_command.callback([options] { ExportPolicy(*options); });

  RegisterImport(app);
}

}  // namespace epochwall::client

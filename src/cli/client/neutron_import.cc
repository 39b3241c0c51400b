#include "cli/client/neutron_import.h"

#include <fmt/format.h>

#include <charconv>

#include "cli/client/neutron_conversion.h"
#include "cli/client/output.h"
#include "cli/cluster/keystone_credentials.h"
#include "control/api/store/resource_ids.h"
#include "control/openstack/session.h"

namespace epochwall::client {
namespace {

constexpr Duration kPageTimeout = 5min;
constexpr size_t kMaxOperationCount = 5000;  // Of one transaction.

struct ImportOptions : CommandOptions {
  std::string clouds_file;
  std::string cloud_name;
  bool allows_omissions = false;
};

// Uses only the marker of a `next` link, whose host may be one behind a proxy.
json::array ReadSourceCollection(openstack::Session& session, const std::string& project_id, const std::string& path,
                                 const std::string& plural, const Parameters& filters = {}) {
  json::array resources;
  for (bool has_next_page = true; has_next_page;) {
    Parameters parameters = filters;
    if (plural != "quotas") parameters.emplace_back("limit", "500");
    if (plural != "quotas" && !project_id.empty()) parameters.emplace_back("project_id", project_id);
    if (!resources.empty()) parameters.emplace_back("marker", GetText(resources.back(), "id"));
    const HttpResponse response =
        session.Call("network", {"GET", MakeTarget("/v2.0/" + path, parameters)}, kPageTimeout);
    if (response.status == 404 && resources.empty() && plural != "networks") break;  // The extension is not enabled.
    if (response.status == 403) {
      throw openstack::ServiceError(fmt::format(
          "Neutron's list of {} got status 403; FILE needs an admin's credentials, also with --project", path));
    }
    if (response.status != 200)
      throw openstack::ServiceError(fmt::format("Neutron's list of {} got status {}", path, response.status));
    json::object body = json::parse(response.body).as_object();
    json::array& page = body.at(plural).as_array();
    const json::value* const links = body.if_contains(plural + "_links");
    has_next_page =
        !page.empty() && links != nullptr &&
        std::ranges::any_of(links->as_array(), [](const json::value& link) { return GetText(link, "rel") == "next"; });
    std::ranges::move(page, std::back_inserter(resources));
  }
  // The list of quotas has no filter.
  const auto is_of_other_project = [&](const json::value& resource) {
    return !project_id.empty() && GetText(resource, "project_id") != project_id;
  };
  resources.erase(std::remove_if(resources.begin(), resources.end(), is_of_other_project), resources.end());
  return resources;
}

// Reads each collection once.
CollectionReader CacheCollections(std::function<json::array(const std::string&, const std::string&)> read) {
  const auto collections = std::make_shared<std::map<std::string, json::array>>();
  return
      [collections, read = std::move(read)](const std::string& path, const std::string& plural) -> const json::array& {
        if (!collections->contains(path)) collections->emplace(path, read(path, plural));
        return collections->at(path);
      };
}

NeutronSource OpenSource(ApiClient& client, const ImportOptions& options) {
  // A project that has made no request here has no name here yet.
  const std::string& project = options.connection.project;
  const std::string project_id = project.empty() || api::IsProjectId(project) ? project : client.GetProjectId();
  const auto session =
      std::make_shared<openstack::Session>(cluster::ReadCloudsFile(options.clouds_file, options.cloud_name));
  NeutronSource source{CacheCollections([=](const std::string& path, const std::string& plural) {
    return ReadSourceCollection(*session, project_id, path, plural);
  })};
  if (project_id.empty()) return source;
  source.list_network_ports = [session](const std::string& network_id) {
    return ReadSourceCollection(*session, "", "ports", "ports", {{"network_id", network_id}});
  };
  return source;
}

NeutronConversion CompareClouds(const NeutronSource& source, ApiClient& client) {
  NeutronDestination destination;
  destination.read = CacheCollections([&](const std::string& path, const std::string& plural) {
    return client.ListUnfiltered({"/v2.0/" + path, "", plural}, {});
  });
  const json::value hosts = client.Get("/v1/hosts");
  for (const json::value& host : hosts.at("hosts").as_array()) destination.host_ids.insert(GetText(host, "host_id"));
  destination.default_quota = client.Get("/v2.0/quotas/operator/default").at("quota");
  return ConvertNeutronResources(source, destination);
}

// Adds the differences that remain after an import, unless `omissions` has them already.
void AddRemainingDifferences(NeutronConversion remainder, std::vector<std::string>& omissions) {
  for (const auto& [project, operations] : remainder.operations) {
    for (const NeutronOperation& operation : operations) {
      if (operation.request.at("path").as_string().starts_with("/v2.0/quotas/")) continue;
      remainder.omissions.push_back(operation.subject + " is skipped: it is missing after the import");
    }
  }
  // Without the value and the reason.
  const auto get_summary = [](const std::string& text) {
    return text.substr(0, std::min(text.find(" ("), text.find(": ")));
  };
  std::set<std::string> summaries;
  for (const std::string& omission : omissions) summaries.insert(get_summary(omission));
  for (std::string& omission : remainder.omissions) {
    if (summaries.insert(get_summary(omission)).second) omissions.push_back(std::move(omission));
  }
}

// Sends operations as transactions, and notes those that the API refuses.
class Importer {
 public:
  Importer(ApiClient& client, std::vector<std::string>& omissions) : client_(client), omissions_(omissions) {}

  // Removes the refused ones from `operations`. Returns false if they do not fit one transaction.
  bool TrySend(std::vector<NeutronOperation>& operations, bool is_dry_run) {
    if (operations.size() > kMaxOperationCount) return false;
    while (!operations.empty()) {
      json::array requests;
      for (const NeutronOperation& operation : operations) requests.push_back(operation.request);
      try {
        client_.Send("POST", is_dry_run ? "/v1/transactions?dry_run=true" : "/v1/transactions",
                     json::object{{"operations", std::move(requests)}});
        break;
      } catch (const RefusedRequest& refusal) {
        if (refusal.status() == 413 && operations.size() > 1) return false;
        if (!HandleRefusal(refusal.what(), operations)) throw;
      }
    }
    return true;
  }

  void Commit(std::vector<NeutronOperation> operations) {
    if (TrySend(operations, /*is_dry_run=*/false)) {
      created_count_ += CountCreates(operations);
      return;
    }
    const auto middle = operations.begin() + std::ssize(operations) / 2;
    Commit({operations.begin(), middle});
    Commit({middle, operations.end()});
  }

  static size_t CountCreates(const std::vector<NeutronOperation>& operations) {
    return std::ranges::count_if(operations,
                                 [](const auto& operation) { return operation.request.at("method") == "POST"; });
  }
  size_t created_count() const { return created_count_; }

 private:
  // Returns false unless `message` concerns one operation.
  bool HandleRefusal(std::string_view message, std::vector<NeutronOperation>& operations) {
    constexpr std::string_view kPrefix = "operations[";
    const size_t start = message.find(kPrefix);
    size_t index = operations.size();
    if (start != std::string_view::npos)
      std::from_chars(message.begin() + start + kPrefix.size(), message.end(), index);
    if (index >= operations.size()) return false;
    const std::string_view reason = message.substr(message.find(' ', start) + 1);
    if (reason.starts_with("Project "))
      throw CommandError(ExitCode::kFailure, fmt::format("{} Run `epochwall up --keystone FILE` first.", reason));
    NeutronOperation& operation = operations[index];
    if (operation.subject.starts_with("network ") && reason.find("mtu") != std::string_view::npos &&
        operation.request.at("body").at("network").as_object().erase("mtu") != 0) {
      omissions_.push_back(fmt::format("{} loses mtu: {}", operation.subject, reason));
    } else {
      omissions_.push_back(fmt::format("{} is skipped: {}", operation.subject, reason));
      operations.erase(operations.begin() + static_cast<ptrdiff_t>(index));
    }
    return true;
  }

  ApiClient& client_;
  std::vector<std::string>& omissions_;
  size_t created_count_ = 0;
};

void PrintResult(const ImportOptions& options, bool is_committed, size_t resource_count,
                 const std::vector<std::string>& omissions) {
  if (options.prints_json) {
    return PrintJson(json::object{{"committed", is_committed},
                                  {"resource_count", resource_count},
                                  {"omissions", json::array(omissions.begin(), omissions.end())}});
  }
  for (const std::string& omission : omissions) fmt::print("{}\n", EscapeText(omission));
  fmt::print("{} {}, with {}.\n", is_committed ? "Imported" : "Would import", FormatCount(resource_count, "resource"),
             FormatCount(omissions.size(), "omission"));
}

void ImportNeutron(ApiClient& client, const ImportOptions& options) try {
  const NeutronSource source = OpenSource(client, options);
  NeutronConversion conversion = CompareClouds(source, client);
  Importer importer(client, conversion.omissions);
  size_t resource_count = 0;
  for (auto& [project, operations] : conversion.operations) {
    const auto is_independent = std::not_fn(std::mem_fn(&NeutronOperation::needs_other_project));
    const auto tail = std::ranges::stable_partition(operations, is_independent);
    const std::vector dependent_operations(tail.begin(), tail.end());
    operations.erase(tail.begin(), tail.end());
    if (!importer.TrySend(operations, /*is_dry_run=*/true))
      PrintWarning(
          fmt::format("project {} exceeds one transaction, so only its import shows what the API refuses", project));
    resource_count += Importer::CountCreates(operations);
    std::ranges::copy(dependent_operations, std::back_inserter(operations));
  }
  const auto has_refused_omissions = [&] { return !conversion.omissions.empty() && !options.allows_omissions; };
  if (options.is_dry_run || has_refused_omissions()) {
    PrintResult(options, /*is_committed=*/false, resource_count, conversion.omissions);
    if (options.is_dry_run) return;
    throw CommandError(ExitCode::kFailure, "nothing was imported; pass --allow-omissions to import the rest");
  }
  try {
    using enum ImportPhase;
    for (const ImportPhase phase : {kPublicAddresses, kResources, kLinks, kQuotas}) {
      for (const auto& [project, operations] : conversion.operations) {
        std::vector<NeutronOperation> selected = operations;
        std::erase_if(selected, [&](const NeutronOperation& each) { return each.phase != phase; });
        importer.Commit(std::move(selected));
      }
    }
    AddRemainingDifferences(CompareClouds(source, client), conversion.omissions);
  } catch (const CommandError& error) {
    throw CommandError(ExitCode::kUnavailable,
                       fmt::format("{}; a part may be imported, and a repeat continues", error.what()));
  }
  PrintResult(options, /*is_committed=*/true, importer.created_count(), conversion.omissions);
  if (has_refused_omissions())
    throw CommandError(ExitCode::kUnavailable, "the copy differs from Neutron in the listed omissions");
} catch (const openstack::ServiceError& error) {
  throw CommandError(ExitCode::kFailure, error.what());
}

}  // namespace

void RegisterNeutronImport(CLI::App& import_group) {
  Command command(import_group, "neutron", "Copy a cloud's networks, ports and groups, with their IDs (operator)",
                  ImportNeutron);
  command.AddOption("FILE", &ImportOptions::clouds_file, "A clouds.yaml for the cloud whose Neutron is read")
      ->required()
      ->check(CLI::ExistingFile);
  command.AddOption("--cloud", &ImportOptions::cloud_name, "The cloud in FILE, if it has several")->type_name("NAME");
  command.AddFlag("--dry-run", &ImportOptions::is_dry_run, "Change nothing; list what cannot be imported");
  command.AddFlag("--allow-omissions", &ImportOptions::allows_omissions,
                  "Import the rest if something cannot be imported");
}

}  // namespace epochwall::client

#include "cli/client/project_policy.h"

namespace epochwall::client {
namespace {

// Ignores --project, which would hide the operator's shared groups.
json::array ListGroups(ApiClient& client, const Collection& collection, Parameters parameters) {
  for (const char* const field : {"id", "name", "description", "project_id"}) parameters.emplace_back("fields", field);
  if (collection.path == kAddressGroups.path) parameters.emplace_back("fields", "shared");
  return client.ListUnfiltered(collection, parameters);
}

AddressGroupSpec ParseAddressGroup(const json::value& group) {
  return {GetText(group, "name"), GetText(group, "id"), GetText(group, "description"), group.at("shared").as_bool()};
}

std::vector<IpPrefix> FetchAddresses(ApiClient& client, const std::string& id) {
  const json::value body = client.Get(MakeTarget(JoinPath(kAddressGroups.path, id), {{"fields", "addresses"}}));
  std::vector<IpPrefix> addresses;
  for (const json::value& text : body.at(kAddressGroups.singular).at("addresses").as_array()) {
    addresses.push_back(IpPrefix::Parse(text.as_string()).value());
  }
  std::ranges::sort(addresses);
  return addresses;
}

}  // namespace

ProjectPolicy ProjectPolicy::Fetch(ApiClient& client, const std::function<bool(const std::string&)>& needs_contents) {
  ProjectPolicy policy{.project_id = client.GetProjectId()};
  const Parameters own = {{"project_id", policy.project_id}};
  for (const json::value& group : ListGroups(client, kAddressGroups, {{"shared", "true"}})) {
    if (GetText(group, "project_id") != policy.project_id) policy.shared_groups.push_back(ParseAddressGroup(group));
  }
  for (const json::value& group : ListGroups(client, kAddressGroups, own)) {
    AddressGroupSpec& spec = policy.document.address_groups.emplace_back(ParseAddressGroup(group));
    if (needs_contents(spec.name) || needs_contents(spec.origin)) spec.addresses = FetchAddresses(client, spec.origin);
  }
  std::map<std::string, size_t> indexes_by_id;
  for (const json::value& group : ListGroups(client, kSecurityGroups, own)) {
    if (needs_contents(GetText(group, "name")) || needs_contents(GetText(group, "id"))) {
      indexes_by_id[GetText(group, "id")] = policy.document.security_groups.size();
    }
    policy.document.security_groups.push_back(
        {GetText(group, "name"), GetText(group, "id"), GetText(group, "description")});
  }
  if (indexes_by_id.empty()) return policy;
  // Filters with one name are ORed. Past this many, the request line would grow too long.
  constexpr size_t kMaxFilterCount = 50;
  Parameters filters = own;
  if (indexes_by_id.size() <= kMaxFilterCount) {
    for (const auto& [id, index] : indexes_by_id) filters.emplace_back("security_group_id", id);
  }
  for (const json::value& rule : client.ListUnfiltered(kRules, filters)) {
    const auto found = indexes_by_id.find(GetText(rule, "security_group_id"));
    if (found == indexes_by_id.end()) continue;
    policy.document.security_groups[found->second].rules.emplace(ParseNeutronRule(rule), GetText(rule, "id"));
  }
  return policy;
}

GroupNames ProjectPolicy::FetchNames(ApiClient& client) {
  return Fetch(client, [](const std::string&) { return false; }).ListNames();
}

GroupNames ProjectPolicy::ListNames() const {
  GroupNames names;
  for (const auto& group : document.security_groups) names[group.origin] = group.name;
  for (const auto& group : document.address_groups) names[group.origin] = group.name;
  for (const auto& group : shared_groups) names[group.origin] = group.name;
  return names;
}

}  // namespace epochwall::client

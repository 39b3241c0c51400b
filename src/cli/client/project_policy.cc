#include "cli/client/project_policy.h"

#include <set>

namespace epochwall::client {
namespace {

using Remote = RuleSpec::Remote;

// Ignores --project, which would hide the operator's shared groups.
json::array ListGroups(ApiClient& client, const Collection& collection, Parameters parameters) {
  for (const char* const field : {"id", "name", "description", "project_id", "epoch"})
    parameters.emplace_back("fields", field);
  if (collection.path == kAddressGroups.path) parameters.emplace_back("fields", "shared");
  return client.ListUnfiltered(collection, parameters);
}

AddressGroupSpec ParseAddressGroup(const json::value& group) {
  return {GetText(group, "name"), GetText(group, "id"), GetText(group, "description"), group.at("shared").as_bool()};
}

// A group that was deleted since it was listed has none. The next list, or the history, shows that deletion.
std::vector<IpPrefix> FetchAddresses(ApiClient& client, const std::string& id) try {
  const json::value body = client.Get(MakeTarget(JoinPath(kAddressGroups.path, id), {{"fields", "addresses"}}));
  std::vector<IpPrefix> addresses;
  for (const json::value& text : body.at(kAddressGroups.singular).at("addresses").as_array()) {
    addresses.push_back(IpPrefix::Parse(text.as_string()).value());
  }
  std::ranges::sort(addresses);
  return addresses;
} catch (const RefusedRequest& refusal) {
  if (refusal.status() != 404) throw;
  return {};
}

// A group's `epoch` advances with its rules and addresses. So if two successive lists show the same epochs, the
// contents that were read between or before them belong to one state of the project.
class PolicyFetcher {
 public:
  PolicyFetcher(ApiClient& client, const std::function<bool(const std::string&)>& needs_contents)
      : client_(client), needs_contents_(needs_contents), project_filter_{{"project_id", client.GetProjectId()}} {}

  // Lists the groups, and fetches the contents of those that have changed. Returns false if none has.
  bool Refresh() {
    shared_groups_ = ListGroups(client_, kAddressGroups, {{"shared", "true"}});
    address_groups_ = ListGroups(client_, kAddressGroups, project_filter_);
    security_groups_ = ListGroups(client_, kSecurityGroups, project_filter_);
    const GroupEpochs address_epochs = SelectEpochs(address_groups_);
    const GroupEpochs rule_epochs = SelectEpochs(security_groups_);
    if (address_epochs == address_epochs_ && rule_epochs == rule_epochs_) return false;
    for (const std::string& id : ListChangedIds(address_epochs, address_epochs_))
      addresses_[id] = FetchAddresses(client_, id);
    FetchRules(ListChangedIds(rule_epochs, rule_epochs_));
    address_epochs_ = address_epochs;
    rule_epochs_ = rule_epochs;
    return true;
  }

  ProjectPolicy TakePolicy() && {
    ProjectPolicy policy{.project_id = client_.GetProjectId()};
    for (const GroupEpochs* epochs : {&address_epochs_, &rule_epochs_}) {
      for (const auto& [id, epoch] : *epochs) policy.epoch = std::max(policy.epoch, epoch);
    }
    for (const json::value& group : shared_groups_) {
      if (GetText(group, "project_id") != policy.project_id) policy.shared_groups.push_back(ParseAddressGroup(group));
    }
    for (const json::value& group : address_groups_) {
      AddressGroupSpec& spec = policy.document.address_groups.emplace_back(ParseAddressGroup(group));
      spec.addresses = std::move(addresses_[spec.origin]);
    }
    for (const json::value& group : security_groups_) {
      const std::string id = GetText(group, "id");
      policy.document.security_groups.push_back(
          {GetText(group, "name"), id, GetText(group, "description"), std::move(rules_[id])});
    }
    return policy;
  }

 private:
  using GroupEpochs = std::set<std::pair<std::string, Epoch>>;  // With the groups' IDs.

  GroupEpochs SelectEpochs(const json::array& groups) const {
    GroupEpochs epochs;
    for (const json::value& group : groups) {
      if (needs_contents_(GetText(group, "name")) || needs_contents_(GetText(group, "id")))
        epochs.emplace(GetText(group, "id"), group.at("epoch").to_number<Epoch>());
    }
    return epochs;
  }

  static std::set<std::string> ListChangedIds(const GroupEpochs& current, const GroupEpochs& fetched) {
    std::set<std::string> ids;
    for (const auto& entry : current) {
      if (!fetched.contains(entry)) ids.insert(entry.first);
    }
    return ids;
  }

  void FetchRules(const std::set<std::string>& group_ids) {
    if (group_ids.empty()) return;
    // Filters with one name are ORed. Past this many, the request line would grow too long.
    constexpr size_t kMaxFilterCount = 50;
    Parameters filters = project_filter_;
    for (const std::string& id : group_ids) {
      rules_.erase(id);
      if (group_ids.size() <= kMaxFilterCount) filters.emplace_back("security_group_id", id);
    }
    for (const json::value& rule : client_.ListUnfiltered(kRules, filters)) {
      const std::string group_id = GetText(rule, "security_group_id");
      if (group_ids.contains(group_id)) rules_[group_id].emplace(ParseNeutronRule(rule), GetText(rule, "id"));
    }
  }

  ApiClient& client_;
  const std::function<bool(const std::string&)>& needs_contents_;
  Parameters project_filter_;
  json::array shared_groups_;
  json::array address_groups_;
  json::array security_groups_;
  GroupEpochs address_epochs_;
  GroupEpochs rule_epochs_;
  // By the group's ID.
  std::map<std::string, std::vector<IpPrefix>> addresses_;
  std::map<std::string, std::multimap<RuleSpec, std::string>> rules_;
};

}  // namespace

void ThrowGroupsKeptChanging() {
  throw CommandError(ExitCode::kFailure,
                     "other clients kept changing the groups while they were read, until --timeout");
}

ProjectPolicy ProjectPolicy::Fetch(ApiClient& client, const std::function<bool(const std::string&)>& needs_contents) {
  PolicyFetcher fetcher(client, needs_contents);
  fetcher.Refresh();
  return std::move(fetcher).TakePolicy();
}

ProjectPolicy ProjectPolicy::FetchSnapshot(ApiClient& client,
                                           const std::function<bool(const std::string&)>& needs_contents,
                                           Instant deadline) {
  PolicyFetcher fetcher(client, needs_contents);
  for (bool is_first_pass = true;; is_first_pass = false) {
    try {
      if (!fetcher.Refresh()) return std::move(fetcher).TakePolicy();
    } catch (const RefusedRequest& refusal) {
      if (refusal.status() != 404) throw;  // Otherwise a page's marker has been deleted.
    }
    if (!is_first_pass && BootClock::now() >= deadline) ThrowGroupsKeptChanging();
  }
}

GroupNames ProjectPolicy::FetchNames(ApiClient& client) {
  return Fetch(client, [](const std::string&) { return false; }).ListNames();
}

GroupNames ProjectPolicy::ListNames() const {
  GroupNames names;
  for (const auto& group : document.security_groups) names[{Remote::kSecurityGroup, group.origin}] = group.name;
  for (const auto& group : document.address_groups) names[{Remote::kAddressGroup, group.origin}] = group.name;
  for (const auto& group : shared_groups) names[{Remote::kAddressGroup, group.origin}] = group.name;
  return names;
}

}  // namespace epochwall::client

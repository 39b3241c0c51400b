// Each group, rule and address that is read is as of some moment during the read. Replaying the history of that time
// gives each its last state, so together they are as of the history's last epoch.
#include "cli/client/policy_replay.h"

#include <ranges>

#include "cli/client/router_plan.h"

namespace epochwall::client {
namespace {

json::value FetchHistoryPage(ApiClient& client, Parameters parameters) {
  return client.Get(MakeTarget("/v1/history", client.AddProject(std::move(parameters))));
}

// Newest first. Returns nothing if some have expired.
std::optional<json::array> FetchEntriesAfter(ApiClient& client, Epoch epoch) {
  json::array entries;
  for (bool has_more = true; has_more;) {
    Parameters parameters = {{"since", std::to_string(epoch)}, {"limit", "1000"}};
    if (!entries.empty()) parameters.emplace_back("before", GetText(entries.back(), "epoch"));
    json::value page = FetchHistoryPage(client, parameters);
    if (page.at("oldest_epoch").to_number<Epoch>() > epoch) return std::nullopt;
    for (json::value& entry : page.at("history").as_array()) entries.push_back(std::move(entry));
    has_more = page.at("has_more").as_bool();
  }
  return entries;
}

class ChangeReplayer {
 public:
  explicit ChangeReplayer(PolicyDocument& document) : document_(document) {}

  void Replay(const json::value& change) {
    const std::string type = GetText(change, "type");
    if (type == kRules.singular) ReplayRule(change);
    if (type == kSecurityGroups.singular) ReplayGroup(change, document_.security_groups);
    if (type == kAddressGroups.singular) ReplayAddressGroup(change);
    if (type == kRouters.singular) ReplayRouter(change);
  }

  // Contents come last, because an epoch may list a rule before its group.
  void Finish() {
    for (SecurityGroupSpec& group : document_.security_groups) {
      const auto& rules = rules_[group.origin];
      std::erase_if(group.rules, [&](const auto& entry) { return rules.contains(entry.second); });
      for (const auto& [id, rule] : rules) {
        if (rule) group.rules.emplace(*rule, id);
      }
    }
    for (AddressGroupSpec& group : document_.address_groups) {
      const auto& memberships = memberships_[group.origin];
      std::erase_if(group.addresses, [&](const IpPrefix& prefix) { return memberships.contains(prefix); });
      for (const auto& [prefix, is_member] : memberships) {
        if (is_member) group.addresses.push_back(prefix);
      }
      std::ranges::sort(group.addresses);
    }
  }

 private:
  // Returns null if `change` deletes the group.
  template <typename Group>
  static Group* ReplayGroup(const json::value& change, std::vector<Group>& groups) {
    const std::string id = GetText(change, "id");
    const auto found = std::ranges::find(groups, id, &Group::origin);
    if (change.at("after").is_null()) {
      if (found != groups.end()) groups.erase(found);
      return nullptr;
    }
    Group& group = found != groups.end() ? *found : groups.emplace_back(Group{.origin = id});
    group.name = GetText(change.at("after"), "name");
    group.description = GetText(change.at("after"), "description");
    return &group;
  }

  void ReplayAddressGroup(const json::value& change) {
    if (AddressGroupSpec* const group = ReplayGroup(change, document_.address_groups))
      group->is_shared = change.at("after").at("shared").as_bool();
    auto& memberships = memberships_[GetText(change, "id")];
    for (const bool is_member : {false, true}) {
      for (const json::value& text : change.at(is_member ? "added_addresses" : "removed_addresses").as_array())
        memberships[IpPrefix::Parse(text.as_string()).value()] = is_member;
    }
  }

  void ReplayRouter(const json::value& change) {
    std::erase_if(document_.routers, [&](const RouterSpec& router) { return router.origin == GetText(change, "id"); });
    if (!change.at("after").is_null()) document_.routers.push_back(ParseRouter(change.at("after")));
  }

  void ReplayRule(const json::value& change) {
    const bool is_deleted = change.at("after").is_null();
    const json::value& rule = change.at(is_deleted ? "before" : "after");
    rules_[GetText(rule, "security_group_id")][GetText(change, "id")] =
        is_deleted ? std::nullopt : std::optional(ParseNeutronRule(rule));
  }

  PolicyDocument& document_;
  // The last state of each changed item, by its group's ID.
  std::map<std::string, std::map<std::string, std::optional<RuleSpec>>> rules_;
  std::map<std::string, std::map<IpPrefix, bool>> memberships_;
};

void ReplayEntries(const json::array& entries, PolicyDocument& document) {
  ChangeReplayer replayer(document);
  for (const json::value& entry : std::views::reverse(entries)) {
    // One epoch can delete a resource and create another with its ID.
    for (const bool is_deletion : {true, false}) {
      for (const json::value& change : entry.at("changes").as_array()) {
        if (change.at("after").is_null() == is_deletion) replayer.Replay(change);
      }
    }
  }
  replayer.Finish();
}

}  // namespace

Epoch FetchNewestEpoch(ApiClient& client) {
  const json::value page = FetchHistoryPage(client, {{"limit", "1"}});
  const json::array& entries = page.at("history").as_array();
  return (entries.empty() ? page.at("oldest_epoch") : entries.front().at("epoch")).to_number<Epoch>();
}

ProjectPolicy FetchWholePolicy(ApiClient& client, Instant deadline) {
  while (true) {
    const Epoch start_epoch = FetchNewestEpoch(client);
    try {
      ProjectPolicy policy = ProjectPolicy::Fetch(client, [](const std::string&) { return true; });
      policy.document.routers = FetchRouters(client);
      if (const auto entries = FetchEntriesAfter(client, start_epoch)) {
        ReplayEntries(*entries, policy.document);
        return policy;
      }
    } catch (const RefusedRequest& refusal) {
      if (refusal.status() != 404) throw;  // Otherwise a page's marker has been deleted.
    }
    if (BootClock::now() >= deadline) ThrowGroupsKeptChanging();
  }
}

}  // namespace epochwall::client

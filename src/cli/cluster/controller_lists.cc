#include "cli/cluster/controller_lists.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

namespace epochwall::cluster {

std::string DescribeOutdatedLists(const ClusterDirectory& operator_directory, const boost::json::value& health,
                                  const std::string& ignored_name) {
  std::vector<std::string> differences;
  for (const auto& [role, field] : {std::pair(kEtcdRole, "etcd_members"), {kControllerRole, "controllers"}}) {
    const boost::json::value* const entries = health.as_object().if_contains(field);
    if (entries == nullptr) continue;  // Release 0.3.0 lists no controllers.
    std::set<std::string> listed_names;
    for (const boost::json::value& entry : entries->as_array()) listed_names.emplace(entry.at("name").as_string());
    std::set<std::string> expected_names;
    for (const Node* node : operator_directory.GetNodes(role)) expected_names.insert(node->name());
    std::ranges::set_symmetric_difference(listed_names, expected_names, std::back_inserter(differences));
  }
  std::erase(differences, ignored_name);
  if (differences.empty()) return "";
  return fmt::format(
      "has not restarted since {} joined or left; run `epochwall node restart --role controller` on its machine, from "
      "a new copy of its directory",
      fmt::join(differences, ", "));
}

}  // namespace epochwall::cluster

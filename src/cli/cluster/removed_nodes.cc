#include "cli/cluster/removed_nodes.h"

#include <fmt/format.h>

#include "absl/strings/str_split.h"
#include "cli/cluster/provisioning.h"
#include "common/atomic_file.h"
#include "common/files.h"
#include "common/roles.h"

namespace epochwall::cluster {
namespace {

std::string FormatInstanceId(size_t removal_count) { return removal_count == 0 ? "" : std::to_string(removal_count); }

// For the removals of release 0.4.0. A named switch also uses a number, so some of these may never have existed.
std::set<std::string> InferRemovedSwitches(const ClusterDirectory& directory) {
  const auto& node_counts = directory.manifest().next_node_numbers();
  const NodeList switches = directory.GetNodes(kSwitchRole);
  std::set<std::string> names;
  if (!node_counts.contains(kSwitchRole) || node_counts.at(kSwitchRole) == switches.size()) return names;
  for (uint32_t number = 0; number < node_counts.at(kSwitchRole); ++number)
    names.insert(fmt::format("{}-{}", kSwitchRole, number));
  for (const Node* node : switches) names.erase(node->name());
  return names;
}

}  // namespace

RemovedNodes::RemovedNodes(const ClusterDirectory& operator_directory) : directory_(operator_directory) {
  if (!std::filesystem::exists(GetFile())) {
    for (const std::string& name : InferRemovedSwitches(directory_)) removal_counts_[name] = 1;
    return;
  }
  const std::vector<std::string> names =
      absl::StrSplit(ReadFile(GetFile()), absl::ByAnyChar(" \r\n"), absl::SkipEmpty());
  for (const std::string& name : names) ++removal_counts_[name];
}

void RemovedNodes::AddNode(const std::string& name) {
  ++removal_counts_[name];
  std::string text;
  for (const auto& [removed_name, removal_count] : removal_counts_) {
    for (size_t index = 0; index < removal_count; ++index) text += removed_name + "\n";
  }
  WriteFileAtomically(GetFile(), text);
}

std::string RemovedNodes::GetInstanceId(const Node& node) const {
  const auto found = removal_counts_.find(node.name());
  if (found == removal_counts_.end()) return "";
  const std::filesystem::path file =
      ClusterDirectory(GetMachinePath(directory_, node.machine()), {}).GetIdentityFile(node);
  return ReadInstanceId(std::filesystem::exists(file) ? ReadFile(file) : "").value_or(FormatInstanceId(found->second));
}

std::set<std::string> RemovedNodes::ListNames() const {
  std::set<std::string> names;
  for (const auto& [name, removal_count] : removal_counts_) names.insert(name);
  return names;
}

std::set<std::string> RemovedNodes::ListInstanceNames() const {
  std::set<std::string> names;
  // Release 0.4.0 wrote no file, but the names of these roles are consecutive.
  for (const auto& [role, node_count] : directory_.manifest().next_node_numbers()) {
    if (role != kRelayRole && role != kLeafRole && role != kControllerRole && role != kGatewayRole) continue;
    for (uint32_t number = 0; number < node_count; ++number) names.insert(fmt::format("{}-{}", role, number));
  }
  for (const Node* node : directory_.GetNodes()) names.erase(node->name());
  for (const auto& [name, removal_count] : removal_counts_) {
    for (size_t index = 0; index < removal_count; ++index)
      names.insert(FormatInstanceName(name, FormatInstanceId(index)));
  }
  for (const Node* node : directory_.GetNodes()) names.erase(FormatInstanceName(node->name(), GetInstanceId(*node)));
  return names;
}

}  // namespace epochwall::cluster

#include "cli/cluster/issued_serials.h"

#include <fmt/format.h>

#include <fstream>
#include <set>

#include "cli/cluster/membership.h"
#include "cli/cluster/provisioning.h"
#include "common/atomic_file.h"

namespace epochwall::cluster {
namespace {

using Serials = std::set<std::pair<std::string, uint64_t>>;  // With the node's name.

std::filesystem::path GetIssuedSerialsFile(const ClusterDirectory& directory) {
  return directory.GetSecretsDirectory() / "issued-serials";
}

Serials ReadIssuedSerials(const ClusterDirectory& directory) {
  std::ifstream file(GetIssuedSerialsFile(directory));
  Serials serials;
  std::string name;
  for (uint64_t serial = 0; file >> name >> serial;) serials.emplace(name, serial);
  return serials;
}

std::string FormatSerials(const Serials& serials) {
  std::string text;
  for (const auto& [name, serial] : serials) text += fmt::format("{} {}\n", name, serial);
  return text;
}

}  // namespace

void RecordIssuedSerials(const ClusterDirectory& operator_directory) {
  Serials serials = ReadIssuedSerials(operator_directory);
  for (const Node* node : operator_directory.GetNodes()) {
    if (!IsListedByControllers(node->role())) continue;
    const std::filesystem::path file =
        ClusterDirectory(GetMachinePath(operator_directory, node->machine()), {}).GetIdentityFile(*node);
    if (const std::optional<uint64_t> serial = ReadSerial(std::filesystem::exists(file) ? ReadFile(file) : ""))
      serials.emplace(node->name(), *serial);
  }
  WriteFileAtomically(GetIssuedSerialsFile(operator_directory), FormatSerials(serials));
}

std::string FormatRevokedSerials(const ClusterDirectory& operator_directory) {
  Serials serials = ReadIssuedSerials(operator_directory);
  std::erase_if(serials, [&](const auto& entry) {
    return std::ranges::count(operator_directory.manifest().nodes(), entry.first, &Node::name) > 0;
  });
  return FormatSerials(serials);
}

}  // namespace epochwall::cluster

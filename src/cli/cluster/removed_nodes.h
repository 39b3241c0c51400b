// The operator directory's record of removed nodes: a file with a line for each removal, which holds the node's name.
//
// A host's name may be given out again. The certificate of its next holder has the number of those lines as its
// instance ID, so relays and controllers can refuse the earlier holders.
#pragma once

#include <map>
#include <set>
#include <string>

#include "cli/cluster/cluster_directory.h"

namespace epochwall::cluster {

class RemovedNodes {
 public:
  explicit RemovedNodes(const ClusterDirectory& operator_directory);

  // Also writes the file.
  void AddNode(const std::string& name);
  bool HasRemoval(const std::string& name) const { return removal_counts_.contains(name); }
  // A node keeps the one in its certificate. The file may count a removal of that very node, if the removal was
  // interrupted or an older copy of the directory has been unpacked over it.
  std::string GetInstanceId(const Node& node) const;
  std::set<std::string> ListNames() const;
  // As FormatInstanceName gives them. Never one of a node in the manifest.
  std::set<std::string> ListInstanceNames() const;

 private:
  std::filesystem::path GetFile() const { return directory_.GetSecretsDirectory() / "removed-nodes"; }

  const ClusterDirectory& directory_;
  std::map<std::string, size_t> removal_counts_;
};

}  // namespace epochwall::cluster

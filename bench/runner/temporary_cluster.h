// A local cluster in a temporary directory, which lives as long as this object.
#pragma once

#include <optional>

#include "cli/cluster/cluster_directory.h"

namespace epochwall::bench {

class TemporaryCluster {
 public:
  // With a `log_directory`, the nodes' logs are copied there before the cluster's files are removed.
  TemporaryCluster(uint32_t host_count, uint32_t zone_count, std::filesystem::path log_directory);
  TemporaryCluster(const TemporaryCluster&) = delete;
  TemporaryCluster& operator=(const TemporaryCluster&) = delete;
  ~TemporaryCluster() { Remove(); }

  const cluster::ClusterDirectory& directory() const { return *directory_; }

 private:
  void Remove() noexcept;

  std::filesystem::path path_;
  std::filesystem::path log_directory_;
  std::optional<cluster::ClusterDirectory> directory_;
};

}  // namespace epochwall::bench

#include "bench/runner/temporary_cluster.h"

#include <fmt/format.h>

#include "bench/runner/progress.h"
#include "cli/cluster/lifecycle.h"
#include "cli/cluster/local_cluster.h"

namespace epochwall::bench {
namespace {

namespace fs = std::filesystem;

fs::path CreateTemporaryDirectory() {
  std::string path = fs::temp_directory_path() / "epochwall-bench-XXXXXX";
  if (!mkdtemp(path.data())) ThrowSystemError("create " + path);
  return path;
}

}  // namespace

TemporaryCluster::TemporaryCluster(uint32_t host_count, uint32_t zone_count, fs::path log_directory)
    : path_(CreateTemporaryDirectory()), log_directory_(std::move(log_directory)) {
  PrintProgress(fmt::format("Starting a cluster of {} hosts in {}", host_count, path_.string()));
  try {
    directory_ = cluster::CreateLocalCluster(path_, {.host_count = host_count, .zone_count = zone_count});
    cluster::StartCluster(*directory_);
  } catch (...) {
    Remove();
    throw;
  }
}

void TemporaryCluster::Remove() noexcept {
  PrintProgress("Stopping the cluster");
  try {
    if (directory_) {
      cluster::StopCluster(*directory_);
      cluster::RemoveConnectionTables(*directory_, directory_->GetLocalNodes());
    }
    if (!log_directory_.empty() && fs::exists(path_ / "logs")) {
      fs::create_directories(log_directory_);
      fs::copy(path_ / "logs", log_directory_, fs::copy_options::overwrite_existing | fs::copy_options::recursive);
    }
    fs::remove_all(path_);
  } catch (const std::exception& error) {
    PrintProgress(fmt::format("Cannot remove the cluster in {}: {}", path_.string(), error.what()));
  }
}

}  // namespace epochwall::bench

#include "cluster/address_block.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>

#include "cluster/cluster_directory.h"
#include "common/command_error.h"
#include "common/crypto.h"

namespace epochwall::cluster {
namespace {

namespace fs = std::filesystem;

// Not $TMPDIR: addresses are shared by every user of the machine.
constexpr char kClaimDirectory[] = "/tmp/epochwall-address-blocks";
constexpr uint32_t kFirstBlockAddress = 0x7f080000;  // 127.8.0.0, clear of the addresses that distributions use.
constexpr uint32_t kBlockSize = 1U << 14;
constexpr uint32_t kBlockCount = 960;
constexpr uint32_t kNodesPerSubnet = 250;

struct RoleRange {
  std::string_view role;
  uint32_t first_subnet;  // Index of a /24 in the block.
  uint32_t max_node_count;
};
constexpr std::array kRoleRanges = {RoleRange{kControllerRole, 1, kNodesPerSubnet},
                                    RoleRange{kEtcdRole, 2, kNodesPerSubnet}, RoleRange{kRelayRole, 3, kNodesPerSubnet},
                                    RoleRange{kSwitchRole, 4, kMaxLocalHostCount},
                                    RoleRange{kHostRole, 34, kMaxLocalHostCount}};

FileDescriptor LockClaimDirectory() {
  if (mkdir(kClaimDirectory, 0700) == 0) fs::permissions(kClaimDirectory, fs::perms::all | fs::perms::sticky_bit);
  if (fs::is_symlink(kClaimDirectory)) {
    throw CommandError(ExitCode::kFailure, fmt::format("{} must be a directory, not a symbolic link", kClaimDirectory));
  }
  return ClusterDirectory::Lock(kClaimDirectory);
}

// Only its owner can remove a claim, so stale ones would otherwise use up the blocks of other users.
void RemoveStaleClaims() {
  for (const fs::directory_entry& claim : fs::directory_iterator(kClaimDirectory)) {
    std::error_code error;
    const fs::path owner = fs::read_symlink(claim, error);
    if (!error && fs::status(owner, error).type() == fs::file_type::not_found) fs::remove(claim, error);
  }
}

bool TryClaim(const std::string& block, const fs::path& cluster_directory) {
  const fs::path claim = fs::path(kClaimDirectory) / block;
  std::error_code error;
  if (fs::read_symlink(claim, error) == cluster_directory) return true;
  fs::create_symlink(cluster_directory, claim, error);
  return !error;
}

}  // namespace

std::string ClaimAddressBlock(const fs::path& cluster_directory) {
  const FileDescriptor lock = LockClaimDirectory();
  RemoveStaleClaims();
  const uint32_t first_index = GenerateRandomNumber() % kBlockCount;
  for (uint32_t i = 0; i < kBlockCount; ++i) {
    std::string block = IpAddress::FromV4(kFirstBlockAddress + (first_index + i) % kBlockCount * kBlockSize).ToString();
    if (TryClaim(block, cluster_directory)) return block;
  }
  throw CommandError(ExitCode::kFailure, fmt::format("all {} loopback address blocks are claimed; delete some of the "
                                                     "cluster directories that {} links to",
                                                     kBlockCount, kClaimDirectory));
}

void RenewAddressBlock(const std::string& block, const fs::path& cluster_directory) {
  const FileDescriptor lock = LockClaimDirectory();
  RemoveStaleClaims();
  if (!TryClaim(block, cluster_directory)) {
    throw CommandError(ExitCode::kFailure,
                       fmt::format("another cluster directory has claimed the addresses from {0}: see {1}/{0}", block,
                                   kClaimDirectory));
  }
}

std::string GetLocalNodeAddress(const std::string& block, std::string_view role, uint32_t number) {
  const RoleRange& range = *std::ranges::find(kRoleRanges, role, &RoleRange::role);
  if (number >= range.max_node_count) {
    throw CommandError(ExitCode::kUsage, fmt::format("a local cluster has addresses for at most {} {} nodes",
                                                     range.max_node_count, role));
  }
  const uint32_t subnet = range.first_subnet + number / kNodesPerSubnet;
  return IpAddress::FromV4(IpAddress::Parse(block).value().low + (subnet << 8) + 1 + number % kNodesPerSubnet)
      .ToString();
}

}  // namespace epochwall::cluster

#include "cli/cluster/address_block.h"

#include <fmt/format.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <algorithm>
#include <array>

#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "cli/cluster/cluster_directory.h"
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
  uint32_t first_offset = 1;  // In each /24.
  uint32_t nodes_per_subnet = kNodesPerSubnet;
};
constexpr std::array kRoleRanges = {RoleRange{kLeafRole, 0, kNodesPerSubnet},
                                    RoleRange{kControllerRole, 1, kNodesPerSubnet},
                                    RoleRange{kEtcdRole, 2, kNodesPerSubnet},
                                    RoleRange{kRelayRole, 3, kNodesPerSubnet},
                                    RoleRange{kSwitchRole, 4, kMaxLocalHostCount},
                                    RoleRange{kHostRole, 34, kMaxLocalHostCount},
                                    RoleRange{kGatewayRole, 0, kMaxLocalGatewayCount, kNodesPerSubnet + 1, 4}};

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

// Each line has a socket's local address as the hexadecimal form of its 32 bits in memory.
bool HasTcpSocket(uint32_t block_address) {
  const std::string table = ReadFile("/proc/thread-self/net/tcp");
  for (const absl::string_view line : absl::StrSplit(table, '\n')) {
    const std::vector<absl::string_view> fields = absl::StrSplit(line, absl::ByAnyChar(" :"), absl::SkipEmpty());
    uint32_t address = 0;
    if (fields.size() < 2 || !absl::SimpleHexAtoi(fields[1], &address)) continue;
    if (ntohl(address) - block_address < kBlockSize) return true;
  }
  return false;
}

// Returns a closed descriptor if another process holds the lock.
FileDescriptor TryLockBlock(const std::string& block) {
  FileDescriptor lock(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!lock.is_open()) ThrowSystemError("cannot create a Unix socket");
  sockaddr_un address{.sun_family = AF_UNIX};
  const char* const end = fmt::format_to(&address.sun_path[1], "epochwall-address-block-{}", block);
  const auto length = static_cast<socklen_t>(end - reinterpret_cast<const char*>(&address));
  if (bind(lock.get(), reinterpret_cast<const sockaddr*>(&address), length) != 0) return FileDescriptor();
  return lock;
}

}  // namespace

std::string ClaimAddressBlock(const fs::path& cluster_directory) {
  const FileDescriptor lock = LockClaimDirectory();
  RemoveStaleClaims();
  const uint32_t first_index = GenerateRandomNumber() % kBlockCount;
  static FileDescriptor held_block_lock;
  for (uint32_t step = 0; step < kBlockCount; ++step) {
    const uint32_t address = kFirstBlockAddress + (first_index + step) % kBlockCount * kBlockSize;
    std::string block = IpAddress::FromV4(address).ToString();
    // The lock first: its last holder may have opened its sockets a moment ago.
    held_block_lock = TryLockBlock(block);
    if (held_block_lock.is_open() && !HasTcpSocket(address) && TryClaim(block, cluster_directory)) return block;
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
  const uint32_t subnet = range.first_subnet + number / range.nodes_per_subnet;
  return IpAddress::FromV4(IpAddress::Parse(block).value().low + (subnet << 8) + range.first_offset +
                           number % range.nodes_per_subnet)
      .ToString();
}

}  // namespace epochwall::cluster

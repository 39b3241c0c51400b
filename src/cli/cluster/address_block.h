// Loopback addresses for local clusters.
//
// Each local cluster owns one /18 in 127.0.0.0/8. The claim is a symbolic link, in a directory under /tmp that all
// users share, to the cluster's directory. It lasts as long as that directory, so a cluster whose nodes are all dead
// or stopped keeps its addresses.
//
// Processes with another /tmp (a chroot, a private mount) may share the loopback and cannot see that claim. So a new
// cluster also avoids every block that has a TCP socket, or whose lock is held: the abstract Unix socket
// "epochwall-address-block-ADDRESS". Both are scoped to the network namespace, as the addresses are.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>

namespace epochwall::cluster {

inline constexpr uint32_t kMaxLocalHostCount = 7500;
inline constexpr uint32_t kMaxLocalGatewayCount = 64;

// Returns the first address of an unused block, whose lock this process holds until it exits.
std::string ClaimAddressBlock(const std::filesystem::path& cluster_directory);
// Renews a claim, which a reboot or a move of the directory removes. Throws if another cluster has taken the block.
void RenewAddressBlock(const std::string& block, const std::filesystem::path& cluster_directory);
// Throws if the block has no room for node `number` of `role`.
std::string GetLocalNodeAddress(const std::string& block, std::string_view role, uint32_t number);

}  // namespace epochwall::cluster

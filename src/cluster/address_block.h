// Loopback addresses for local clusters.
//
// Each local cluster owns one /18 in 127.0.0.0/8. The claim is a symbolic link, in a directory under /tmp that all
// users share, to the cluster's directory. It lasts as long as that directory, so a cluster whose nodes are all dead
// or stopped keeps its addresses.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>

namespace epochwall::cluster {

inline constexpr uint32_t kMaxLocalHostCount = 7500;

// Returns the first address of an unclaimed block.
std::string ClaimAddressBlock(const std::filesystem::path& cluster_directory);
// Renews a claim, which a reboot or a move of the directory removes. Throws if another cluster has taken the block.
void RenewAddressBlock(const std::string& block, const std::filesystem::path& cluster_directory);
// Throws if the block has no room for node `number` of `role`.
std::string GetLocalNodeAddress(const std::string& block, std::string_view role, uint32_t number);

}  // namespace epochwall::cluster

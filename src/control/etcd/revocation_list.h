// Makes etcd refuse the certificates of removed members and controllers, whatever release they run.
//
// The operator's tools list them in a text file beside the trusted authorities. etcd rereads its own list at every
// handshake, and refuses everybody if that is missing or incomplete. So it reads a copy that the member writes.
#pragma once

#include <cstdint>
#include <filesystem>
#include <set>

#include "proto/config.pb.h"

namespace epochwall::etcd {

std::filesystem::path GetRevocationListFile(const proto::NodeConfig& config);
// Omits those of the nodes in `config`, because the file outlasts a return to an older copy of the directory.
std::set<uint64_t> ReadRevokedSerials(const proto::NodeConfig& config);
// Not durable, so each start must call it.
void WriteRevocationList(const proto::NodeConfig& config, const std::set<uint64_t>& serials);

}  // namespace epochwall::etcd

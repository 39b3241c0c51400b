// The migration from release 0.1, which kept its connection table in a state file: `connections` in state_dir, or a
// file in /dev/shm behind a symbolic link of that name. Nothing else knows that format.
#pragma once

#include <filesystem>
#include <optional>
#include <string_view>
#include <vector>

#include "switch/conntrack/imported_entry.h"

namespace epochwall::vswitch {

// Returns one entry for each tuple and pair of ports, without damaged entries and unanswered SYNs. Throws
// std::invalid_argument unless `contents` start with a header of format 1 for `cluster_id` and `host_id`.
std::vector<conntrack::ImportedEntry> ParseStateFile(std::string_view contents, std::string_view cluster_id,
                                                     std::string_view host_id);

// Returns nothing if `path` is absent, or, with a warning, if it cannot be parsed. A file that is newer than
// `token_path` shows that release 0.1 has run again, and has left the token's segment stale: the token is then deleted.
std::optional<std::vector<conntrack::ImportedEntry>> ReadStateFile(const std::filesystem::path& path,
                                                                   const std::filesystem::path& token_path,
                                                                   std::string_view cluster_id,
                                                                   std::string_view host_id);

// Also removes a link's target, unless the link was copied from another state_dir.
void RemoveStateFile(const std::filesystem::path& path);

}  // namespace epochwall::vswitch

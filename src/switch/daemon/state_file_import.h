// The migration from release 0.1, which kept its connection table in a state file: `connections` in state_dir, or a
// file in /dev/shm behind a symbolic link of that name. Nothing else knows that format.
#pragma once

#include <filesystem>
#include <string_view>
#include <vector>

#include "switch/conntrack/imported_entry.h"

namespace epochwall::vswitch {

// Returns one entry for each tuple and pair of ports, without damaged entries and unanswered SYNs. Throws
// std::invalid_argument unless `contents` start with a header of format 1 for `cluster_id` and `host_id`.
std::vector<conntrack::ImportedEntry> ParseStateFile(std::string_view contents, std::string_view cluster_id,
                                                     std::string_view host_id);

// Also removes a link's target, unless the link was copied from another state_dir.
void RemoveStateFile(const std::filesystem::path& path);

}  // namespace epochwall::vswitch

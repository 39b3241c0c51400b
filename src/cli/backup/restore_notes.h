// Sentences for the operator: how a restored catalog differs from the backup or from the fleet.
#pragma once

#include <fmt/format.h>

#include <string>
#include <vector>

namespace epochwall::backup {

using Notes = std::vector<std::string>;

inline void AddListNote(Notes& notes, std::string_view subject, const std::vector<std::string>& names) {
  if (!names.empty()) notes.push_back(fmt::format("{} ({}): {}", subject, names.size(), fmt::join(names, ", ")));
}

}  // namespace epochwall::backup

// One difference between two policies, in the form of the API's history, and as text.
#pragma once

#include "cli/client/rule_spec.h"

namespace epochwall::client {

// Adds the groups that `changes` name, so that rules of groups since deleted can still be described.
void CollectGroupNames(const json::array& changes, GroupNames& names);
// One line for each change, starting with "+", "-" or "~", and indented lines for its details.
void PrintChanges(const json::array& changes, const GroupNames& names, std::string_view indent = "");

}  // namespace epochwall::client

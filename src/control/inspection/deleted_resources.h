// Flow records and connections outlive the rules and ports that they name, so their filters also take the ID of a
// deleted one, for as long as the history has its deletion.
#pragma once

#include "control/inspection/inspection.h"

namespace epochwall::inspection {

using DeletedResources = std::map<api::ResourceKind, proto::Resource>;

// Calls `handle` with those resources that `parameters` name by ID, and that only the selected project's history has.
void ResolveDeletedIds(Inspection& inspection, const std::map<std::string, api::ResourceKind>& parameters,
                       std::function<void(const DeletedResources&)> handle);

}  // namespace epochwall::inspection

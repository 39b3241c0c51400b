// The hosts that a project's ports have left. Their switches keep its counters, so a query must name one that is
// silent.
#pragma once

#include <span>

#include "control/api/store/edit.h"

namespace epochwall::api {

// In a project's row without an index, this stands for every host. A restore writes it if it cannot tell where the
// project's ports have run.
inline constexpr uint64_t kEveryHost = 0;

// Ascending. A deleted host stays until its row gets a new one.
std::vector<uint64_t> ReadFormerHosts(const RowStore& store, uint64_t project);
// The projects for which that has `host`.
std::vector<uint64_t> ListFormerProjects(const RowStore& store, uint64_t host);
// Adds the hosts that ports leave in `changes`, and forgets those of `changed_projects` that no longer exist, with
// the shares of their removed hosts.
void UpdateFormerHosts(Edit& edit, std::span<const proto::ResourceChange> changes,
                       std::span<const uint64_t> changed_projects);

}  // namespace epochwall::api

// What a removed host's switch had counted for each project. Only switches keep usage and rule hits, so the removal
// moves a host's share into the catalog. src/control/inspection/removed_hosts.h writes and reads the values.
#pragma once

#include <span>

#include "control/api/store/edit.h"

namespace epochwall::api {

// Part of the keys, so the values must not change.
enum class ShareKind : uint8_t { kProjectUsage, kPortUsage, kRuleHits, kFlowRecords };

using ShareRow = std::pair<std::string, std::string>;  // Key and value.

// A share has one or more rows, whose `index` starts at 0. `project` is 0 for all projects.
std::string MakeShareKey(uint64_t project, ShareKind kind, const std::string& host_id, int64_t counting_since_unix_ns,
                         size_t index);
// Appends the values.
void ReadHostShares(const RowStore& store, uint64_t project, ShareKind kind, std::vector<std::string>& values);
// A host may be added and removed again without a wipe. Its share then replaces the earlier one, which it includes.
void StoreHostShares(Edit& edit, std::span<const ShareRow> rows);
void DeleteHostShares(Edit& edit, uint64_t project);

}  // namespace epochwall::api

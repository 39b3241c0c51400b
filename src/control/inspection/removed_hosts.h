// A removed host's share of the answers. Its switch reports its usage and rule hits a last time, and the removal stores
// them (api/store/removed_hosts.h). For what cannot be stored, flow records and the counts of a silent switch, it
// stores the reason, and queries name the host.
#pragma once

#include "control/api/store/removed_hosts.h"
#include "control/inspection/inspection.h"

namespace epochwall::inspection {

// Whether `request` deletes a host, which will succeed, and must first pass through RemoveHost.
bool NeedsHostShares(const api::Catalog& catalog, const api::Caller& caller, const HttpRequest& request);

// Each is a serialized SwitchAnswer.
using HostShares = std::vector<std::string>;

// Those of the host that the `host_id` parameter names, or of all.
std::vector<proto::SwitchAnswer> ParseHostShares(const HostShares& shares, const std::optional<std::string>& host_id);
// Adds usage or rule hits to `answers`, or why they are missing.
void AddCounterShares(std::span<const proto::SwitchAnswer> shares, Answers& answers);

}  // namespace epochwall::inspection

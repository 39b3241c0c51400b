// Each project's history: for every epoch, who made it and the changed resources before and after.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "control/api/request/call.h"
#include "control/api/store/edit.h"

namespace epochwall::api {

struct NetChange {
  proto::ResourceChange change;
  uint64_t highest_revision = 0;  // Including the revisions in between, which `change` does not show.
};
// A resource's first number and, for a host, its ID: a restore can renumber a host and give its number to another.
using NetChangeKey = std::pair<uint64_t, std::string>;
using NetChanges = std::map<NetChangeKey, NetChange>;

// Returns an entry for each changed project or, if there is none, for the caller's.
std::map<uint64_t, proto::HistoryEntry> BuildHistoryEntries(const Caller& caller, const Call& call,
                                                            std::vector<proto::ResourceChange> changes);

// Merges the epochs after `from`, up to and including `to`. Throws a 410, naming `from_field`, if some have expired.
NetChanges MergeHistory(const RowStore& store, uint64_t project, Epoch from, Epoch to, std::string_view from_field);
// Throws a 400 if `epoch` is after `head`, and a 410 if a restore has discarded it.
void CheckEpochExists(const RowStore& store, uint64_t project, std::string_view field, Epoch epoch, Epoch head);
// "action", "type", "id" and "name".
json::object SummarizeChange(const proto::ResourceChange& change);

std::string ReadHistory(const View& view, const Call& call, Epoch head);
std::string ReadDiff(const View& view, const Call& call, Epoch head);

}  // namespace epochwall::api

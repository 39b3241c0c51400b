// Queries that return a limited number of records from many hosts.
//
// Each host is first asked for a small share, so that a large fleet sends few records that go unused. Those that have
// more are asked again until the result is complete. A host that fails in any round, or that still has more after the
// last one, is named in the failures, so a partial result never looks complete.
#pragma once

#include "control/inspection/inspection.h"

namespace epochwall::inspection {

struct Paging {
  // Returns the hosts that have more records for the result, and changes `query` to ask for them.
  std::function<HostIds(const Answers& answers, proto::SwitchQuery& query)> plan_round;
  // `is_complete` if no host has failed in the round of `next`.
  std::function<void(proto::SwitchAnswer& total, proto::SwitchAnswer next, bool is_complete)> merge_answer;
  // The response has cursors, from which its client continues, so a host may be left with more.
  bool is_resumable = false;
};

void CollectAnswers(Inspection& inspection, const HostIds& hosts, proto::SwitchQuery query, Paging paging,
                    std::function<void(Answers)> handle);

// How many records to ask of each host for a response of `limit`. It grows from round to round.
uint32_t GetLimitPerHost(uint32_t limit, size_t host_count, uint32_t previous_limit = 0);

// The lowest of the `limit` highest `values`. Nothing if there are fewer.
std::optional<uint64_t> FindThreshold(std::vector<uint64_t> values, uint32_t limit);

}  // namespace epochwall::inspection

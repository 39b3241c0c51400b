// The part of P1 that API clients can check by themselves.
#pragma once

#include "bench/runner/edit_driver.h"
#include "bench/workload/reference_policy.h"
#include "bench/workload/violation_log.h"

namespace epochwall::bench {

// Returns the indexes of the acknowledged edits.
std::vector<uint32_t> SortEditsByEpoch(const std::vector<EditOutcome>& outcomes);

// Every valid edit is accepted, has an epoch of its own, and follows all that were acknowledged before it was sent.
void CheckEditOutcomes(const workload::Scenario& scenario, const std::vector<EditOutcome>& outcomes,
                       workload::ViolationLog& violations);

// Reads back everything that an edit touched and compares it with `final_policy`.
void CheckStoredPolicy(ApiClient& api, const Deployment& deployment, const workload::ReferencePolicy& final_policy,
                       workload::ViolationLog& violations);

}  // namespace epochwall::bench

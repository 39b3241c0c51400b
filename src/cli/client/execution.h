// Sends an edit, waits for its enforcement and reports the result.
#pragma once

#include "cli/client/command.h"
#include "cli/client/enforcement.h"
#include "cli/client/plan.h"

namespace epochwall::client {

// Prints the epoch, or with --json `result` and the epoch, after waiting if --wait was given.
void FinishWrite(ApiClient& client, const CommandOptions& options, Epoch epoch, json::object result,
                 json::value (*wait)(ApiClient&, Epoch) = WaitForEnforcement);
// Waits for `epoch`, unless it is 0, and for the project's earlier epochs, which may have made a part of the requested
// change. The result's `fenced_hosts` are those of all these epochs.
json::value WaitForRequestedPolicy(ApiClient& client, Epoch epoch);
void PrintEnforcement(const json::value& enforcement);
// Commits the plan as one epoch or, with --dry-run, reports its effect.
void ExecutePlan(ApiClient& client, const CommandOptions& options, const Plan& plan);
// Warns that a result lacks the hosts in its `unanswered_hosts`.
void WarnOfUnansweredHosts(const json::value& result);

}  // namespace epochwall::client

// Finishes the changes of a network's admin_state_up whose request was interrupted between two steps. Clients send
// only the fields that differ from what they read, so a repeated command might send nothing.
// Also runs the steps of the projects with pending assignments (api/resources/assignment_updates.h).
#pragma once

#include <functional>

#include "control/api/resources/networks.h"
#include "control/api/resources/quarantine.h"
#include "control/sequencer/replicated_log.h"

namespace epochwall::sequencer {

class TransitionResumer {
 public:
  // Executes a request, and then calls its second argument.
  using Submitter =
      std::function<void(Instant now, std::shared_ptr<api::ParsedRequest>, std::function<void()> on_response)>;

  TransitionResumer(ReplicatedLog& log, api::OperatorTokens tokens, Submitter submit)
      : log_(log), tokens_(std::move(tokens)), submit_(std::move(submit)) {}

  // Returns when the next call is due.
  Instant Poll(Instant now);

 private:
  void SubmitAssignmentSteps(Instant now);

  ReplicatedLog& log_;
  api::OperatorTokens tokens_;
  Submitter submit_;
  std::vector<api::NetworkTransition> previous_transitions_;
  Instant next_check_time_ = Instant::min();
  size_t outstanding_count_ = 0;
  std::vector<api::PendingAssignments> submitted_steps_;
  Instant step_retry_time_ = Instant::min();
  size_t outstanding_step_count_ = 0;
};

}  // namespace epochwall::sequencer
